# W28: `epidemic` and `cortex` use an imported number as an unchecked index

**How it showed.** With `health` 24 in an import, the run and the reference both ended well, with different counts. With 3 they crashed. A signal's `layer` of 6 or more had `cortex` write outside the field.
An independent tester of the clients found it.

**The cause.** An import checks that a number fits its field's type, and cannot know what the model means by it. The two models indexed arrays with such fields.

**The fix.** They use `at`, as `clustering` does, and so does the tutorial. The run fails and names the agent. No other index in the shipped models or libraries comes from a field unchecked.
A user's own model is still C++, and must check its own.

**The tests.** `test_a_health_that_...` and `test_a_signal_of_a_layer_...` in `test_import.py`.

**What it cost.** A comparison for each person, and for each signal that is taken up. No digest changes.

# A branch gave an enum's values other meanings

**Found by** an independent test of the archives.

**How it showed.** A state was added in the middle of an enum, and every `ill` agent became `exposed`.

**Cause.** Fields were compared by name, type and place, without the names of their values.

**Fix.** A number that both models name must have the same name, and a name the same number. `halo diff` and `resume --model` share that comparison.

**Test.** `tests/cases/archives/branch_relabels_enum.py`, and `tests/system/test_identity.py`.

**Cost.** To rename a value is refused too, since nothing tells it from a replacement. An export can be imported instead.

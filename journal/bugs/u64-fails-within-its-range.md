# Arithmetic on a u64 failed within its range

**Who found it.** An independent test of models in Python.

**How it showed.** `key - 1` failed the run for a key beyond 2^63.

**The cause.** Every checked result was an `int64_t`.

**The fix.** If an operand and the result may be beyond 2^63, the result has 128 bits, and must fit one of the two types of 64. On lanes it stays an `int64_t`, since only agents with small operands stay there.

**The tests.** `test_translated_objects.py` and `tissue.txt`; `tests/cases/python/u64_fails_within_its_range.py`.

**What it cost.** A variable that may hold both a negative number and one beyond 2^63 takes the agent off the lanes.

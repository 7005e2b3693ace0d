# A field called model was dropped

**Who found it.** An independent test of models in Python.

**How it showed.** A table's column `model` was ignored, and every row had the default.

**The cause.** The annotation that tells an editor of an agent's model was left out of every class.

**The fix.** It is left out only of agents.

**The tests.** `test_translated_mistakes.py`; `tests/cases/python/field_called_model_is_dropped.py`.

**What it cost.** Nothing.

# A model in a file of pytest was called edited

**Who found it.** An independent test that followed a study from the manual.

**How it showed.** A rule with an `assert` was refused as edited since it was loaded.

**The cause.** pytest rewrites each `assert`, so the code is not what the text compiles to.

**The fix.** Such a function is taken from the text that was kept as a class of its module was defined. Without one it is refused, with the true reason.

**The tests.** `test_translated_mistakes.py`; `tests/cases/study/sound_model_is_called_edited_under_pytest.py`.

**What it cost.** Nothing.

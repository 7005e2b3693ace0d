# An upgraded chain refused its own Python model

**Who found it.** An independent test of the change that hands Python models over.

**How it showed.** A chain of jobs from 0.4.0 whose model indexes 24 constants was of "another model". The change itself had brought that.

**The cause.** Only translations were compared, and the translator now wrote other C++ for such a list. We had compared the text of five models with that of 0.4.0, and none had one.

**The fix.** Lists of up to 256 are written as before. Where the text still differs from a translation of 0.4, the model is the same if it has read the same files of Python and no other.

**The tests.** `tests/cases/operator/upgraded_chain_refuses_its_python_model.py`.

**What it cost.** Against a run of 0.4, a constant that comes from the environment is not compared. A model that imports a module of constants, and whose text differs, is still refused, since 0.4 did not store that module.

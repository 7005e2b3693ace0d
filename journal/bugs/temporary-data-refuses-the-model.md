# Temporary data, and a cube, refused a sound model

**Who found it.** An independent test of the change to models in Python.

**How it showed.** A model that read its data from a temporary folder was refused, and so were two lookups in an array of 16 by 16 by 16 on one line. The change itself had brought both.

**The cause.** The command reads a file of data after Python has ended. The cube was still a branch for each number, and passed the new limit on statements.

**The fix.** A file that is gone is left out. An array of over 256 numbers is one table, whatever its shape.

**The tests.** `test_translated_objects.py`; `tests/cases/study/temporary_data_refuses_the_model.py`.

**What it cost.** Nothing.

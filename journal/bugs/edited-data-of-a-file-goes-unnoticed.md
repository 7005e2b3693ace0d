# Some data that a model's file read went unnoticed

**Who found it.** An independent test of the change that hands Python models over.

**How it showed.** An edit was missed for SQLite, `numpy.memmap`, h5py, and a file that the model writes if it is missing.

**The cause.** The hook heard only `open`, and left out every file that was also opened for writing.

**The fix.** It takes each file that is opened for reading, and SQLite's. h5py opens files from C, and stays a known issue. On reading the hook again we found that it took halo's own headers for data if a model called `exp` as it loaded, so that an upgrade would have counted as an edit.

**The tests.** `tests/cases/study/edited_data_of_a_file_goes_unnoticed.py`; `test_translated_commands.py`.

**What it cost.** Nothing.

# A repeated submit restored no model

**Found by** an independent test of the archives.

**How it showed.** From a copy of the folder, `submit` ended with 0, and the model stayed lost.

**Cause.** A blob is named by its bytes, which have the sources' paths.

**Fix.** For the same run, the coordinator names the lost blob. If the client's has another name, it replaces that in the metadata.

**Test.** `tests/cases/archives/repeated_submit_restores_no_model.py`.

**Cost.** One field of the protocol.

# The joined parts of a state with no agents were refused

**Found by** an independent test of the clients.

**How it showed.** A model with a grid and a reading had lost all its agents. Its joined CSV parts were refused for a missing provenance, which lay beside them.

**Cause.** With no row of an agent to name the export, it is sought by its digest. That digest left the readings out.

**Fix.** Each candidate is tried with its own readings, by the function that already checked whole exports.

**Test.** `clients/joined_parts_of_extinct_run_are_refused`.

**Cost.** The files are read once for each different export of that step in their folder, where they were read once.

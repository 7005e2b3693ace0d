# An imported first state was forgotten under its reader

An independent test of clients found it. `halo forget` deleted a run that had no saved step while `halo export` read its first state.

**Cause.** A reader held only the files that a run deletes as it goes on, and such a run has none.

**Fix.** It then holds the import.

**Test.** The case. **Cost.** None.

# A newborn had a dead agent's id

An independent test of the imports found it.

**How it showed.** Links to the dead led to living strangers.

**Cause.** The salt came from the living agents' ids alone, which were those that the earlier run had begun with.

**Fix.** All ids in links and messages enter it too. The provenance's salt would not do, since Python's arrays have none.

**Test.** `test_no_newborn_has_the_id_of_a_dead_agent_that_a_link_leads_to` in `tests/system/test_meanings_of_exports.py`.

**Cost.** A run from an edited export that has links draws other random numbers than before. An id that no row names may still come again in the new
run.

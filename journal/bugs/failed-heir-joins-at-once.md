# An heir with a broken link joined at once, and cost a rollback

An independent test of the core found it. The heir was dismissed at no cost, and let in as a newcomer within seconds. The run then stood still for 14 s, and rolled back.

**Cause.** Only the choice of heirs remembered the failure. No link was tested, since no epoch had ended.

**Fix.** The links are tested before a failed heir joins, and it does not join while it cannot reach some node of the epoch.

**Tests.** `Heirs.OneThatCannotReachANeighbourDoesNotJoinBesideIt`, and [the case](../../tests/cases/record/failed_heir_joins_and_costs_rollback.py). **Cost.** One test of the links for each failed heir that stays.

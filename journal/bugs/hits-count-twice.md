# Hits counted twice

**How it showed.** A cell that called `suffer` twice in a step, as in two sub-steps of repair, took twice the damage. An independent test of the libraries suspected it from the code, and another showed it.

**The cause.** Each call read all of the step's messages.

**The fix.** A field takes them once. Two fields still each get them, as for damage that heals and damage that lasts.

**The test.** `target_of_two_attackers_suffers_twice.py`, and `test_a_hit_counts_once_for_each_field_however_often_a_cell_suffers` in `test_library_rates.py`.

**What it cost.** An allocation in each cell that is hit. All copies outside the agent count as one.

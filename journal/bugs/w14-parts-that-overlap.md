# W14: The parts of an export overlapped, and missed agents

**How it showed.** Two machines were lost while a step was exported with `--part`. The part that failed was repeated, and the parts then had 2,337 rows with 1,844 ids, for 2,053 agents. The independent check of the promises found it.

**The cause.** A part was a share of the save's pieces. A step that is recomputed has the same state in other pieces.

**The fix.** A part is a slab of space, which depends on the world and the command alone. To choose by id would be more even, but every part would read the whole save.

**The test.** `test_parts_add_up_...` in `test_consistent_answers.py`.

**What it cost.** Parts are uneven if the agents are. A piece that crosses a slab's face is read by both parts. Neither was timed.

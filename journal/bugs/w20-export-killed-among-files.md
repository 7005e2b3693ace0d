# W20: An export that was killed left files of two steps

**How it showed.** An export replaced an earlier one, and was killed between two renamings. The agents of one step then lay beside the grids of another, and an import read them as one state. An independent tester of the clients, reading the code, found it.

**The cause.** Each file was synced and renamed in turn, the agents' first.

**The fix.** All are synced first. Then the earlier file of agents is removed, the others are renamed, and the new file of agents comes last.

**The test.** `test_an_export_that_is_killed_among_its_files_leaves_no_mixture` in `test_diff_verify_and_check.py`.

**What it cost.** For a moment there is no file of agents.

**SWC.** The trees were still replaced one by one. Now all are written and synced, then the earlier ones are removed, and then the new ones are renamed. A kill leaves trees of one step, and any that are missing lie there as `.partial` files.
`test_an_export_that_is_killed_among_its_trees_leaves_no_mixture` kills it in each of the three phases. An independent attack found that those files then stayed for ever, so the next export removes them. It takes room for both exports at once, and the first syncs are made one after another.

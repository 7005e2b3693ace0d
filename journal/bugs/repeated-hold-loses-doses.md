# A repeated hold lost doses

**How it showed.** Twenty injections gave 3.7% of their drug, with exit code 0. An independent test of the solver and the libraries found it.

**The cause.** Only each hold's latest firing was looked at, so none could be seen to replace itself.

**The fix.** The step fails if an unseen firing had other values than the present one, or if a curve is back at 0 in all voxels when an advance first sees it. A first form judged each voxel alone, and a second test showed that it failed a moving bolus. A constant may repeat.

**The test.** `Holds` in `readings_test.cpp`.

**What it cost.** More calls of the curve, in the advance after a firing.

Random models keep a curve level within one advance if its trigger repeats, since they must not fail.

# Sweep refuses named points

An independent test of the fixes for Python found it. A sweep's points have an index that is called "arm", and its `start` is a run on a cluster; every run is refused, as if "arm" were a parameter.

**Cause.** The names of parameters came from `describe`, which takes no cluster. No release had this.

**Fix.** Each name is tried as the sweep's settings are.

**Test.** `clients/sweep_refuses_named_points`. **Cost.** None.

# `network` depended on its voxels

**How it showed.** 34 neurons made twice as many synapses each as 36. An independent test of the solver and the libraries found it.

**The cause.** It secreted a concentration, whatever the voxel's volume.

**The fix.** It secretes a mass. They now make 13.9 and 13.8.

**The test.** The case that showed it.

**What it cost.** The bits of `network` change.

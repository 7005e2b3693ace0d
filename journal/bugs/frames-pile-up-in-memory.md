# Frames piled up in memory, and rolled the run back

An independent test at the system's limits found it in 0.4.0. A run recorded a frame in each step, faster than one node's disk took them. That node reached 389 of its 400 MiB, and the run rolled back for lack of memory.

**Cause.** The recorder held back only a step's report. The node went on to the end of its plans, 20 steps or more.

**Fix.** The node begins no step while more rows wait for its disk than a few megabytes. Reports are no longer held back. A rare frame may wait besides, so that it is still written beside the next steps.
We first counted only the open segment, and let any one frame wait. The node then took 323 MiB, since the segment that a save had just ended was still in memory.

**Tests.** `KeptWork.RowsThatWaitForADiskHoldTheStepsUp`, and [the case](../../tests/cases/limits/recorded_frames_pile_up_and_roll_run_back.py).

**Cost.** A short stall of a disk now holds the steps up sooner.

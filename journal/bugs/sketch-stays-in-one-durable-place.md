# The latest sketch stayed in one durable place, and an earlier one stayed for good

**Found by** the simulator's seed 100007000018, on processors with AVX-512 only.

**How it showed.** Long after the run's end, two of its sketches were on the disks.

**Cause.** The latest sketch was written while one disk was slow. It went to five machines that together were one durable place. The writer counted only to five, so it never added the disk once that worked again.
The collector rightly kept the earlier sketch, which was in two durable places. So a power cut and one lost disk would have listed the run as it was before its end.

**Fix.** The writer goes on adding places while the sketch is less safe than the fit places allow.

**Test.** `SketchPlaces.ADiskThatWasAwayGetsTheLatestSketchThoughFiveMachinesHaveIt`. The seed stays among those that are played, but any change of timing gives it another schedule, so the unit test is what holds the case.

**Wrong guess.** The auditor names the second sketch that it meets, which was the latest. That suggested a fault of the collector.

**Cost.** A sixth copy of a small file, in such clusters.

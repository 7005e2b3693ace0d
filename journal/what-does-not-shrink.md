# What does not shrink with the step

**The problem.** The main job's step was about to be halved again, so all else would count double.

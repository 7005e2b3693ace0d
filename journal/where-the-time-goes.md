# Where the time goes at the target's load

**The question,** written before the machines were asked for. No run has held over 800 million agents, and none has had the target's 20 million on each of more than 16 machines.
One machine cannot show how much the slowest of hundreds costs, nor what a save of that size does to their disks and links. So, with 0.3.0 on 240 machines of 8 cores, and `cortex` at scale 4,800:

1. How far is the run from the least time that these machines' memory allows?
2. Is the rest work, a long tail, or waiting, and for what?
3. Does anything break above 2^32 agents?

The tools hold at most 2,048 cores, so this is an eighth of the target's machines, each with the target's agents. Three such machines try the scripts first.

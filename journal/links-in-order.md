# Why following links was slow

**The problem.** Following links was the largest item of `cortex`'s step, and [halving its instructions](compiled-traces.md) had gained little.
The ends of links that led to lower slots were never prefetched, and rare links made half of the groups run a body for one lane.

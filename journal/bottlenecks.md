# Bottlenecks of the main job, in turn

The aim was three times `v0.1.0`. We reached 2.76 with AVX2, of which the defect of section 2 is 1.7 to 1.9, and 1.64 on one
core with AVX-512 ([every run](earlier-performance.md)).

Figures here are ns of CPU time per update of `cortex`, from step 700 at scale
0.5, timed by [step_timer.cpp](experiments/step_timer.cpp). The machine was very busy, so variants shared one core at
the same time. Compare only figures that stand together; two copies of one program differed by 1.4%.

## 1. Not the cluster

On a quiet machine, 8 nodes at scale 3 spent 90% of a step computing, 7.5% waiting, 1.7% in the codec and 0.3% on
hand-overs and saves. So we left the exchange alone.

## 2. A table copied for every row of cells

That machine had only AVX2, on which nothing had ever been profiled, and the search was 56% of its time. Highway 1.0's
`Compress` for eight lanes reads a local `constexpr` table of a kilobyte, and g++ builds it on the stack in every
call. A static table of our own took 367 ns to 199. The tests had run AVX2 all along, but only for its bits.

## 3. Ghosts that nobody reads

A block of segments had 0.69 ghosts for each of its own agents, since the radius is 8. But segments are searched
for only within 5, and mostly within 2. Now a kind's ghosts are gathered only as far as it has ever been searched for,
which leaves 0.36. A rule that looks farther gets the rest then; room is reserved, so what it holds does not move. The
few cell bodies borrow the segments' index with a search two cells wide, where a second index was built for them. Rims
are written while the batch is in the cache, the first eight candidates of a row are tested without a branch, and an
agent without letters makes no call. Together: 199 to 160 with AVX2. With AVX-512 one trial gave 194 to 189, and
another 231 to 192.

## 4. A hash table for a few wrong guesses

Only 1.5% of agents guess wrongly where a link leads ([ids.md](ids.md)), but the first of them built a table of the
whole block. Ghosts shift together, so the last shift is tried first, then the cells round the agent, then a few plain
scans. Tables were still built for two blocks in three until the scans were added: cell bodies follow links before
any index exists. The lookup fell from 5.6% of the profile to 1.7%, but the trial of the scans alone showed no gain
(191.7 and 189.8).

## 5. Draws that nobody uses, and cells too far away

Most segments draw no random number, yet all got four. A kind now gets the vectorised draw only while a fifth of it
draws. Cells are 3.6 wide for a range of 2, so a seeker skips the faces that it is too far from. Together: 172 to 164.

## 6. The second-level cache

Blocks of 4,096 beat 8,192 once ghosts were cheaper: 178 to 173, and 228 to 214. Models with 32 visible bytes or
more now get the smaller ones, at 6% more memory for rims. Blocks of 20,000 were a third slower, even with
agents stored in the order of the search.

## 7. What lies round the rule

From here on, each set of figures is for steps 250 to 700 at a scale of 0.12 to 0.3, on three cores, held to AVX2.

About 190 of the 430 instructions in a segment's turn were the engine's. Now a rule reads its position where the search
has it, finds links through its own kind's crowd with no pointer between, and its visible fields are copied in a loop of
their own. And half of the time for writing a rim was one stall: g++ built three coordinates on the stack and read them back
as one word. With that gone, and a vector test for ghosts: 231, 216, 168 to 219, 210, 161. We had expected three
times that, which led to the next.

## 8. Pages, not instructions

The copying waited for memory, and mostly for finding pages ([memory.md](memory.md)). Huge pages gave 4 to 6%. Then we saw
that our prefetching ran a kilobyte past the end of each of a hundred small tables. One cursor that goes on from table to
table gave 135, 109, 108 to 132, 106, 105, and the like for writing gave 1% more.

## 9. The search again

It was then rewritten, with the stages round a pair term: see [search.md](search.md).

## 10. Moves, and wrong guesses again

g++ vectorised the end of a move badly, narrowing every mask. Explicit vectors: 127, 171, 148 to 126, 169, 145. Our first two
rewrites were no faster and 6% slower: in the second, a `std::array` of vectors went through the stack in halves.

Step 4's three ways round building a table of ids still cost 4%, since 5.6% of agents link to a ghost, and every ghost
shifts. A chained table is built without a branch, and so cheaply that they could all go: 104.9, 105.2, 136.2 to 104.5, 104.8,
135.7, with 40 lines fewer. [Renewing those guesses before the rules run](experiments/renew_guesses.patch) then gave 103.6, 104.1, 135.3,
which we thought too little for another list in every block.

## The plain loop over neighbours

Each agent searched nine rows and sorted its own list, which was 62% of `plain_spheres`. Now, when most of a block asks,
each pair is found once, the agents are sorted by id, and in that order each adds itself to its partners' lists, which
are thus born sorted: 250 to 209. Moving the exact test out of each agent's loop gave only 8 of that.

## What did not help

| Tried | Without | With |
| --- | --- | --- |
| Huge pages for the whole heap | 161.5 | 168.7 |
| Prefetching the agent's other columns in the rule's loop | 118.4 | 121.6 |
| Prefetching linked agents from their guesses | 118.4 | 118.8 |
| `-mtune=znver3` for the plug-in | 159.6 | 160.0 |
| `-fno-tree-slp-vectorize` for it | 159.6, 219.9 | 156.5, 216.9 |
| clang++ for it | 159.6, 219.9 | 178.1, 208.8 |
| Three cells for each agent, or one, in place of two | 174.9 | 180.5, 179.1 |
| Storing agents in the order of the search, not along a Morton curve | 113.9 | 111.4 |
| Sorting every block afresh | 189.8 | 191.0 |
| Records prefetched 8 KiB ahead in place of 3; or past the cache | 120.0, 126.1 | 121.8, 128.8; 121.7, 127.3 |
| `-fschedule-insns -fsched-pressure` for the plug-in | 111.0, 111.3 | 110.7, 111.2 |
| `-fno-tree-slp-vectorize` again: `cortex` gains, and `clustering` loses more (since [needed, and mended](skipped-rounding.md)) | 92.7; 225.3 | 91.0; 280.0 |
| Blocks of 8,192 again, after the new search | 135.0, 109.4 | 141.0, 113.0 |
| `MADV_POPULATE_WRITE` for a save's copy (seconds for a million agents; too noisy to tell) | 0.14, 0.24, 0.20 | 0.21, 0.21, 0.25 |

## What is left

In the main job's median run, a step of 84 ms is 87% computing, 9% waiting and 3% the codec. Three times the baseline needs
7 s off 86, which is less than the runs differ by. Before sections 7 to 10, the profile was already flat: the model's own
rule 31%, the search 16%, writing and reading rims 13%, the pair terms 8%. With the rule unchanged, three times the baseline
on AVX-512 would leave little for the engine.

Pair lists kept across steps were [tried apart from the engine](wide-rows.md), and would not serve `cortex`. Publishing a
block's old rim only towards blocks that have not yet been stepped might save 6%, by estimate, but makes threads depend on
each other's order.

Eight nodes reach 87 to 100% of eight separate runs. We suspected the thin blocks at a region's faces, [wrongly](waiting.md).
Sixteen threads reach only 76 to 80% of sixteen runs, where the slower step on a busy machine reached 92 to 95%. That showed
only in the last timings, and has not been profiled.

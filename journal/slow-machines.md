# What to do about a few slow machines

**The problem.** On 240 machines the main job lost 90 s to a few slow ones that kept a full share, and 35 s to eight moves ([where-the-time-goes.md](where-the-time-goes.md)).
This entry compares cures. **Nothing here was built. Every time for a design is modelled,** by a replay of recorded machines. The product is unchanged.

**The result:** make moves cheap, and keep the tree of cuts and the rule. Better constants, local moves and several boxes gain little or lose.

## Why the balancer was late, and did too little

Lines are those of 49de1a6c, in `src/balance`. The run did not log what the balancer believed, so this comes from the code, the recorded shares, and a copy of `MachineSpeeds` in Python.

- **It waits until a move has been paid for, and a move is dear.** `profit` (balancer.cpp:151) trusts a gain for 20 steps (`trusted_steps`, line 15), and beyond that counts only time that is already lost.
  A move costs about 10 ns for each byte that the busiest node sends or receives, so a whole region costs 60 steps each way. The move at step 344 cost 90 steps, which a gain of 0.4 of a step repays in over 200.
  Moves came 70 to 230 steps apart. Each move that has not repaid its price doubles the wait, up to eightfold (lines 18 and 220), and every move clears the evidence against all slow machines (`note_move`).
- **After step 344 it took only small moves.** That move gave the six most overloaded machines what the copy wants, within 0.07 of a share. The five later ones went 0 to 39% of the way, and each changed the shares by 0.5 to 3% in all.
  We take them for long moves, which stand in when the full shift does not pay (balancer.cpp:190 and 197), and leave a node 15% over its share (long_moves.cpp:19).
- **The memory of 400 steps** (machine_speeds.cpp:13) **is not the main cause.** The clamp (line 19) and the margin (line 15) let the copy see both of the late machines as 1.45 and 1.7 times slower within 100 steps.
  The real one knows less, since a load report times one step: fed so, the copy wants 0.79 of a share for the first at step 537, and 15% over that is the 0.91 that it got.
- **One part is not explained.** The second machine kept 1.0 at step 645, where the copy wants about 0.6, and got 0.78 at step 742. We suspect `CostModel`, which leaves out patches that are far from their node's median (cost_model.cpp:44)
  and doubts their excess (line 122). Time that a host takes from single threads would look just so. The traces have no patches to test that on.
- **Shedding never applies.** It tests a machine from 2.5 times slower, and sheds it from 4 (`suspects/slow_nodes.cpp:10`). These were 1.4 to 2.1.

## Why a move shifts so much

`propose_shift` evens out all nodes at once, to a third of the dead band (balancer.cpp:181), or about 1.5%. `most_work` (cuts.cpp:139) gives the upper cuts almost none of even that.
The 240 regions lie in 15 slabs of 16. A cut that moves carries along all boxes beside it, and changes add up along a slab, so nodes take on one side what they give on the other.
The eight moves carried **3 to 6 times** the net change of shares. At step 344 that change was 9% of the agents, but 53% changed their node, at about 70 bytes each.

## The replay

[experiments/slow_machines](experiments/slow_machines) has it; `compare.py` prints the table in three minutes. `moves.npz` adds the run's moved bytes and times to `work.npz`.
It cuts a periodic square as `first_layout.cpp` and `Shifter` do, and takes peers and moved bytes from the boxes. A node waits for its peers, and stays within 16 steps of the slowest. Reports come every 8 steps, and advice acts 16 later.
The slack and today's price are fitted to the times of the first half of the steps. All times leave out the last ten steps, with the last save.

| Seconds, with the recorded shares | 240 of 8 cores | 16 of 8 cores, two runs | 64 of 1 core, two runs |
| --- | ---: | ---: | ---: |
| Measured | 289.2 | 79.8, 74.0 | 80.9, 84.9 |
| Modelled | 286.7 | 79.1, 75.7 | 82.2, 83.8 |
| Modelled, with free moves | 246.3 | 75.9, 74.7 | 78.6, 77.5 |
| The mean machine's work | 155 | 67, 65 | 55, 56 |
| Fitted slack | 1.75 | 2, 1.25 | 1.25, 1.5 |

On the 240, the first half is 9% too quick and the second 3% too slow. The geometry was checked too: each of the eight moves comes to 54 to 90 bytes for an agent,
and what each node sent correlates with the model by 0.45 to 0.79, against 0.24 to 0.36 with the nodes in a random order.

| Price of a move, on the 240 | ns a byte | Also | |
| --- | ---: | --- | --- |
| **Today's** | 10.4 | 2 steps, all paid within 4 | Fitted |
| **Bytes only** | 4.2 | Spread over 16 steps, after which the new shares hold | The extra computing that the recorded moves caused |
| **Quick** | 1.0 | Within 4 steps | A quarter of that. An aim, which nothing has shown to be possible |

## The designs

Each row's memory, dead band and trusted steps were chosen on the first 120 machines, from up to 60 settings. *Noise* deals the same costs to other machines in every report, so no move can gain there. Modelled seconds:

| Design | Price | Other 120 | **All 240** | GB moved | 16 machines | 64 machines | Noise |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| No balancing | | 291 | 307 | 0 | 113, 90 | 98, 112 | 241 |
| The recorded shares | Today's | | 287 | 143 | 79, 76 | 82, 84 | |
| **Today's rule, as copied** | Today's | 244 | **263** | 53 | 79, 75 | 79, 82 | 246 |
| | Bytes only | 223 | **242** | 61 | 78, 74 | 78, 81 | 246 |
| | Quick | 208 | **221** | 76 | 76, 74 | 76, 77 | 239 |
| With the best constants | Today's | 244 | 262 | 32 | 79, 76 | 79, 83 | 244 |
| | Bytes only | 222 | 241 | 65 | 81, 77 | 81, 84 | 246 |
| | Quick | 201 | 216 | 149 | 79, 76 | 80, 80 | 250 |
| | Free | 195 | 204 | 154 | 76, 76 | 78, 75 | 243 |
| With a tolerance of 15%, untuned | Today's | 240 | 259 | 10 | 82, 80 | 81, 85 | 250 |
| Local moves, in the smallest branch with room | Today's | 245 | 269 | 19 | 84, 75 | 85, 86 | 247 |
| | Bytes only | 222 | 239 | 57 | 77, 75 | 78, 82 | 242 |
| | Quick | 202 | 216 | 316 | 78, 76 | 82, 83 | 252 |
| | Free | 194 | 202 | 324 | 75, 76 | 79, 77 | 242 |
| Several boxes: tiles of 4% go to any node | Today's | 251 | 273 | 2 | 93, 78 | 91, 96 | 277 |
| | Bytes only | 229 | 250 | 10 | 79, 77 | 84, 90 | 277 |
| The same, if tiles brought no ghosts or peers | Today's | 241 | 260 | 2 | 93, 81 | 83, 83 | 248 |
| | Bytes only | 217 | 234 | 22 | 91, 75 | 80, 86 | 246 |
| Dropping the slowest | Today's | 248 | 289 | 20 | 95, 97 | 91, 129 | 279 |
| Swapping for spares; an heir catches up in 50 steps | | 226 | 244 | | 83, 81 | 77, 82 | 240 |
| In 150 steps | | 239 | 264 | | 89, 85 | 86, 93 | 242 |
| Swapping in 50, with shifts by today's rule | Today's | 237 | 260 | 56 | 77, 75 | 78, 81 | 245 |
| | Bytes only | 220 | 237 | 76 | 77, 70 | 75, 80 | 242 |
| | Quick | 200 | 212 | 191 | 73, 72 | 74, 74 | 241 |

Swaps are means of five draws of spares; single draws of the 244 ran from 235 to 258. They use 2% more machines, and at least one, which the times do not charge.

## What lost

- **Better constants.** At today's price they gain nothing. With cheaper moves the tuning picks a memory of 12 or 25 steps, which gains 0.5 to 2.5% on the 240 and loses 3 to 5% on all four older runs. That is chasing noise.
- **Local moves.** We expected them to win. But neighbours keep step, so a stall on two nodes soon reaches all, and presumably many small moves stall one after another where one large move stalls once.
  With cheap moves they tie. Their merit would be to take work off the coordinator.
- **Several boxes.** They move a sixth of the bytes, or less. But each tile brings ghosts and peers, and our rule seldom gives tiles back. Even with free seams they gain only 8 s on the 240, and lose on all older runs.
- **Dropping.** A machine that is 1.6 times slower still does 0.6 of a share, and sharing out its region is a large move. Slow machines also recover, and our rule never takes them back.
- **Swapping, as the only cure.** It is as good as cheap moves on the 240, but only if the heir is quick, and it loses on the 16. On top of cheap moves it gains 2 to 4%, and its spares cost 2%.

## What we recommend

1. **Find the 24 s between the real balancer and its copy** (287 against 263). Log each node's believed slowness and each move's kind, and drive the C++ balancer with `work.npz`, with the lost time in a few patches.
   Try timing a machine by all its work since the last report. The copy also has no long moves and no forecast of growth, but a wide tolerance alone costs nothing (259). On the older runs the two are within 3 s.
2. **Make a move cost only its bytes, and then make bytes cheap.** With the rule unchanged, that gives 242 and then 221 s, and loses on no trace. The rule moves more often by itself as the price falls: 11, 21 and 67 times.
   What counts is the price of a byte. With no fixed cost but today's 10.4 ns, the time stays at 262 s; spreading 4.2 ns over 16 steps gains nothing over paying it in 4.
3. **Keep one box for each node, the shift of all cuts, and the long memory.** Widen the cuts' tolerance to 5% if links matter: it moves 40% less in the same time.
4. **Once heirs exist and spares are rented anyway,** swap a machine that stays 1.2 to 1.3 times slower. Do not build them for this.

So expect 1.2 times the speed from the first two, and 1.3 with quick moves. Even free moves leave 204 s against the mean machine's 155: the rest is slowness too brief to follow, and needs slack.

## The limits of the model

- It is one run of the 240. Its halves share hosts and minutes, and all 240 include the tuning half, so the four older runs are the real test. Their traces are not in the repository. The quick price and the combined rows were added after a first look at all columns.
- A machine's cost for an agent is taken not to depend on its share, or on how busy its host's other machines are. If less waiting crowds the hosts, every gain shrinks.
- The density is even, and there is no limit of memory but a cap of 1.3 shares in the aims. **It says nothing of a tumour,** where several boxes may well win. Nor of 2,000 machines, whose slabs are three times as long.
- The designs see true costs, undisturbed by their own moves, and know the price. Saves and the coordinator's time are left out. This flatters every row alike against the recorded shares.
- An heir costs its peers nothing, a spare is a copy of a recorded machine, and a fresh one is always to be had.
- The older runs made few and small moves, so their prices are rough: 4 to 39 ns a byte, and in three of them a byte alone is as dear as today's. Two runs of `spheres` had too few moves to fit, and were left out.
- Each design has one simple rule, and a better rule might save it. Differences under about 3% mean nothing.

# Joining and draining within an epoch

*The figures were recorded in 3a68d03, and none is of later code.*

**The problem.** For a node to join or leave, the whole cluster saved, ended its epoch, and restored the save in a new layout. Every node stood
still meanwhile, for as long as its state takes to write and read. The aim was that no other node stops for more than two steps' time.
[Cuts could already glide](moves.md), and a node could have no region. What was fixed for an epoch was the list of its nodes.

## The design

| | A node joins | A node leaves |
| --- | --- | --- |
| 1 | It loads the model, outside the epoch. If it cannot, or dies, nothing is lost | The others must be enough for the copies, and have the memory |
| 2 | If the run names its save interval, a waypoint is stored beside the steps | Its cuts glide until it has a sliver, which goes to its neighbours |
| 3 | A plan adds it to the tree, with no space, from the next unplanned step | Once all have reported that step, a plan takes it out of the tree and of the holders of new saves |
| 4 | Once it has answered a survey, it gets a sliver, and the cuts glide | Once all have reported a step on the new tree, and the earlier save has ended, it may fail unnoticed |
| 5 | The balancer takes over | Its copies are made elsewhere and read, [as before](draining.md), and `drain` returns |

The list changes only for nodes that have no space, so no frame is under way to them. The exchange therefore needed no change at all.
The tally of far moves counts the nodes that have space, the solver's rounds are among those that have tiles, and links are opened and
numbered at their first frame, with the cluster's one key. A save keeps the nodes and holders that it was planned with.
Any fault ends the epoch as it always did, and a new coordinator needs to know nothing of a change that was under way.

## Numbers and the tree

| Option | |
| --- | --- |
| A new epoch that takes the state over from memory | No new protocol, but a barrier, a commit and fresh ghosts for all: a shorter stop, and still a stop |
| Renumber the nodes at a step | The stepper, the links and the solver would each need two numberings at once |
| Keep numbers, and hang a leaver's children on its parent | Simplest. But replacing the first 32 machines of 1,000 gives the coordinator 968 children |
| Keep numbers, and make the tree by rank | One leaver gives nearly every node a new parent |
| **Keep numbers, give none out twice, and let the last node take a leaver's place in the tree** | At most 34 links change |

These were compared on paper. A message on the new tree can overtake the plan that announces it. Announcing a tree in one plan and using it in a later
one would prevent that, at the price of another round; such a message waits instead ([membership.hpp](../src/cluster/topology.hpp)).
The balancer and the saves see the nodes by their places in the tree, so neither knows of gaps in the numbers, and saves have the same format.

## The pace

The balancer could have grown a newcomer's sliver by itself. But it moves only when that pays, and then as fast as it can. So `Resize` moves the cuts in
its place, slowly enough that the busiest node spends about a quarter of a step on carrying. At the price of a byte between machines, a join of
`spheres` takes 200 to 300 steps. One long glide would be blind to growth for all that time, so it goes in legs of up to 16 steps, each from a fresh survey.

If the other nodes lack the memory, a drain waits and says so, and the run goes on. Before, the run stopped and waited too. If they have the memory and
yet no leg fits, the run saves an ordinary step and begins a new epoch, so a drain cannot hang.

## What it costs

**The aim is nearly met.** `bench/resizing.py --side 162` has four nodes of 1.2 million `spheres`, adds a fifth and drains one. These are three runs of each version in turn,
on one machine of 32 cores with a load of 15 to 53 from other work. Each figure is the longest time for which the slowest node made no step, in usual steps.

| | Calm | Join | Drain | Seconds that the join; the drain took |
| --- | --- | --- | --- | --- |
| Save and restore | 1.7, 1.6, 1.8 | 16.5, 13.2, 13.8 | 41.0, 10.5, 15.7 | 8, 23, 21; 21, 11, 17 |
| Gliding | 1.7, 1.9, 1.9 | 5.9, 6.5, 4.7 | 4.3, 12.3, 7.9 | 25, 24, 23; 29, 27, 30 |
| Gliding, and large regions keep their blocks | 3.5, 1.6, 1.7 | 1.5, 1.6, 2.4 | 1.8, 3.0, 2.6 | 23, 21, 20; 29, 27, 28 |

A restore on one machine is cheap, so real machines should favour gliding more. None was tried. The benchmark first took a late answer for a pause, as while a leaver's
member of etcd retires. Six pairs of runs with that flaw, at loads of up to 97, gave 9 to 37 against 1.4 to 7.5 for the join, and 7 to 59 against 1.4 to 17 for the drain.

The protocol is not what pauses. In the simulator, where a step takes 51 ms, the longest time between two steps of another node is 135 ms, against 92 ms in a calm stretch.
In a trace of every node's steps, the mean step had the same processor time while the cuts glided (55 to 59 ms) as before (56 ms). But in one step of the join and one of the drain,
a node spent 435 and 539 ms on cutting all its blocks anew, as it did whenever its region had changed by 40%. A region of more than 16 blocks now keeps them
unless it jumps, and adds thick ones beyond its faces. In one trace the longest such work then took 133 ms, and an agent's step cost the newcomer no more than the others.
That changes the balancer's long glides too, and was not timed on the main job.

## What still stops

- **Draining the coordinator.** Its successor must begin an epoch, so it saves a step and all restore it. Handing a running epoch over would mean
  moving the ledger, the feedback and the plans in flight to another node, across an election. That was not built.

## The waypoint stays

We meant to remove the unannounced save along with the restore. But it had become a remedy of its own: a node that fails each time that it is given work
costs all the steps since the last save, and in a run with rare saves it can hold the run up for minutes ([bugs.md](bugs.md), seeds 5000308 and 2200614).
Three tests demand that this cannot happen. So a run that names its interval still stores a waypoint before nodes join, but beside its steps, and nobody
restores it unless a node fails. A run that chooses its own interval stores none, and no drain does.

## What a change shares with the beginning of an epoch

- Each node notes the cluster's members, to invite them if it becomes the coordinator, and closes its connections to those that have gone ([peers.hpp](../src/cluster/node/known_peers.hpp)).
  It keeps its connection for copies to a drained node, which is still read from. If that machine comes back, one call may fail on it.
- Speeds are remembered and capped, and disks that take no entries are last resorts, as at a launch.
- A new balancer counts as pressed until its first survey, which shortens the plans. No survey ends that during a resize, so it does not count then.

## What went wrong

- A newcomer was seated in the busiest region while another node left. All cuts between the two moved, a third node went from 0.72 of its memory to
  1.02, and the run failed as too small. A newcomer now starts in a leaver's region. Blocks that a cut has passed also keep their arrays for a while, which
  looked like growth. So no shortage is forecast during a glide, and one that comes after it gets a new epoch before it ends the run.
- A full node may get 2% fuller in one move. Over many legs that came to 1.35 times its memory.
- Each leg first set its pace anew from the distance to its target. With noisy surveys that distance need never shrink, so the pace is now set once.
  We blamed this for a slow drain among 66 simulated nodes, wrongly: there the plans ran 130 steps ahead, and each stage waits for that.
- With `--balance off`, a newcomer that was too small was left out only because a new epoch's launch looked at its memory.

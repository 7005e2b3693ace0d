# The design of `cortex`

*The figures were recorded in 375cd9c, bec46fa and 0a39aaa, and none is of later code.*

**The problem.** The main job must be a real model, with links, messages, a grid and uneven growth. It must
also serve as a benchmark: its size must be known in advance from 20 thousand to 100 million agents, and no
seed may break it. [Its README](../models/cortex/README.md) has the rules. These are the reasons.

## Links that cannot break

An agent finds its parent only within the radius, and the two ends of a link move at once, each unaware of the
other's move. Three ways were weighed; only the last was built.

- *Trust the springs.* They hold for nearly every link, but the job has about 5 x 10^10 link-steps at scale 100.
- *A radius with room to spare.* That is still no proof, and neighbours grow with its cube.
- *Each end may use half of the slack.* An agent's move is clipped to half of what its longest link lacks of
  7.5. Both ends see the same length, so together they cannot pass 7.5, and the radius is 8. It costs one square
  root for each agent.

The margin is needed. At scale 2, links between segments had a median of 2.0 and a maximum of 2.55, but the
longest from a cell body was 6.89, where at scale 0.1 it had been 5.95.

## Signals that go to exactly one cone

The obvious protocol has cones claim a particle, and the particle grant one claim: two messages and two steps,
in which the particle must wait. Letting the particle choose the nearest cone needs one message and no contest.

If the particle died as it sent, there would be one state in which it was neither alive nor taken up, and the
check would need a term for messages in flight. So it stays for one more step, marked as caught. Releases are
tallied by cell bodies and uptakes by the segments that get the message, so the balance would show a message
that was lost or delivered twice.

A signal lets a cone go farther, and a fork copies what is left to both daughters. Beside a cell body that
could feed on itself. No runaway was seen (the largest of 414 neurons had 699 segments), but rare things happen
at scale 100, so signals now help only cones with less than 30 to go. The largest of 6,603 then had 629.

## A size that is known in advance

The published figures for a pyramidal cell give trees so large that 20,000 agents would be, by estimate, a dozen
neurons, and chance would decide the total. So speeds and branching probabilities are kept, but branches stop
sooner, and a neuron has 281 segments on average, with a deviation of 89. Progenitors divide by a clock, not by
chance, for the same reason. One constant, the area for a million agents, was then fitted.

| Scale | Seeds | Agents at the start | At step 1,000 |
| --- | --- | --- | --- |
| 0.02 | 1-40 | about 24 | 17,347 to 24,705, median 20,600 |
| 2 | 1 | about 2,360 | 1,999,693 |
| 8 | 7 | about 9,450 | 8,000,994 |

Scale 100 was not run for this entry. Larger scales repeat the same tissue over a larger area. The population rises almost in a straight line, so a
run makes about 520 million updates for each unit of scale.

The pattern of division rates spans the sheet once, whatever its size. With a fixed wavelength, a large sheet
would look even to a balancer. At scale 2 the fullest ninth of the sheet ends with 1.8 times the agents of the
emptiest, and in height the floor is nearly empty.

## The radius

Cell bodies of 7.5 need a radius of 8, within which an agent has 51 neighbours on average, 120 at the 99th
percentile and at most 228 (a fifth of the agents at scale 2). But 93% of agents are segments, which touch only
within 2. So each two kinds have a term with its own range, and the cost is in how well the engine uses that.

## Parameters

22 constants became parameters, each with the type that it had, so that the defaults give the same bits. Those that the
proof about links rests on (the radius, the longest move, the sizes, the stiffnesses) stayed constants, and the speeds are
limited to the longest move. The fear was that loading them would slow the rules. It did not: at scale 0.1, 1,000 steps on one
thread took 5.24, 5.22, 5.27, 5.33 and 5.27 s of processor time before, and in turn 5.28, 5.21, 5.19, 5.30 and 5.27 s after.

A `float` default of 0.4 was listed as 0.4000000059604645, so `Parameters` now shows the shortest decimal that gives the float.

## What is simplified

Segments push as beads at their far ends, not as cylinders, so two neurites can slip through each other between
beads. There are no axons, and nothing is pruned.

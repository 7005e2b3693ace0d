# A neurite's path is measured

**The problem.** A growth cone added its `speed` to `path` in each step, whether it had moved or not. No link may be longer than 7.5, so with a `segment_length` of 20 an axon reached
345 µm while `path`, from which delays follow, said 913. At a closed wall, with the defaults, segments piled up in the same way.

| Option | |
| --- | --- |
| Only refuse long segments | Leaves the wall, and crowds |
| Measure a link once, when its cone hands over | `path` could stay private. But links settle afterwards: by up to 3 µm of a path in `network`, and by 6% at a wall, and a cell body may crawl |
| **The parent's `path` plus the link, in every step** | Chosen. `path` is now visible, which is 4 bytes more in a ghost |

Growth is also given back: a cone that was held back takes its link as it lies for its shaft, and keeps the reach that it has not used.

| A straight axon with a reach of 913 | `path` | Cell body to tip |
| --- | ---: | ---: |
| `segment_length` 2, 3, 4, 5 | 913 | 913 |
| 7 | 914 | 914 |
| 10, 20, 50 | fails by name | |

`network` changes little: 101,996 agents and 4,495 synapses after 400 steps, against 101,151 and 4,543, and its last cone stops at step 290 against 287.

A first segment is longer by its cell's radius. To refuse that too would have refused any `segment_length` above 3.75, so it gets what fits.

**A wrong guess.** We expected a synapse's paths to stay within a segment's length of its segments'. They drift by up to 3.2. A synapse keeps those of the step in which it was made, and the test now compares them there.

**Giving growth back made trees explode.** `forking` is a chance in a step, and only the reach had limited the steps. A cone at a wall now had steps without end, and each fork
made the crowd that held the others back. One that met the wall head on never stopped. So the chances are now in proportion to the reach that the last step used, and at most 15/16 of a step is given back.
The expected number of forks is then that of a free cone.

| One axon, `forking` 0.01, a reach of 202, a wall after 50 | Segments | Cones |
| --- | ---: | ---: |
| No wall, or nothing given back | 915 | 0 |
| All given back, at step 400 | 3,752 | 152 |
| **Chances in proportion**, at step 800 | 782 | 0 |

To give nothing back would also have ended it, but then `reach` is not what an axon reaches. A count of the cone's steps needs a new field, which stored runs do not have.
The price: an axon that slides along a wall reaches 184 of its 202, and not 190.

`visit_children` after `move` failed with "a link has broken", since a daughter that `move` had just made is in no state yet. Ids of children follow from the parent's, so `has_just_made` needs no field.

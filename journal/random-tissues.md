# Random tissues, and faults planted in the stepper

**The problem.** The [random models](random-models.md) move every agent in every step, so they never keep a pair or a link's slot. And in a stand-alone stepper, `cortex`'s digest had missed three of seven faults.

**Tissues** are the seeds from a million on, so the earlier seeds keep their models. Most agents creep along a line of their own. A few hop, by the length after which an anchor repeats, or swell. Links are made,
swapped, followed only in every third or eleventh step, and broken by deaths and by distance. Terms may need contact, lists may be of a subpopulation, and six rules in ten run on lanes.
All runs of random models now have the audits on, and half sort at random steps.

Seeds 1000001 to 1000040 ran four times each, with two compilers. 39 agreed. One showed that [g++ zeroed data in place of padding](cleared-padding.md), which has nothing to do with the stepper. With that mended it agrees too.

They did **not** find the one bug that we met in the stepper. A block's arrivals could take a page that another block's sort had just given back, and links that still led there were then remapped as the block's own.
`cortex` at scale 0.6 crashed on it in step 801, in some runs. Tissues are too small to pass pages about, so that has a unit test.

## The planted faults

The first seven stand for those of the stand-alone stepper. Tissues are up to three seeds, on 4 nodes with random cuts and sorts. `cortex` is at scale 0.1, on 4 nodes with random cuts, and no audits.
A build with no fault passed both. A dash was not run. These ran from a short script: `plant.py`, which now has tissues too, was not run as a whole.

| Fault | Unit tests | Tissues | `cortex`'s digest |
| --- | --- | --- | --- |
| h. A ghost's freed slot is not vacant | - | An audit | A broken link |
| i. A migrant is not shown to third nodes | - | The digest | A broken link |
| j. A message goes only to the old owner | - | The digest | Wrong |
| k. Ghosts are chosen by the old cut | - | - (an audit, in `spheres`) | A broken link |
| l. The boundary has no skin | **Missed at first**; now `AnchoredAgents.ThatCreepIntoRange...` | **Missed** | **Missed** |
| m. A swollen agent stays anchored | `Searches` | An audit | Wrong |
| n. An agent stays anchored half a skin too far | **Missed at first**; now `AnchoredAgents.ThatCreepStraight...` | **Missed** | **Missed** |
| o. A link into a page that was just taken | `Sorting` | **Missed** | **Missed** |
| s. A hop of 256 ticks stays anchored | `Searches` | An audit | Wrong |

**Wrong guess.** We expected an audit of every pair to catch any fault in the skin. But it sees only pairs that are really missed. For n, two agents must creep straight at each other. For l, we take it that the reach was
already longer than the term's, since lists had asked for more. Random agents seldom use up a margin, so each margin needs a test that aims at it.

# One reconciler for all copies

**The problem.** Repair had nine rules, each added for one bug, and each a filter over all files of all runs. Drains had a second pass to read copies, and a save that met a drain had a third.
Each pass parsed every manifest, and the index of copies was rebuilt whenever any node's inventory changed. What no rule named was not repaired: the previous save (N2), and a step that was only being read (H32).

**The choice.** `upkeep/copy_policy.hpp` is pure. `wanted` lists each state with its worth and its number of copies. `place` gives a file's next node, and `lack_of` how urgent that is.
`Reconciler` surveys the states whose replicas have changed, and starts the most urgent copies, salvages and readings. What ties a draining node to the files falls out of the same survey.

| The old rule | Now |
| --- | --- |
| Last copies of imports; last copies; imports; all files | One comparison with `Want::copies`, at three urgencies |
| A spare copy of blobs; disks that take no metadata files; three rules for racks | A count of a file's *weaknesses*. A node is chosen only if it lowers that count |
| One try at a leaver's previous save; a save that meets a drain | Optional wants, as are the steps that readers hold |

Nodes now send the changes in their inventories, and not the whole. Each heartbeat has all that are unconfirmed, so a lost one still loses nothing.

| Bug | What ended it |
| --- | --- |
| N2 | The previous save is wanted, and sharing a pair with the last is a weakness |
| H32 | A held save is wanted. The hold outlasts its last node by 30 s, and the reader asks for that save by its id |
| H33 | A reader that asks for a lost step makes its recomputation urgent |
| H2, the slow disk | Every node times the write of its metadata file. Ten times the median, and over 0.5 s, makes it a last resort. Over 1.5 s, commits stop waiting for it |
| N5 | [Placement by room](bugs/n5-first-save-and-room.md#the-rest) |
| N1 | Not by the reconciler, and [only in part](bugs/n1-interrupted-uploads-stay.md#what-the-manifest-tells) |
| Uneven imports | A part's first copy went to node 4 × part + index, so parts of one shard used every fourth node. Shards now go round the nodes |
| `DRAINING` again | A third state in the table, which is committed before the drain returns |

**What it did not do [at first](bugs/surplus-copies-stay.md): delete a surplus copy.** Moving a copy would save room after a machine returns. But an order to delete a copy of a *listed* file is not safe when it comes late: two coordinators, or the two sides of a split,
could each delete a different one. Orders that name only unlisted files are safe at any time. So the reconciler only adds, and N2 costs a third copy of some shards of one save.

**Nor does it place new saves.** A node's own disk takes the first copy at full speed, and `place_copy` the second, on other pairs than the last save's. A fixed table of copysets would have moved data at every join.

**Wrong guesses.** One pause served for a file's copies and for its readings, so a spare copy that no disk would take kept a drain's reading from ever starting.
And a manifest that sought another rack by itself ended on two nodes there, its own choice and its first shard's. It now draws the first shard's lot.

# The field's words

The code spoke in about 60 nouns of its own. A reader who knows Paxos and checkpoints still had to learn that a *steward* is a
leader and a *piece* a shard, and a *witness*, which elsewhere is a voter without data, here held all of it. Seven names each
stood for two types or more. Entries of this journal up to 7a7df4e3 keep the old words, and this table translates them.

| Old | New |
| --- | --- |
| piece | shard (files on disk still end in `.piece`) |
| parcel | chunk (`Chunk`, `ChunkView`, `agents/chunk.hpp`) |
| chunk, the unit of a checkpoint's transfer; `ChunkedRows` | slice; `SlabRows` |
| seal, of a piece | index checksum (`wire::seal` and sealed substances stay) |
| vault; `VaultServer`, `VaultSettings`, `vault_wire`; `LocalVaults` | checkpoint store; `CheckpointServer`, `CheckpointSettings`, `checkpoint_wire`; `FolderStores` (the folder on disk is still `vault/`) |
| shelf; holder; custodian; `ModelReplica` | local store; replica; replica index; `ModelCopy` |
| witness; steward; `Seat`; canvass | voter; leader; `VoterId`; vote request |
| record, of the cluster; `RunRecord` | metadata; `RunMetadata` |
| record, of the keepers (`keeping::Record`) | register state |
| entry, of a run | metadata file (the folder on disk is still `entries/`) |
| anchor; secure | committed value; persist (commit already names the whole operation) |
| lineage; founding; branch, of the record | cluster id; bootstrap; timeline (a user's branch of a run stays) |
| office; tenure; proof of office | leadership; term; read-index check |
| roster; `Membership` of an epoch; `Membership` of etcd | membership; topology; `EtcdMembers` |
| enrolment; pulse; crew; leaver; forerunner | session; heartbeat reply; worker set; draining node; predecessor |
| reception; director; steering; lead | client service; run scheduler; balance control; run-ahead window |
| probation; elimination, of nodes; trouble | quarantine; fault isolation; fault (`wire::FaultReport`) |
| waypoint; capture | unannounced checkpoint; snapshot |
| chapter; historian; announcement; `Chronicle` | log segment; replay job; event (`RunEvent`); `HistoryReader` |
| letter | agent message (the public API's names stay) |
| rim; settle, of a block; glide; survey, of loads | boundary layer; merge arrivals; incremental rebalancing; load report |
| `Follower`, `Peers`, `Reporter` of a node | `CoordinatorLink`, `KnownPeers`, `ReportSender` |
| `Peers` of the keepers; `Reporter` of the command | `PeerTracker`; `EventPrinter` |
| `Job` of the coordinator, of `halo job`, of the vault | `EpochJob`, `BatchJob`, `CheckpointStore::Operation` |
| `sim::World` | `sim::SimWorld` |

Kept: ghost, block, region, layout, epoch, ledger, keeper, manifest, and whatever users type, programs parse or disks store.

## Where the obvious word lost

| Old | Obvious | Why not |
| --- | --- | --- |
| secure | commit | A commit is the whole operation, and etcd's part of it has that name too. This is the stage that makes it durable |
| entry | run metadata | That is `RunRecord`. An entry is a file, and the code counts them, which a mass noun does not allow |
| canvass | pre-vote | It is one only without a ballot. With one it is Paxos's first phase |
| crew | workers | `Workers` is the pool of threads |
| roster | membership | It won, but two other types had to give the name up |
| parcel | chunk | Likewise. HDF5's chunks keep their name, which is HDF5's |

## The script

[experiments/rename.py](experiments/rename.py) applies [a list of rules](experiments/rename.rules), each for some folders. It works on
text and not on a syntax tree, since comments, documents, Python and Promela must change with the C++. All rules match the old
text, and the first wins, so *roster* becomes *membership* while *membership* becomes *topology*. For the same reason it must not
be run twice on one text. `--patch` carries over a patch against 7a7df4e3: it applies it, renames and formats both sides, and
compares them again. That is how the planted bugs were carried.

What went wrong, and what showed it:

| Check | Found |
| --- | --- |
| Two old names with one new name in a file, which may compile and shadow | `trouble` and `fault`, in six files |
| The compiler | `record()` of a run and of the keepers in one line; `entry` as a plain loop variable |
| Each string of a test that was part of a message must still be | Nothing, after the unit tests had shown `"entry"` turned into a name |
| Reading | Lists in comments that clang-format had refilled; "who should voter", where the noun had been a verb |

`cortex` ends with the same digest, and 7a7df4e3 verifies a folder that the renamed program wrote, and prints the same `status --json` of it.

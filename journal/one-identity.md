# One identity for a run

**The problem.** Folders, clusters, jobs, branches, `submit --from` and `resume` each had their own list of what makes two runs the same. Independent tests found some twenty cases in which a list
took two runs for one, or one for two. They compared file names, plug-ins' bytes and settings as typed, and none had the past.

| Option | |
| --- | --- |
| Mend each list | The next option is forgotten in one of them again |
| Store a hash with each run | Earlier runs have none, and a hash cannot say what differs, or that it cannot tell |
| Rewrite settings to one spelling | Misses a default that is spelt out, and needs a migration |
| Build plug-ins without paths | A crash report needs them |
| **Derive the identity from what every run stores: its definition and its model's description** | Chosen |

The stored schema has each parameter's value in force, also for 0.1.0, whose schema is read from its plug-in. So no stored run changes.
Each part has one text. Equal texts are the same, and make the fingerprint by which clusters and `--dir-in` find a run. Unequal texts are examined, since an earlier release may only have recorded less.

**Sources alone would not do** in place of the plug-in's bytes: a system header may change, and CMake may link a library. So the build is a part too: a checksum of the preprocessed text where halo built the plug-in, and the bytes elsewhere.
The first form forgot that `HALO_CXX` can link an object too, which an independent test found. Only a command that is a compiler with plain options gets the checksum.
A job does not compare it, since it goes on with the archive's own plug-in.

**When it cannot tell,** the user decides. To name a model for an archive without sources says that it is the run's, though a changed default is still refused. A job whose `--from` is gone, and was not noted, must leave that option out.

**Another compiler** needs the user's word only between g++ and clang++, which are known to differ. To ask at every new version would stop each chain of jobs at a system's update.

**A chain of jobs** has the identity of its first job's beginning. Its archives were matched by a text of their own, which is now that identity's fingerprint.

**A default that is spelt out** makes no other run, but a branch inherits only what was set. So after a reuse, an edited default could give other values than in an empty folder.

| Option | |
| --- | --- |
| Inherit every value | Ignores an edited default |
| Inherit no value that equals its default | Of origins with 0.01, 0.05 and 0.1, the middle one would lose its value |
| Ask at every edited default | Refuses an ordinary branch |
| Let the last command's spelling hold | Two results in one notebook share the folder |
| **Note the parameters in which two commands for one run differ, and ask only for those** | Chosen |

**Linked code** is a part of the code, for a plug-in that halo has not built whole. The whole bytes would not do, since they have the folder of the build; `.text`, `.rodata` and `.data` do.

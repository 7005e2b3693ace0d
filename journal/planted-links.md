# Root in another user's folders

**The problem.** The guide for systemd gives `keys/` to the nodes' user, and any client updates `keys/known.toml`. Root's `halo status` wrote a temporary
file there, and then gave it the key's owner *by name*. That user could put a link in its place meanwhile, and get any file of root's. An independent test
did so, and `KnownCluster.GivesNoOtherFileAway…` does it in milliseconds.

I then read every place that creates a file or changes its mode. `test_planted_links.py` has these cases, and each fails on 1c83617.

| Command | With a planted link, root | Now |
| --- | --- | --- |
| Any client | Gave the target away | Owner and mode are set through the open file, which is created exclusively |
| `export`; `archive` has the same code | Overwrote the target of `NAME.partial` | The name is cleared, and created exclusively |
| `export`, `compile` | Overwrote the target of `--out` | Root refuses a link or pipe of another user's. Its own, such as `/dev/stdout`, still work |
| `cluster init`, `new` | Created the target of a dangling link | A link counts as a file that exists |
| `node`, `run`, `resume` | Changed the mode of the target of `vault`, and appended a log to another | Root is refused a folder that belongs to another user |

| For the last row | |
| --- | --- |
| Open every file relative to a folder, and follow no link | Many places, and etcd is not ours. It would not help either: the folder holds the model, which the node runs |
| Become the folder's owner | That user may be unable to read the keys or the program, and the error would be obscure |
| **Refuse** | One check, where the folder is locked. It also keeps root from leaving files there that the real node cannot read |

**Left as it is.** The folders *above* a path that root names are not checked, as with `cp`: that would refuse every run in a container whose volume belongs to the
host's user. And commands that read a saved step run the run's model, which anyone with the key may have submitted. [SECURITY.md](../SECURITY.md#running-as-root) says both.

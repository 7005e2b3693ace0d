# The Python package drives the command

This entry was written after the code. Only the chosen design was built, so the others have reasons and no figures.

**The problem.** Runs are started, swept and plotted from Python. They also outlive the Python process, on other machines.

| Option | |
| --- | --- |
| Bind the C++ client into an extension module | It would have to be compiled for each Python, and would load a model's plug-in into the interpreter. |
| Speak the protocol and read saves in Python | A second client and a second reader of saves, to be kept equal to the first. |
| Rules written in Python | The loop over agents is compiled with the rule inlined, and [purity](model-plugins.md) is checked on the plug-in. |
| **Run `halo`, read its JSON events, and pass arrays through HDF5 files** | Chosen. It is plain Python, and a folder and a cluster look alike because they do to the command. |

## What that costs

Each call starts a process, and each read of agents is an export to a temporary file. On the run of
[export-formats.md](export-formats.md), with 491,866 agents, in the same three tries on the same busy machine, and with eight cores
for the export:

| Call | Seconds |
| --- | --- |
| `status()` | 0.02 |
| `observables()`, 1,000 rows | 0.03 to 0.04 |
| `agents("Segment")`, all fields, sorted by id | 0.84 to 0.88 |
| `agents("Soma", fields=["layer"])` | 0.15 to 0.18 |
| `grid("cue")` | 0.20 to 0.21 |

The process is cheap. The weakness is in the last two rows: a save is stored by place, not by kind, so a small question still
reads all of it unless it names a box. Nothing is cached between calls.

Observables pass through CSV. They are read as text and converted afterwards, since
[pandas's own parser changes bits](export-formats.md#what-each-format-costs).

`agents` has since become a DataFrame, and the rows above are those of `arrays`: see [notebooks.md](notebooks.md).

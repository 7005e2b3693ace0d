# A CSV export is one whole

**The problem.** A CSV export is up to four files, and an import took whichever lay beside the agents. A file that was copied alone went on with
fresh grids, and one that was copied over an older export went on with that export's grids, both with exit code 0.
[L17](bugs/l17-export-through-a-link.md) was the same fault by way of links, and four rounds of special cases for links had not ended it.

**What must be told apart.** These two look alike to any checksum: the agents differ from what the provenance lists, and the grids do not.

1. A user has edited the agents in pandas. This must import.
2. A user has copied a newer `a.csv` over an older export. This must be refused.

So do these two: a file that pandas has saved under a new name, and a file that was copied alone.

| Option | Edited in place | Copied over | Copied alone | Saved under a new name |
| --- | --- | --- | --- | --- |
| Checksums in the provenance; changed agents are accepted | right | **mixes steps** | **fresh grids** | **fresh grids** |
| The same; changed agents are refused | **refused** | right | **fresh grids** | **fresh grids** |
| Ids in full mean "an export", which needs its files | right | **mixes steps** | right | **refused** |
| A comment line in the CSV | pandas fails on it, or drops it | | | |
| The export's name in a column's *header* | right | right | right | right |
| **The export's name in a column's cells** | right | right | right | right |

These were reasoned, and only the last was built. The first was the plan, and the wrong guess: nothing in a provenance can speak of a file that is somewhere else.
A name in the header costs one byte a row, but `pd.concat` of 200 steps would have 200 more columns, and R's `rbind` would fail. In the cells it costs 15 bytes a row.

**The design.** The last column, `export`, is `state_` and 8 digits of the digest. No field can have that name, which is a keyword of C++.
It is there only if the agents are not the whole state. The provenance has the same name, and lists the files with their checksums. An import looks for that provenance
under the agents' name, and then among all in their folder. So `left.csv`, cut from `cells.csv`, finds `cells.grids.csv`, and so does the target of a link.

- The name depends on the state alone. With the step in it, an export that is imported and exported again would have other rows. With the box in it, the rows of `--part` would differ
  from those of the whole. The price: edited agents beside two different parts of one state are refused as ambiguous.
- Grids and messages have no such column, so an edit of them cannot be told from a stale or cut file. It takes `--as-is`, or a new name for the agents and their grids.
- Messages to agents that a user has taken out are dropped. Before, a new name lost all messages, and an edit in place was refused.

**What went.** The search along every name of a chain of links, and the export's refusal of files that are named after a link.

**Earlier releases' exports** have no name, but their bare ids show that they are exports. One without its grids is refused. One beside the grids of another step
is found out only by the digest, at `--from-step`. Nothing else in those files can tell.

## `--from-step` of an export that continues no run

An HDF5 export of 1c83617 lacks the conditions that were met, so a trigger fired twice: 21 agents for 11, after a warning about random numbers only.
Now a later first step is refused unless the files are known to be of one export of that step, or are a user's own. `--as-is` asks for a run that is no continuation.

A first version let a whole HDF5 export without a salt go on with a salt of 0 and a warning, since `epidemic` then gets its old bits. But if its run had
imported agents with the same seed, ids come twice ([W2](bugs/w2-ids-after-an-import.md)), and the file cannot say. A warning is no fix, so it is refused like the rest.

Checked with real exports of `cortex` and `clustering` at step 50, as CSV and HDF5: all 12 of the three releases import. The four of ae355da go on to their runs' digests at step 60, and the other eight are refused there.

## What a second reader found

- **The checksums refused sound files.** The joined files of `--part`, and an export whose line ends a copy had changed, continued their run in ae355da and were now refused.
  A checksum can only say that bytes differ. So the search for the files now returns a doubt, and the state's digest ends it, for one more reading that only such files pay.
  Parts of one state are in doubt only about the files that the user has not given a name of their own.
- An export with no agents has no cell to hold its name, and went on with fresh grids when copied alone. The header now counts there.
- Names in another case let a field `Export` or `Kind` take the file's own column, so halo refused its own export. An exact name now wins.
- Messages to agents that were taken out were dropped without a word, and counted as read. The import says so.

**Is the column needed?** Without it, the only mark of an export is its ids, which cannot tell edited agents from those of another step (the table's third row). It stays.
It is text, as `kind` and `id` are, so a script that drops those two by name to get a matrix must drop a third. R 4.2 and LibreOffice 7.4 keep it, and the ids, as they are.
LibreOffice keeps 15 digits of a number, so what it saves is an edited export.

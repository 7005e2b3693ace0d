# Ids that no reader takes for numbers

**The problem.** An id was 32 hexadecimal digits. pandas reads a column in which none happens to have a letter as decimal numbers, so a link to agent 16,
`...0010`, came back as 10, which was another agent. The manual's advice, `dtype={"id": str}`, guarded the ids and not the links.

| Spelling | |
| --- | --- |
| Better advice | Users' scripts do not read it, and a spreadsheet takes none |
| `0x...` | R's `read.csv` reads hexadecimal numbers, into doubles |
| `#...` | A comment for NumPy's `loadtxt` and R's `read.table` |
| Quotes | pandas and spreadsheets drop them before they guess the type |
| `_` between the halves | Python's `float` accepts that |
| **`id_...`** | Text everywhere; 3 bytes more |

The chosen one was run through pandas, R and LibreOffice; the rest is from the readers' manuals. DataFrames and the names of SWC files have the same spelling, since users join them with CSV files and save them as such.
Messages about a rule keep the bare digits, which a search finds in either spelling.

**Old exports** still have bare digits. If some ids of an import are bare and others plain numbers, a program has been at them, and it is refused by name.
So is a file of plain numbers beside an old provenance. If all its ids were turned alike and it has a new name, its links still hold, and it is read as a user's own file.

**Links.** The first idea was that every link must lead to an agent. That refuses sound exports, since parents die. So only a link that is a plain number must:
it was typed, or mangled. Links in full are refused only if no agent's id is, which means that the column `id` was dropped or renumbered.
Such links go through the sort that finds repeated ids, so memory stays bounded, and an export pays nothing.

**Other numbers.** A file of several kinds has gaps, so pandas holds whole numbers as doubles and writes `0.0`. Halo refused its own export for that. It now takes such a number below 2^53,
or with an exponent below 10^11, where a spreadsheet begins to drop digits. pandas also writes NaN as an empty cell, which gave the field's default with no word.
An export leaves none of an agent's own cells empty, so that is now refused in an agent whose id is in full.

**Formulas.** A name of an observable or grid that begins with `=`, `+`, `-` or `@` gets an apostrophe. So does one after a semicolon or a tab, since a spreadsheet
in a European locale splits there, whatever the quotes. A leading apostrophe is doubled, so that it can be undone. Kinds and fields are C++ names.

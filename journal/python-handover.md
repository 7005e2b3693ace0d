# What passes between Python and the command

## The problem

A file and a class reached the command by two ways, and a class brought only its C++. Values went the other way through three parsers.
So edits went unnoticed, `check` left CPython out, and `interpret` read a table otherwise than a run.

## The design

`lang/handover.py` makes one record for both: the C++, a hash of its meaning, and the files that it came from. `translate.py` writes it for a file. For a class the client puts it in the cache, as `NAME.translation`.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| A file's inputs | Those with a translated function; **all the user's modules that it loads, and the files that it reads** | Its process does nothing else, and an audit hook hears each `open`. Files that a C library opens, as HDF5 does, are not heard |
| A class's inputs | All the user's modules in the process; **those that its files import, directly or not** | The others may be anything, and an archive would publish them |
| A class's data | An audit hook from the import of halosim on; guess from the texts in its source; **unknown** | A hook can never be removed, and slows the user's whole process. A guess would take outputs for inputs. This is a known issue |
| Names and lines in the C++ | Move them to a section that no comparison reads; **leave them, and compare a hash of the text without them** | The section would change every translation, and every run of 0.4.0 would then differ from its own file |
| Values for CPython | Parse them again in Python; take only exact types; **ask the command's decoder** | The manual offers DataFrames. `serve-oracle` decodes by a declaration, so nothing is compiled |
| CPython for a class | The client compares; **the command asks the client, over its standard input** | The budget and the comparison stay in one place |

# W9: structs that the engine misread

The review of 1c83617 found the first cases.

## How it showed, and why

| A model had | What happened | Cause |
| --- | --- | --- |
| One struct as both a kind and a message | Both kinds' rules ran on one kind | One variable held its place in both lists |
| A base with fields | They were in no digest, save or export | A base counts as one field, so the count of listed fields could be right by chance |
| A bit-field | It was not in the digest, or the digest crashed | Its offset was that of a temporary copy |
| A message that listed one field twice, and another not at all | That one was not in the digest | Only kinds were checked for repeated names |

An unnamed union, and an unlisted field whose constructor takes anything, escaped in the same ways.

## The fix

Kinds and messages have a variable each, so a struct may be both. For the rest, `fields.hpp` now shows that the listed fields are all of the struct:
they have as many bytes as what it declares, each lies inside it, and no two begin at one place. Otherwise the model is refused, with the reason.
So a base works if it has one field, which is listed. The engine also refuses an earlier plug-in with a field outside its struct.

`test_struct_layouts.py` has each case.

An independent attack found three that the first count of bytes let through: an unnamed union whose members have one size, one that overlays a part's padding, and a base with a field
in a `[[no_unique_address]]` part's padding. The last two lost values once [padding was zeroed](f3-padding.md). No union is now accepted, and a base is counted by its own fields.

A second attack found two more: a union inside a struct that is unnamed or has no list, and a list that names a piece of one field, such as `heading.y`, in place of another field. The search for unions now
goes into such structs, and no two fields may share any byte.

## What it costs

Such models must use a [part](../../docs/api.md#parts) or whole integers. A saved run whose plug-in has a bit-field does not go on, since that plug-in does not know where the field is, and its digest
left it out. At first such a run could not even be read. Now it is read without those fields, which gives its recorded digest. Exports and archives say what they leave out,
and `diff` does not call two such states the same (`test_old_mistakes.py`).
One whose plug-in has a base still loads, with the same gap in its digest.

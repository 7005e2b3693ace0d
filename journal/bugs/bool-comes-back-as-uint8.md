# A bool came back to Python as uint8

**Who found it.** A review of the client.

**How it showed.** `~cells.infected` gave 254 and 255, and `cells[cells.infected]` took them for names of columns.

**The cause.** The client replaced the type on purpose, to match the files.

**The fix.** It keeps the stream's type. In a table of several kinds, a bool that one lacks is pandas's `boolean`.

**The tests.** `test_translated_commands.py`.

**What it cost.** A script that subtracts or adds two such columns must convert them.

# W6: `setup` was not the same everywhere

The review of 1c83617 found the first cases.

**How it showed.** A `setup` read its agents from a file, of which one node had an older copy. The run ended with 2,686 agents of 3,000, and exit code 0.
A resume in another folder went on to other bits, and `--reuse` gave the result for the old file. A `setup` that changed a global gave wrong bits
from a cluster's second run on. And each new setting left a descriptor open on every node (part of H3), until a long sweep failed.

**Causes.** Nothing kept a model from reading its machine. And `load.cpp` kept one copy of the code for each plug-in and setting, for ever, and ran `setup` in it again.

**The fix.**

- Each model gets a fresh copy of the code (`model/library.hpp`). Its descriptor is closed with the model, and the code is unloaded a few models later, since
  an exception may outlive its model. g++'s "unique" symbols, which the loader shares even between such copies, are made weak first.
- A plug-in that can read from outside is refused (`model/isolation.hpp`), by the client and again by each node, so also when an earlier version saved it.
  For the C library the list is of what is allowed, so a function that nobody thought of is refused. So is a shared library other than the compiler's, which could
  read files, differ between nodes or keep globals. Commands that only read a save still load such a plug-in.
- A model can declare that its outside calls change no result. `runaway.cpp` does, since tests pace it through the environment.

**Options that lost.** To compare the nodes' worlds misses what `setup` keeps in the model's own members, and those hold pointers, so they cannot be hashed.
To record what `setup` reads needs a hook in every way of reading, and misses a table that a rule reads at its first call. A table that is included
in the source is already hashed, sent to the nodes and saved.

**Tests.** `test_impure_setup.py`, the descriptors in `test_long_sweeps.py`, and `Load.*` in `tests/unit/model`.

**Cost.** A model that reads or writes files, or links a shared library, must be changed, and its earlier runs go on only as branches. Each load writes the plug-in to memory,
which takes about a millisecond. No format has changed.

**What halo still cannot see.** Inline assembly, addresses and uninitialised memory.
The C library keeps a copy mapped while a thread has a `thread_local` of it that needs a destructor, though without a descriptor.

**An attack on the fix** found that all of `str*` was allowed, so that `strptime` let the time zone change a result. It is now refused, with `strftime`, `wcsftime` and `strfry`.
Clocks and `std::random_device` in `setup` were refused, as they should be.

It also found `std::jthread` refused, for its `pthread_self` and `syscall`, though it only waits. The first is now allowed: it tells no more than an address does. To allow the second
would allow everything. So halo looks at the preprocessed source, and if every `syscall` there is a futex, adds a symbol that says so. A plug-in that is built by hand lacks it, and must declare its calls.

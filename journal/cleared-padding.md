# g++ 12 zeroed data in place of padding

**The problem.** One random model in 43 got different digests from the two compilers, in the reference too. Its pair term read a visible `std::array<Vec3, 3>`. By removing flags, the cause was
`-ftrivial-auto-var-init=zero`, which [makes locals start as zero](shared-writes.md). No release has that flag.

With it, g++ calls `__builtin_clear_padding` for a temporary or a result that is built with braces. For an array of structs of over 64 bytes, that emits a loop, and then counts the later offsets
from where the array began. So in `struct Cell { std::array<Vec3, 3> axes; bool is_ripe; double mass; }` it zeroes bytes 1 to 7 and not 73 to 79.
`plot.add(Cell{axes, true, 2}, place)` turned 1.1 into 7.6e-322, with exit code 0. Named variables were right, and so are the shipped models' digests.

| Option | |
| --- | --- |
| `-fno-tree-sra`, `-fno-dse`, `-fno-tree-dse`, `-fno-ipa-modref`, `-fstack-reuse=none` | No effect. We had guessed at the optimiser, but the stores are there before it runs |
| Drop the flag | Uninitialised locals would again give other bits on each layout |
| Find such types in the compiler's dumps, and refuse them | Refuses right programs |
| **Define the built-in as an empty inline function** | Chosen. g++ then calls ours. It is right at -O0, -O2 and -O3, and leaves no call |

The definition comes with `halo.hpp`, and `halo_add_model` gives it to a model's other files.

**What is left.** It is only for g++ 12, the one version that we could try. If a later one has the fault, `test_initialisation.py` shows it. Of a plug-in that is built by hand, only files that include `halo.hpp` get it.

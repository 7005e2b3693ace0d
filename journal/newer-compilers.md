# Models from a compiler that is newer than halo's

**The problem.** A plug-in runs with the libstdc++ that halo has loaded, which in the packages is that of g++ 12. A model built by a later compiler could not be loaded: `GLIBCXX_3.4.32 not found`.
With g++ 16, `epidemic` with a line that prints asked for three newer symbols: `_M_replace_cold`, `__do_vformat_to` and `ios_base_library_init`.

| Option | Result |
| --- | --- |
| Ship the newest libstdc++ | Not tried. It lasts until the next compiler |
| Load the machine's, if that is newer | Not tried. The nodes need not have the compiler that the user has |
| Define the missing symbols ourselves | Not tried. The list grows with each compiler |
| Link against halo's library first, and take the rest from the compiler's static one | Refused: `<iostream>` brought in the streams' whole setup, with `fread` and `stdin`. 2.5 MB, against 0.28 |
| **The same, with `ios_base_library_init` defined as 0** | Works. Nothing calls it, and halo has set the streams up itself |

With g++ 14.4 and 16.2 that model gives g++ 12's digest on two nodes. `halo_add_model` links in the same way. Nothing changes for a compiler that uses halo's own library.

**What is left.** A newer compiler without `libstdc++.a` fails as before. So may a model whose newer functions bring in code that reads files: it is refused by name.
g++ 14's `<format>` is refused too, since it calls `signbit`. We tried neither a newer clang++ nor the package itself, but a build from source, which has the same library.

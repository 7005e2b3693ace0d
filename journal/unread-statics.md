# No late static in code that halo has not read

**The problem.** A static that is first reached after `setup` may keep what its first caller gave it. halo adds a check to the text that it compiles, and [tries a sample of calls](bugs/static-that-halo-does-not-compile.md) for the rest.
A review of the open bugs built a plug-in by hand with `static const double y = self.position().x`, and one agent on each node. The trial had no second caller to compare with, and two nodes finished with a wrong digest.
No finer trial ends that, so such a static now fails the run. The question was how a run can tell which statics halo has read.

| Option | |
| --- | --- |
| Fail every late static | Deletes about 850 lines, but refuses the lazy tables that the manual offers |
| Mark the whole plug-in, from the linker's list of inputs | One library with a static would fail the model's own tables too. Each linker words that list in its own way, and members of archives need a second mark |
| List the guards' names in each object | A stripped plug-in has no names, and a `once_flag` may be on the heap |
| Rename the calls with `.weakref` or `ld -r --wrap` | The project's library may also be linked into a program, which has nothing by the new name. `-r` would take in the objects that `HALO_CXX` names |
| **Point the object's relocations at two small functions of its own** | Chosen |

**The design.** Each C++ file that halo checks gets `read_code.hpp`, with one function for `__cxa_guard_acquire` and one for `pthread_once`. They call halo if it is there, and otherwise the real function.
After compiling, halo points all other relocations of those two symbols at them. So what still arrives by the usual name is unread, static by static, with either compiler, stripped or not. Whatever goes wrong leaves a call unmarked, which fails safely.
Statics in `std::` pass, or a `std::regex` would fail a plug-in that was built by hand. A file with statics is compiled without link-time optimisation, since such an object has no relocations.

**The project's libraries** get the same check as the model's files. It was written with `requires`, and g++'s default for a library is C++17, so it now keeps to C++14. If the checked text does not compile, as in C++98, the file is built as it was, unmarked.

**Stored plug-ins** of 0.3.0 have no marks. They are built again before they step, since `results_version` has risen. No shipped model has a late static.

**Lines.** About 120 are added. The trial stays, for headers in `/usr/include` and the forms that the tokens miss.

**Tests.** `test_linked_libraries.py`, and `test_a_static_built_by_hand_is_seen_if_each_node_has_one_caller`.

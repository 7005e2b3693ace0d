# A wheel that needs no root and no compiler

**The problem.** Our users have an account on a cluster with Rocky Linux or Ubuntu. The package was Debian 12's
programs with their libraries, so it asked for glibc 2.36 and started on neither Rocky 8 or 9 nor Ubuntu 22.04. A model
needed a C++20 compiler, and Rocky 8's is g++ 8. The Python package needed 3.11, where Rocky 9 has 3.9.

The figures are from [wheel_choices.py](experiments/wheel_choices.py), on a machine whose load was 50 to 90.

## The engine on an old glibc

| Option | |
| --- | --- |
| Build in an old system | The usual way. The oldest that we could install is Debian 11, with glibc 2.31 and g++ 10. Every library would need its own build. Not built. |
| Cross-compile with Zig, which can target an old glibc | Again a build of protobuf, HDF5, OpenSSL and a dozen more, by a compiler other than the one that we time and test. Not built. |
| Bring glibc and its loader | Programs must then be started through a wrapper, `/proc/self/exe` is the loader, and the machine's name-service modules are loaded into a glibc that they were not built for. Not built. |
| Link statically | A static program cannot load plug-ins. |
| **Lower the versions that the finished programs ask for** | Chosen. The machine code is the source build's, and both packages take 8 to 10 s. |

The engine, etcd, the compiler and their libraries ask for 48 symbols at versions after 2.28. Most are old functions
that got a new version when they moved from libpthread or libdl into libc. [The packager](../scripts/packager) removes
such a version from the file, and the loader then finds the function by its name. It does so only if today's glibc has the
old and the new version at the same address, or for six functions of libm whose old versions wrap the new. So
`pthread_kill`, whose behaviour changed, would stop the packaging, as a new function does.

[A shim](../scripts/packager/glibc_shim.c) defines the others. Most are one system call. Two need more care:

- `__libc_start_main` exists in every glibc, but since 2.34 programs leave it to run their constructors. An old one
  would start the program without them. The shim hands it a function that runs them.
- libgcc unwinds through `_dl_find_object`, so every exception passes through the shim.

The shim is loaded before glibc, and not after. After it, new systems would use their own functions, and the shim would
only ever run on the systems that we cannot test.

HDF5 links libcurl, for a driver that halo never selects, and with it Kerberos, LDAP and GnuTLS. A stub takes its place.

**A wrong guess.** With every glibc version lowered, `auditwheel` still said `manylinux_2_35`. It counts
`GLIBCXX_3.4.30` against a wheel even when libstdc++ is in that wheel. Those versions are now dropped too, under the
same check of addresses. Since auditwheel reads only versions, dropping them would satisfy it even if the program could not
start. So its verdict proves little here, and `test_package` also checks every name.

## The compiler for models

| | Zig's clang 22, from PyPI | **Debian's g++ 12, in the package** |
| --- | --- | --- |
| Download | 101 MB more | The whole wheel is 42 MB |
| Installed | 411 MB in 19,523 files | 57 MB; the whole package has 1,324 files |
| Serves the tarball too | No | Yes |
| The starter model, in processor time | 3.7 s | 4.3 s |
| The starter's digest | The source build's | The source build's |
| With `at_most(self.jitter(1), self.uniform())` in its rule | **Another digest** | The source build's |

We expected to use Zig, and the last row decided against it. C++ does not say in which order a function's arguments
are evaluated, and the two compilers differ. A model that draws two random numbers in one call is easy to write, and gives
the same bits everywhere only if it is compiled by the same compiler everywhere. Zig would also have needed libstdc++'s
headers from us, since a plug-in shares strings and vectors with the engine and Zig's own library is libc++.

The price is that we pass on programs under the GPL. The package lists each one's licence and source.

The compiler links against stubs of glibc that have only the versions up to 2.28. Against the machine's own, a plug-in built on a
new login node could ask for `fmod@GLIBC_2.38`, and fail on older nodes. A package ignores `$CXX`, which
modules and conda set for other software.

## The bars

| | |
| --- | --- |
| From a bare root to a picture, as `nobody`, on 4 nodes | 25 s on Debian 11 and 19 s on Debian 13, of which pip took 18 and 12 s from a nearby index |
| The same with `run.picture`, an animation and a small sweep, once those existed | 33 s and 27 s |
| `auditwheel show` | `manylinux_2_28_x86_64` |
| Processor time of the wheel over the source build's: `cortex`, scale 0.25, 1,000 steps | 1.000; five pairs gave 0.993 to 1.015, with equal digests |
| The same for `spheres.cpp`, which each compiled for itself | 1.002; 0.990 to 1.016 |

Each pair shared one core at the same time, so that both met the same noise.

**glibc 2.28 itself was never run**: we could not install Debian 10, Rocky or Ubuntu. Zig has its own table of what each glibc exported. By that
table 2.28 has all 425 symbols that the package asks for by version, and all 31 that it asks for by name. The same check
fails for 2.27, on `fcntl64`. Debian 11 has 2.31, which is before the move into libc and the change to start-up, so it
takes the same paths as 2.28 but for `pthread_cond_clockwait`, whose fallback has a test of its own.

## From a git URL, and on a fresh Debian 12

The top folder was no Python project, and `python/` has no engine, so no git URL gave a program that could run. [A build backend](../scripts/packager/pip_backend.py) now hands pip the wheel of `scripts/package`.
scikit-build-core would have been a second way to package, without the compiler or etcd, and was not tried. The price is that the install needs Debian 12, and sudo if packages are missing.

These ran as root in a minimal root from `mmdebstrap`, on a busy machine. The job is `cortex --set scale=0.25 --seed 4127 --steps 1000`.

| | Commit | Result |
| --- | --- | --- |
| `scripts/demo`, with six compilers | e8c394ef | Passed, in 12 minutes |
| The wheel, outside the checkout | e8c394ef | The job's digest, d13ff9b2 |
| `pip install git+file://...`, with the checkout moved away | 97868ae6 | The same, from the command and from Python. 8 minutes in all |
| `scripts/test sample`, which installs every tool and builds everything | 97868ae6 | 47 passed, 5 were skipped, and the browser's test could not start |

That root had no `/etc/hosts`, so `localhost` did not resolve. With that file, which Debian's installer and Docker both make, the test passed. The other stages were not run there.

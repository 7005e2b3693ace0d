# A g++ without its headers for plug-ins was refused

A review of the fixes since 0.2.0 found it.

**How it showed.** `HALO_CXX=g++-13` was refused unless `gcc-13-plugin-dev` was installed, which a cluster's user cannot do. 0.2.0 took that compiler.

**Cause.** halo's plug-in was built from GCC's headers, and so anew for each g++.

**The fix.** It declares the dozen functions of g++ that it calls, and asks the running compiler for the numbers and sizes that differ between versions. So one file loads into all. It now works on trees, since passes are classes whose layout changes.
To compile without the plug-in would have been shorter, but would leave members unset that 0.2.0 had zeroed.

**Test.** `test_another_gcc_needs_no_headers_for_plugins`. The same file also passed the tests of zeroing and of order in g++ 14, 15 and 16.

**Cost.** It relies on the first 16 bytes of a node, and on the end of a function's. Only the latter is checked. Building halo no longer needs those headers.

**What is left.** A g++ that was configured with `--disable-plugin` builds models again, but without that zeroing or order, and with a warning.

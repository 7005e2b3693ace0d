# A C file with `-Werror` did not compile

An independent test of a new fix found it, before any release had it.

**How it showed.** `halo_add_model` failed if the project set a C standard.

**Cause.** The zeroing plug-in was tried as C++, under the flags for C.

**The fix.** That trial gives no warnings.

**Test.** The case of this name.

**Cost.** None is known.

# A model with precompiled headers was refused

An independent test of the clients found it.

**How it showed.** With `target_precompile_headers` on a model, both compilers failed.

**Cause.** halo took the header for one of the model's files, and compiled its preprocessed text.

**The fix.** `halo_add_model` turns precompiling off, since halo has to read the text of every header.

**Test.** The case `precompiled_header_does_not_compile`.

**Cost.** A file must include what it uses, as it already had to for the plain build.

# The header of `numpy.savetxt` was refused

An independent test of the imports found it.

**How it showed.** Its first column was called '# x', or silently dropped with `--ignore-unknown`.

**Cause.** The mark of a comment was kept.

**Fix.** It is cut off the line of names.

**Test.** `test_what_other_programs_write_is_read_as_the_clean_file` in `tests/system/test_values_in_files.py`.

**Cost.** A first column whose name truly begins with `# ` must be quoted.

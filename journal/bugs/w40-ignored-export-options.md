# W40: An export ignores options that it cannot follow

**How it showed.** A misspelt `--diameter-field` or `--type-field` gave default values, and `--format observables --box` gave the whole world's, with exit code 0. An independent tester of the clients found it.

**The cause.** A missing field was taken for one that the model need not have. The observables' writer never looked at the selection.

**The fix.** Both are refused with exit code 2.

**The test.** `test_mistakes_are_named_and_leave_no_file` in `test_export.py`.

**What it cost.** A script that gave such options now fails.

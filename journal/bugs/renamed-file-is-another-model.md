# A renamed file, or a comment, made another model

**Who found it.** An independent test that followed a study from the manual.

**How it showed.** `--reuse` and `--from` refused a copy of the file under another name, and the file with one more line of comment.

**The cause.** The C++ has the file's name and lines in its messages, and was the model's identity.

**The fix.** A hash of the C++ without them is the identity. See [the hand-over](../python-handover.md).

**The tests.** `tests/cases/study/renamed_file_is_another_model.py`, `tests/cases/study/comment_line_refuses_a_branch.py`.

**What it cost.** Nothing.

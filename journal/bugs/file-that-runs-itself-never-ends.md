# A file that ran itself never ended

**Who found it.** An independent test that followed a study from the manual.

**How it showed.** A script that held a model and `halosim.run` of its own name started Python and halo inside each other until memory ran out.

**The cause.** To translate a file is to run it.

**The fix.** The environment lists the files that are being loaded, and one that is there already is refused with advice. A file may still run another model as it loads.

**The tests.** `tests/cases/study/file_that_runs_itself_never_ends.py`.

**What it cost.** Nothing.

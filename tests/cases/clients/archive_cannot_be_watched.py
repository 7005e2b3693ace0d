"""`halo watch ARCHIVE` is refused, and so are `saved_steps()`, `wait()` and `finish()` of the Run that
`archive` or `open_run` gives for one.

Class: broken promise
Promise: P174 and upgrading.md (`watch` reads a run or an archive); P192 ("open_run opens any run or archive")
Cause: `watch` opens every folder with RunFolder::existing, which refuses an archive.
"""

from _common import CONTROL, Bug, main


def case():
    import halosim

    run = halosim.run("epidemic", seed=1, steps=10, threads=1)
    source = run if CONTROL else run.archive("archive")
    try:
        told = list(source.saved_steps())
    except halosim.BadInput as refusal:
        raise Bug(f"saved_steps() is refused: {refusal}") from None
    if told[-1:] != [run.status().saved]:
        raise Bug(f"saved_steps() gives {told}")
    return "the saved step is told"


main(case)

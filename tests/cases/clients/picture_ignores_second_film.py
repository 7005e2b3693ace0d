"""`run.picture(step=5)` says that step 5 has no recorded frame, if only the run's second film has it.

Class: broken promise
Promise: Run.picture: "Draws a saved step or a recorded frame"; docs/recording.md: --frames "may be given
  several times"
"""

from _common import CONTROL, Bug, main


def case():
    import halosim

    films = [{"every": 10, "name": "all"}, {"every": 1, "sample": 0.1, "name": "some"}]
    run = halosim.run("epidemic", seed=1, steps=20, frames=films[::-1] if CONTROL else films, threads=1)
    assert [frame.step for frame in run.frames([5], recorded="some")] == [5]
    errors = []
    for options in ({}, {"recorded": "some"}):
        try:
            return run.picture(step=5, **options).get_title() + " is drawn"
        except (halosim.BadInput, TypeError) as error:
            errors.append(str(error)[:70])
    raise Bug(f"the frame cannot be drawn: {errors}")


main(case)

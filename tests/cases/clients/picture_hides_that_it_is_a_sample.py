"""`picture(step=5)` takes a recorded frame that has a twentieth of the agents, or cuts a slice of one, and
its title is that of a picture of them all.

Class: wrong answer
Promise: P47. The title of a kept step names its slice, and the live page names a film's share.
Cause: frames_in (recording.py) gives a Frame no note.
"""

from _common import CONTROL, Bug, main


def case():
    import halosim

    def title(sample, **style):
        run = halosim.run("epidemic", seed=1, steps=10, threads=1, frames={"every": 5, "sample": sample})
        axes = run.picture(step=10 if CONTROL else 5, **style)
        return axes.get_title(), len(axes.collections[0].get_paths())

    whole, agents = title(1)
    parts = [title(0.05), title(1, cut=10)]
    if hidden := [count for text, count in parts if text == whole and count != agents]:
        raise Bug(f"pictures of {hidden} of {agents} agents have only the title {whole!r}")
    return "each title says what is left out"


main(case)

"""halo 0.3.0 does not refuse a run's folder or an archive that this release has made: it goes on with the
run, in place, with its own old mistakes.

Promise: upgrading.md: a folder "that a later release has stamped is refused, with that release's number",
and "there is no way back".
"""

import shutil
from pathlib import Path

from _rig import CONTROL, HERE, NotSetUp, events, halo, main, release


def case(folder):
    old, model = release("03559665"), shutil.copy(HERE / "_tally.cpp", "tally.cpp")

    def digest(reply):
        return next(event["digest"] for event in events(reply.stdout) if event["event"] == "done")

    halo("run", model, "--seed=1", "--steps=10", "--dir=run", must=True, seconds=200)
    halo("archive", "run", "--out=archive", must=True)
    right = digest(halo("reference", model, "--seed=1", "--steps=20", "--json", must=True))
    for stamp in folder.glob("**/halo-format") if CONTROL else ():
        number, rest = stamp.read_text().split(" ", 1)
        stamp.write_text(f"{int(number) + 1} {rest}")
    taken = []
    for words in (["resume", "run"], ["run", "--from=archive", "--dir=other"]):
        reply = halo(*words, "--steps=20", "--json", program=old, seconds=200)
        if reply.returncode == 0:
            taken.append(
                f"`{' '.join(words[:2])}` ends with 0 and "
                f"{'the' if digest(reply) == right else 'not the'} reference's digest"
            )
        elif reply.returncode != 2 or "was written by halo" not in reply.stderr:
            raise NotSetUp(reply.brief)
    if not taken:
        return "ok", "0.3.0 refuses both"
    return (
        f"with 0.3.0, {', and '.join(taken)}; run.json "
        f"{'has' if 'owner' in Path('run/run.json').read_text() else 'has lost'} its owner"
    )


main(case)

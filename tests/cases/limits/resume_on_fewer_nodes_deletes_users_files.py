"""`halo resume --nodes N` deletes every folder in DIR/nodes whose name is a higher number, with the user's
files in it, even one that never was a node's.

Class: lost data
Promise: P45 ("No command overwrites or deletes a user's file ... unasked")
"""

from pathlib import Path

from _limits import CONTROL, JUMPERS, ONE, halo, main


def case():
    halo("run", *JUMPERS, "--steps=4", "--nodes=2", "--threads=1", "--dir=run")
    own = [Path("run/nodes", name, "notes.txt") for name in (["mine"] if CONTROL else ["1", "7"])]
    for path in own:
        path.parent.mkdir(exist_ok=True)
        path.write_text("mine\n")
    resume = halo("resume", "run", "--steps=8", *ONE, code=None)
    lost = [str(path) for path in own if not path.exists()]
    return (
        f"BUG: resume ended with {resume.code}, and {lost} are gone" if lost else "ok: the user's files stay"
    )


main(case)

"""`halo run --overwrite` in a folder that holds no run, but a run.json and a model.so of the user's own,
deletes those and other files of the user's.

Class: lost data
Promise: P45; docs/commands.md, `--overwrite`: "Delete that run ... Other files in the folder stay"
"""

from pathlib import Path

from _limits import CONTROL, JUMPERS, ONE, halo, main


def case():
    own = {"logs/node1.log": "Monday's log\n", "nodes/1/mesh.csv": "x,y\n1,2\n"}
    if not CONTROL:
        own |= {"run.json": '{"name": "wound", "seed": 3}\n', "model.so": "a build of my own\n"}
    own = {Path("study", name): text for name, text in own.items()}
    for path, text in own.items():
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    run = halo("run", *JUMPERS, "--steps=4", *ONE, "--dir=study", "--overwrite", code=None)
    lost = [
        str(path) for path, text in own.items() if not path.exists() or path.read_bytes() != text.encode()
    ]
    return (
        f"BUG: run ended with {run.code}, and {lost} are lost"
        if lost
        else "ok: the user's files are as they were"
    )


main(case)

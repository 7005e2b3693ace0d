"""The `--part` files of a model that has only agents are joined in all.csv, as import.md says; the import
refuses them, since they have "no provenance", and with --as-is goes on to other bits. An export that is
copied to another name in its folder fares the same. For a model with a grid both work.

Class: broken promise
Promise: P7, P28 (parts add up to the whole); docs/import.md: "To join the files of --part, put the rows of
  all their agents in all.csv beside them", and "Was saved under another name, in its export's folder: reads
  that export's files"
"""

from pathlib import Path

from _common import CONTROL, Refused, bug, halo, halosim, main, ok


def case():
    common = ["epidemic", "--seed=1", "--steps=20", "--threads=1"]
    halo("run", *common, "--keep=10", "--dir=a")
    if CONTROL:
        halo("export", "a", "--step=10", "--format=csv", "--out=all.csv")
    else:
        lines = []
        for part in (1, 2):
            halo("export", "a", "--step=10", "--format=csv", f"--part={part}/2", f"--out=part{part}.csv")
            lines += Path(f"part{part}.csv").read_text().splitlines(keepends=True)[part - 1 :]
        Path("all.csv").write_text("".join(lines))
    try:
        halo("run", *common, "--import=all.csv", "--from-step=10", "--dir=b")
    except Refused as refusal:
        return bug(f"refused: {refusal}")
    a, b = (halosim.open_run(name).status().saved.digest for name in "ab")
    return ok("it goes on with the same bits") if a == b else bug(f"step 20 has {b}, for {a}")


main(case)

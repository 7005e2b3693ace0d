"""A whole export is imported with its own seed and `--from-step`, and no `--set`; the run goes on with the
model's default parameters in place of the exported run's, with exit 0 and no warning. `--from` keeps
them.

Class: wrong answer
Promise: P7, P168 (an import that would wrongly pass for a continuation is refused); docs/import.md: "An
  export of everything, imported with --from-step set to its step, goes on with the same bits as its run". No
  page says to give them again.
"""

from _common import CONTROL, Refused, bug, halo, halosim, main, ok


def case():
    common, setting = ["epidemic", "--seed=1", "--steps=100", "--threads=1"], ["--set=infection=0.02"]
    halo("run", *common, *setting, "--keep=10", "--dir=a")
    halo("export", "a", "--step=10", "--format=hdf5", "--out=town.h5")
    try:
        said = halo(
            "run", *common, *(setting if CONTROL else []), "--import=town.h5", "--from-step=10", "--dir=b"
        )
    except Refused as refusal:
        if CONTROL:
            raise
        return ok(f"refused: {refusal}")
    a, b = (halosim.open_run(name) for name in "ab")
    if a.status().saved != b.status().saved:
        got, wanted = (run.observables().susceptible.iloc[-1] for run in (b, a))
        return bug(
            f"step 100 has another digest, and {got:.0f} susceptible for {wanted:.0f}; warned: "
            f"{'Warning' in said}"
        )
    return ok("it goes on with the same bits")


main(case)

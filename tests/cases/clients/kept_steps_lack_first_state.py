"""A branch from step 20 with keep_every=10 holds step 20, but `status` does not list it, and `frames()`
leaves it out.

Class: broken promise
Promise: halosim.Status: kept_steps are "those that can be read"; Run.frames: "one of each kept step"
"""

from _common import CONTROL, Bug, main


def case():
    import h5py

    import halosim

    origin = halosim.run("epidemic", seed=1, steps=20, threads=1)
    branch = origin.branch(steps=40, keep_every=10, keep=[20] if CONTROL else [], threads=1)
    branch.export("all.vtkhdf", "vtkhdf", all_steps=True)
    with h5py.File("all.vtkhdf") as file:
        exported = [int(step) for step in file["VTKHDF/Steps/Values"]]
    listed, framed = branch.status().kept_steps, [frame.step for frame in branch.frames()]
    if not exported == listed == framed:
        raise Bug(f"--all-steps has {exported}, status {listed}, and frames() {framed}")
    return f"all three have {listed}"


main(case)

"""A branch of run B is answered with the folder of a branch of run A, and so has A's observables and times
as its past.

Class: wrong answer
Promise: P90, P2, P47; python/README.md: a branch's "observables begin with those of the run that it came
  from"
"""

from _common import CONTROL, HERE, Bug, main


def case():
    import halosim

    model = halosim.build(HERE / "gauges.cpp", "gauges.so")
    a = halosim.run(model, seed=1, steps=10, parameters={"line": 2, "minutes": 1}, threads=1)
    b = halosim.run(model, seed=1, steps=10, parameters={"line": 18, "minutes": 5}, threads=1)
    later = {"steps": 20, "parameters": {"line": 10, "minutes": 2}, "threads": 1}
    if not CONTROL:
        a.branch(**later)
    given = b.branch(**later).observables()
    truth = halosim.observe(first_state=b, **later)
    assert truth.loc[:10].equals(b.observables())
    if not given.equals(truth):
        raise Bug(
            f"B's branch has beyond = {given.beyond[1]} at step 1, and B has {truth.beyond[1]}; "
            f"it ends at {given.time[20]} min, for {truth.time[20]}"
        )
    return "the branch begins with its own origin's observables"


main(case)

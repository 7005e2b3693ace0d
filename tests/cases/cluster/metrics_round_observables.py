"""`/metrics` gives an observable with 16 digits, so that most values differ from the reference's in their
last bits.

Class: broken promise
Promise: P2 ("every ledger row and observable that is reported equals the reference's")
Cause: `metrics_text` uses prometheus-cpp's TextSerializer, which prints max_digits10 - 1 digits.
"""

import re
import subprocess as sp
import urllib.request

from _rig import CONTROL, HALO, NotSetUp, compiled, events, halo, main, until

NAME = "age" if CONTROL else "total"  # The first is a whole number.


def case(folder):
    words = [compiled(folder), "--seed=1", "--json"]
    reference = events(halo("reference", *words, "--steps=30", "--save-every=1", must=True).stdout)
    states = [event for event in reference if event["event"] == "state" and event["ledger"]]
    long = [
        one
        for one in states
        if float(f"{one['observables']['total'][0]:.16g}") not in one["observables"]["total"]
    ]
    if not long:
        raise NotSetUp("no value needs 17 digits")
    halo(
        "run",
        *words,
        f"--steps={long[-1]['step']}",
        "--nodes=1",
        "--threads=1",
        "--dir",
        folder / "run",
        must=True,
    )
    server = sp.Popen([HALO, "serve", folder / "run"], stdout=sp.PIPE, text=True)
    address, token = server.stdout.readline().split()[-1].split("#token=")
    request = urllib.request.Request(address + "metrics", headers={"Authorization": f"Bearer {token}"})
    scraper = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    line = rf'halo_observable\S*name="{NAME}"\S* (\S+)'
    found = until(lambda: re.search(line, scraper.open(request, timeout=30).read().decode()), 60, "metric")
    (wanted,) = long[-1]["observables"][NAME]
    told = f"the metric is {found[1]}, and the reference has {wanted!r}"
    return ("ok", told) if float(found[1]) == wanted else told


main(case)

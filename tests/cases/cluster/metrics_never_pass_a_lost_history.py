"""An active run has lost every copy of an early part of its history. A `halo serve` that starts then gives no
observables of any later step, for as long as the run goes on, though those are all there.

Class: broken promise
Promise: P195; live-page.md: `observed_step` "may lag for a moment"
Cause: the page's watch now has `only_looks`, so `ClientService::watch` holds it at the lost log segment
  without asking for that, and `follow_cluster` never reads past it.
"""

import re
import subprocess as sp
import time
import urllib.request

from _rig import CONTROL, HALO, Cluster, compiled, main, sets, until


def case(folder):
    c = Cluster(folder, 3)
    c.start(), c.await_nodes()
    model = [compiled(folder), "--seed=1", *sets(nap_us=50000, bins=500)]
    run = c.submit(*model, "--steps=1000000", "--save-every=20")
    until(lambda: int(c.run_status(run).get("saved_step", 0)) >= 100, 60, "saved step")
    c.kill(*c.nodes)
    for name, holders in c.files(run, ending=".blob").items():
        for n in () if CONTROL or name.startswith("0-0-") else holders:
            c.path(n, run, name).unlink()
    c.start(), c.await_nodes()
    later = int(c.run_status(run)["saved_step"]) + 40
    server = sp.Popen([HALO, "serve", c.file], stdout=sp.PIPE, stderr=sp.DEVNULL, text=True)
    address, token = server.stdout.readline().split()[-1].split("#token=")
    request = urllib.request.Request(address + "metrics", headers={"Authorization": f"Bearer {token}"})
    browser, values = urllib.request.build_opener(urllib.request.ProxyHandler({})), {}

    def has_caught_up():
        time.sleep(1)
        text = browser.open(request, timeout=60).read().decode()
        values.update(re.findall(r"^halo_(up|saved_step|observed_step)\b.* (\S+)$", text, re.MULTILINE))
        return float(values.get("observed_step", 0)) >= later

    if until(has_caught_up, 120):
        return "ok", f"the metrics are {values}"
    return f"after 120 s the metrics are {values}"


main(case)

"""The live page asks for the latest frame just after the next run is submitted; from then on it shows that
run with no agents, at a step that it has not reached, in place of its real frames.

Class: wrong answer
Promise: P4 (the live page shows saved steps only), P195 (it follows a cluster from run to run)
Cause: `CloudCache::find` takes the frame's step from the bulletin's run, which is up to 2 s old, and `read`
  opens the latest run. `read_recorded` finds no rows there, and that empty cloud outranks all earlier ones.
"""

import json
import subprocess as sp
import urllib.request

from _rig import CONTROL, HALO, Cluster, NotSetUp, compiled, main, sets, until


def case(folder):
    c = Cluster(folder, 3)
    c.start(), c.await_nodes()
    words = [compiled(folder), "--frames=every=10", "--save-every=10"]
    server = sp.Popen([HALO, "serve", c.file], stdout=sp.PIPE, stderr=sp.DEVNULL, text=True)
    address, token = server.stdout.readline().split()[-1].split("#token=")
    browser = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    browser.addheaders = [("Authorization", f"Bearer {token}")]

    def get(path):
        return json.loads(browser.open(address + path, timeout=60).read() or "{}")

    def shows(run, step=0):
        shown = get("news")["run"]
        return shown and shown["id"] == run and (shown["saved_step"] or 0) >= step

    for seed in range(8):
        first = c.submit(*words, f"--seed={seed}", "--steps=300")
        until(lambda first=first: shows(first, 300), 90, "end of the first run")
        second = c.submit(*words, f"--seed={seed}", "--steps=290", *sets(nap_us=400_000))
        if not CONTROL:
            get("cloud?film=frames")
        if shows(first):
            break
        c.call("stop", "--now", must=True)
    else:
        raise NotSetUp("the page has always heard of the next run at once")
    until(lambda: shows(second, 20), 90, "saved step of the second run")
    cloud = until(lambda: get("cloud?film=frames"), 30, "picture")
    saved = int(c.run_status(second)["saved_step"])
    told = f"step {saved} is saved, and the picture has {cloud['agents']} agents at step {cloud['step']}"
    return told if cloud["run"] == second and cloud["step"] > saved else ("ok", told)


main(case)

"""Two machines of five are off, and had a kept step's copies; the live page's slider is moved to that step,
and the run that was stepping gives way, with a recovery that every client is told.

Class: broken promise
Promise: P52 ("the live page ... cannot affect the run"); live-page.md: it "cannot change the run"
Cause: `CloudCache::read` opens the run as any reader does, and `ClientService::catalogue` then calls
  `ReplayJob::ask_for`, which interrupts the active run. The page's watch does the same for a lost history.
"""

import subprocess as sp
import time
import urllib.request

from _rig import CONTROL, HALO, Cluster, compiled, main, sets, until


def case(folder):
    c = Cluster(folder, 5)
    c.start(), c.await_nodes()
    model = [compiled(folder), "--seed=1", *sets(nap_us=20000)]
    run = c.submit(*model, "--steps=1000000", "--save-every=50", "--keep=200", "--nodes=5")
    watcher = c.watch(run)
    until(lambda: watcher.last() >= 300, 60, "saved step")
    c.kill(*next(nodes for nodes in c.files(run, 200).values() if len(nodes) == 2))
    before = watcher.last()
    until(lambda: watcher.last() >= before + 200, 120, "step after the loss")
    server = sp.Popen([HALO, "serve", c.file], stdout=sp.PIPE, stderr=sp.DEVNULL, text=True)
    address, token = server.stdout.readline().split()[-1].split("#token=")
    path = "cloud" if CONTROL else "cloud?step=200"
    request = urllib.request.Request(address + path, headers={"Authorization": f"Bearer {token}"})
    browser = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    earlier = len(watcher.of("recovery"))

    def look():
        browser.open(request, timeout=60).read(), time.sleep(1)
        return watcher.of("recovery")[earlier:]

    if recoveries := until(look, 45):
        return f"with only the page as a reader, the run tells {recoveries}"
    return "ok", "the run had no further recovery"


main(case)

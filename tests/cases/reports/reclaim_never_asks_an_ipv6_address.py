"""`halo reclaim` accepts a --url whose IPv6 address has a letter, as those of AWS's and Google's metadata
services have, but never asks it, and says that it does not answer.

Promise: docs/spot-machines.md: "the URL takes the place of the cloud's usual address"; a machine that has
only IPv6 has no other way to its notice
"""

import json
import time
import urllib.request

from _common import CONTROL, bug, no_case, ok
from _notices import reclaim, serve, start_nodes

start_nodes()
asked = []


def answer(method, path, headers):
    asked.append(path)
    if (method, path) == ("PUT", "/latest/api/token"):
        return 200, "token"
    moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 120))
    return (
        (200, json.dumps({"action": "terminate", "time": moment}))
        if path.endswith("/spot/instance-action")
        else (404, "")
    )


# ::ffff:7f00:1 is how IPv6 writes 127.0.0.1.
url = f"http://[::1]:{serve(answer, '::1')}" if CONTROL else f"http://[::ffff:7f00:1]:{serve(answer)}"
urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
    f"{url}/latest/meta-data/spot/instance-action", timeout=10
)
asked.clear()
result = reclaim("aws", url, 20)
if result.code == 0 or (result.code == 2 and "--url" in result.error and not CONTROL):
    ok(f"{url} gives {result}")
if result.code is not None or asked:
    no_case(f"reclaim gave {result}")
bug(f"the service, which answers Python at that address, got no request in 20 s: {result}")

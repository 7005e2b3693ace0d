"""When Azure gives notice to five or more machines of a scale set at once, `halo reclaim` runs into the
service's rate limit in every round, and drains none of them.

Promise: docs/spot-machines.md: "`halo reclaim` waits for that notice, and drains the machine's node by its
deadline, so the run repeats no step"
"""

import json
import time
from email.utils import formatdate

from _common import CONTROL, bug, no_case, ok
from _notices import reclaim, serve, start_nodes

start_nodes()
end, served = time.time() + 30, []
events = [
    {
        "EventId": f"00000000-0000-0000-0000-{n:012}",
        "EventType": "Preempt",
        "ResourceType": "VirtualMachine",
        "Resources": [f"pool_{n}"],
        "EventStatus": "Scheduled",
        "NotBefore": formatdate(end, usegmt=True),
        "Description": "",
        "EventSource": "Platform",
        "DurationInSeconds": -1,
    }
    for n in range(2 if CONTROL else 8)
]


def answer(method, path, headers):
    if sum(time.monotonic() - at < 1 for at in served) >= 5:
        return 429, '{"error": "too many requests"}'
    served.append(time.monotonic())
    page = path.partition("?")[0].rstrip("/")
    if headers["Metadata"] != "true":
        return 400, ""
    pages = {
        "/metadata/scheduledevents": json.dumps({"DocumentIncarnation": 2, "Events": events}),
        "/metadata/instance/compute/name": "pool_0",
        "/metadata/instance/compute": '{"name": "pool_0"}',
        "/metadata/instance": '{"compute": {"name": "pool_0"}}',
    }
    return (200, pages[page]) if page in pages else (404, "")


result = reclaim("azure", f"http://127.0.0.1:{serve(answer)}", 30)
if result.code == 0:
    ok(f"with {len(events)} events the node is drained, {end - time.time():.0f} s before its machine goes")
if result.code is not None or not served:
    no_case(f"reclaim gave {result}")
bug(f"with {len(events)} events the node is not drained in the notice's 30 s: {result}")

"""A rule crashes in step 26; step 20, which --keep names and every node had computed, is never saved, and
the run ends with no step. If it throws, 20 is saved.

Class: broken promise
Promise: P22 (every kept step is announced), P14
"""

from _rig import CONTROL, Cluster, NotSetUp, compiled, events, main, sets


def case(folder):
    c = Cluster(folder, 3)
    c.start(), c.await_nodes()
    reply = c.call(
        "submit",
        compiled(folder, "brittle"),
        "--seed=1",
        "--steps=100",
        "--keep=20",
        "--watch",
        "--json",
        *sets(throws=str(CONTROL).lower()),
        seconds=150,
    )
    if "step 26" not in reply.stderr:
        raise NotSetUp(reply.brief)
    saved = [event["step"] for event in events(reply.stdout) if event["event"] == "saved"]
    text = f"the run with --keep 20 failed in step 26, and its saved steps are {saved}"
    return ("ok", text) if 20 in saved else text


main(case)

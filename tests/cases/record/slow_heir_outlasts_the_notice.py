"""A node gets SIGTERM, and its heir runs at a tenth of its speed; the heir is given its place all the
same, the run stands still until the notice is over, and then rolls back.

Promise: P98 (SIGTERM repeats no step), P36 (one slow node does not hold up a run)
"""

import signal
import threading
import time

from _rig import CONTROL, begun, follower, main, said, until


def case(folder):
    c, watcher = begun(folder, 4, spares=1, words=["--steps=100000"], nap_us=1000, clocks=200, plants=200)
    until(lambda: watcher.last() > 0, 60, "saved step")
    leaver, marks, is_over = follower(c), c.marks(), threading.Event()

    def share_processor():  # The spare gets a tenth of its machine, in short turns, until the node has left.
        while not is_over.is_set():
            (
                c.procs[5].send_signal(signal.SIGSTOP),
                time.sleep(0.045),
                c.procs[5].send_signal(signal.SIGCONT),
                time.sleep(0.005),
            )

    if not CONTROL:
        threading.Thread(target=share_processor, daemon=True).start()
    began = time.time()
    c.procs[leaver].send_signal(signal.SIGTERM)
    until(lambda: not c.alive(leaver), 40, "end of the node")
    took = time.time() - began
    is_over.set()
    until(lambda: watcher.of("recovery"), 10)
    text = (
        f"the node ended after {took:.0f} s, with the recoveries "
        f"{[event['reason'] for event in watcher.of('recovery')]}; "
        f"the logs say {said(c.since(marks), 'takes over|taken over|begins at|replays')}"
    )
    return text if watcher.of("recovery") else ("ok", text)


main(case)

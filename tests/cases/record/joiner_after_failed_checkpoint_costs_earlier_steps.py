"""The disks refuse files for some seconds while a node comes; it joins with no checkpoint, and when it is
killed the run goes back to step 0.

Promise: P62 (if a joiner fails soon it does not cost the steps before its joining)
"""

from _rig import CONTROL, begun, least_step_after, main, sh, until


def case(folder):
    c, watcher = begun(
        folder, 3, later=1, words=["--steps=100000", "--save-every=50000"], nap_us=30000, records=0
    )
    until(lambda: watcher.last("progress") > 300, 90, "progress")
    vaults = [c.data(n) / "vault" for n in c.nodes]
    for vault in [] if CONTROL else vaults:  # The disks take no files for some seconds.
        sh(f"mount --bind {vault} {vault}; mount -o remount,bind,ro {vault}")
    joined, seen = watcher.last("progress"), len(watcher.events)
    c.start(4)
    until(lambda: 4 in c.stepping(), 10)
    for vault in [] if CONTROL else vaults:
        sh(f"umount -l {vault}")
    until(lambda: 4 in c.stepping(), 150, "joiner at work")
    c.kill(4)
    until(lambda: watcher.of("recovery"), 60, "recovery")
    least = least_step_after(watcher, seen)
    text = (
        f"the node was started at step {joined}; after "
        f"{[event['reason'] for event in watcher.of('recovery')]} the run was at step {least}"
    )
    return text if least < joined else ("ok", text)


main(case)

"""A run starts --from step 20 with --frames every=10, and is archived before its first save; that archive of
step 20 has no frame 20, and its export is empty with exit 0.

Class: broken promise
Promise: P97 (an archive has all rows up to its step)
"""

from _rig import CONTROL, Cluster, compiled, halo, main, sets, until


def case(folder):
    c = Cluster(folder, 3)
    c.start(), c.await_nodes()
    origin = c.submit(compiled(folder), "--seed=1", "--steps=20", *sets(nap_us=20000))
    c.finish(origin)
    watcher = c.watch(
        c.submit(
            "--from",
            c.file,
            "--from-run",
            origin,
            "--steps=100000",
            "--save-every=50000",
            "--frames=every=10",
        )
    )
    until(lambda: watcher.last("progress") > 30, 60, "stepping run")
    if CONTROL:
        c.call("stop", must=True)
    archive = c.call("archive", "--step=20", "--out", folder / "archive")
    export = halo("export", folder / "archive", "--table=frames", "--format=csv", "--out=/dev/stdout")
    rows = len(export.stdout.splitlines()) - 1
    text = (
        f"archive exits with {archive.returncode}, and its export with {export.returncode} and {rows} "
        f"rows of frame 20"
    )
    return text if export.returncode == 0 and rows != 301 else ("ok", text)


main(case)

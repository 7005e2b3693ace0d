"""Counts the bytes that reach a client, and gives it a folder that its nodes do not see."""

import re
import tempfile
from pathlib import Path
from types import SimpleNamespace


def bytes_received(cluster, *words, own_folder=None):
    """Runs a client. With `own_folder`, a pair of folders, it alone sees the first in place of the second."""
    with tempfile.TemporaryDirectory() as traces:
        prefix = list(cluster.network.client_prefix)
        if own_folder:
            prefix += [
                "unshare",
                "--mount",
                "sh",
                "-ec",
                'mount --bind "$0" "$1"; shift; exec "$@"',
                *own_folder,
            ]
        calls = "--trace=recvfrom,recvmsg"
        prefix += ["strace", "-ff", "--seccomp-bpf", calls, "--raw=all", "-o", f"{traces}/trace"]
        cluster.ask(*words, on=SimpleNamespace(prefix=prefix))
        text = "".join(file.read_text() for file in Path(traces).iterdir())
    counts = [int(count, 0) for count in re.findall(r"(?m)= (0x\w+)$", text)]
    assert counts
    return sum(counts)

"""The engine that comes with halosim's wheel. This folder has the same files as halo.tar.gz."""

import os
import signal
import sys

PROGRAM = os.path.join(os.path.dirname(os.path.abspath(__file__)), "bin", "halo")


def main():
    """The `halo` command that pip installs. This process becomes the engine's, so signals reach it."""
    for ignored_by_python in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(ignored_by_python, signal.SIG_DFL)
    os.environ.setdefault("HALO_PYTHON", sys.executable)  # which has the packages that a model may import
    os.execv(PROGRAM, [PROGRAM, *sys.argv[1:]])

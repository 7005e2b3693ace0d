"""Runs a case in a folder, and in network, mount and process namespaces, of its own."""

import json
import os
import resource
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

HALO = Path(os.environ["HALO"])
HERE = Path(__file__).resolve().parent
CONTROL = "--control" in sys.argv
JUMPERS = ("jumpers", "--seed=1", "--set=side=12", "--set=jump=5")
DIARY = (HERE / "diary.cpp", "--seed=1")
ONE = ("--nodes=1", "--threads=1")


def need(condition, what):
    if not condition:
        raise RuntimeError(what)


def halo(*words, code=0, seconds=120, umask=0o022, limits=None):
    """The result's `code` is None if the command had not ended by then."""

    def prepare():
        for name, value in (limits or {}).items():
            resource.setrlimit(getattr(resource, "RLIMIT_" + name), (value, value))

    began = time.monotonic()
    done = subprocess.Popen(
        [str(word) for word in (HALO, *words)],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        umask=umask,
        preexec_fn=prepare,
        text=True,
        errors="replace",
    )
    try:
        done.out, done.err = done.communicate(timeout=seconds)
        done.code = done.returncode
    except subprocess.TimeoutExpired:
        done.kill()
        (done.out, done.err), done.code = done.communicate(), None
    done.seconds, done.said = time.monotonic() - began, " ".join(done.err.split())[-300:]
    done.events = lambda name: [
        json.loads(line) for line in done.out.splitlines() if line.startswith(f'{{"event":"{name}"')
    ]
    need(code is None or done.code == code, f"{words[0]} ended with {done.code}: {done.said}")
    return done


def open_to_others(top, bits=0o077):
    """What others can reach under `top`, with its mode."""
    mode = Path(top).lstat().st_mode & 0o777
    found = [f"{top} {mode:o}"] if mode & bits and not Path(top).is_symlink() else []
    inner = sorted(Path(top).iterdir()) if Path(top).is_dir() and mode & 0o011 else []
    return found + [line for path in inner for line in open_to_others(path, bits)]


def main(case, seconds=600):
    """`case` returns the line to print."""
    if "LIMITS_FOLDER" in os.environ:
        try:
            os.chdir(os.environ["LIMITS_FOLDER"])
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            os.environ.setdefault("HALO_CACHE", f"{os.getcwd()}/cache")
            print(verdict := case())
        except Exception:
            traceback.print_exc()
            sys.exit(2)
        sys.exit(int(verdict.startswith("BUG")))
    with tempfile.TemporaryDirectory(prefix="limits") as folder:
        words = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
        words += [sys.executable, "-B", os.path.abspath(sys.argv[0]), *sys.argv[1:]]
        env = os.environ | {"LIMITS_FOLDER": folder, "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
        try:
            code = subprocess.run(words, env=env, timeout=seconds).returncode
        except subprocess.TimeoutExpired:
            code = 2
    sys.exit(code)

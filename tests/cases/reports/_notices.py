"""Four real nodes and an imitation of a metadata service, all on loopback in a network namespace of their
own.
"""

import os
import sys

if "IN_OWN_NETWORK" not in os.environ:
    os.environ.update(IN_OWN_NETWORK="1", PATH=os.environ["PATH"] + ":/usr/sbin:/sbin")
    os.execvp(
        "unshare",
        [
            "unshare",
            "--net",
            "--pid",
            "--fork",
            "--mount-proc",
            "--kill-child",
            sys.executable,
            "-B",
            *sys.argv,
        ],
    )

import atexit
import socket
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from _common import FOLDER, HALO, halo, no_case

if [name for _, name in socket.if_nameindex() if name.startswith(("eth", "en", "wl"))]:
    no_case("this is no network namespace of its own")
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
CLUSTER = FOLDER / "cluster.toml"


def until(test, seconds):
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(0.2)
    return result


def start_nodes(count=4):
    """They are called n1, n2 and so on, and end with this process."""
    addresses = [f"127.0.0.{n}:7400" for n in range(1, count + 1)]
    if (made := halo("cluster", "init", *addresses, "--out", CLUSTER)).code != 0:
        no_case(f"cluster init gave {made}")
    nodes = {
        f"n{n}": subprocess.Popen(
            [
                HALO,
                "node",
                "--cluster",
                CLUSTER,
                "--data",
                FOLDER / f"n{n}",
                "--address",
                address,
                "--name",
                f"n{n}",
                "--machine",
                f"m{n}",
                "--threads",
                "1",
                "--memory-limit",
                "1GiB",
            ],
            stdout=subprocess.DEVNULL,
            stderr=(FOLDER / f"n{n}.log").open("w"),
        )
        for n, address in enumerate(addresses, 1)
    }
    atexit.register(lambda: [(node.kill(), node.wait()) for node in nodes.values()])
    if not until(lambda: all(f'"{name}"' in status() for name in nodes), 90):
        no_case("the nodes did not form a cluster")
    return nodes


def status():
    return halo("status", "--cluster", CLUSTER, "--json", "--timeout", 10).out


def serve(answer, host="127.0.0.1"):
    """`answer(method, path, headers)` gives a status and a text. Returns the port."""

    class Pages(BaseHTTPRequestHandler):
        def do_GET(self):
            code, text = answer(self.command, self.path, self.headers)
            self.send_response(code)
            self.send_header("Content-Length", len(text.encode()))
            self.end_headers()
            self.wfile.write(text.encode())

        do_PUT = do_POST = do_GET

        def log_message(self, *_):
            pass

    class Server(ThreadingHTTPServer):
        address_family = socket.AF_INET6 if ":" in host else socket.AF_INET

    server = Server((host, 0), Pages)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_port


def reclaim(cloud, url, seconds, node="n4"):
    """The URL is always given, so no cloud's own address is asked."""
    return halo("reclaim", node, "--cloud", cloud, "--url", url, "--cluster", CLUSTER, timeout=seconds)

"""A client that has the cluster file, but not the key."""

import re
import socket
import ssl
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

ETCD_READ = b'POST /v3/kv/range HTTP/1.0\r\nContent-Length: 14\r\n\r\n{"key":"AA=="}'


class Stranger:
    def __init__(self, caller, folder):
        self.caller = caller
        self.file = folder / "stranger" / "cluster.toml"
        self.file.parent.mkdir()
        init = [
            caller.halo,
            "cluster",
            "init",
            "127.0.0.1:1",
            "127.0.0.1:2",
            "127.0.0.1:3",
            "--out",
            self.file,
        ]
        subprocess.run(init, check=True, capture_output=True)
        text = Path(caller.cluster_file).read_text()
        self.file.write_text(re.sub(r"(?m)^keys = .*$", 'keys = "keys"', text))
        self.cluster = tomllib.loads(text)

    def intrude(self, run, via):
        submit = ["submit", *run.workload.definition(10), "--name", "intrusion"]
        export = ["export", "--format", "csv", "--out", self.file.parent / "stolen.csv"]
        for argv in (["stop", "--now"], ["status", "--json"], ["watch", "--json"], export, submit):
            self.caller.ask("stranger", run.name, [*argv, "--timeout", 1], via, self.file, until=run.over)

    def knock_everywhere(self, nodes):
        """halo's own client hangs up on a server of another key, which proves nothing about the server.
        This one trusts anybody. It also tries the right key, to show that a knock can succeed."""
        keys = {
            "none": None,
            "wrong": self.file.parent / "keys",
            "right": Path(self.caller.cluster_file).parent / self.cluster["keys"],
        }
        doors = [("node", address) for address in nodes[:3]]
        for keeper in self.cluster["keeper"]:
            host = keeper["address"].rpartition(":")[0]
            doors += [("etcd", f"{host}:{keeper[port]}") for port in ("etcd_client_port", "etcd_peer_port")]

        def try_key(door, address, key):
            admitted = knock(address, keys[key]) and knock(address, keys[key])  # once may be a lost packet
            self.caller.writer.add("knock", door=door, address=address, key=key, admitted=admitted)

        with ThreadPoolExecutor(len(doors)) as pool:
            for attempt in [pool.submit(try_key, *door, key) for key in keys for door in doors]:
                attempt.result()


def knock(address, keys):
    """Whether the server, after the handshake, answers or waits for more, rather than hanging up."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if keys:
        context.load_cert_chain(keys / "cluster.crt", keys / "cluster.key")
    host, _, port = address.rpartition(":")
    try:
        with socket.create_connection((host, int(port)), 2) as plain, context.wrap_socket(plain) as persist:
            persist.sendall(ETCD_READ)
            with suppress(TimeoutError):
                return bool(persist.recv(1))
            return True
    except OSError:
        return False

"""`halo reclaim` against imitations of the metadata services. Every test names its own, on loopback."""

import json
import re
import shutil
import socket
import subprocess
import threading
import time
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from cluster import Cluster
from harness import HALO, ROOT, Process, halo, wait_until
from networks import Loopback

EVENTS = "/metadata/scheduledevents?api-version=2020-07-01"
OWN_NAME = "/metadata/instance/compute/name?api-version=2021-02-01&format=text"
ACTION = "/latest/meta-data/spot/instance-action"
PREEMPTED = "/computeMetadata/v1/instance/preempted"
HEADERS = {
    "/latest/api/token": ("X-aws-ec2-metadata-token-ttl-seconds", "60"),
    ACTION: ("X-aws-ec2-metadata-token", "secret"),
    PREEMPTED: ("Metadata-Flavor", "Google"),
    EVENTS: ("Metadata", "true"),
    OWN_NAME: ("Metadata", "true"),
}


def has_ipv6():
    try:
        socket.socket(socket.AF_INET6).close()
    except OSError:
        return False
    return True


def events(*rows):
    fields = ("EventType", "Resources", "NotBefore")
    return json.dumps({"Events": [dict(zip(fields, row, strict=True)) for row in rows]})


def calm_pages():
    soon = formatdate(time.time() + 5, usegmt=True)
    others = events(("Preempt", ["vm2"], soon), ("Reboot", ["vm1"], soon), ("Freeze", ["vm1"], soon))
    return {"/latest/api/token": "secret", PREEMPTED: "FALSE", OWN_NAME: "vm1", EVENTS: others}


def notice_pages(seconds):
    end = time.time() + seconds
    return {
        ACTION: json.dumps({"action": "terminate", "time": time.strftime("%FT%TZ", time.gmtime(end))}),
        PREEMPTED: "TRUE",
        EVENTS: events(("Preempt", ["vm2", "vm1"], formatdate(end, usegmt=True))),
        "/": f"{seconds}\n",
    }


class Pages(BaseHTTPRequestHandler):
    def do_GET(self):
        header, value = HEADERS.get(self.path, ("Host", self.headers["Host"]))
        is_allowed = self.headers[header] == value and (self.command == "PUT") == self.path.endswith("/token")
        page = self.server.pages.get(self.path)
        self.send_response(401 if not is_allowed else 404 if page is None else 200)
        self.end_headers()
        self.wfile.write((page or "").encode())
        self.server.asked.append(self.path)

    do_PUT = do_GET

    def log_message(self, *_):
        pass


@pytest.fixture
def service():
    with ThreadingHTTPServer(("127.0.0.1", 0), Pages) as server:
        server.pages, server.asked = calm_pages(), []
        server.option = f"--url=http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.fixture
def idle(run_dir):
    """A cluster whose nodes are not started."""
    with Cluster(run_dir, 4, Loopback()) as cluster:
        yield cluster


def seconds_left(command):
    return int(wait_until(lambda: re.search(r"goes in (\d+) s", command.errors), "the notice")[1])


@pytest.mark.parametrize("cloud", ["aws", "azure", "gcp", None])
def test_only_a_notice_for_this_machine_counts_and_gives_the_deadline(service, idle, cloud):
    form = [f"--cloud={cloud}"] if cloud else []
    elsewhere = {"TZ": "Asia/Tokyo"}
    with Process("reclaim", "n3", service.option, *form, f"--cluster={idle.file}", env=elsewhere) as command:
        wait_until(lambda: any(service.asked.count(path) > 1 for path in service.asked), "a second question")
        assert len(command.errors.splitlines()) <= 1, command.errors
        given = time.time()
        service.pages |= notice_pages(3000)
        left, most = seconds_left(command), 30 if cloud == "gcp" else 3000
        assert most - 3 - (time.time() - given) <= left < most


@pytest.mark.parametrize(
    ("form", "page"), [("aws", ACTION), ("azure", EVENTS), ("gcp", PREEMPTED), (None, "/")]
)
def test_a_page_that_makes_no_sense_is_no_notice_and_a_later_one_is_heeded(service, idle, form, page):
    service.pages[page] = "<html>Sign in</html>"
    with idle.command("reclaim", "n3", service.option, *([f"--cloud={form}"] if form else [])) as command:
        wait_until(lambda: service.asked.count(page) > 2, "a third question")
        assert "goes in" not in command.errors
        service.pages |= notice_pages(-5)
        assert seconds_left(command) == (29 if form == "gcp" else 1)
        assert command.errors.count("no notice can be read") == 1


def test_a_wave_of_notices_costs_one_question_for_the_machines_name(service, idle):
    """Azure's service refuses more than five requests in a second."""
    end = formatdate(time.time() + 3000, usegmt=True)
    wave = [("Preempt", [f"vm{number}"], end) for number in range(2, 10)]
    service.pages[EVENTS] = events(*wave)
    with idle.command("reclaim", "n3", service.option, "--cloud=azure") as command:
        wait_until(lambda: service.asked.count(EVENTS) > 1, "a second question")
        service.pages[EVENTS] = events(*wave, ("Preempt", ["vm1"], end))
        seconds_left(command)
    assert service.asked.count(OWN_NAME) == 1


@pytest.mark.skipif(not has_ipv6(), reason="needs IPv6")
@pytest.mark.parametrize("loopback", ["::ffff:7f00:1", "::FFFF:127.0.0.1"])
def test_an_ipv6_address_with_letters_is_asked(service, idle, loopback):
    service.pages |= notice_pages(3000)
    with idle.command("reclaim", "n3", f"--url=http://[{loopback}]:{service.server_port}") as command:
        assert seconds_left(command) > 30


def test_it_asks_nobody_unless_it_is_told_whom(service, idle):
    file = f"--cluster={idle.file}"
    assert "give --cloud" in halo("reclaim", "n3", file, code=2).errors
    assert "aws, azure, gcp" in halo("reclaim", "n3", "--cloud=mine", service.option, file, code=2).errors
    assert "http://HOST" in halo("reclaim", "n3", service.option.replace("http://", ""), file, code=2).errors
    beyond = f"--url=http://127.0.0.1:{service.server_port + 65536}"
    assert "http://HOST" in halo("reclaim", "n3", beyond, file, code=2).errors
    assert service.asked == []


def test_a_notice_drains_the_nodes_of_a_machine_and_no_step_is_repeated(service, run_dir):
    with Cluster(run_dir, 5, Loopback()) as cluster:
        leaving = cluster.begin().nodes[3:]
        with cluster.command(
            "reclaim", *(node.name for node in leaving), "--cloud=aws", service.option
        ) as command:
            service.pages |= notice_pages(120)
            command.finish()
        for node in leaving:
            node.kill()
            node.swap_disk()
        cluster.goes_on(cluster.without(*leaving))
        assert cluster.heard("recovery") == []
        with cluster.command("reclaim", "nobody", service.option) as refused:
            assert "nobody" in refused.finish(code=1).errors.splitlines()[-1]
        cluster.finish()


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd")
def test_systemd_accepts_the_unit_for_notices(tmp_path):
    """It only reads the unit, and starts nothing."""
    unit = tmp_path / "halo-reclaim@example.service"
    text = (ROOT / "share/halo/cluster/halo-reclaim@.service").read_text()
    unit.write_text(text.replace("/opt/halo/bin/halo", str(HALO)))
    verdict = subprocess.run(["systemd-analyze", "verify", unit], capture_output=True, text=True)
    assert (verdict.returncode, unit.name in verdict.stderr) == (0, False), verdict.stderr

"""The live page in Chromium, and its metrics in Prometheus. HALO_SCREENSHOTS names a folder for pictures."""

import collections
import csv
import json
import os
import random
import re
import signal
import struct
import urllib.parse
import urllib.request

import pytest
from selenium.webdriver import ActionChains
from selenium.webdriver.support.select import Select

from harness import UNPACKED, Process, Scenario, free_port, halo, run, start_run, wait_until
from viewers import Browser, Served

GROWING = Scenario("cortex", 10**9, "scale=0.002")
SPHERES = Scenario("spheres", 10, "side=30")


@pytest.fixture
def browser():
    with Browser() as chromium:
        yield chromium


@pytest.fixture(scope="module")
def finished(tmp_path_factory):
    """The folder of a run that is done, with many blocks, and its `done` event."""
    folder = tmp_path_factory.mktemp("finished") / "run"
    return folder, run(SPHERES, folder, "--nodes=2", "--block-agents=200").done


@pytest.mark.sample
def test_the_page_follows_a_run_through_a_failure_to_its_end(run_dir, browser):
    with start_run(GROWING, run_dir, "--nodes=3", "--save-every=50") as job:
        job.wait_for("saved")
        with Served(run_dir) as served:
            browser.get(served.page)
            browser.shows("node-caption", "3 stepping")
            browser.shows("time-left", " ")
            browser.shows("cloud-caption", "of saved step")

            os.kill(job.node_pid(2), signal.SIGKILL)
            browser.shows("failures", "Back to step")
            job.popen.terminate()
            stopped = job.wait_for("stopped")
            browser.shows("phase", "stopped")
            browser.shows("digest", stopped["digest"])
            browser.shows("charts", f"agents: {stopped['agents']:,}")
            browser.shows("cloud-caption", f"{stopped['agents']:,} agents of saved step {stopped['step']:,}")

            news = served.json("/news")
            assert news["saves"] == [event["step"] for event in job.events("saved")]
            assert len(news["recoveries"]) == len(job.events("recovery"))
            assert browser.complaints() == []
            browser.keep_picture("stopped")


def test_the_tissue_turns_and_takes_other_colours(finished, browser):
    with Served(finished[0]) as served:
        browser.get(served.page)
        wait_until(lambda: browser.share_painted("cloud") > 0.1, "the agents")
        with browser.redrawing("cloud"):
            ActionChains(browser).drag_and_drop_by_offset(browser.part("cloud"), 80, 20).perform()
        with browser.redrawing("cloud"):
            Select(browser.part("colour")).select_by_visible_text("owner")
        assert len(re.findall(r"node\d", browser.part("cloud-legend").text)) == 2
        with browser.redrawing("cloud"):
            Select(browser.part("colour")).select_by_visible_text("z")
        assert browser.complaints() == []
        browser.keep_picture("finished")


def test_a_straggler_stands_out_among_a_thousand_nodes(finished, browser):
    draw = random.Random(1)
    compute = [draw.gauss(0.12, 0.008) for _ in range(999)] + [0.25]
    alike = {"state": "STEPPING", "agents": 2e6, "memory_bytes": 7e8, "exchange": 0.006, "saving": 0.002}
    nodes = [
        alike | {"name": f"<b>host{i}", "compute": s, "waiting": 0.25 - s} for i, s in enumerate(compute)
    ]
    nodes[500]["state"] = "SET_ASIDE"
    with Served(finished[0]) as served:
        wait_until(lambda: served.json("/news")["run"], "the run")
        news = json.dumps(json.dumps(served.json("/news") | {"nodes": nodes}))
        swap = "const real = fetch; fetch = async (path, options) => "
        swap += f"path === 'news' ? new Response({news}) : real(path, options)"
        browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": swap})
        browser.get(served.page)
        browser.shows("node-caption", "999 stepping, 1 set aside")
        rows = browser.part("node-rows").text.splitlines()
        assert len(rows) == 8
        assert rows[0].startswith("<b>host999 stepping")
        assert rows[-1].startswith("<b>host500 set aside")
        assert browser.share_painted("node-bars") > 0.7
        assert browser.complaints() == []
        browser.keep_picture("thousand")


def points_of(cloud):
    return {struct.pack("3f", *point) for point in zip(cloud["x"], cloud["y"], cloud["z"], strict=True)}


def test_a_cloud_is_an_even_part_of_the_saved_step_however_that_is_cut_up(finished, tmp_path):
    folder = finished[0]
    halo("export", folder, "--format=csv", "--out", tmp_path / "all.csv")
    with (tmp_path / "all.csv").open() as file:
        saved = {struct.pack("3f", *(float(row[axis]) for axis in "xyz")) for row in csv.DictReader(file)}
    with Served(folder) as served:
        assert points_of(served.json("/cloud")) == saved
    with Served(folder, "--points=2700") as served:
        cloud = served.json("/cloud?colour=owner")
    assert len(points_of(cloud) & saved) == 2700
    assert set(cloud["values"]) == {0, 1}
    thirds = ([int(3 * at / cloud["world_size"][0]) for at in cloud[axis]] for axis in "xyz")
    counts = collections.Counter(zip(*thirds, strict=True))
    assert len(counts) == 27
    assert all(60 < count < 140 for count in counts.values())

    run(SPHERES, tmp_path / "other", "--nodes=1")
    with Served(tmp_path / "other", "--points=2700") as served:
        assert points_of(served.json("/cloud")) == points_of(cloud)


def test_an_archive_is_shown_too(finished, tmp_path):
    folder, done = finished
    halo("archive", folder, "--out", tmp_path / "archive")
    with Served(tmp_path / "archive") as served:
        assert len(served.json("/cloud")["x"]) == done["agents"]
        wait_until(lambda: served.json("/news")["steps"][-1:] == [SPHERES.steps], "the history")


def test_beyond_loopback_nothing_is_told_without_the_token(finished, browser):
    folder, done = finished
    with Served(folder, "--listen=0.0.0.0") as served:
        token = served.page.split("#token=")[1]
        for path in ("/news", "/cloud", "/metrics"):
            assert served.get(path)[0] == 401
            assert served.get(path, Authorization=f"Bearer {token[:-1]}x")[0] == 401
        browser.get(f"http://127.0.0.1:{served.port}/")
        browser.shows("trouble", "token")
        browser.get(f"http://127.0.0.1:{served.port}/#token={token}")
        browser.shows("digest", done["digest"])


def test_on_loopback_another_user_or_site_is_told_nothing(finished):
    with Served(finished[0]) as served:
        for path in ("/news", "/cloud", "/metrics"):
            assert served.get(path)[0] == served.get(path, Authorization="Bearer ")[0] == 401
        assert served.get("/news", Host=f"localhost:{served.port}", **served.credentials)[0] == 200
        assert served.get("/news", Host="127.0.0.1.example.org")[0] == 401
        assert served.get("/../run.json")[0] == 404
        assert "--port" in halo("serve", finished[0], "--port", served.port, code=2).errors


def query(port, expression):
    """The values that Prometheus has now; none while it starts."""
    url = f"http://127.0.0.1:{port}/api/v1/query?query={urllib.parse.quote(expression)}"
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
            return [float(result["value"][1]) for result in json.load(response)["data"]["result"]]
    except OSError:
        return []


def test_prometheus_scrapes_a_run(run_dir, tmp_path):
    token, settings, port = tmp_path / "token", tmp_path / "prometheus.yml", free_port()
    token.write_text("0123456789abcdef\n")
    with start_run(GROWING, run_dir, "--nodes=2", "--save-every=50") as job:
        job.wait_for("saved")
        with Served(run_dir, "--token-file", token) as served:
            target = {
                "job_name": "halo",
                "scrape_interval": "1s",
                "authorization": {"credentials_file": str(token)},
            }
            target["static_configs"] = [{"targets": [f"127.0.0.1:{served.port}"]}]
            settings.write_text(json.dumps({"scrape_configs": [target]}))
            options = [f"--config.file={settings}", f"--storage.tsdb.path={tmp_path / 'series'}"]
            with Process(
                *options, f"--web.listen-address=127.0.0.1:{port}", program=UNPACKED / "usr/bin/prometheus"
            ):
                computing = 'count(halo_node_step_seconds{part="compute"} > 0)'
                wait_until(lambda: query(port, computing) == [2], "both nodes' times")
                job.popen.terminate()
                stopped = job.wait_for("stopped")
                wait_until(lambda: query(port, 'halo_run_phase{phase="stopped"}') == [1], "the stop")
                assert query(port, "halo_saved_step") == [stopped["step"]]
                assert query(port, 'halo_agents{model="cortex"}') == [stopped["agents"]]
                name, values = next(iter(job.events("saved")[-1]["observables"].items()))
                wait_until(
                    lambda: query(port, f'halo_observable{{name="{name}"}}') == values[-1:], "an observable"
                )
                wait_until(lambda: query(port, "halo_observed_step") == [stopped["step"]], "its step")

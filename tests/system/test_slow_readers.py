"""A reader keeps its step until it is done, and ends whatever the model prints."""

import signal

from cluster import ENDLESS
from harness import Scenario, halo, wait_until
from known_bugs import expect, known_bug
from small_model import write_model


@known_bug("H7", race=True)
def test_an_archive_keeps_its_step_when_the_coordinator_restarts(make_cluster, tmp_path):
    cluster = make_cluster(4).begin(Scenario("spheres", ENDLESS, "side=48"), save_every=2)
    (out := tmp_path / "out").mkdir()
    coordinator = cluster.role("coordinator")
    with cluster.command("archive", "--out", out / "archive") as archive:
        wait_until(lambda: any(out.rglob("*.piece*")) or archive.popen.poll() is not None, "its first piece")
        archive.popen.send_signal(signal.SIGSTOP)
        coordinator.kill()
        coordinator.start()
        cluster.goes_on()
        archive.popen.send_signal(signal.SIGCONT)
        expect(archive.finish(code=None).code == 0, archive.errors)


@known_bug("H7")
def test_events_stay_json_if_a_model_prints_as_it_is_destroyed(run_dir, tmp_path):
    """Otherwise `halosim.run` never returns."""
    source = write_model(tmp_path, head="#include <cstdio>", members='~Cells() { std::printf("bye\\n"); }')
    outcome = halo("run", *Scenario(source, 2).arguments(), "--threads=1", "--dir", run_dir, "--json")
    expect(all(line.startswith("{") for line in outcome.lines), outcome.output)

"""Two releases never take each other for their own: not on the wire, and not in a folder."""

import re
import shutil

from cluster import ENDLESS
from harness import Process, Scenario, halo, run, wait_until
from release_bundles import DESCRIBED_RELEASES
from release_data import Stored
from small_model import write_model
from test_stored_models import EARLIER, VERSION, earlier  # noqa: F401


def test_no_earlier_release_had_this_stamp(run_dir, tmp_path):
    """So the version must be raised when a release has added its bundle."""
    run(Scenario("epidemic", 1), run_dir)
    stamps = [
        (folder / "halo-format").read_text().split()
        for folder in (Stored(DESCRIBED_RELEASES[-1], tmp_path / "stored") / "runs/pond", run_dir)
    ]
    (their_number, _, their_version), (number, _, version) = stamps
    assert int(number) > int(their_number) and their_version != version == VERSION


def test_an_earlier_release_refuses_what_this_one_has_made_or_gone_on_with(earlier, tmp_path):  # noqa: F811
    made, taken_over, archive = (tmp_path / name for name in ("made", "taken_over", "archive"))
    words = ["run", "epidemic", "--seed=1", "--steps=1", "--threads=1", "--dir"]
    halo(*words, made)
    halo("archive", made, "--out", archive)
    halo(*words, taken_over, program=earlier)
    halo("verify", taken_over)
    halo("resume", taken_over, "--steps=2", "--threads=1", program=earlier)  # Reading has not stamped it.
    assert "already at step 2" in halo("resume", taken_over, "--steps=1", code=2).errors
    halo("verify", taken_over, program=earlier)  # Nor has the refusal.
    halo("resume", taken_over, "--steps=3", "--threads=1")
    for words in (["resume", made], ["resume", taken_over], ["reference", "--from", archive]):
        assert f"written by halo {VERSION}" in halo(*words, "--steps=4", program=earlier, code=2).errors


def test_a_cluster_and_a_client_of_two_releases_say_so_at_once(earlier, make_cluster):  # noqa: F811
    cluster = make_cluster(2)
    submit = ["submit", "epidemic", "--seed=1", "--steps=1", f"--cluster={cluster.file}"]
    reach = {"prefix": cluster.network.client_prefix}

    for node in cluster.nodes:
        node.start(program=earlier)
    halo(*submit, "--watch", program=earlier, **reach)
    refusal = halo("resume", "--steps=2", f"--cluster={cluster.file}", code=2, **reach).errors
    assert re.search(f"runs halo 0.4.0 or earlier, and this is version {VERSION}.*upgrading.md", refusal)

    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.start()
    refusal = halo(*submit, "--forget-earlier", program=earlier, code=2, **reach).errors
    assert f"runs halo {VERSION}, and this is version {EARLIER}" in refusal
    cluster.ask("verify")


def test_a_run_whose_nodes_were_shut_down_in_order_waits_for_its_model(earlier, make_cluster):  # noqa: F811
    cluster = make_cluster(2)
    for node in cluster.nodes:
        node.start(program=earlier)
    submit = ["submit", "epidemic", "--seed=1", "--steps", ENDLESS, "--save-every=20", "--watch", "--json"]
    reach = {"program": earlier, "prefix": cluster.network.client_prefix}
    with Process(*submit, f"--cluster={cluster.file}", **reach) as client:
        client.wait_for("saved", lambda event: event["step"] > 0)
    for node in cluster.nodes:
        node.process.terminate()
    for node in cluster.nodes:
        node.process.wait()
        node.start()
    wait_until(lambda: "until `halo migrate" in cluster.status()["runs"][0]["reason"], "the reason")
    last = int(cluster.status()["runs"][0]["saved_step"])
    cluster.ask("migrate")
    cluster.watch().wait_for("saved", lambda event: event["step"] > last)


def test_a_job_that_is_requeued_across_an_upgrade_before_its_first_archive_goes_on(earlier, queue):  # noqa: F811
    source = write_model(queue.folder / "model")
    words = (source, "--seed=1", "--steps=4")
    with queue.process(earlier, "job", queue.results, *words, SLURM_JOB_ID="1") as job:
        job.finish()
    right = queue.held_by("latest")
    (queue.results / "latest").unlink()
    shutil.rmtree(queue.results / "step-4")
    source.unlink()
    again = queue.run(None, *words, SLURM_JOB_ID="1", SLURM_RESTART_COUNT="1")
    assert f"was for halo {EARLIER}" in again.errors and queue.held_by("latest") == right

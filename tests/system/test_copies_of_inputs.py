"""What cannot be recomputed: an imported first state, and the model."""

import contextlib
import hashlib
import os
import signal
from pathlib import Path

import pytest

from cluster import ENDLESS, JUMPERS
from harness import Scenario, halo, reference, run, wait_until

LARGE = Scenario("spheres", 1, "side=72")  # 96 MB, which an import stores as two shards
HUGE = Scenario("spheres", 1, "side=90")  # which an import stores in several parts


def start(nodes):
    for node in nodes:
        node.start()


def stored_files(cluster):
    """All that the nodes have of runs, whether whole or still arriving."""
    folders = [node.data / name for node in cluster.nodes for name in ("vault", "incoming")]
    # Unlike rglob, os.walk passes over a folder that a node deletes meanwhile.
    found = (entry for folder in folders for entry in os.walk(folder))
    return {Path(place, name) for place, inner, files in found for name in inner + files if "." in name}


def submitted_files(cluster, run_number):
    return [file for node in cluster.nodes for file in node.data.glob(f"vault/{run_number:016x}/[01]-0-*")]


def checksums(files):
    return {file: hashlib.sha256(file.read_bytes()).hexdigest() for file in files}


def with_a_finished_run(cluster):
    start(cluster.nodes)
    cluster.submit(LARGE, "--watch")
    return cluster


def begin_import(cluster, words):
    """Returns the client, paused, once some of its state has reached a disk."""
    before = stored_files(cluster)
    client = cluster.command(*words)
    wait_until(lambda: any(".piece" in file.name for file in stored_files(cluster) - before), "the import")
    client.popen.send_signal(signal.SIGSTOP)
    return client


def test_a_confirmed_import_is_not_changed_by_a_second_client_with_the_same_command(make_cluster):
    cluster = with_a_finished_run(make_cluster(3))
    words = ["submit", "--from", cluster.file, "--steps", ENDLESS, "--save-every", 0, "--json"]
    with begin_import(cluster, words) as slow:
        (accepted,) = cluster.ask(*words).events("submitted")
        confirmed = checksums(submitted_files(cluster, accepted["run"]))
        slow.popen.send_signal(signal.SIGCONT)
        assert slow.finish().events("submitted")[0]["run"] == accepted["run"]
    assert checksums(confirmed) == confirmed

    cluster.cut_all_power()
    start(cluster.nodes)
    cluster.watch().wait_for("progress")
    cluster.verify("--step", 1)


def test_a_second_client_succeeds_although_the_first_had_their_source_forgotten(make_cluster):
    cluster = with_a_finished_run(make_cluster(3))
    words = ["submit", "--from", cluster.file, "--steps", 3, "--forget-earlier", "--json"]
    with begin_import(cluster, words) as slow:
        done = cluster.ask(*words, "--watch").done
        slow.popen.send_signal(signal.SIGCONT)
        slow.finish()
    assert done["digest"] == reference(Scenario(LARGE.model, 3, LARGE.settings)).done["digest"]
    cluster.verify("--step", 1)
    wait_until(lambda: len({file.parent.name for file in stored_files(cluster)}) == 1, "the rest to go")


@contextlib.contextmanager
def paused_after_its_first_part(cluster):
    """A client that is to replace the cluster's run, its source, and has stored 128 MiB of its export.

    Gives the client, the source's number, and the files of that part.
    """
    start(cluster.nodes)
    source = cluster.submit(HUGE, "--watch")["run"]
    before = stored_files(cluster)
    cluster.ask("export", "--format=hdf5", "--out", (state := cluster.folder / "state.h5"))
    rest = Scenario(HUGE.model, 3, HUGE.settings)
    words = ["submit", *rest.arguments(), "--import", state, "--from-step=1", "--forget-earlier", "--json"]
    with cluster.command(*words) as client:
        wait_until(lambda: any("1-0-1-" in file.name for file in stored_files(cluster) - before), "part 1")
        client.popen.send_signal(signal.SIGSTOP)
        if len(runs := cluster.status()["runs"]) != 1 or int(runs[0]["run"]) != source:
            pytest.skip("the import was over before it could be paused")
        yield (
            client,
            source,
            [file for file in stored_files(cluster) - before if file.name.startswith("1-0-0-")],
        )


def await_a_scan(cluster, node, source):
    """The node has listed its disk anew once a copy that is taken from it has been made again."""
    folder = f"vault/{source:016x}"
    canary = next(node.data.glob(f"{folder}/*.piece"))
    canary.unlink()
    copies = [each.data / folder / canary.name for each in cluster.nodes]
    wait_until(lambda: sum(copy.exists() for copy in copies) >= 2, "the node to miss a copy")


def test_an_import_whose_copies_were_lost_on_the_way_is_refused_and_its_source_is_kept(make_cluster):
    """The client does not know that they have gone."""
    cluster = make_cluster(3)
    with paused_after_its_first_part(cluster) as (client, source, first_part):
        generations = len(cluster.logged("bootstrapping generation"))
        for file in first_part:
            file.unlink()
        for node in cluster.nodes:
            if any(file.is_relative_to(node.data) for file in first_part):
                await_a_scan(cluster, node, source)
        client.popen.send_signal(signal.SIGCONT)
        client.finish(code=None)
        if client.code == 0 and len(cluster.logged("bootstrapping generation")) > generations:
            cluster.verify("--step", 1)
            pytest.skip("etcd was bootstrapped anew, as in the next test")
        assert client.code == 1
        assert "submit again" in client.errors
    assert [int(listed["run"]) for listed in cluster.status()["runs"]] == [source]
    cluster.verify()


@pytest.mark.parametrize("power_cut", [False, True])
def test_a_shard_that_the_nodes_have_copied_and_lost_is_copied_again(make_cluster, power_cut):
    cluster = with_a_finished_run(make_cluster(3))
    source = int(cluster.status()["runs"][0]["run"])
    words = ["submit", "--from", cluster.file, "--steps", 3, "--forget-earlier", "--watch", "--json"]
    with cluster.nodes[0].at_each_sync("delay_enter=1s", "rename"):
        client = begin_import(cluster, words)
    with client:
        for node in cluster.nodes:
            (copy,) = wait_until(lambda node=node: node.shards("1-0-0"), "the first shard")
        assert [int(listed["run"]) for listed in cluster.status()["runs"]] == [source]
        if power_cut:
            cluster.cut_all_power()
        for node in cluster.nodes:
            (node.data / copy.relative_to(cluster.nodes[-1].data)).unlink()
            node.start() if power_cut else await_a_scan(cluster, node, source)
        client.popen.send_signal(signal.SIGCONT)
        done = client.finish().done
    (listed,) = cluster.status()["runs"]
    assert int(listed["run"]) != source
    assert done["digest"] == reference(Scenario(LARGE.model, 3, LARGE.settings)).done["digest"]
    cluster.verify("--step", 1)


def test_an_import_whose_copies_were_lost_in_a_power_cut_is_stored_again_in_full(make_cluster):
    cluster = make_cluster(3)
    with paused_after_its_first_part(cluster) as (client, _, first_part):
        cluster.cut_all_power()
        for file in first_part:
            file.unlink()
        start(cluster.nodes)
        client.popen.send_signal(signal.SIGCONT)
        (accepted,) = client.finish().events("submitted")
    assert [int(listed["run"]) for listed in cluster.status()["runs"]] == [accepted["run"]]
    cluster.verify("--step", 1)
    digest = cluster.ask("watch", "--json").done["digest"]
    assert digest == reference(Scenario(HUGE.model, 3, HUGE.settings)).done["digest"]


def test_an_import_has_three_copies_and_the_same_command_stores_it_again(make_cluster, tmp_path):
    origin = Scenario("spheres", 1, "side=12")
    run(origin, tmp_path / "origin")
    cluster = make_cluster(3)
    start(cluster.nodes)
    words = [
        "submit",
        "--from",
        tmp_path / "origin",
        "--steps",
        ENDLESS,
        "--save-every=0",
        "--nodes=3",
        "--json",
    ]
    (accepted,) = cluster.ask(*words).events("submitted")
    assert all(node.shards(1) for node in cluster.nodes)

    cluster.cut_all_power()
    for node in cluster.nodes:
        for file in node.shards():
            file.unlink()
    start(cluster.nodes)
    cluster.waits_because("the same `halo submit`")
    assert cluster.ask(*words).events("submitted")[0]["run"] == accepted["run"]
    assert all(node.shards(1) for node in cluster.nodes)
    cluster.watch().wait_for("progress")
    (stopped,) = cluster.ask("stop", "--json").events("stopped")
    assert stopped["digest"] == reference(Scenario("spheres", stopped["step"], "side=12")).done["digest"]
    cluster.verify()


def test_an_interrupted_import_is_deleted(make_cluster):
    cluster = with_a_finished_run(make_cluster(3))
    with begin_import(cluster, ["submit", "--from", cluster.file, "--steps", 2]):
        pass
    runs = {f"{int(listed['run']):016x}" for listed in cluster.status()["runs"]}
    wait_until(lambda: {file.parent.name for file in stored_files(cluster)} == runs, "the import to go")


def model_files(folder):
    return list(folder.glob("**/vault/*/0-0-*.blob"))


def replicas_of_the_model(cluster):
    return [node for node in cluster.nodes if model_files(node.data)]


def test_the_model_is_stored_again_by_the_nodes_that_have_it_loaded(make_cluster):
    cluster = make_cluster(4).begin()
    for file in model_files(cluster.folder):
        file.unlink()
    wait_until(lambda: len(replicas_of_the_model(cluster)) >= 2, "copies of the model")
    cluster.cut_all_power()
    start(cluster.nodes)
    cluster.goes_on(cluster.nodes)
    cluster.finish()


def test_a_model_that_no_node_has_is_reported_and_a_repeated_submission_brings_it_back(make_cluster):
    cluster = make_cluster(3).begin()
    cluster.cut_all_power()
    for file in model_files(cluster.folder):
        file.unlink()
    start(cluster.nodes)
    wait_until(lambda: "halo submit" in cluster.status()["runs"][-1].get("warning", ""), "a warning")
    cluster.submit(JUMPERS)
    cluster.goes_on(cluster.nodes)
    cluster.finish()


@pytest.mark.parametrize("harm", ["removed", "damaged"])
def test_a_local_run_falls_back_on_the_model_in_its_folder(run_dir, tmp_path, harm):
    scenario = Scenario("epidemic", 10, "scale=0.1")
    run(scenario, run_dir, "--nodes", 2)
    assert model_files(run_dir)
    for file in model_files(run_dir):
        file.unlink() if harm == "removed" else file.write_bytes(b"?" + file.read_bytes()[1:])
    halo("archive", run_dir, "--out", tmp_path / "archive")
    halo("verify", tmp_path / "archive")
    done = halo("resume", run_dir, "--steps", 20, "--json").done
    assert done["digest"] == reference(Scenario("epidemic", 20, "scale=0.1")).done["digest"]
    halo("verify", run_dir)

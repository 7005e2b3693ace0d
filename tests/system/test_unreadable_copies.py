"""Copies of an import that are on a disk and cannot be read, which must not count."""

import pytest

from harness import BOUND_BY_MODES, Scenario, halo, run, wait_until


@pytest.fixture
def cluster(make_cluster, tmp_path):
    """Four nodes, and a finished run with an imported first state."""
    run(Scenario("spheres", 1, "side=12"), tmp_path / "origin")
    halo("archive", tmp_path / "origin", "--out", tmp_path / "archive")
    cluster = make_cluster(4)
    for node in cluster.nodes:
        node.wrapper = BOUND_BY_MODES
        node.start()
    cluster.ask("submit", "--from", tmp_path / "archive", "--steps=3", "--nodes=4")
    cluster.ask("watch")
    return cluster


def copies(cluster):
    return {node: file for node in cluster.nodes for file in node.data.glob("vault/*/1-0-0-0.piece")}


def sound_copies(cluster, content):
    files = copies(cluster).values()
    return [file for file in files if file.stat().st_mode & 0o400 and file.read_bytes() == content]


def test_a_copy_that_may_not_be_read_is_made_again(cluster):
    file, _, _ = copies(cluster).values()
    content = file.read_bytes()
    file.chmod(0)
    wait_until(lambda: len(sound_copies(cluster, content)) == 3, "another copy")
    cluster.ask("verify")


def test_a_drain_leaves_three_sound_copies_although_one_rotted_while_its_node_was_down(cluster):
    (draining_node, _), (other, file), _ = copies(cluster).items()
    content = file.read_bytes()
    other.kill()
    wait_until(lambda: len(copies(cluster)) == 4, "a fourth copy")
    file.write_bytes(bytes([content[0] ^ 1]) + content[1:])
    other.start()
    wait_until(lambda: other.name in {node["name"] for node in cluster.status()["nodes"]}, "its return")
    cluster.ask("drain", draining_node.name)
    draining_node.kill()
    draining_node.swap_disk()
    assert len(sound_copies(cluster, content)) >= 3


def test_a_node_is_not_drained_while_it_may_have_the_last_copy_of_an_import(cluster):
    (draining_node, last), *others = copies(cluster).items()
    content = last.read_bytes()
    last.chmod(0)
    for _, lost in others:
        lost.unlink()
    with cluster.command("verify") as verify:
        verify.finish(code=None)
    with cluster.command("drain", draining_node.name) as drain:
        wait_until(lambda: "cannot read" in drain.errors or drain.popen.poll() is not None, "the reason")
        assert drain.popen.poll() is None
        last.chmod(0o600)
        drain.finish()
    draining_node.kill()
    draining_node.swap_disk()
    assert len(sound_copies(cluster, content)) >= 3


def test_a_node_is_not_drained_while_it_cannot_list_the_folder_of_a_last_copy(cluster):
    (draining_node, last), *_ = copies(cluster).items()
    content = last.read_bytes()
    for node in cluster.nodes:
        node.kill()
    # The nodes that were killed last may have made a fourth copy.
    for lost in set(copies(cluster).values()) - {last}:
        lost.unlink()
    last.parent.chmod(0)
    for node in cluster.nodes:
        node.start()
    wait_until(lambda: len(cluster.status()["nodes"]) == 4, "their return")
    with cluster.command("drain", draining_node.name) as drain:
        wait_until(lambda: "cannot tell" in drain.errors or drain.popen.poll() is not None, "the reason")
        assert drain.popen.poll() is None
        last.parent.chmod(0o700)
        drain.finish()
    draining_node.kill()
    draining_node.swap_disk()
    assert len(sound_copies(cluster, content)) >= 3

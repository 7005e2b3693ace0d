"""`setup` runs on every node and for every run. What it reads or changes must not change the result."""

import dataclasses

import pytest

from harness import Scenario, halo, reference, run, wait_until
from known_bugs import expect, known_bug
from small_model import write_model

REFUSED = 2
EXEMPT = 'extern "C" [[gnu::visibility("default")]] void halo_outside_calls_change_no_result() {}\n'


def reading_a_speed(folder):
    """From speed.txt in the working folder."""
    source = write_model(
        folder,
        head="#include <fstream>",
        members="double speed = 0;",
        setup='std::ifstream("speed.txt") >> speed;',
        rule="self.move_by(speed * self.random_direction());",
    )
    (folder / "speed.txt").write_text("0.5")
    return Scenario(source, 4)


def digest_in(folder, scenario):
    return halo("reference", *scenario.arguments(), "--json", cwd=folder).done["digest"]


def test_a_run_that_is_resumed_in_another_folder_keeps_what_setup_read(run_dir, tmp_path):
    scenario = reading_a_speed(tmp_path / "home")
    first = run(dataclasses.replace(scenario, steps=2), run_dir, cwd=tmp_path / "home", code=None)
    if first.code == REFUSED:
        return
    assert first.code == 0, first.errors
    resumed = halo("resume", run_dir, "--steps", scenario.steps, "--json", cwd=tmp_path, code=None)
    right = digest_in(tmp_path / "home", scenario)
    expect(resumed.code != 0 or resumed.done["digest"] == right, "it went on to other bits without a word")


def test_a_result_is_not_reused_once_the_file_that_setup_reads_has_changed(run_dir, tmp_path):
    scenario = reading_a_speed(tmp_path)
    first = run(scenario, run_dir, "--reuse", cwd=tmp_path, code=None)
    if first.code == REFUSED:
        return
    assert first.code == 0, first.errors
    (tmp_path / "speed.txt").write_text("0.9")
    again = run(scenario, run_dir, "--reuse", cwd=tmp_path, code=None)
    expect(again.code != 0 or again.done["digest"] == digest_in(tmp_path, scenario), "it gave the old result")


def test_a_second_run_does_not_inherit_the_globals_of_the_first(make_cluster, tmp_path):
    source = write_model(
        tmp_path,
        head="double speed = 30;",
        setup="speed /= 60;",
        rule="self.move_by(speed * self.random_direction());",
    )
    cluster = make_cluster(2)
    for node in cluster.nodes:
        node.start()
    for seed in (1, 2):
        scenario = Scenario(source, 4, seed=seed)
        cluster.submit(scenario)
        digest = cluster.watch().finish().done["digest"]
        expect(digest == reference(scenario).done["digest"], f"run {seed} differs from the reference")


def test_each_way_to_read_from_outside_is_refused_by_name(tmp_path):
    ways = {
        "getenv": 'std::getenv("N") != nullptr',
        "environ": "environ[0] != nullptr",
        "fopen": 'std::fopen("n", "r") != nullptr',
        "access": 'access("n", R_OK)',
        "stdin": "std::fgetc(stdin)",
        "getpid": "getpid()",
        "dlsym": 'dlsym(RTLD_DEFAULT, "n") != nullptr',
        "setlocale": 'std::setlocale(LC_ALL, "") != nullptr',
        "std::cin": "std::cin.get()",
        "std::filesystem": 'std::filesystem::exists("n")',
        "std::thread::hardware_concurrency": "std::thread::hardware_concurrency()",
    }
    headers = ["clocale", "cstdio", "cstdlib", "dlfcn.h", "filesystem", "iostream", "thread", "unistd.h"]
    source = write_model(
        tmp_path,
        head="".join(f"#include <{header}>\n" for header in headers),
        setup="".join(f"world.radius += {call};" for call in ways.values()),
    )
    errors = halo("compile", source, "--out", tmp_path / "cells.so", code=REFUSED).errors
    assert [name for name in ways if name not in errors] == []


def test_a_table_can_be_included_and_then_is_part_of_the_model(run_dir, tmp_path):
    source = write_model(
        tmp_path,
        head='constexpr double speeds[] = {\n#include "speeds.csv"\n};',
        rule="self.move_by(speeds[1] * self.random_direction());",
    )
    (tmp_path / "speeds.csv").write_text("0.1, 0.5,")
    run(Scenario(source, 2), run_dir)
    right = digest_in(tmp_path, Scenario(source, 4))
    (tmp_path / "speeds.csv").write_text("0.1, 0.9,")
    assert "another model" in run(Scenario(source, 2), run_dir, "--reuse", code=REFUSED).errors
    assert halo("resume", run_dir, "--steps", 4, "--json").done["digest"] == right


@pytest.mark.long
@known_bug("H4", race=True)
def test_a_setup_that_crashes_only_on_the_nodes_fails_the_run_and_not_the_cluster(make_cluster, tmp_path):
    """Dead nodes are started again, as by systemd."""
    head = EXEMPT + "#include <csignal>\n#include <cstdlib>"
    source = write_model(tmp_path, head=head, setup='if (std::getenv("ON_A_NODE")) std::raise(SIGSEGV);')
    cluster = make_cluster(3)
    for node in cluster.nodes:
        node.env, node.wrapper = {"ON_A_NODE": "1"}, ["prlimit", "--core=0"]
        node.start()
    deaths = []
    with cluster.command("submit", *Scenario(source, 4).arguments(), "--watch") as client:

        def restart_until_it_fails():
            for node in cluster.nodes:
                if not node.running():
                    deaths.append(node)
                    node.kill()
                    node.start()
            expect(len(deaths) <= 6, "the run kills one node after another, and does not fail")
            return client.popen.poll() is not None

        wait_until(restart_until_it_fails, "the run to fail")
        assert "the run has failed" in client.finish(code=1).errors

"""Which run a batch job goes on with, when its folder has an archive."""

import dataclasses
import platform
import re
import shutil
import tarfile
from pathlib import Path

import pytest

from batch_queue import SHORT, result_of
from harness import HALO, Scenario, halo, plugin_for_tests
from networks import needs_root
from small_model import write_model

pytestmark = needs_root
LONGER = dataclasses.replace(SHORT, steps=20)


def test_a_job_with_an_import_can_be_repeated(queue):
    halo("run", *SHORT.arguments(), "--threads=1", "--dir", queue.folder / "origin")
    halo("export", queue.folder / "origin", "--format=hdf5", "--out", queue.folder / "agents.h5")
    for steps in (20, 30):
        queue.run(dataclasses.replace(SHORT, steps=steps), "--import", "agents.h5", "--from-step=10")
    assert queue.held_by("latest") == result_of(dataclasses.replace(SHORT, steps=30))


def test_a_job_goes_on_with_a_model_in_python(queue):
    halo("new", model := queue.folder / "colony.py")
    for steps in (5, 10):
        queue.run(Scenario(model, steps))
    assert queue.held_by("latest") == result_of(Scenario(model, 10))


def test_a_branch_from_an_ending_that_is_archived_at_its_first_step_is_not_done(queue):
    origin, model = queue.folder / "origin", plugin_for_tests("treatment")
    end = halo("run", *Scenario(model, 1000).arguments(), "--dir", origin, "--json").done["step"]
    branch = Scenario(model, end + 9, seed=99)
    queue.run(dataclasses.replace(branch, steps=end), "--from", origin)
    assert queue.archives() == [f"step-{end}"]
    queue.run(branch, "--from", origin)
    whole = halo("reference", *branch.arguments(), "--from", origin, "--json").done
    assert queue.held_by("latest") == (end + 9, whole["digest"])


def test_another_run_does_not_go_on_from_the_latest_of_the_first(queue):
    queue.run(SHORT)
    changes = [
        ({"seed": 2}, "another seed"),
        ({"settings": "side=12 jump=4"}, "it has jump=5"),
        ({"settings": "side=12"}, "it has jump=5"),
        ({"model": "epidemic"}, "another model"),
    ]
    for change, words in changes:
        assert words in queue.run(dataclasses.replace(LONGER, **change), code=2).errors
    assert "another model" in queue.run(None, "--seed=1", "--steps=20", "epidemic", code=2).errors
    assert queue.archives() == ["step-10"]
    queue.run(None, "--steps=20")
    assert queue.held_by("latest") == result_of(LONGER)


def test_a_job_goes_on_only_with_the_same_table(queue):
    doses = queue.folder / "doses.csv"
    doses.write_text("step,level,route,given\n12,9,everywhere,1\n")
    treated = Scenario(plugin_for_tests("biopsy"), 20, f"doses=@{doses}")
    expected = result_of(treated)
    queue.run(dataclasses.replace(treated, steps=10))
    doses.write_text("step,level,route,given\n12,8,everywhere,1\n")
    assert "it has doses=data:" in queue.run(treated, code=2).errors
    queue.run(None, "--steps=20")
    assert queue.held_by("latest") == expected


def test_a_job_that_names_only_its_steps_keeps_what_the_last_one_kept(queue):
    queue.run(SHORT, "--keep=13", "--keep-every=8", "--save-every=5")
    saved = queue.run(None, "--steps=20", "--json").events("saved")
    assert [event["step"] for event in saved if event["step"] > 10] == [13, 15, 16, 20]
    queue.run(dataclasses.replace(SHORT, steps=25))
    assert queue.archives() == sorted(f"step-{step}" for step in (8, 10, 13, 16, 20, 25))


def test_a_requeued_job_goes_on_with_its_own_run_whatever_has_become_of_its_files(queue):
    origin, config = queue.folder / "origin", queue.folder / "settings.toml"
    halo("run", *SHORT.arguments(), "--threads=1", "--dir", origin)
    config.write_text("jump = 5\n")
    words, again = ("--from=origin", "--config", config), {"SLURM_JOB_ID": "1", "SLURM_RESTART_COUNT": "2"}
    queue.run(None, *words, "--steps=12")
    halo("resume", origin, "--steps=11", "--threads=1")
    config.write_text("jump = 4\n")
    queue.run(None, *words, "--steps=20", **again)
    assert queue.held_by("latest") == result_of(LONGER)

    (queue.results / "latest").unlink()
    queue.run(dataclasses.replace(SHORT, seed=2))
    assert "another seed" in queue.run(None, *words, "--steps=20", code=2, **again).errors


def test_a_job_whose_config_file_has_changed_does_not_go_on_from_the_latest_of_the_first(queue):
    config, first = queue.folder / "settings.toml", Scenario("jumpers", 10, "side=12")
    config.write_text("jump = 5\n")
    queue.run(first, "--config", config)
    config.write_text("jump = 4\n")
    assert "jump=5" in queue.run(dataclasses.replace(first, steps=20), "--config", config, code=2).errors
    assert queue.archives() == ["step-10"]


def test_a_job_whose_model_has_an_edited_header_does_not_give_the_old_models_result(queue):
    source = write_model(queue.folder, head='#include "speed.hpp"', rule="self.move_by(self.jitter(speed));")
    header, first = queue.folder / "speed.hpp", Scenario(source, 10)
    header.write_text("constexpr double speed = 0.5;\n")
    queue.run(first)
    header.write_text("constexpr double speed = 0.25;\n")
    assert "another model" in queue.run(first, code=2).errors
    header.write_text("constexpr double speed = 0.5;\n")
    queue.run(dataclasses.replace(first, steps=20))
    assert queue.held_by("latest") == result_of(dataclasses.replace(first, steps=20))


def test_a_job_with_another_definition_on_the_compilers_command_is_refused(queue):
    source = write_model(queue.folder, rule="self.move_by(self.jitter(SPEED));")
    queue.run(Scenario(source, 10), HALO_CXX="g++ -DSPEED=0.5")
    assert "another model" in queue.run(Scenario(source, 20), code=2, HALO_CXX="g++ -DSPEED=0.25").errors


@pytest.mark.parametrize("way", ["variable", "link", "pragma", "flag", "expanded_flag", "wrapper"])
def test_a_job_sees_an_edited_header_that_passes_for_the_systems(queue, way):
    (library := queue.folder / "library").mkdir()
    header = edited = library / "speed.hpp"
    if way in ("link", "pragma"):
        edited = queue.folder / "elsewhere.hpp"
    edited.write_text("constexpr double speed = 0.5;\n")
    if way == "link":
        header.symlink_to(edited)
    if way == "pragma":
        header.write_text('#pragma GCC system_header\n#include "../elsewhere.hpp"\n')
    queue.add_tool("wrapper", f'exec g++ -isystem {library} "$@"')
    env = {
        "pragma": {"CPATH": str(library)},
        "flag": {"HALO_CXX": f"g++ -isystem {library}"},
        "expanded_flag": {"HALO_CXX": "g++ -isystem $LIBRARY", "LIBRARY": str(library)},
        "wrapper": {"HALO_CXX": "wrapper"},
    }.get(way, {"CPLUS_INCLUDE_PATH": str(library)})
    source = write_model(queue.folder, head="#include <speed.hpp>", rule="self.move_by(self.jitter(speed));")
    queue.run(Scenario(source, 10), **env)
    edited.write_text("constexpr double speed = 0.25;\n")
    assert "another model" in queue.run(Scenario(source, 20), code=2, **env).errors


def test_a_job_with_another_import_does_not_go_on_from_the_latest_of_the_first(queue):
    file, later = queue.folder / "agents.csv", dataclasses.replace(SHORT, steps=20)
    file.write_text("x,y,z\n1,2,3\n")
    queue.run(SHORT, "--import", file)
    file.write_text("x,y,z\n3,2,1\n")
    for start in (["--import", file], [f"--import={file}"], ["--from", queue.results / "step-10"]):
        assert "another first state" in queue.run(later, *start, code=2).errors
    file.unlink()
    queue.run(later, "--import", file)
    assert queue.archives() == ["step-10", "step-20"]


@pytest.mark.parametrize("change", ["agents.grids.csv", "agents.provenance.json", "name"])
def test_an_import_is_known_by_all_its_files(queue, change):
    first, file = Scenario("clustering", 0), queue.folder / "agents.csv"
    halo("run", *first.arguments(), "--threads=1", "--dir", queue.folder / "origin")
    halo("export", queue.folder / "origin", "--format=csv", "--out", file)
    queue.run(dataclasses.replace(first, steps=2), "--import", file)
    if change == "name":
        file = queue.folder / "mistyped.csv"
    else:
        (queue.folder / change).write_text((queue.folder / change).read_text().replace("0", "5"))
    errors = queue.run(dataclasses.replace(first, steps=4), "--import", file, code=2).errors
    assert "another first state" in errors
    assert queue.archives() == ["step-2"]


@pytest.mark.parametrize("change", ["data/a.grids.csv", "data/a.provenance.json"])
def test_an_import_through_links_is_known_by_the_files_beside_each(queue, change):
    first, data = Scenario("clustering", 0), queue.folder / "data"
    halo("run", *first.arguments(), "--threads=1", "--dir", queue.folder / "origin")
    halo("export", queue.folder / "origin", "--format=csv", "--out", data / "a.csv")
    (data / "middle.csv").symlink_to("a.csv")
    (queue.folder / "first.csv").symlink_to(data / "middle.csv")
    queue.run(dataclasses.replace(first, steps=2), "--import", "first.csv")
    queue.run(dataclasses.replace(first, steps=3), "--import", "data/a.csv")
    (queue.folder / change).write_text((queue.folder / change).read_text().replace("0", "5"))
    errors = queue.run(dataclasses.replace(first, steps=4), "--import", "first.csv", code=2).errors
    assert "another first state" in errors
    assert queue.archives() == ["step-2", "step-3"]


def test_a_run_that_began_from_another_is_known_by_that_state_and_inherits_its_parameters(queue):
    origin = queue.folder / "origin"
    halo("run", *SHORT.arguments(), "--threads=1", "--dir", origin)
    queue.run(None, "--from=origin", "--steps=12")
    halo("resume", origin, "--steps=11", "--threads=1")
    assert "another first state" in queue.run(None, "--from=origin", "--steps=14", code=2).errors
    shutil.rmtree(origin)
    queue.run(None, "--from=./origin/", "--steps=14")
    queue.run(Scenario("jumpers", 20))
    assert queue.held_by("latest") == result_of(LONGER)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the plug-in is for x86-64")
def test_a_folder_that_the_script_of_release_ae355da_left_goes_on(queue):
    """Two of its jobs made it, with the arguments below and 10 and 20 steps."""
    with tarfile.open(Path(__file__).with_name("releases") / "ae355da-job.tar.xz") as bundle:
        bundle.extractall(queue.folder)
    scenario, start = Scenario("cells.cpp", 30), ("--import", "agents.csv")
    for file, edit, words in [("speed.hpp", "0.25", "speed.hpp differs"), ("agents.csv", "7", "first state")]:
        text = (queue.folder / file).read_text()
        (queue.folder / file).write_text(re.sub(r"0\.5|6", edit, text))
        assert words in queue.run(scenario, *start, code=2, HALO_CXX="g++").errors
        (queue.folder / file).write_text(text)
    assert (
        "another seed"
        in queue.run(dataclasses.replace(scenario, seed=2), *start, code=2, HALO_CXX="g++").errors
    )
    assert "no record of its compiler's options" in queue.run(scenario, *start, code=2).errors
    queue.run(dataclasses.replace(scenario, steps=25), *start, HALO_CXX="g++")
    queue.run(scenario, *start)
    assert queue.held_by("latest") == (30, "1cee354044f956fc98b994b1912cbae2")  # by that release's reference
    assert queue.archives() == ["step-10", "step-20", "step-25", "step-30"]


def test_the_headers_of_halo_and_the_compiler_are_no_sources_of_a_model(tmp_path):
    """Or a job would be refused after an upgrade of either."""
    (header := tmp_path / "library" / "speed.hpp").parent.mkdir()
    header.write_text("constexpr double speed = 0.5;\n")
    source = write_model(tmp_path, head="#include <speed.hpp>", rule="self.move_by(self.jitter(speed));")
    env = {"CPLUS_INCLUDE_PATH": f"{header.parent}/:/:{HALO.parents[1]}/include:"}
    lines = halo("describe", "--all-sources", source, env=env).output.splitlines()
    assert sorted(Path(line).name for line in lines) == sorted([source.name, header.name])

"""What job.sbatch does with results. Scripts stand in for Slurm; test_launchers.py has the real one."""

import contextlib
import dataclasses
import itertools
import os
import shutil
import signal
from pathlib import Path

import pytest

from harness import HALO, ROOT, Process, Scenario, halo, plugin_for_tests, reference, wait_until
from known_bugs import expect, known_bug
from networks import Namespace, needs_root
from small_model import write_model

pytestmark = needs_root

JOB = ROOT / "share" / "halo" / "cluster" / "job.sbatch"
SHORT = Scenario("jumpers", 10, "side=12 jump=5")
STAND_INS = {
    "scontrol": "printf '127.0.0.%s\\n' 2 3 4",
    "srun": 'for n in 0 1 2; do SLURM_PROCID=$n "${@: -2}" --threads=1 $NODE_OPTION & echo $! >>tasks; done\n'
    "wait",
    "scancel": "kill $(cat tasks); rm tasks",
}


class Queue:
    def __init__(self, folder, namespace):
        self.folder, self.results = folder, folder / "results"
        self._namespace, self._ids = namespace, itertools.count(1)
        (folder / "tools").mkdir(parents=True)
        for name, text in STAND_INS.items():
            self.add_tool(name, text)

    def add_tool(self, name, text):
        (tool := self.folder / "tools" / name).write_text(f"#!/bin/bash\n{text}\n")
        tool.chmod(0o755)

    @contextlib.contextmanager
    def start(self, scenario, *options, node_option=""):
        env = {
            "PATH": f"{self.folder}/tools:{HALO.parent}:{os.environ['PATH']}",
            "HALO_SCRATCH": str(self.folder),
            "SLURM_JOB_ID": str(next(self._ids)),
            "NODE_OPTION": node_option,
        }
        prefix = (*self._namespace.prefix, f"--wd={self.folder}")
        words = (JOB, self.results, *scenario.arguments(), *options)
        with Process(*words, program="bash", prefix=prefix, env=env) as job:
            try:
                yield job
            finally:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(job.popen.pid, signal.SIGKILL)

    def run(self, scenario, *options, code=0, **keywords):
        with self.start(scenario, *options, **keywords) as job:
            return job.finish(code)

    def held_by(self, name):
        (verdict,) = halo("verify", self.results / name, "--json").events("verified")
        return verdict["step"], verdict["digest"]

    def archives(self):
        return sorted(path.name for path in self.results.glob("step-*"))


@pytest.fixture
def queue(run_dir):
    with contextlib.closing(Namespace()) as namespace:
        yield Queue(run_dir, namespace)


def result_of(scenario):
    return scenario.steps, reference(scenario).done["digest"]


def test_another_run_that_ends_at_the_same_step_keeps_its_own_result(queue):
    other = dataclasses.replace(SHORT, seed=SHORT.seed + 1)
    queue.run(SHORT)
    (queue.results / "latest").unlink()
    queue.run(other)
    assert queue.held_by("latest") == result_of(other)
    assert queue.held_by("step-10") == result_of(SHORT)


def test_a_job_that_saves_nothing_new_changes_nothing(queue):
    queue.run(SHORT)
    queue.run(dataclasses.replace(SHORT, steps=20), node_option="--memory-limit=1KiB", code=1)
    queue.run(SHORT)
    assert queue.archives() == [(queue.results / "latest").readlink().name] == ["step-10"]


def test_a_job_with_watch_archives_at_the_signal_and_leaves_a_later_step_the_latest(queue):
    with queue.start(dataclasses.replace(SHORT, steps=10**9), "--save-every=20", "--watch") as job:
        wait_until(
            lambda: any("is saved" in log.read_text() for log in queue.results.glob("*/*.log")), "a save"
        )
        (queue.results / "latest").symlink_to("step-999999999")  # as a job of another name might
        job.popen.send_signal(signal.SIGUSR1)
        job.finish()
    (archive,) = queue.archives()
    step, digest = queue.held_by(archive)
    assert (step, digest) == result_of(dataclasses.replace(SHORT, steps=step))
    assert (queue.results / "latest").readlink().name == "step-999999999"


def test_a_job_with_an_import_can_be_repeated(queue):
    halo("run", *SHORT.arguments(), "--threads=1", "--dir", queue.folder / "origin")
    halo("export", queue.folder / "origin", "--format=hdf5", "--out", queue.folder / "agents.h5")
    for steps in (20, 30):
        queue.run(dataclasses.replace(SHORT, steps=steps), "--import", "agents.h5", "--from-step=10")
    assert queue.held_by("latest") == result_of(dataclasses.replace(SHORT, steps=30))


def test_a_branch_from_an_ending_that_is_archived_at_its_first_step_is_not_done(queue):
    origin, model = queue.folder / "origin", plugin_for_tests("treatment")
    end = halo("run", *Scenario(model, 1000).arguments(), "--dir", origin, "--json").done["step"]
    branch = Scenario(model, end + 9, seed=99)
    queue.run(dataclasses.replace(branch, steps=end), "--from", origin)
    assert queue.archives() == [f"step-{end}"]
    queue.run(branch, "--from", origin)
    whole = halo("reference", *branch.arguments(), "--from", origin, "--json").done
    assert queue.held_by("latest") == (end + 9, whole["digest"])


def test_an_archive_that_fails_for_some_seconds_is_tried_again(queue):
    fails = "{ [[ -e failed ]] || date +%s >failed; (($(date +%s) - $(cat failed) < 5)); }"
    queue.add_tool("halo", f'[[ $1 == archive ]] && {fails} && exit 1\nexec {HALO} "$@"')
    (queue.folder / "share").symlink_to(HALO.parents[1] / "share")
    queue.run(SHORT)
    assert (queue.folder / "failed").exists()
    assert queue.held_by("latest") == result_of(SHORT)


def test_a_latest_that_leads_nowhere_is_not_taken_for_a_first_start(queue):
    queue.results.mkdir()
    (queue.results / "latest").symlink_to("step-50")
    queue.run(SHORT, code=2)
    assert (queue.results / "latest").readlink().name == "step-50"


def test_kept_steps_are_archived_too(queue):
    queue.run(SHORT, "--keep=3", "--keep-every=5")
    queue.run(dataclasses.replace(SHORT, steps=16), "--keep=3", "--keep-every=5")
    assert queue.archives() == ["step-10", "step-15", "step-16", "step-3", "step-5"]
    assert queue.held_by("step-3") == result_of(dataclasses.replace(SHORT, steps=3))
    assert (queue.results / "latest").readlink().name == "step-16"


def test_kept_steps_that_a_job_had_no_time_to_archive_are_made_by_the_next(queue):
    hangs = '[[ $* == "archive --step 4 "* && $SLURM_JOB_ID == 1 ]] && touch late && exec sleep 600'
    queue.add_tool("halo", f'{hangs}\nexec {HALO} "$@"')
    (queue.folder / "share").symlink_to(HALO.parents[1] / "share")
    with queue.start(SHORT, "--keep-every=2"):
        wait_until((queue.folder / "late").exists, "the archive that the time limit cuts short")
    (queue.folder / "tasks").unlink()
    queue.run(SHORT, "--keep-every=2")
    for step in (2, 4, 6, 8, 10):
        assert f"step-{step}" in queue.archives()
        assert queue.held_by(f"step-{step}") == result_of(dataclasses.replace(SHORT, steps=step))
    assert queue.held_by("latest") == result_of(SHORT)


def test_kept_steps_are_archived_while_the_run_goes_on_and_do_not_hold_up_its_stop(queue):
    hangs = '[[ $* == "archive --step 5 "* && ! -e slow ]] && touch slow && exec sleep 600'
    queue.add_tool("halo", f'{hangs}\nexec {HALO} "$@"')
    (queue.folder / "share").symlink_to(HALO.parents[1] / "share")
    with queue.start(dataclasses.replace(SHORT, steps=10**9), "--save-every=20", "--keep=3,5") as job:
        wait_until((queue.folder / "slow").exists, "the second archive")
        assert queue.archives() == [(queue.results / "latest").readlink().name] == ["step-3"]
        job.popen.send_signal(signal.SIGUSR1)
        job.finish()
    step, _ = queue.held_by("latest")
    assert step >= 20
    assert queue.archives() == sorted(["step-3", "step-5", f"step-{step}"])


@pytest.mark.parametrize("keep", ["--keep=3,500", "--keep-every=500"])
def test_a_kept_step_is_archived_while_it_is_the_last_saved_one(queue, keep):
    rule = "if (self.step() > 520) usleep(100'000); self.move_by(self.jitter(0.5));"
    scenario = Scenario(write_model(queue.folder, head="#include <unistd.h>", rule=rule), 999)
    with queue.start(scenario, "--save-every=0", keep):
        wait_until(lambda: "step-500" in queue.archives(), "the archive of the last saved step")
    assert queue.held_by("step-500") == result_of(dataclasses.replace(scenario, steps=500))


def test_a_job_goes_on_if_its_cluster_starts_just_after_the_submission_gave_up(queue):
    queue.add_tool("halo", f'[[ $1 == submit && ! -e gave_up ]] && touch gave_up && exit 1\nexec {HALO} "$@"')
    (queue.folder / "share").symlink_to(HALO.parents[1] / "share")
    queue.run(SHORT)
    assert queue.held_by("latest") == result_of(SHORT)


@pytest.mark.parametrize("by_link", [False, True])
def test_a_job_archives_although_halo_is_upgraded_under_it(queue, by_link):
    command, old = queue.folder / "tools" / "halo", queue.folder / ("old" if by_link else "tools")
    old.mkdir(exist_ok=True)
    shutil.copy(HALO, old)
    (old / "etcd").symlink_to(HALO.with_name("etcd"))
    if by_link:
        command.symlink_to(old / "halo")
    for name in "include", "lib", "share":
        (queue.folder / name).symlink_to(HALO.parents[1] / name)
    with queue.start(dataclasses.replace(SHORT, steps=10**9), "--save-every=20", "--keep=3") as job:
        wait_until(queue.archives, "the first archive")
        assert not list(queue.results.rglob("halo")), "its copy takes the results' room"
        command.unlink()
        queue.add_tool("halo", "echo 'the nodes speak another protocol' >&2; exit 1")
        job.popen.send_signal(signal.SIGUSR1)
        job.finish()
    assert queue.held_by("latest")[0] >= 20
    assert not list(queue.folder.rglob("engine*"))


@pytest.mark.parametrize("change", [{"seed": 2}, {"settings": "side=12 jump=4"}])
def test_another_run_does_not_go_on_from_the_latest_of_the_first(queue, change):
    queue.run(SHORT)
    assert "another" in queue.run(dataclasses.replace(SHORT, steps=20, **change), code=2).errors
    assert queue.archives() == ["step-10"]


def test_a_job_whose_config_file_has_changed_does_not_go_on_from_the_latest_of_the_first(queue):
    config, first = queue.folder / "settings.toml", Scenario("jumpers", 10, "side=12")
    config.write_text("jump = 5\n")
    queue.run(first, "--config", config)
    config.write_text("jump = 4\n")
    second = queue.run(dataclasses.replace(first, steps=20), "--config", config, code=None)
    assert second.code in (0, 2), second.errors
    expect(queue.archives() == ["step-10"], "steps 11 to 20 had other parameters than the first ten")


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


@pytest.fixture
def library(queue, monkeypatch):
    """A model, and a header of it that only $CPLUS_INCLUDE_PATH finds."""
    (header := queue.folder / "library" / "speed.hpp").parent.mkdir()
    header.write_text("constexpr double speed = 0.5;\n")
    monkeypatch.setenv("CPLUS_INCLUDE_PATH", str(header.parent))
    source = write_model(queue.folder, head="#include <speed.hpp>", rule="self.move_by(self.jitter(speed));")
    return source, header


def test_a_job_sees_an_edited_header_of_cplus_include_path(queue, library):
    source, header = library
    queue.run(Scenario(source, 10))
    header.write_text("constexpr double speed = 0.25;\n")
    assert "another model" in queue.run(Scenario(source, 20), code=2).errors


@pytest.mark.parametrize("way", ["link", "pragma", "flag"])
def test_a_header_that_passes_for_the_systems_in_another_way_is_a_source_too(library, monkeypatch, way):
    source, header = library
    elsewhere = source.with_name("elsewhere.hpp")
    header.rename(elsewhere)
    if way == "link":
        header.symlink_to(elsewhere)
    elif way == "flag":
        elsewhere = elsewhere.rename(header)
        monkeypatch.setenv("HALO_CXX", f"g++ -isystem {header.parent}")
        monkeypatch.delenv("CPLUS_INCLUDE_PATH")
    else:
        header.write_text('#pragma GCC system_header\n#include "../elsewhere.hpp"\n')
        monkeypatch.setenv("CPATH", str(header.parent))
        monkeypatch.delenv("CPLUS_INCLUDE_PATH")
    before = halo("describe", "--all-sources", source).output
    elsewhere.write_text("constexpr double speed = 0.25;\n")
    assert halo("describe", "--all-sources", source).output != before


@known_bug("W41")
def test_so_is_one_whose_folder_a_wrapper_of_the_compiler_adds(library, monkeypatch):
    source, header = library
    wrapper = source.with_name("wrapper")
    wrapper.write_text(f'#!/bin/sh\nexec g++ -isystem {header.parent} "$@"\n')
    wrapper.chmod(0o755)
    monkeypatch.setenv("HALO_CXX", str(wrapper))
    monkeypatch.delenv("CPLUS_INCLUDE_PATH")
    expect(header.name in halo("describe", "--all-sources", source).output, "an edit of it would be missed")


def test_a_folder_that_does_not_list_the_headers_of_cplus_include_path_goes_on(queue, library):
    source, header = library
    queue.run(Scenario(source, 10))
    (queue.results / "all-sources").unlink()
    assert header.name not in (queue.results / "sources").read_text(), "as an earlier version wrote it"
    assert "taken to be unchanged" in queue.run(Scenario(source, 20)).errors
    assert queue.held_by("latest") == result_of(Scenario(source, 20))
    assert header.name in (queue.results / "all-sources").read_text()


def test_the_headers_of_halo_and_the_compiler_are_no_sources_of_a_model(library, monkeypatch):
    source, header = library
    monkeypatch.setenv("CPLUS_INCLUDE_PATH", f"{header.parent}/:/:{HALO.parents[1]}/include:")
    lines = halo("describe", "--all-sources", source).output.splitlines()
    assert sorted(Path(line).name for line in lines) == sorted([Path(source).name, header.name])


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


@pytest.mark.parametrize("change", ["data/a.grids.csv", "data/a.provenance.json", "data/middle.grids.csv"])
def test_an_import_through_links_is_known_by_the_files_beside_each(queue, change):
    first, data = Scenario("clustering", 0), queue.folder / "data"
    halo("run", *first.arguments(), "--threads=1", "--dir", queue.folder / "origin")
    halo("export", queue.folder / "origin", "--format=csv", "--out", data / "a.csv")
    (data / "middle.csv").symlink_to("a.csv")
    (queue.folder / "first.csv").symlink_to(data / "middle.csv")
    queue.run(dataclasses.replace(first, steps=2), "--import", "first.csv")
    queue.run(dataclasses.replace(first, steps=3), "--import", "data/a.csv")
    text = (queue.folder / change.replace("middle", "a")).read_text()
    (queue.folder / change).write_text(text.replace("0", "5"))
    errors = queue.run(dataclasses.replace(first, steps=4), "--import", "first.csv", code=2).errors
    assert "another first state" in errors
    assert queue.archives() == ["step-2", "step-3"]


@pytest.mark.parametrize("code", [1, 2], ids=["after_a_crash", "within_the_process"])
def test_a_node_that_has_run_keeps_its_data_if_a_later_start_is_refused(tmp_path, code):
    """As when the shared disk with the cluster's file fails for a moment."""
    (tmp_path / "addresses").write_text("127.0.0.2:7400\n")
    (tool := tmp_path / "halo").write_text(
        f"#!/bin/bash\necho >>{tmp_path}/starts\ncase $(wc -l <{tmp_path}/starts) in\n"
        f'1) mkdir "$5/vault"; touch "$5/vault/piece"; exit {code} ;;\n'
        f"2) exit 2 ;; *) touch {tmp_path}/third; exec sleep 600 ;; esac\n"
    )
    tool.chmod(0o755)
    env = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "SLURM_PROCID": "0", "HALO_SCRATCH": str(tmp_path)}
    with Process(tmp_path, program=JOB.with_name("job-node"), env=env) as node:
        wait_until(lambda: node.popen.poll() is not None or (tmp_path / "third").exists(), "a third start")
        assert list(tmp_path.glob("halo-*/vault/piece"))
        node.popen.terminate()
        node.finish()


def test_a_job_must_name_its_model_first_so_that_another_is_noticed(queue):
    words = (JOB, queue.results, "--seed=1", "--steps=1", "jumpers")
    env = {"PATH": f"{HALO.parent}:{os.environ['PATH']}", "SLURM_JOB_ID": "1"}
    assert "model first" in halo(*words, program="bash", env=env, code=2).errors


@pytest.mark.long
def test_a_job_goes_on_without_a_keeper_that_never_starts(queue):
    queue.add_tool("srun", STAND_INS["srun"].replace("0 1 2", "0 2"))
    queue.run(SHORT, "--timeout=20")
    assert queue.held_by("latest") == result_of(SHORT)


@pytest.mark.long
@pytest.mark.parametrize("machines", [2, 4])
def test_a_job_that_has_lost_half_its_machines_archives_at_the_signal(queue, machines):
    queue.add_tool("scontrol", f"seq -f 127.0.0.%g 2 {machines + 1}")
    srun = STAND_INS["srun"].replace("0 1 2", f"$(seq 0 {machines - 1})")
    queue.add_tool("srun", srun)
    queue.add_tool("scancel", "kill $(cat tasks) 2>/dev/null; rm tasks")
    endless = dataclasses.replace(SHORT, steps=10**9)
    with queue.start(
        endless, "--save-every=20", f"--copies={machines // 2 + 1}", f"--nodes={machines}"
    ) as job:
        wait_until(lambda: "Saved step 20" in job.output + job.errors, "a save")
        tasks = (queue.folder / "tasks").read_text().split()
        # By the time of scancel, the ids of the dead may be those of other tests' processes.
        (queue.folder / "tasks").write_text("\n".join(tasks[: machines // 2]))
        for task in tasks[machines // 2 :]:
            node = Path(f"/proc/{task}/task/{task}/children").read_text().split()
            for process in (task, *node):
                os.kill(int(process), signal.SIGKILL)
        job.popen.send_signal(signal.SIGUSR1)
        wait_until((queue.results / "latest").is_symlink, "an archive")
        job.finish()
    step, digest = queue.held_by("latest")
    assert step >= 20
    assert (step, digest) == result_of(dataclasses.replace(SHORT, steps=step))

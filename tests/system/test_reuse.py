"""`halo run` again: it reuses the same run, and deletes another only when asked."""

import contextlib
import fcntl
import os
import shlex
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

import halosim
from harness import (
    HALO,
    Process,
    Scenario,
    halo,
    plugin_for_tests,
    processes_using,
    reference,
    run,
    start_run,
    wait_until,
)
from networks import needs_root
from small_model import write_model

SMALL = Scenario("epidemic", 30)
ENDLESS = Scenario("epidemic", 10**9)


def contents(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


def found_by(outcome):
    (event,) = outcome.events("folder")
    return event["found"]


def refusal_of(folder, *options):
    with start_run(ENDLESS, folder, "--reuse", *options) as refused:
        wait_until(lambda: refused.popen.poll() is not None or refused.events("folder"), "its choice")
        assert not refused.events("folder"), "it goes on without the options"
        return refused.finish(code=2).errors


def run_in(parent, scenario, *options):
    outcome = halo("run", *scenario.arguments(), "--dir-in", parent, "--threads=1", "--json", *options)
    assert outcome.done["digest"] == reference(scenario).done["digest"]
    return Path(outcome.events("folder")[0]["dir"]), found_by(outcome)


@needs_root
def test_a_read_only_run_is_reused_and_warns_of_a_spelling_that_it_cannot_note(run_dir):
    first = run(SMALL, run_dir, "--reuse")
    mount = f'mount --bind -o ro {shlex.quote(str(run_dir))} {shlex.quote(str(run_dir))}; exec "$@"'
    read_only = ("unshare", "--mount", "sh", "-ec", mount, "sh")
    as_before = run(SMALL, run_dir, "--reuse", prefix=read_only)
    respelt = run(SMALL, run_dir, "--reuse", "--set=scale=1", prefix=read_only)
    for again in (as_before, respelt):
        assert (found_by(again), again.done["digest"]) == ("finished", first.done["digest"])
    assert not as_before.events("warning")
    (warning,) = respelt.events("warning")
    assert "cannot note" in warning["text"] and "'scale'" in warning["text"]


def test_a_finished_run_is_reported_and_not_computed_again(run_dir):
    first = run(SMALL, run_dir, "--reuse", "--keep", 10)
    before = contents(run_dir)
    again = run(SMALL, run_dir, "--reuse", "--keep", 10, "--nodes", 2)
    assert (found_by(first), found_by(again)) == ("nothing", "finished")
    assert again.events("saved") == first.events("saved")
    assert not again.events("node")

    for scenario, options, words in [
        (Scenario("epidemic", 30, seed=2), ["--keep", 10], "another seed"),
        (Scenario("epidemic", 30, "infection=0.2"), ["--keep", 10], "another choice of parameters"),
        (Scenario("clustering", 30), ["--keep", 10], "another model"),
        (Scenario("epidemic", 31), ["--keep", 10], "another last step"),
        (SMALL, ["--keep", 20], "other steps to keep"),
    ]:
        errors = run(scenario, run_dir, "--reuse", *options, code=2).errors
        assert words in errors
        assert "--overwrite" in errors
    assert contents(run_dir) == before


def test_a_run_that_is_going_is_followed_and_one_that_was_killed_goes_on(run_dir):
    with start_run(ENDLESS, run_dir, "--save-every", 50) as first:
        first.wait_for("saved")
        with start_run(ENDLESS, run_dir, "--reuse") as second:
            second.wait_for("saved")
            assert found_by(second) == "going"
        assert "another halo process" in run(SMALL, run_dir, "--overwrite", code=2).errors
    last = halo("watch", run_dir, "--json", code=1).events("saved")[-1]["step"]
    with start_run(ENDLESS, run_dir, "--reuse", "--nodes", 2) as third:
        later = third.wait_for("saved", lambda event: event["step"] > last)
        assert found_by(third) == "unfinished"
    assert later["digest"] == reference(Scenario("epidemic", later["step"])).done["digest"]


def test_overwriting_deletes_only_the_run_and_only_for_a_sound_command(run_dir):
    run(SMALL, run_dir)
    (run_dir / "notes.txt").write_text("mine")
    before = contents(run_dir)
    run(Scenario("epidemic", 30, "infection=7"), run_dir, "--overwrite", code=2)
    from_itself = halo("run", "--from", run_dir, "--steps=40", "--dir", run_dir, "--overwrite", code=2)
    assert "would delete the run that --from names" in from_itself.errors
    assert contents(run_dir) == before

    other = Scenario("epidemic", 20, seed=2)
    assert run(other, run_dir, "--overwrite").done["digest"] == reference(other).done["digest"]
    assert (run_dir / "notes.txt").read_text() == "mine"


def test_overwriting_spares_a_file_that_only_has_the_name_of_a_runs(run_dir):
    (run_dir / "logs").mkdir(parents=True)
    (run_dir / "run.json").write_text('{"distance_km": 10}')
    (run_dir / "logs" / "monday").write_text("slow")
    before = contents(run_dir)
    run(SMALL, run_dir, "--overwrite", code=2)
    assert contents(run_dir) == before


def test_each_run_gets_a_folder_that_is_named_after_it(run_dir):
    folder, found = run_in(run_dir, SMALL)
    assert (folder.parent, folder.name[:9], found) == (run_dir, "epidemic-", "nothing")
    assert run_in(run_dir, SMALL) == (folder, "finished")
    assert run_in(run_dir, SMALL, "--overwrite") == (folder, "nothing")
    assert run_in(run_dir, Scenario("epidemic", 31))[0] != folder

    halo("resume", folder, "--steps", 40)  # it is no longer the run that it was named after
    assert run_in(run_dir, SMALL) == (folder.with_name(f"{folder.name}-2"), "nothing")


def test_a_run_that_was_resumed_past_its_models_ending_is_not_the_same(run_dir):
    treatment = plugin_for_tests("treatment")
    ending = run(Scenario(treatment, 400), run_dir).done["step"]
    halo("resume", run_dir, "--steps", ending + 2, "--threads=1")
    assert "another last step" in run(Scenario(treatment, ending + 2), run_dir, "--reuse", code=2).errors


@pytest.mark.parametrize("copied", [".", "run.json"])
def test_a_folder_with_the_files_of_two_runs_is_refused(copied, run_dir):
    old, new, other = run_dir / "old", run_dir / "new", Scenario("epidemic", 30, seed=2)
    run(SMALL, old, "--nodes", 2)
    run(other, new)
    if copied == ".":
        shutil.copytree(new, old, dirs_exist_ok=True)
    else:
        shutil.copy(new / copied, old)
    before = contents(old)
    assert "different runs" in run(other, old, "--reuse", code=2).errors
    for command in ("verify", "watch", "resume"):
        assert "different runs" in halo(command, old, code=2).errors
    assert contents(old) == before
    assert run(other, old, "--overwrite").done["digest"] == reference(other).done["digest"]


def test_a_folder_is_an_archive_or_a_runs_and_is_not_read_as_another_run(run_dir):
    folder, archive = run_dir / "run", run_dir / "archive"
    run(SMALL, folder)
    halo("archive", folder, "--out", archive)
    assert "is an archive" in run(SMALL, archive, code=2).errors
    for command in ("verify", "watch"):
        assert "not run 7" in halo(command, folder, "--run", 7, code=2).errors
    shutil.copytree(archive, folder, dirs_exist_ok=True)
    assert "both an archive and a run" in halo("verify", folder, code=2).errors


@pytest.mark.parametrize(
    ("rows", "options"),
    [
        ("x,y,z\n1,1,1\n1e6,1,1\n", ["--steps=20"]),
        ("id,x,y,z\n7,1,1,1\n7,2,1,1\n", ["--steps=20", "--nodes=2"]),
    ],
    ids=["outside", "id_twice"],
)
def test_an_overwrite_that_the_nodes_refuse_leaves_the_run(run_dir, tmp_path, rows, options):
    digest = run(SMALL, run_dir, "--nodes=2").done["digest"]
    (file := tmp_path / "agents.csv").write_text(rows)
    halo("run", "epidemic", "--seed=2", "--import", file, "--dir", run_dir, "--overwrite", *options, code=2)
    halo("verify", run_dir)
    assert run(SMALL, run_dir, "--reuse").done["digest"] == digest
    assert not list(run_dir.rglob("*set-aside*"))


def test_an_overwrite_that_is_killed_before_it_is_accepted_leaves_the_run(run_dir, tmp_path):
    digest = run(SMALL, run_dir).done["digest"]
    (etcd := tmp_path / "etcd").write_text(f"#!/bin/sh\ntouch {tmp_path}/waiting\nexec sleep 600\n")
    etcd.chmod(0o755)
    words = ("run", "epidemic", "--seed=2", "--steps=5", "--nodes=2", "--dir", run_dir, "--overwrite")
    with Process(*words, env={"HALO_ETCD": str(etcd)}):
        wait_until((tmp_path / "waiting").exists, "the new run's nodes to start")
    wait_until(lambda: not processes_using(run_dir), "the nodes to end")
    assert "put back" in halo("resume", run_dir, code=2).errors
    halo("verify", run_dir)
    assert run(SMALL, run_dir, "--reuse").done["digest"] == digest


def test_an_overwrite_that_is_accepted_leaves_nothing_of_the_run(run_dir):
    run(SMALL, run_dir, "--nodes=2")
    run(Scenario("epidemic", 5, "scale=0.1", seed=2), run_dir, "--overwrite")
    assert [folder.name for folder in (run_dir / "nodes").iterdir()] == ["0"]
    assert not list(run_dir.rglob("*set-aside*"))


@pytest.mark.parametrize("place", ["--dir-in", "--dir"])
def test_equal_commands_at_once_share_one_run(run_dir, place):
    words = ("run", *SMALL.arguments(), place, run_dir, "--reuse", "--threads=1", "--json")
    with Process(*words) as first, Process(*words) as second, Process(*words) as third:
        outcomes = [each.finish() for each in (first, second, third)]
    assert {each.done["digest"] for each in outcomes} == {reference(SMALL).done["digest"]}
    assert [found_by(each) for each in outcomes].count("nothing") == 1


def test_equal_commands_at_once_share_a_run_that_was_stopped(run_dir):
    with start_run(ENDLESS, run_dir, "--save-every=50") as begun:
        begun.wait_for("saved")
        halo("stop", run_dir)
        last = begun.finish(code=1).events("saved")[-1]["step"]
    with contextlib.ExitStack() as stack:
        commands = [stack.enter_context(start_run(ENDLESS, run_dir, "--reuse")) for _ in range(4)]
        for command in commands:
            command.wait_for("saved", lambda event: event["step"] > last)
        halo("stop", run_dir)
        for command in commands:
            command.finish(code=1)


def test_a_command_that_finds_its_run_going_follows_it_at_once_and_undoes_no_stop(run_dir):
    with start_run(ENDLESS, run_dir, "--save-every=50") as first:
        first.wait_for("saved")
        began = time.monotonic()
        with start_run(ENDLESS, run_dir, "--reuse") as second:
            second.wait_for("saved")
            assert time.monotonic() - began < 55
            halo("stop", run_dir)
            assert found_by(second.finish(code=1)) == "going"
        first.finish(code=1)


def test_a_run_that_goes_on_names_the_options_that_it_cannot_take(run_dir):
    def warnings_with(*options):
        with start_run(ENDLESS, run_dir, "--reuse", *options) as running:
            running.wait_for("saved")
            wait_until(lambda: halo("stop", run_dir, code=None).code == 0, "the stop")
            return [event["text"] for event in running.finish(1).events("warning")]

    assert warnings_with("--save-every=50") == warnings_with("--save-every=50", "--copies=2") == []
    errors = refusal_of(run_dir, "--save-every=70", "--copies=3", "--rule-timeout=600")
    assert all(option in errors for option in ("--save-every 70", "--copies 3", "--rule-timeout 600"))
    assert warnings_with("--rule-timeout=30") == []  # the default


def test_a_dot_in_the_models_path_makes_no_other_run(tmp_path, run_dir):
    source = write_model(tmp_path / "model")
    run(Scenario(source, 2), run_dir)
    assert found_by(run(Scenario(f"{source.parent}/./{source.name}", 2), run_dir, "--reuse")) == "finished"


@pytest.mark.parametrize("option", ["--save-every=7", "--copies=3", "--rule-timeout=600"])
def test_a_run_does_not_go_on_with_other_options_than_the_command_asks(option, run_dir):
    with start_run(ENDLESS, run_dir, "--save-every=50") as first:
        first.wait_for("saved")
        assert option.replace("=", " ") in refusal_of(run_dir, option)
        halo("stop", run_dir)
        last = first.finish(code=1).events("saved")[-1]["step"]
    before = contents(run_dir)
    assert option.replace("=", " ") in refusal_of(run_dir, option)
    assert contents(run_dir) == before
    with start_run(ENDLESS, run_dir, "--reuse") as second:
        second.wait_for("saved", lambda event: event["step"] > last)


def test_a_finished_run_is_reported_whatever_options_it_had(run_dir):
    run(SMALL, run_dir)
    again = run(SMALL, run_dir, "--reuse", "--save-every=7", "--copies=3", "--rule-timeout=600")
    assert found_by(again) == "finished"


def stop_after_a_save(command, folder, after=-1):
    """Returns the last saved step."""
    command.wait_for("saved", lambda event: event["step"] > after)
    halo("stop", folder)
    return command.finish(code=1).events("saved")[-1]["step"]


def has_open(pid, path):
    with contextlib.suppress(FileNotFoundError):
        return any(file.readlink() == path for file in Path(f"/proc/{pid}/fd").iterdir())


@pytest.mark.parametrize("was_stopped", [False, True])
def test_a_command_that_waited_for_the_folder_undoes_no_stop_that_came_meanwhile(was_stopped, run_dir):
    last = -1
    if was_stopped:
        with start_run(ENDLESS, run_dir, "--save-every=50") as begun:
            last = stop_after_a_save(begun, run_dir)
    run_dir.mkdir(exist_ok=True)
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, folder := os.open(run_dir, os.O_RDONLY))
        fcntl.flock(folder, fcntl.LOCK_SH)  # keeps a command waiting, and looks like no run
        waiter = stack.enter_context(start_run(ENDLESS, run_dir, "--reuse", "--save-every=50"))
        wait_until(lambda: has_open(waiter.popen.pid, run_dir.resolve()), "it to ask for the lock")
        time.sleep(0.1)
        waiter.popen.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, waiter.popen.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        fcntl.flock(folder, fcntl.LOCK_UN)
        with start_run(ENDLESS, run_dir, "--reuse", "--save-every=50") as winner:
            last = stop_after_a_save(winner, run_dir, after=last)
        waiter.popen.send_signal(signal.SIGCONT)
        assert waiter.wait_for("folder")["found"] == "going", "it resumes the run"
        assert waiter.finish(code=1).events("saved")[-1]["step"] == last
        assert waiter.events("stopped")
    with start_run(ENDLESS, run_dir, "--reuse") as later:
        stop_after_a_save(later, run_dir, after=last)


def test_nor_one_that_follows_a_resume_with_no_new_save(run_dir):
    unborn = Scenario(plugin_for_tests("runaway"), 20, "fault=populate")  # it never has a state to save

    def begin_and_stop():
        with start_run(unborn, run_dir, "--reuse", "--rule-timeout=600") as command:
            command.wait_for("node")
            wait_until(lambda: "RUN_ACTIVE" in halo("status", run_dir, "--json", code=None).output, "the run")
            halo("stop", run_dir)
            assert not command.finish(code=1).events("saved")

    begin_and_stop()
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, folder := os.open(run_dir, os.O_RDONLY))
        fcntl.flock(folder, fcntl.LOCK_SH)
        waiter = stack.enter_context(start_run(unborn, run_dir, "--reuse"))
        wait_until(lambda: has_open(waiter.popen.pid, run_dir.resolve()), "it to ask for the lock")
        time.sleep(0.1)
        waiter.popen.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, waiter.popen.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        fcntl.flock(folder, fcntl.LOCK_UN)
        begin_and_stop()
        waiter.popen.send_signal(signal.SIGCONT)
        assert waiter.wait_for("folder")["found"] == "going", "it resumes the run"
        assert waiter.finish(code=1).events("stopped")


SLOW_SYNCS = """#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) { usleep(100000); return syscall(SYS_fsync, file); }
int fdatasync(int file) { usleep(100000); return syscall(SYS_fdatasync, file); }
"""


def test_a_command_follows_a_run_whose_resume_is_slow_to_be_synced(run_dir, tmp_path):
    library = tmp_path / "slow.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SLOW_SYNCS, text=True, check=True
    )
    with start_run(ENDLESS, run_dir, "--save-every=50") as begun:
        last = stop_after_a_save(begun, run_dir)
    env = {
        "LD_PRELOAD": str(library),
        "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0",
    }
    with start_run(ENDLESS, run_dir, "--reuse", env=env) as holder:
        holder.wait_for("folder")
        with start_run(ENDLESS, run_dir, "--reuse") as follower:
            stop_after_a_save(follower, run_dir, after=last)
        holder.finish(code=1)


def test_a_run_that_overwrites_the_same_run_meanwhile_is_not_reported(run_dir):
    run(SMALL, run_dir)
    reader, writer = os.pipe()
    filling = b"\n" * fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4096)
    os.write(writer, filling)
    command = [str(word) for word in (HALO, "run", *SMALL.arguments(), "--dir", run_dir, "--reuse", "--json")]
    with subprocess.Popen(command, stdout=writer) as held_up, open(reader) as output:
        os.close(writer)
        call = Path(f"/proc/{held_up.pid}/wchan")
        wait_until(lambda: "pipe_write" in call.read_text(), "it to tell what it has found")
        other = run(Scenario("epidemic", 30, seed=2), run_dir, "--overwrite").done["digest"]
        assert other not in output.read()
    assert held_up.returncode != 0


def test_nor_does_python_take_it_for_the_run_that_it_found(run_dir, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    job = {"steps": 5, "dir": run_dir, "threads": 1}
    halosim.run("epidemic", seed=1, **job)
    start_local = halosim.runs.start_local

    def start_and_overwrite(*arguments, **options):
        process = start_local(*arguments, **options)
        list(process.events())
        run(Scenario("epidemic", 5, seed=2), run_dir, "--overwrite")
        return process

    monkeypatch.setattr(halosim.runs, "start_local", start_and_overwrite)
    with pytest.raises(halosim.BadInput, match="no such run"):
        halosim.run("epidemic", seed=1, **job).status()


def test_nor_for_the_run_that_it_began(run_dir, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    start_local = halosim.runs.start_local

    def start_and_overwrite(*arguments, **options):
        process = start_local(*arguments, **options)
        list(process.events())
        run(Scenario("epidemic", 5, seed=2), run_dir, "--overwrite")
        return process

    monkeypatch.setattr(halosim.runs, "start_local", start_and_overwrite)
    with pytest.raises(halosim.BadInput, match="no such run"):
        halosim.run("epidemic", seed=1, steps=5, dir=run_dir, threads=1).status()


@pytest.mark.parametrize("call", ["stop", "wait"])
def test_python_stops_or_awaits_its_run_that_another_has_resumed(call, run_dir, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    own = halosim.start("epidemic", seed=1, steps=10**9, dir=run_dir, threads=1, save_every=50)
    own.stop()
    with Process("resume", run_dir, "--threads=1", "--json") as other:
        other.wait_for("saved")
        if call == "stop":
            own.stop()
        else:
            with Process("-c", f"sleep 3; exec {HALO} stop {run_dir}", program="sh"):
                own.wait()
        assert own.status().phase == "stopped"
        other.finish(code=1)


def test_python_tells_the_steps_of_its_run_that_another_has_taken_further(run_dir, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    own = halosim.start("epidemic", seed=1, steps=10**9, dir=run_dir, threads=1, save_every=50)
    next(own.saved_steps())
    own.stop()
    with Process("resume", run_dir, "--threads=1", "--json") as other:
        other.wait_for("saved")
        halo("stop", run_dir)
        last = other.finish(code=1).events("saved")[-1]["step"]
    assert [saved.step for saved in own.wait().saved_steps()][-1] == last


def test_python_does_not_take_its_own_dead_resume_for_anothers(run_dir, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    own = halosim.start("epidemic", seed=1, steps=5, dir=run_dir, threads=1, save_every=0).wait()
    own.resume(steps=10**9)
    own._process._process.kill()
    wait_until(lambda: own._process.has_ended, "the end of its process")
    with pytest.raises(halosim.RunFailed):
        own.wait()


def test_python_tells_the_end_of_its_run_that_another_has_finished(run_dir, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    own = halosim.start("epidemic", seed=1, steps=5, dir=run_dir, threads=1, save_every=0).wait()
    halo("resume", run_dir, "--steps=9", "--threads=1")
    assert [saved.step for saved in own.saved_steps()][-1] == 9

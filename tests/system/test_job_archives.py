"""A job deletes nothing that it has not archived, and a chain of jobs keeps every row."""

import dataclasses
import os
import shlex
import shutil
import signal

import pytest

from batch_queue import ENDLESS, SHORT, last_announced, result_of
from harness import HALO, halo, wait_until
from networks import needs_root
from test_recording import RECORD, SPROUTS, tables_of, tables_of_reference

pytestmark = needs_root
SELDOM = ("--save-every=20", "--archive-every=1000", "--json")


def sprouts(steps=10**9):
    return dataclasses.replace(SPROUTS, steps=steps)


def damage(file):
    content = bytearray(file.read_bytes())
    content[60] ^= 1
    file.write_bytes(content)


def rot(file):
    """As a disk does it, with no change to the file's time."""
    before = file.stat()
    damage(file)
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))


def largest(folder, pattern):
    return max(folder.glob(f"vault/*/{pattern}.piece"), key=lambda file: file.stat().st_size)


def client(queue, *words, code=0):
    with queue.process(*words) as process:
        return process.finish(code)


def rescue(queue, job):
    """Gives the commands of that job's RESCUE.txt."""
    lines = (queue.results / job / "RESCUE.txt").read_text().replace("FOLDER", "fetched").splitlines()
    node, *commands = (shlex.split(line) for line in lines if line.startswith("  halo "))
    with queue.process("srun", *node) as nodes:
        for command in commands:
            client(queue, *command)
        nodes.popen.send_signal(signal.SIGUSR1)
        nodes.finish()
    return queue.folder / "fetched"


def test_a_rescue_fetches_the_kept_steps_and_the_rows_of_earlier_jobs(queue):
    queue.run(sprouts(30), *RECORD)
    (queue.held / "step-50").touch()
    with queue.start(sprouts(60), "--keep=40,50", "--json") as job:
        wait_until(lambda: queue.latest() == "step-40" and last_announced(job) == 60, "the last step")
    queue.wait_until_idle()
    shutil.rmtree(queue.results / "step-30")
    fetched = rescue(queue, "job-2-0")
    assert tables_of(fetched) == tables_of_reference(60)
    (kept,) = fetched.glob("run-*/step-*")
    assert queue.held_by(kept) == result_of(sprouts(50))
    assert tables_of(kept) == tables_of_reference(50)
    assert len(list(queue.scratch.iterdir())) == 3


def test_a_job_that_loses_its_folder_keeps_the_rows_of_earlier_jobs(queue):
    queue.run(sprouts(30), *RECORD)
    (queue.held / "step-60").touch()
    with queue.start(sprouts(60), "--save-every=0") as job:
        wait_until((queue.held / "waiting").exists, "the last archive")
        cluster = queue.results / "job-2-0" / "cluster.toml"
        export = ("halo", "export", cluster, "--table=births", "--format=csv", "--out=births.csv")
        assert "--first-step 31" in client(queue, *export, code=2).errors
        client(queue, *export, "--first-step=31")
        (queue.results / "halo.lock").unlink()
        (queue.held / "step-60").unlink()
        assert "lost its hold" in job.finish(1).errors
    (archive,) = queue.results.glob("job-2-0/run-*/latest")
    assert tables_of(archive) == tables_of_reference(60)


@pytest.mark.parametrize(
    ("harm", "files"),
    [(rot, "r*"), (damage, "r*"), (os.unlink, "r*"), (os.unlink, "20-*")],
    ids=["rot", "byte", "rows", "state"],
)
def test_an_archive_that_is_harmed_during_the_job_is_made_again(queue, harm, files):
    (queue.held / "step-60").touch()
    with queue.start(sprouts(60), *RECORD, "--keep=20", "--save-every=0") as job:
        wait_until(lambda: "Archived step 20" in job.errors, "the kept step's archive")
        harm(largest(queue.results / "step-20", files))
        (queue.held / "step-60").unlink()
        job.finish()
    assert tables_of(queue.results / "latest") == tables_of_reference(60)
    assert queue.held_by("step-20-job-1-0") == result_of(sprouts(20))
    assert not list(queue.scratch.iterdir())


def test_rows_that_rot_with_no_change_to_their_file_are_fetched_again(queue):
    with queue.start(ENDLESS, "--frames=every=1000000000", *SELDOM) as job:
        wait_until(lambda: "Archived step" in job.errors, "an archive")
        rot(largest(queue.results / "latest", "r*"))
        job.popen.send_signal(signal.SIGUSR1)
        job.finish()
    queue.require_right_latest(SHORT)


def test_a_periodic_archive_stays_if_it_has_a_users_file(queue):
    with queue.start(ENDLESS, *SELDOM) as job:
        first = queue.results / wait_until(queue.latest, "an archive")
        halo("export", first, "--format=csv", "--out", first / "cells.csv")
        wait_until(lambda: last_announced(job) > int(first.name.removeprefix("step-")), "a further save")
        job.popen.send_signal(signal.SIGUSR1)
        job.finish()
    assert queue.archives() == sorted([first.name, queue.latest()])
    assert (first / "cells.csv").exists()


def test_a_periodic_archive_of_another_run_stays(queue):
    with queue.start(dataclasses.replace(ENDLESS, seed=2), *SELDOM):
        other = wait_until(queue.latest, "an archive")
    queue.wait_until_idle()
    held = queue.held_by(other)
    (queue.results / other).rename(queue.folder / "away")
    (queue.results / "latest").unlink()
    queue.run(dataclasses.replace(SHORT, steps=held[0] + 1))
    (queue.folder / "away").rename(queue.results / other)
    queue.run(dataclasses.replace(SHORT, steps=held[0] + 2))
    assert queue.held_by(other) == held


def test_rows_that_no_archive_has_are_listed_as_lost_and_fail_the_job(queue):
    queue.run(sprouts(30), *RECORD, "--save-every=0")
    damage(largest(queue.results / "step-30", "r*"))
    for steps in (50, 60, 60):
        assert "without the rows of steps 0 to 30" in queue.run(sprouts(steps), code=1).errors
    births = ("--table=births", "--format=csv", "--out=/dev/stdout")
    assert "0 to 30 are lost" in halo("export", queue.results / "latest", *births, code=1).errors
    header, *rows = tables_of_reference(60)["births"]
    later = [row for row in rows if int(row.split(",")[header.split(",").index("step")]) > 30]
    assert (
        halo("export", queue.results / "latest", *births, "--first-step=31").output.splitlines()[1:] == later
    )


def test_rows_come_from_whichever_archive_of_the_chain_has_them_sound(queue):
    queue.run(sprouts(30), *RECORD)
    shutil.copytree(queue.results / "step-30", queue.results / "step-30-copy")
    damage(largest(queue.results / "step-30", "r*"))
    queue.run(sprouts(60))
    assert tables_of(queue.results / "latest") == tables_of_reference(60)


def test_a_frame_is_stored_once_however_many_archives_follow_it(queue):
    with queue.start(ENDLESS, "--frames=every=1000000000", "--save-every=20", "--archive-every=1") as job:
        wait_until(lambda: job.errors.count("Archived step") >= 3, "three archives")
        job.popen.send_signal(signal.SIGUSR1)
        job.finish()
    assert len(list(queue.results.glob("latest/vault/*/r*.manifest"))) == 1


def test_a_later_job_cannot_begin_a_recording(queue):
    queue.run(SHORT)
    errors = queue.run(dataclasses.replace(SHORT, steps=20), "--lineage", code=2).errors
    assert "another recording: it has none" in errors


def test_a_killed_jobs_older_archive_stays_if_its_latest_is_damaged(queue):
    with queue.start(ENDLESS, *SELDOM) as job:
        older = queue.results / wait_until(queue.latest, "an archive")
        shutil.copytree(older, queue.folder / "copy")
        wait_until(lambda: last_announced(job) > int(older.name.removeprefix("step-")), "a further save")
        job.popen.send_signal(signal.SIGUSR1)
        job.finish()
    (queue.folder / "copy").rename(older)
    damage(largest(queue.results / "latest", "*"))
    assert "is damaged" in queue.run(dataclasses.replace(SHORT, steps=last_announced(job)), code=1).errors
    queue.held_by(older)


def test_a_missing_rescue_note_is_no_permission_to_delete(queue):
    with queue.start(ENDLESS, *SELDOM) as job:
        job.wait_for("saved")
        (queue.results / "job-1-0" / "RESCUE.txt").unlink()
    queue.wait_until_idle()
    assert list(queue.scratch.glob("*/vault/*/*.piece"))


def test_a_node_that_reports_late_keeps_a_step_that_is_not_released(queue):
    with queue.start(ENDLESS, *SELDOM) as job:
        job.wait_for("saved", lambda event: event["step"] > 20)
        folder = queue.results / "job-1-0"
        (folder / "released").write_text("0 1 20\n")
        (folder / "RESCUE.txt").rename(folder / ".rescue")
    queue.wait_until_idle()
    assert len(list(queue.scratch.glob("*/vault"))) >= 2
    assert (folder / "RESCUE.txt").exists()


def test_an_archive_that_hangs_for_good_is_begun_again(queue):
    (queue.held / "once-step-5").touch()
    with queue.start(ENDLESS, "--save-every=20", "--keep=3,5", "--json") as job:
        wait_until((queue.held / "waiting").exists, "the second archive")
        assert queue.archives() == [queue.latest()] == ["step-3"]
        job.wait_for("saved", lambda event: event["step"] >= 20)
        job.popen.send_signal(signal.SIGUSR1)
        job.finish()
    step = queue.require_right_latest(SHORT)
    assert step == last_announced(job) >= 20
    assert queue.archives() == sorted(["step-3", "step-5", f"step-{step}"])


def test_clients_of_a_jobs_cluster_lose_no_result(queue):
    with queue.start(None, "--cluster-only", "--json") as job:
        cluster = f"--cluster={job.wait_for('cluster')['file']}"

        def submit(seed, *options, code=0):
            words = dataclasses.replace(SHORT, seed=seed).arguments()
            return client(queue, "halo", "submit", *words, cluster, "--watch", "--json", *options, code=code)

        first, second = (submit(seed, "--forget-earlier").events("submitted")[0]["run"] for seed in (1, 2))
        client(queue, "halo", "resume", cluster, "--steps=20", "--watch")
        client(queue, "halo", "forget", cluster, f"--run={second}")
        (queue.held / "step-10").touch()
        third = submit(3).events("submitted")[0]["run"]
        job.popen.send_signal(signal.SIGUSR1)
        wait_until((queue.results / "ending").exists, "the job to begin its end")
        assert "takes no more work" in submit(4, code=1).errors
        (queue.held / "step-10").unlink()
        job.finish()
    archives = {str(path.relative_to(queue.results)) for path in queue.results.glob("run-*/step-*")}
    assert archives == {
        f"run-{run}/step-{step}" for run, step in [(first, 10), (second, 10), (second, 20), (third, 10)]
    }
    assert not list(queue.scratch.iterdir())


@pytest.mark.parametrize(
    "hindrance",
    ["mkdir asked && exit 1", "mkdir asked && sleep 600", "[[ $SQUEUE_STATES ]] && exit 0"],
    ids=["failure", "silence", "filter"],
)
def test_a_job_learns_its_time_limit_in_spite_of_squeue(queue, hindrance):
    queue.add_tool("squeue", f"{hindrance}\necho $SLURM_JOB_ID 0:20 2:00")
    assert "Out of time" in queue.run(ENDLESS, code=None, SQUEUE_STATES="pending").errors


@pytest.mark.parametrize("count", [1, 2, 3])
def test_an_archive_that_was_killed_can_be_made_again(tmp_path, count):
    halo("run", *SHORT.arguments(), "--threads=1", "--dir", tmp_path / "run")
    words = ("archive", tmp_path / "run", "--out", tmp_path / "archive")
    kill = ("-f", "-o", os.devnull, "--trace=rename", f"--inject=rename:signal=KILL:when={count}")
    halo(*kill, HALO, *words, program="strace", code=-signal.SIGKILL)
    (own := tmp_path / "archive" / "notes.txt").touch()
    assert "not an empty folder" in halo(*words, code=2).errors
    own.unlink()
    halo(*words)
    halo("verify", tmp_path / "archive")
    assert not list(tmp_path.glob("archive/**/*.partial"))


def test_an_archive_from_before_the_first_save_has_the_frames_of_its_step(make_cluster, tmp_path):
    halo("run", *sprouts(30).arguments(), *RECORD, "--threads=1", "--dir", tmp_path / "origin")
    cluster = make_cluster(3)
    for node in cluster.nodes:
        node.start()
    cluster.ask("submit", "--from", tmp_path / "origin", f"--steps={10**9}", *RECORD, "--save-every=0")
    cluster.ask("archive", "--step=30", "--out", tmp_path / "archive")
    for film in ("frames", "few"):
        words = ("--table", film, "--step=30", "--format=csv", "--out=/dev/stdout")
        frame, right = (halo("export", tmp_path / name, *words).output for name in ("archive", "origin"))
        assert frame == right
        assert frame.count("\n") > 1

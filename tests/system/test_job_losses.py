"""A chain of jobs leaves no saved step behind that it can reach."""

import dataclasses
import os
import shutil
import signal
import subprocess
from typing import Any

import pytest

from batch_queue import ENDLESS, SHORT, last_announced, result_of
from harness import Scenario, halo, wait_until
from known_bugs import expect, known_bug
from networks import needs_root

pytestmark = needs_root


# A job prints a step, and then notes that it has. With this each note waits for the next, so any
# kill falls between the two.
LATE_NOTES = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite(int file, const void* bytes, size_t count, off_t at) {
  char link[40], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) > 0 && strcmp(basename(path), "told") == 0) {
    static char held[32];
    syscall(SYS_pwrite64, file, held, strlen(held), at);
    memcpy(held, bytes, count);
    return count;
  }
  return syscall(SYS_pwrite64, file, bytes, count, at);
}
"""


def kill_a_job(queue: Any, *words: str) -> int:
    """Returns a step that it has announced and noted, and not archived."""
    with queue.start(
        ENDLESS, "--save-every=20", "--archive-every=1000", "--nodes=3", "--json", *words
    ) as job:
        first = int(wait_until(queue.latest, "an archive").removeprefix("step-"))
        wait_until(lambda: last_announced(job) > first + 40, "further saves")
        announced = last_announced(job)
        note = queue.results / "job-1-0/told"
        wait_until(lambda: int(note.read_text()) >= announced, "its note of that")
    queue.wait_until_idle()
    return announced


@pytest.mark.parametrize("lost_disks", [0, 1])
def test_the_next_job_goes_on_from_what_a_killed_one_has_left_on_its_nodes(
    queue: Any, lost_disks: int
) -> None:
    announced = kill_a_job(queue, "--frames=every=10,sample=0.01")
    for data in sorted(queue.scratch.iterdir())[:lost_disks]:
        shutil.rmtree(data)
    with queue.start(ENDLESS, "--save-every=20", "--json") as job:
        assert job.wait_for("saved")["step"] > announced
        job.popen.send_signal(signal.SIGUSR1)
        job.finish()
    queue.require_right_latest(SHORT)
    halo(
        "export", queue.results / "latest", "--table=frames", "--format=csv", "--out", queue.folder / "a.csv"
    )
    assert not list(queue.results.glob("job-*/drafts"))


@known_bug("a job that is killed as it tells of a step")
def test_a_kill_between_telling_and_noting_repeats_no_step_and_no_event(queue: Any) -> None:
    library = queue.folder / "late_notes.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=LATE_NOTES, text=True, check=True
    )
    queue.env["LD_PRELOAD"] += f":{library}"
    with queue.start(ENDLESS, "--save-every=20", "--archive-every=1000", "--nodes=3", "--json") as job:
        first = int(wait_until(queue.latest, "an archive").removeprefix("step-"))
        wait_until(lambda: last_announced(job) > first + 40, "further saves")
    queue.wait_until_idle()
    noted = int((queue.results / "job-1-0/told").read_text())
    announced = last_announced(job)
    with queue.start(ENDLESS, "--save-every=20", "--json") as job:
        job.wait_for("submitted")
        fetched = last_announced(job)
        job.wait_for("saved", lambda event: event["step"] > fetched)
        job.popen.send_signal(signal.SIGUSR1)
        job.finish()
    queue.require_right_latest(SHORT)
    events = job.events()
    own = events[[event["event"] for event in events].index("submitted") :]
    assert all(event["step"] > announced for event in own if event["event"] == "saved")
    told = job.events("saved")[0]["step"]
    assert told > noted
    expect(told > announced, f"step {told} is told twice")


def test_a_killed_jobs_data_on_shared_storage_goes_once_it_is_archived(queue: Any) -> None:
    queue.namespace.run(f"mount -t tmpfs none {queue.scratch}")  # so the nodes use the job's folder
    kill_a_job(queue)
    shards = list(queue.results.glob("job-1-0/halo-*/nodes/*/vault/*/*.piece"))
    whole = dataclasses.replace(SHORT, steps=max(int(shard.name.split("-")[0]) for shard in shards) + 1)
    queue.run(whole)
    assert queue.held_by("latest") == result_of(whole)
    assert not [*queue.results.glob("job-*/halo-*/nodes"), *queue.results.glob("job-*/RESCUE.txt")]


def test_what_is_fetched_takes_latest_past_no_step_that_the_next_job_is_to_keep(queue: Any) -> None:
    kept = kill_a_job(queue) - 7
    whole = dataclasses.replace(SHORT, steps=kept + 3)
    queue.run(whole, f"--keep={kept}")
    assert queue.held_by(f"step-{kept}") == result_of(dataclasses.replace(SHORT, steps=kept))
    assert queue.held_by("latest") == result_of(whole)


def test_a_periodic_archive_makes_way_for_the_result(queue: Any) -> None:
    large = Scenario("spheres", 10**9, "side=60")
    queue.run(dataclasses.replace(large, steps=4))
    size = sum(file.stat().st_size for file in (queue.results / "step-4").rglob("*"))
    queue.namespace.run(f"mount -t tmpfs -o size={size * 18 // 10} none {queue.results}")
    with queue.start(
        large, "--save-every=2", "--archive-every=1000", "--archive-patience=20", "--json"
    ) as job:
        wait_until(lambda: "Archived step" in job.errors, "a periodic archive")
        archived = last_announced(job)
        wait_until(lambda: last_announced(job) > archived, "a further save")
        job.popen.send_signal(signal.SIGUSR1)
        job.finish()
    assert "No space left" in job.errors
    with queue.process("halo", "verify", queue.results / "latest", "--json") as check:
        assert check.finish().events("verified")[0]["step"] == last_announced(job)
    assert not list(queue.scratch.iterdir())


def test_a_kept_step_that_rots_with_no_change_to_its_file_is_archived_again(queue: Any) -> None:
    with queue.start(ENDLESS, "--save-every=20", "--keep=3", "--json") as job:
        wait_until(lambda: "Archived step 3 " in job.errors and last_announced(job) > 3, "the kept step")
        file = max(queue.results.glob("step-3/vault/*/*.piece"), key=lambda one: one.stat().st_size)
        before, content = file.stat(), bytearray(file.read_bytes())
        content[len(content) // 2] ^= 1
        file.write_bytes(content)
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
        job.popen.send_signal(signal.SIGUSR1)
        job.finish()
    assert queue.held_by("step-3-job-1-0") == result_of(dataclasses.replace(SHORT, steps=3))

"""Frames, events, births and deaths: the reference's, each once, on any layout and whatever fails."""

import collections
import csv
import dataclasses
import io
import os
import shutil
import signal
import tempfile

import h5py
import pytest

from batch_queue import last_announced
from harness import Process, Scenario, halo, plugin_for_tests, reference, run, start_run, wait_until
from networks import needs_root
from test_archives import lose

SPROUTS = Scenario(plugin_for_tests("sprouts"), 60)
ENDLESS = dataclasses.replace(SPROUTS, steps=10**9)
RECORD = ["--frames=every=10", "--frames=name=few,every=3,kinds=Sprout,fields=size,sample=0.2", "--lineage"]
TABLES = ["frames", "few", "births", "deaths", "buds", "visits", "buzzes"]


def exported(place, *options):
    return halo("export", place, "--out=/dev/stdout", *options).output


def rows(place, *options, format="csv"):
    return list(csv.DictReader(io.StringIO(exported(place, f"--format={format}", *options))))


def tables_of(place, export=exported):
    return {name: export(place, "--format=csv", "--table", name).splitlines() for name in TABLES}


def tables_of_reference(steps):
    with tempfile.TemporaryDirectory() as folder:
        halo(
            "reference",
            *dataclasses.replace(SPROUTS, steps=steps).arguments(),
            *RECORD,
            "--record-to",
            folder,
        )
        return tables_of(folder)


def recorded_files(folder):
    return sorted(folder.glob("**/vault/*/r*.piece"))


@pytest.fixture(scope="module")
def recorded(tmp_path_factory):
    folder = tmp_path_factory.mktemp("recorded") / "run"
    done = run(SPROUTS, folder, *RECORD, "--nodes=3", "--save-every=7", "--keep=30").done
    assert done["digest"] == reference(SPROUTS).done["digest"]
    return folder


def test_the_files_are_the_references_on_any_layout(recorded, run_dir):
    wanted = tables_of_reference(SPROUTS.steps)
    assert min(map(len, wanted.values())) > 30
    assert tables_of(recorded) == wanted
    options = ["--nodes=2", "--threads", 3, "--block-agents=16", "--random-layout-every=2", "--save-every=0"]
    run(SPROUTS, run_dir, *RECORD, *options)
    assert tables_of(run_dir) == wanted


@pytest.mark.parametrize(
    "name, choice", [("frames", []), ("few", ["--kinds=Sprout", "--fields=size", "--sample=0.2"])]
)
def test_a_frame_is_what_an_export_of_that_step_gives(recorded, name, choice):
    saved = [row | {"step": "30"} for row in rows(recorded, "--step=30", *choice)]
    frame = rows(recorded, "--step=30", "--table", name)
    assert len(frame) == len(saved) > 30
    assert {row["id"]: row for row in frame} == {row["id"]: row for row in saved}


def test_births_deaths_and_events_agree_with_the_ledger_and_each_other(recorded):
    ledger = rows(recorded, format="observables")
    table = {name: rows(recorded, "--table", name) for name in TABLES}
    for name in ("births", "deaths", "visits"):
        counts = collections.Counter(row["step"] for row in table[name])
        assert counts == {row["step"]: int(row[name]) for row in ledger if int(row[name])}
    children = {
        (row["step"], row["parent"], row["id"]) for row in table["births"] if int(row["parent"][3:], 16)
    }
    assert children == {(row["step"], row["id"], row["child"]) for row in table["buds"]}

    first, last = ({row["id"] for row in table["frames"] if row["step"] == step} for step in ("0", "60"))
    born, dead = ({row["id"] for row in table[name]} for name in ("births", "deaths"))
    assert (first | born) - dead == last
    assert {"0", "1"} <= {row["sequence"] for row in table["visits"]}
    assert all(0 < float(row["field.step"]) < 2 for row in table["visits"])


def test_paraview_gets_a_step_for_each_frame(recorded, tmp_path):
    choice = ["--table=frames", "--kinds=Bee", "--last-step=45"]
    halo("export", recorded, *choice, "--format=vtkhdf", "--out", tmp_path / "bees.vtkhdf")
    bees = rows(recorded, *choice)
    with h5py.File(tmp_path / "bees.vtkhdf") as file:
        assert list(file["VTKHDF/Steps/Values"]) == [0, 10, 20, 30, 40]
        counts = collections.Counter(int(row["step"]) for row in bees)
        assert list(file["VTKHDF/NumberOfPoints"]) == [0, *counts.values()]
        assert file["VTKHDF/Points"][:].tolist() == [[float(row[axis]) for axis in "xyz"] for row in bees]


def test_an_archive_has_all_up_to_its_step_and_a_branch_goes_on(recorded, tmp_path):
    halo("archive", recorded, "--step=30", "--out", tmp_path / "first")
    halo("archive", tmp_path / "first", "--out", tmp_path / "copy")
    halo("verify", tmp_path / "copy")
    assert tables_of(tmp_path / "copy") == tables_of_reference(30)
    halo(
        "run", "--from", tmp_path / "copy", "--steps=60", *RECORD, "--dir", tmp_path / "branch", "--threads=1"
    )
    for name, first_step in (("frames", 30), ("births", 31)):
        assert rows(tmp_path / "branch", "--table", name) == rows(
            recorded, "--table", name, "--first-step", first_step
        )


def test_kills_a_stop_and_a_resume_on_fewer_nodes_change_no_row(run_dir):
    with start_run(ENDLESS, run_dir, *RECORD, "--nodes=3", "--save-every=13") as job:
        for node in (2, 0):
            known = len(job.events("recovery"))
            job.wait_for("saved", lambda event, step=last_announced(job): event["step"] > step + 13)  # noqa: B008
            os.kill(job.node_pid(node), signal.SIGKILL)
            wait_until(lambda known=known: len(job.events("recovery")) > known, "a recovery")
        job.popen.terminate()
        steps = job.wait_for("stopped")["step"] + 20
        job.finish(code=1)
    halo("resume", run_dir, "--nodes=2", "--steps", steps)
    halo("verify", run_dir)
    assert tables_of(run_dir) == tables_of_reference(steps)


def test_many_saves_leave_few_files_and_a_reader_beside_them_gets_a_beginning(run_dir):
    with start_run(ENDLESS, run_dir, "--lineage", "--nodes=2", "--save-every=1") as job:
        early = []
        for step in range(10, 60, 10):
            job.wait_for("saved", lambda event, step=step: event["step"] >= step)
            early.append(rows(run_dir, "--table=births"))
            halo("verify", run_dir)
        job.popen.terminate()
        saves = job.wait_for("stopped")["step"]
        job.finish(code=1)
    births = rows(run_dir, "--table=births")
    assert all(some and some == births[: len(some)] for some in early)
    halo("archive", run_dir, "--out", run_dir.with_name("archive"))
    assert 0 < len(recorded_files(run_dir.with_name("archive"))) < saves / 5


def test_a_loss_is_told_and_a_resume_recomputes_it(recorded, run_dir):
    shutil.copytree(recorded, run_dir)
    for file in recorded_files(run_dir):
        file.unlink()
    assert "The recording" in halo("verify", run_dir, code=1).errors
    out = run_dir.with_name("births.csv")
    assert ".piece" in halo("export", run_dir, "--table=births", "--format=csv", "--out", out, code=1).errors
    halo("archive", run_dir, "--out", run_dir.with_name("archive"), code=1)
    assert not out.exists()
    halo("resume", run_dir)
    assert tables_of(run_dir) == tables_of(recorded)


def test_rows_outlive_a_lost_disk_a_drain_and_a_join_and_go_with_forget(make_cluster):
    cluster = make_cluster(4).begin(ENDLESS, *RECORD, save_every=40)
    cluster.nodes[1].cut_power()
    cluster.nodes[1].swap_disk()
    cluster.nodes[1].start()
    cluster.goes_on(cluster.nodes)
    cluster.ask("drain", cluster.nodes[3].name)
    cluster.nodes[3].kill()
    shutil.rmtree(cluster.nodes[3].data)
    cluster.goes_on(cluster.nodes[:3])
    cluster.finish()

    def export(_, *options):
        return cluster.ask("export", "--out=/dev/stdout", *options).output

    assert tables_of(None, export) == tables_of_reference(cluster.saved_step())
    assert recorded_files(cluster.nodes[0].data)
    cluster.ask("forget", "--run", cluster.status()["runs"][-1]["run"])
    wait_until(lambda: not any(recorded_files(node.data) for node in cluster.nodes), "the files to go")


def test_a_node_that_is_drained_between_saves_leaves_its_rows_behind(make_cluster):
    cluster = make_cluster(4)
    for node in cluster.nodes:
        node.start()
    cluster.submit(ENDLESS, "--lineage", save_every=0)
    cluster.watch().wait_for("progress", lambda event: event["step"] > 30)
    cluster.ask("drain", cluster.role("other").name)
    cluster.ask("stop")

    def lines(*options):
        return cluster.ask("export", "--out=/dev/stdout", *options).lines

    births = sum(int(row["births"]) for row in csv.DictReader(lines("--format=observables")))
    assert len(lines("--format=csv", "--table=births")) - 1 == births > 0


@needs_root
def test_the_last_archive_of_a_chain_of_jobs_has_the_whole_recording(queue):
    queue.run(dataclasses.replace(SPROUTS, steps=30), *RECORD, "--save-every=1", "--keep=12")
    assert "another recording" in queue.run(SPROUTS, "--lineage", code=2).errors
    queue.run(SPROUTS, "--save-every=1", "--keep=45")
    for name in ("step-12", "step-30"):
        shutil.rmtree(queue.results / name)
    queue.require_right_latest(SPROUTS)
    assert tables_of(queue.results / "latest") == tables_of_reference(60)
    assert tables_of(queue.results / "step-45") == tables_of_reference(45)


@needs_root
@pytest.mark.parametrize(
    "lost, archive_every", [("*", 1000), pytest.param("*/vault/*/r*.piece", 20, marks=pytest.mark.long)]
)
def test_a_job_that_falls_back_on_its_archive_has_each_row_once(queue, lost, archive_every):
    with queue.start(
        ENDLESS, *RECORD, "--save-every=20", "--archive-every", archive_every, "--nodes=3", "--json"
    ) as job:
        wait_until(lambda: "Archived step" in job.errors, "an archive")
        archived = int(queue.latest().removeprefix("step-"))
        job.wait_for("saved", lambda event: event["step"] > archived + 20)
        lose(queue, lost)
        wait_until(lambda: job.errors.count("Archived step") > 1, "another archive")
        job.popen.send_signal(signal.SIGUSR1)
        job.finish()
    assert tables_of(queue.results / "latest") == tables_of_reference(queue.require_right_latest(SPROUTS))


def test_more_than_fits_in_memory_goes_to_the_disk_before_the_save(run_dir):
    crowd = Scenario(SPROUTS.model, 10**9, "agents=20000")
    with start_run(crowd, run_dir, "--frames=every=1", "--nodes=2", "--save-every=0") as job:
        wait_until(lambda: list(run_dir.glob("nodes/*/incoming/*+r0-*")), "rows on a disk")
        job.popen.terminate()
        steps = job.wait_for("stopped")["step"]
        job.finish(code=1)
    halo("verify", run_dir)
    folder = run_dir.with_name("reference")
    few = ["--frames=every=1,sample=0.002", "--record-to", folder]
    halo("reference", *dataclasses.replace(crowd, steps=steps).arguments(), *few)
    assert rows(run_dir, "--table=frames", "--sample=0.002") == rows(folder, "--table=frames")


@pytest.mark.parametrize(
    "options, complaint",
    [
        (["--frames=100"], "takes every=N"),
        (["--frames=every=2,every=3"], "each once"),
        (["--frames=kinds=Bee"], "needs every=N"),
        (["--frames=every=-1"], "needs every=N"),
        (["--frames=every=1,sample=nan"], "above 0"),
        (["--frames=every=1,sample=0,5"], "above 0"),
        (["--frames=every=1,kinds=Bee,Wasp"], "no kind 'Wasp'; choose from Bee, Sprout"),
        (["--frames=every=1,kinds=Bee,fields=size"], "no field 'size'"),
        (["--frames=every=1", "--frames=every=2"], "two recorded tables are called 'frames'"),
        (["--lineage-of=Wasp"], "no kind 'Wasp'"),
    ],
)
def test_a_bad_choice_of_what_to_record_is_refused(options, complaint, run_dir):
    assert complaint in run(SPROUTS, run_dir, *options, code=2).errors
    assert not run_dir.exists()


@pytest.mark.parametrize(
    "options, complaint",
    [
        (["--table=spikes"], "only buds, visits, buzzes, births, deaths, frames, few"),
        (["--table=few", "--kinds=Bee"], "no recorded kind 'Bee'"),
        (["--table=few", "--fields=generation"], "no field 'generation'"),
        (["--table=few", "--step=4"], "not recorded at step 4"),
        (["--table=buds", "--step=61"], "not recorded at step 61"),
    ],
)
def test_asking_for_what_was_not_recorded_is_refused(options, complaint, recorded):
    with Process("export", recorded, "--format=csv", "--out=/dev/stdout", *options) as export:
        assert complaint in export.finish(code=2).errors


def test_a_folder_is_not_reused_for_another_recording(recorded):
    assert "another recording" in run(SPROUTS, recorded, "--keep=30", "--reuse", "--lineage", code=2).errors

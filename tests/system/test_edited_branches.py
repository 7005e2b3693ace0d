"""An edited model branches only if it is proved to make its origin's past, or the user says --from-here."""

import pytest

import halosim
from harness import HALO, Scenario, halo, reference, run
from small_model import scattered, write_model

AGEING = "int age = 0; double drug = 0; HALO_PRIVATE(age, drug)"


def model(folder, dose=1, pace=1, cells=200, **parts):
    """The dose is given in step 2."""
    rule = f"if (self->age == 2) self->drug += {dose}; ++self->age; self.move_by(self.jitter(0.1 * {pace}));"
    return write_model(folder, **{"fields": AGEING, "rule": rule, "populate": scattered(cells)} | parts)


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("edits")
    run(Scenario(model(folder / "first"), 6), folder / "origin", "--keep=0,1")
    return folder


@pytest.fixture(params=["the cache that built the origin", "an empty cache"])
def branch(request, folder):
    env = {"HALO_CACHE": str(folder / "cache")} if "empty" in request.param else {}

    def give(source, *words, origin="origin", code=0):
        start = ["--from", folder / origin, "--steps=12", "--json"]
        return halo("reference", source, *start, *words, env=env, code=code)

    return give


def digest_from_the_start(source):
    return reference(Scenario(source, 12)).done["digest"]


def test_an_edited_dose_is_given_or_asked_about(branch, folder):
    raised = model(folder / "raised", dose=10)
    assert "does not arrive at the origin's step 6" in branch(raised, code=2).errors
    assert branch(raised, "--from-step=1").done["digest"] == digest_from_the_start(raised)
    for word in ("--from-here", "--past-treatments"):
        assert branch(raised, word).done["digest"] == digest_from_the_start(folder / "first/cells.cpp")


def test_an_edit_that_acts_in_the_branch_hides_no_other(branch, folder):
    both = model(folder / "both", dose=10, pace=2)
    assert "give --from-here" in branch(both, code=2).errors
    assert branch(both, "--from-step=0").done["digest"] == digest_from_the_start(both)
    assert branch(both, "--from-here").done["digest"] != digest_from_the_start(folder / "first/cells.cpp")


def test_an_edit_of_populate_is_asked_about_at_step_0(branch, folder):
    """It has a second edit that acts. A run that was given that first state is no way round."""
    more = model(folder / "more", cells=300, pace=2)
    words = ["--from", folder / "origin", "--from-step=0", "--steps=1", "--threads=1", "--overwrite"]
    halo("run", *words, "--dir", folder / "copy")
    for origin in ("origin", "copy"):
        refused = branch(more, "--from-step=0", origin=origin, code=2).errors
        assert "its own first state is not the origin's" in refused
        assert branch(more, "--from-step=0", "--from-here", origin=origin).done["agents"] == 200


def test_a_first_state_with_grids_and_readings_is_recognised(run_dir, tmp_path):
    def source(pace, level):
        setup = f"""world.grid({{.name = "bath", .initial = [](halo::Vec3 at) {{ return {level} * at.x; }}}});
            world.substance({{.name = "drug", .voxels = 4, .initial = [](halo::Vec3) {{ return 2.0; }}}});
            world.end_run(world.when(world.reading(world.count("none"), 2) > 3));"""
        return model(tmp_path / f"{pace}-{level}", pace=pace, setup=setup)

    halo(
        "run", source(1, 1), "--seed=1", "--steps=2", "--keep=0", "--nodes=2", "--threads=1", "--dir", run_dir
    )
    words = ["--from", run_dir, "--from-step=0", "--steps=12", "--json"]
    assert halo("reference", source(2, 1), *words).done["digest"] == digest_from_the_start(source(2, 1))
    assert "first state is not the origin's" in halo("reference", source(2, 2), *words, code=2).errors


def test_python_has_the_same_word(folder, tmp_path, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    origin, raised = halosim.open_run(folder / "origin"), model(folder / "raised", dose=10)
    words = {"model": raised, "steps": 12, "threads": 1, "dir": tmp_path / "branch"}
    with pytest.raises(halosim.BadInput, match="give from_here=True"):
        origin.branch(**words)
    digest = origin.branch(from_here=True, **words).status().saved.digest
    assert digest == digest_from_the_start(folder / "first/cells.cpp")


def test_a_proof_that_would_take_too_long_is_not_begun(run_dir, tmp_path):
    """Each step counts for a million voxels. Both changes are harmless: only their cost refuses them."""
    parts = {
        "members": """double late = 0;
            void parameters(halo::Parameters& list) { list.add("late", late, {0, 1}, ""); }""",
        "setup": 'world.grid({.name = "bath", .voxels = 100});',
    }
    source, edited = (
        model(tmp_path / str(times), rule=f"if (self.step() == 99) self->drug += {times} * late;", **parts)
        for times in (1, 2)
    )
    halo("run", source, "--seed=1", "--steps=60", "--keep=2", "--threads=2", "--dir", run_dir)
    words = ["observe", "--only-check", "--from", run_dir, "--steps=100"]
    for change in ("--set=late=1", edited):
        assert "would take 61 million updates" in halo(*words, change, code=2).errors
        halo(*words, change, "--from-here")
        halo(*words, change, "--from-step=2")
    source.write_text(source.read_text() + "// The machine code stays the same.\n")
    halo(*words, source)

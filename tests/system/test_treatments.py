"""A dose is given, or its loss is named."""

import functools

import pytest

from checks import check_equals_reference, joined
from harness import Scenario, halo, plugin_for_tests, reference, run
from small_model import scattered, write_model

DOSED = plugin_for_tests("dosed")


def observed(settings, steps=20):
    """Item n of a series is what was read in step n."""
    return joined(reference(Scenario(DOSED, steps, settings)).events("state"), "observables")


def test_a_hold_lasts_until_the_next_and_fills_the_tissue():
    held = observed("route=hold")
    assert held["in_vessel"] == [0] * 6 + [10] * 14
    assert held["outside"][5] == 0 and held["outside"][-1] == pytest.approx(10, rel=1e-4)
    assert observed("route=pulse")["in_vessel"] == [0] * 6 + [10] * 2 + [0] * 12


def test_a_hold_follows_a_curve_from_its_latest_firing():
    assert observed("route=curve again=3", 12)["in_vessel"] == [0] * 6 + [10, 5, 10 / 3] * 2


@pytest.mark.parametrize("settings", ["route=curve reacts=true every=2", "route=everywhere"])
def test_doses_on_changing_layouts_and_after_a_resume_equal_the_reference(settings, run_dir):
    first = run(Scenario(DOSED, 8, settings), run_dir, "--nodes", 3, "--random-layout-every", 3)
    check_equals_reference(Scenario(DOSED, 8, settings), first)
    resumed = halo("resume", run_dir, "--steps", 12, "--nodes", 2, "--threads", 2, "--json")
    assert resumed.done["digest"] == reference(Scenario(DOSED, 12, settings)).done["digest"]


@pytest.mark.parametrize(
    ("settings", "words"),
    [
        ("route=into_vessel", "step 6: most of the change of substance 'drug' would be lost"),
        ("route=pulse every=4", "step 9: a hold of substance 'drug' would be lost"),
        ("route=hold vessel_width=2", "step 6: world.hold would have no effect"),
    ],
)
def test_a_dose_that_would_vanish_fails_by_name(settings, words, run_dir):
    scenario = Scenario(DOSED, 12, settings)
    assert words in halo("reference", *scenario.arguments(), code=1).errors
    assert words in run(scenario, run_dir, "--nodes", 3, code=1).errors


def test_a_hold_needs_fixed_voxels(tmp_path):
    source = write_model(
        tmp_path, setup='world.hold(halo::at_step(1), world.substance({.name = "drug"}), 1);'
    )
    assert "`fixed` voxels" in halo("describe", source, code=2).errors


def branch(origin, *settings, more=(), code=0):
    changes = (f"--set={setting}" for setting in settings)
    return halo("reference", *more, "--from", origin, "--steps", 12, *changes, "--json", code=code)


def harmless_branch(origin, *settings, is_unknown):
    """After a change_grid, or another past of a rule that reads the clock, halo cannot know, and asks."""
    if is_unknown:
        assert "cannot rule out" in branch(origin, *settings, code=2).errors
    return branch(origin, *settings, more=["--past-treatments"] * is_unknown)


@pytest.mark.parametrize("base", ["route=everywhere", "route=cells reacts=true at=4", "route=pulse at=3"])
def test_a_branch_that_would_miss_its_treatment_is_refused(base, run_dir):
    """Each has had its last effect in step 5."""
    run(Scenario(DOSED, 6, f"{base} dose=0"), run_dir, "--keep", 3)
    for settings in (["dose=10"], ["dose=10", "wander=0.5"], ["dose=10", "at=2"], ["dose=10", "again=4"]):
        assert "would not get its treatment" in branch(run_dir, *settings, code=2).errors
    control = branch(run_dir).done["digest"]
    assert branch(run_dir, "dose=10", more=["--past-treatments"]).done["digest"] == control
    harmless = functools.partial(harmless_branch, run_dir, is_unknown="everywhere" in base)
    moved = reference(Scenario(DOSED, 12, f"{base.split(' at=')[0]} dose=0 at=2"))
    assert harmless("at=2").done["digest"] == moved.done["digest"]
    assert harmless("wander=0.5").done["digest"] != control
    for treated in (
        branch(run_dir, "dose=10", more=["--from-step", 3]),
        branch(run_dir, "dose=10", "again=4", more=["--past-treatments"]),
        harmless("dose=10", "at=6"),
    ):
        assert treated.done["digest"] != control


@pytest.mark.parametrize("at", [0, 5])
def test_a_hold_that_is_still_in_force_is_given_to_a_branch(at, run_dir):
    """One from step 0 is a setting. The beginning of another is missed, unless the user means that."""
    run(Scenario(DOSED, 6, f"dose=0 at={at}"), run_dir)
    if at != 0:
        assert "self.step() is 5" in branch(run_dir, "dose=10", code=2).errors
    given = branch(run_dir, "dose=10", more=["--past-treatments"] * (at != 0))
    assert joined(given.events("state"), "observables")["in_vessel"][-1] == 10


@pytest.mark.parametrize("route", ["pulse", "ramp", "everywhere"])
def test_a_branch_cannot_switch_a_past_treatment_on_or_off(route, tmp_path):
    """The last hold of a pulse, and a ramp's only one, are still in force, at the level of no treatment."""
    for base, other in (("none", route), (route, "none")):
        run(Scenario(DOSED, 6, f"route={base} at=2"), tmp_path / base, "--keep", 2)
        assert "would not get its treatment" in branch(tmp_path / base, f"route={other}", code=2).errors
        in_time = branch(tmp_path / base, f"route={other}", more=["--from-step", 2])
        assert in_time.done["digest"] == reference(Scenario(DOSED, 12, f"route={other} at=2")).done["digest"]


@pytest.mark.parametrize("base", ["route=hold", "route=everywhere again=4"])
def test_a_branch_may_stop_a_treatment_that_has_begun(base, run_dir):
    run(Scenario(DOSED, 6, base), run_dir)
    arms = [
        branch(run_dir, "route=none"),
        harmless_branch(run_dir, "dose=0", is_unknown="everywhere" in base),
    ]
    stopped = {arm.done["digest"] for arm in arms}
    assert len(stopped) == 1 and branch(run_dir).done["digest"] not in stopped


def test_an_edited_source_whose_treatment_is_just_over_is_refused(run_dir, tmp_path):
    def model(dose, trigger="halo::at_step(5)"):
        change = f"{{{{}}, world.size}}, [](double value, halo::Vec3) {{ return value + {dose}; }}"
        return write_model(
            tmp_path, setup=f'world.change_grid({trigger}, world.grid({{.name = "drug"}}), {change});'
        )

    run(Scenario(model(0), 6), run_dir)
    branch(run_dir, more=[model(0)])
    assert (
        "world.change_grid of 'drug' acts when self.step() is 5"
        in branch(run_dir, more=[model(1)], code=2).errors
    )
    assert "self.step() is 2" in branch(run_dir, more=[model(0, "halo::at_step(2)")], code=2).errors


@pytest.fixture(scope="module")
def ruled(tmp_path_factory):
    """Doses begin in step 3. `route` 0 and 1 give them in the rule, and 2 by world.change_grid."""
    names = {"route": 0, "dose": 0, "at": 3, "times": 1, "period": 4, "wander": 0, "upkeep": 1, "ages": 0}
    return write_model(
        tmp_path_factory.mktemp("ruled"),
        fields="double drug = 0, waste = 0; uint64_t seen = 0; HALO_PRIVATE(drug, waste, seen)",
        members="".join(f"int {name} = {value};" for name, value in names.items())
        + "halo::Trigger course; halo::Grid grid; void parameters(halo::Parameters& list) {"
        + "".join(f'list.add("{name}", {name}, {{0, 99}}, "");' for name in names)
        + "}",
        setup="""course = halo::at_step(at).every(period, times);
            grid = world.grid({.name = "drug"});
            const auto add = [this](double value, halo::Vec3) { return value + dose; };
            if (route == 2) world.change_grid(course, grid, {{}, world.size}, add);""",
        rule="""if (route == 0 && self.fires(course) && self.position().x < 10) self->drug += dose;
            if (route == 1 && self.step() == uint64_t(at)) self.secrete(grid, dose);
            if (self.step() % 4 == 0) self->waste += upkeep;
            if (ages == 1 && self.step() < self->seen) std::abort();
            for (volatile uint64_t age = self.step() - self->seen; ages == 2 && age > 0;) age = age - 1;
            if (ages != 0) self->seen = self.step();
            self.move_by(self.jitter(0.1 * wander));""",
    )


@pytest.mark.parametrize(
    "base", ["route=0", "route=1", "route=0 dose=5", "route=0 times=3", "route=2 times=3"]
)
def test_a_branch_that_would_miss_a_dose_of_a_rule_or_its_first_dose_is_refused(base, ruled, run_dir):
    run(Scenario(ruled, 6, base), run_dir, "--keep", 3)
    refused = branch(run_dir, "dose=10", code=2).errors
    assert "would not get its treatment" in refused and "self.step() is 3" in refused
    whole = reference(Scenario(ruled, 12, base.replace("dose=5", "") + " dose=10")).done["digest"]
    assert branch(run_dir, "dose=10", more=["--from-step", 3]).done["digest"] == whole
    assert branch(run_dir, "dose=10", more=["--past-treatments"]).done["digest"] != whole
    harmless_branch(run_dir, "dose=10", "at=6", is_unknown="route=2" in base or "dose" in base)
    for changes_the_past in ("wander=1", "upkeep=2"):
        harmless_branch(run_dir, changes_the_past, is_unknown=True)
    if "dose" not in base:
        parting = 3 if "route=2" in base else 0
        assert f"self.step() is {parting}" in branch(run_dir, "dose=10", "wander=1", code=2).errors


@pytest.mark.parametrize("route", [0, 2])
def test_a_branch_may_change_the_rest_of_a_course(route, ruled, run_dir):
    run(Scenario(ruled, 6, f"route={route} dose=5 times=2"), run_dir)
    for setting in ("times=1", "times=3", "period=5", "dose=0"):
        harmless_branch(run_dir, setting, is_unknown=route == 2 or setting == "dose=0")


@pytest.mark.parametrize("ages", [1, 2])
def test_a_rule_that_crashes_or_loops_in_a_step_before_its_agents_own_stops_no_branch(ages, ruled, run_dir):
    run(Scenario(ruled, 6, f"ages={ages}"), run_dir)
    branch(run_dir, "dose=10", "at=6")
    harmless_branch(run_dir, "wander=1", is_unknown=True)


EVERYWHERE = "{{}, world.size}"
VESSEL = """const halo::Substance drug = world.substance({.name = "drug", .voxels = 20, .diffusion = 1,
    .fixed = [](halo::Vec3 at) { return at.x < 4 ? std::optional(0.0) : std::nullopt; }});"""
# Each gives something in step 2 that few voxels, values, steps or seeds would show.
HARD_TO_SEE = {
    "one voxel of many": f"""world.change_grid(halo::at_step(2),
        world.grid({{.name = "drug", .voxels = 100}}), {EVERYWHERE}, [this](double value, halo::Vec3 at) {{
          return halo::length(at - halo::Vec3{{10.3, 10.1, 10.1}}) < 0.1 ? value + dose : value; }});""",
    "a narrow band of values": f"""world.change_grid(halo::at_step(2),
        world.grid({{.name = "drug", .initial = [](halo::Vec3) {{ return 0.3; }}}}), {EVERYWHERE},
        [this](double value, halo::Vec3) {{ return value > 0.2 && value < 0.4 ? value + dose : value; }});""",
    "one step of a curve": VESSEL
    + """world.hold(halo::at_step(0), drug,
        [this](uint64_t since, halo::Vec3) { return dose * (since == 2); });""",
    "one voxel of a vessel": VESSEL
    + """world.hold(halo::at_step(2), drug, [this](uint64_t, halo::Vec3 at) {
        return dose * (halo::length(at - halo::Vec3{1.5, 7.5, 11.5}) < 0.1); });""",
    "one seed's agents": f"""world.add_agents(halo::at_step(2), {EVERYWHERE}, [this](halo::Plot& plot) {{
        if (dose > 0 && plot.seed() != 0) plot.add(Cell{{}}, plot.random_position()); }});""",
}


def dosed_model(folder, setup, dose=0, members="", **parts):
    parameters = 'void parameters(halo::Parameters& list) { list.add("dose", dose, {0, 99}, ""); }'
    return write_model(folder, members=f"double dose = {dose}; {parameters} {members}", setup=setup, **parts)


@pytest.mark.parametrize("name", HARD_TO_SEE)
def test_no_declared_dose_is_too_small_to_be_missed(name, run_dir, tmp_path):
    source = dosed_model(tmp_path / name, HARD_TO_SEE[name])
    run(Scenario(source, 6), run_dir, "--keep", 2)
    whole = reference(Scenario(source, 12, "dose=10")).done["digest"]
    assert branch(run_dir).done["digest"] != whole
    assert "self.step() is 2" in branch(run_dir, "dose=10", code=2).errors
    assert branch(run_dir, "dose=10", more=["--from-step", 2]).done["digest"] == whole

    edited = dosed_model(tmp_path / "edited", HARD_TO_SEE[name], dose=10)
    begins = 0 if "at_step(0)" in HARD_TO_SEE[name] else 2  # Of another source, only the schedule is known.
    assert f"self.step() is {begins}" in branch(run_dir, more=[edited], code=2).errors
    in_time = [edited, "--from-step", 2, *["--past-treatments"] * (begins < 2)]
    assert branch(run_dir, more=in_time).done["digest"] == whole


@pytest.mark.parametrize("route", ["pulse", "curve", "cells"])
def test_arms_that_share_a_first_course_need_no_word(route, run_dir):
    run(Scenario(DOSED, 6, f"route={route} at=2"), run_dir)
    whole = reference(Scenario(DOSED, 12, f"route={route} at=2 again=5"))
    assert branch(run_dir, "again=5").done["digest"] == whole.done["digest"]
    branch(run_dir, "wander=0.5", more=["--seed", 9])


# Each first acts in step 2, on agents that would not get it again as they are at step 6.
BY_A_RULE = {
    "by the agent's state": "self.step() == 2 && self->age < 3",
    "for few agents": "self.fires(halo::at_step(2)) && self->age < 3 && self.position().x < 0.5",
    "periodic": "self.every(2) && self->age == 2",
    "from then on": "self.has_fired(halo::at_step(2)) && self->age < 4",
}
AGEING = {"fields": "int age = 0; double drug = 0; HALO_PRIVATE(age, drug)"}


@pytest.mark.parametrize("name", BY_A_RULE)
def test_no_dose_of_a_rule_is_too_rare_to_be_missed(name, run_dir, tmp_path):
    parts = AGEING | {"rule": f"if ({BY_A_RULE[name]}) self->drug += dose; ++self->age;"}
    source = dosed_model(tmp_path / name, "", dose=1, **parts)
    run(Scenario(source, 6), run_dir, "--keep", 2)
    whole = reference(Scenario(source, 12, "dose=10")).done["digest"]
    assert branch(run_dir).done["digest"] != whole
    assert "self.step() is 2" in branch(run_dir, "dose=10", code=2).errors
    assert branch(run_dir, "dose=10", more=["--from-step", 2]).done["digest"] == whole

    edited = dosed_model(tmp_path / "edited", "", dose=10, **parts)
    assert "cannot rule out" in branch(run_dir, more=[edited], code=2).errors
    assert branch(run_dir, more=[edited, "--from-step", 2]).done["digest"] == whole


def test_a_rule_whose_condition_is_not_yet_met_has_given_no_dose(run_dir, tmp_path):
    source = dosed_model(
        tmp_path / "model",
        'oldest = world.max("oldest"); late = world.when(world.reading(oldest, 1) > 3);',
        members="halo::Observable oldest; halo::Trigger late;",
        rule="self.observe(oldest, ++self->age); self->drug += dose * (1 + self.fires(late));",
        **AGEING,
    )
    run(Scenario(source, 10), run_dir, "--keep", 2)
    branch(run_dir, "dose=10", more=["--from-step", 2])
    assert "cannot rule out" in branch(run_dir, "dose=10", code=2).errors


# No rule of these reads the clock. Each has given all of its dose by step 6, and none before step 2.
BY_OWN_STATE = {
    "at an age": "self->age == 2",
    "for some ages": "self->age >= 2 && self->age < 5",
    "for few agents": "self->age == 2 && self.position().x < 0.5",
}


def ageing_model(folder, condition, dose=1, **parts):
    rule = f"if ({condition}) self->drug += dose; ++self->age; self.move_by(self.jitter(wander));"
    return write_model(
        folder,
        members=f"""double dose = {dose}, wander = 0; void parameters(halo::Parameters& list) {{
            list.add("dose", dose, {{0, 99}}, ""); list.add("wander", wander, {{0, 0.5}}, ""); }}""",
        **AGEING | {"rule": rule} | parts,
    )


@pytest.mark.parametrize("name", BY_OWN_STATE)
def test_a_dose_that_goes_by_an_agents_own_state_is_not_missed(name, run_dir, tmp_path):
    source = ageing_model(tmp_path / name, BY_OWN_STATE[name])
    run(Scenario(source, 6), run_dir, "--keep", 1)
    halo("archive", run_dir, "--out", tmp_path / "archive")
    for origin, settings in ((run_dir, []), (tmp_path / "archive", ["wander=0.1"])):
        refused = branch(origin, "dose=10", *settings, code=2).errors
        assert "'dose'" in refused and "self.step() is 2" in refused
    whole = reference(Scenario(source, 12, "dose=10")).done["digest"]
    assert branch(run_dir, "dose=10", more=["--from-step", 1]).done["digest"] == whole
    control = branch(run_dir).done["digest"]
    assert branch(run_dir, "dose=10", more=["--past-treatments"]).done["digest"] == control != whole
    assert branch(run_dir, "wander=0.1").done["digest"] != control


def test_an_edited_default_is_a_new_dose_too(run_dir, tmp_path):
    run(Scenario(ageing_model(tmp_path / "first", "self->age == 2"), 6), run_dir)
    edited = ageing_model(tmp_path / "edited", "self->age == 2", dose=10)
    assert "'dose'" in branch(run_dir, more=[edited], code=2).errors


@pytest.mark.parametrize("condition", ["self->age % 10 == 0", "self->age == 100"], ids=["slow", "late"])
def test_a_parameter_that_is_not_spent_may_change_in_a_short_branch(condition, run_dir, tmp_path):
    run(Scenario(ageing_model(tmp_path, condition), 6), run_dir)
    halo("reference", "--from", run_dir, "--steps=7", "--set=dose=10")


def test_a_large_arm_needs_no_word_before_its_dose_and_is_refused_after_it(run_dir, tmp_path):
    """Its past has 20 million updates."""
    source = ageing_model(tmp_path / "model", "self.step() == 1000", populate=scattered(20_000))
    halo("run", source, "--seed=1", "--steps=1001", "--keep=1000", "--threads=1", "--dir", run_dir)
    words = ["observe", "--from", run_dir, "--steps=1002", "--set=dose=10", "--threads=1"]
    halo(*words, "--from-step=1000")
    assert "cannot rule out" in halo(*words, code=2).errors


@pytest.mark.parametrize("change", [["--seed=9"], ["--set=wander=1", "--past-treatments"]])
def test_the_origin_of_an_arm_may_itself_be_a_branch(change, ruled, tmp_path):
    first, second, archive = (tmp_path / name for name in ("first", "second", "archive"))
    run(Scenario(ruled, 3, "at=8"), first)
    halo("run", "--from", first, *change, "--steps=6", "--threads=1", "--dir", second)
    halo("archive", second, "--out", archive)
    whole = branch(first, "dose=10", more=change).done["digest"]
    for origin in (second, archive):
        assert branch(origin, "dose=10").done["digest"] == whole
        for at in (1, 4):
            assert f"self.step() is {at}" in branch(origin, "dose=10", f"at={at}", code=2).errors


def test_a_past_that_is_gone_is_asked_about_only_for_a_change_with_no_other_use(run_dir, tmp_path):
    """Only the imported cell has had the rule's dose. More cells come in step 100, if `cells` says so."""
    names = {"dose": 1, "wander": 0, "cells": 0, "at": 100, "toxin": 1, "potency": 1}
    source = write_model(
        tmp_path / "model",
        members="".join(f"int {name} = {value};" for name, value in names.items())
        + "void parameters(halo::Parameters& list) {"
        + "".join(f'list.add("{name}", {name}, {{0, 999}}, "");' for name in names)
        + "}",
        setup=f"""if (cells > 0) world.add_agents(halo::at_step(at), {EVERYWHERE}, [this](halo::Plot& plot) {{
            for (auto n = plot.share(cells); n > 0; --n) plot.add(Cell{{}}, plot.random_position()); }});""",
        rule="""self->drug += toxin * potency + (self->age == 502 ? dose : 0); ++self->age;
            self.move_by(self.jitter(0.1 * wander));""",
        **AGEING,
    )
    (cells := tmp_path / "cells.csv").write_text("x,y,z,age\n5,5,5,500\n")
    run(Scenario(source, 6), run_dir, "--import", cells)
    halo("archive", run_dir, "--out", archive := tmp_path / "archive")
    for others in ([], ["wander=1"], ["cells=5"]):
        assert "'dose' is not seen" in branch(archive, "dose=10", *others, code=2).errors
    for settings in (["wander=1"], ["cells=5"], ["at=200"], ["toxin=0", "potency=2"]):
        branch(archive, *settings)
    control = branch(archive).done["digest"]
    source.write_text(source.read_text() + "// a remark\n")
    assert branch(archive, more=[source]).done["digest"] == control


def test_a_state_that_is_too_large_to_try_is_tried_in_windows(run_dir, tmp_path):
    """Few cells wander, all in the far corner."""
    rule = """if (self->age == 2) self->drug += dose; ++self->age;
        if (halo::length(self.position()) > 33) self.move_by(self.jitter(wander));"""
    source = ageing_model(tmp_path, "", rule=rule, populate=scattered(200_000))
    halo("run", source, "--seed=1", "--steps=6", "--keep=1", "--threads=1", "--dir", run_dir)
    words = ["observe", "--from", run_dir, "--steps=7", "--threads=1", "--memory-limit=200MiB"]
    halo(*words, "--set=wander=0.1")
    halo(*words, "--set=dose=10", "--from-step=1")
    assert "'dose' is not seen" in halo(*words, "--set=dose=10", code=2).errors


def test_a_window_may_cut_through_links(run_dir):
    """Neither three of its states fit in that memory, nor the past."""
    run(Scenario("cortex", 300, "scale=0.2"), run_dir)
    words = ["--from", run_dir, "--steps=301", "--memory-limit=64MiB", "--set=waver=0.3"]
    halo("observe", "--only-check", *words)


def test_grids_that_are_too_large_to_try_are_tried_in_windows_too(run_dir, tmp_path):
    names = ["dose", "given", "spread", "decay"]
    source = write_model(
        tmp_path,
        members="halo::Substance drug; halo::Grid scent;"
        + "".join(f"double {name} = 0.001;" for name in names)
        + "void parameters(halo::Parameters& list) {"
        + "".join(f'list.add("{name}", {name}, {{0, 1}}, "");' for name in names)
        + "}",
        setup="""drug = world.substance({.name = "drug", .voxels = 4, .decay = decay});
            scent = world.grid({.name = "scent", .voxels = 100, .diffusion = spread});""",
        rule="""if (self->age++ == 0) self->drug += dose;
            self.produce(drug, given); self.secrete(scent, 1);""",
        **AGEING,
    )
    run(Scenario(source, 2), run_dir)
    words = ["observe", "--only-check", "--from", run_dir, "--steps=9", "--memory-limit=200MiB"]
    for name in names:
        halo(*words, f"--set={name}=0.002", code=2 * (name == "dose"))


def test_a_model_that_may_not_be_tried_is_asked_about_a_parameter_of_its_rules(run_dir, tmp_path):
    source = ageing_model(
        tmp_path,
        "self->age == 2",
        head='extern "C" [[gnu::visibility("default")]] void halo_outside_calls_change_no_result() {}',
        setup=f"""world.change_grid(halo::at_step(8), world.grid({{.name = "bath"}}), {EVERYWHERE},
            [this](double value, halo::Vec3) {{ return value + wander; }});""",
    )
    run(Scenario(source, 6), run_dir)
    assert "cannot rule out" in branch(run_dir, "dose=10", code=2).errors
    branch(run_dir, "wander=0.1")


def test_a_branch_from_step_0_is_refused_only_for_what_shapes_nothing_but_that_state(run_dir, tmp_path):
    names = {"cells": 20, "level": 1, "size": 1, "late": 1}
    source = write_model(
        tmp_path,
        members="".join(f"int {name} = {value};" for name, value in names.items())
        + "void parameters(halo::Parameters& list) {"
        + "".join(f'list.add("{name}", {name}, {{0, 99}}, "");' for name in names)
        + "}",
        setup="""world.grid({.name = "bath", .initial = [this](halo::Vec3) { return 1.0 * level; }});""",
        populate="for (auto n = plot.share(cells); n > 0; --n) plot.add(Cell{size}, plot.random_position());",
        rule="self->age += size; if (self.step() == 1000) self->drug += late;",
        **AGEING,
    )
    run(Scenario(source, 2), run_dir, "--keep", 0)
    for name in ("cells", "level"):
        assert "without --from" in branch(run_dir, f"{name}=5", more=["--from-step=0"], code=2).errors
    branch(run_dir, "size=2", "late=2", more=["--from-step=0"])

"""A state that fits its nodes goes on fitting them, however unevenly its agents lie."""

import re

import h5py
import numpy as np
import pytest

from cluster import ENDLESS
from harness import Scenario, halo, plugin_for_tests, run
from known_bugs import expect, known_bug
from small_model import scattered, write_model


def test_an_archive_goes_on_with_nodes_that_have_room_for_it(run_dir, tmp_path):
    """All but one cell in a hundred gather at one end. An even share is 24 MiB."""
    source = write_model(
        tmp_path,
        fields="std::array<double, 64> genes{}; HALO_PRIVATE(genes)",
        setup="world.size = {400, 100, 100}; world.longest_move = 40;",
        populate=scattered(180_000),
        rule="""if (self.step() >= 16 || self.id().low % 100 == 0) return;
            self.move_by({0.09 * (400 - self.position().x), 0, 0});""",
    )
    run(Scenario(source, 16), tmp_path / "first")
    halo("archive", tmp_path / "first", "--out", tmp_path / "archive")
    words = [
        "--from",
        tmp_path / "archive",
        "--steps=18",
        "--nodes=4",
        "--threads=1",
        "--memory-limit=200MiB",
    ]
    outcome = halo("run", *words, "--dir", run_dir, code=None)
    assert "has memory for" not in outcome.errors, outcome.errors
    assert outcome.code == 0, outcome.errors


def test_an_import_in_one_corner_is_shared_out(run_dir, tmp_path):
    """Its rows are in no order, and a few lie far off, so the boxes of its chunks tell nothing."""
    random = np.random.default_rng(1)
    positions = np.vstack([random.uniform(0, 20, (60_000, 3)), random.uniform(0, 100, (600, 3))])
    with h5py.File(tmp_path / "cells.h5", "w") as file:
        file["agents/Cell/position"] = random.permutation(positions)
    scenario = Scenario(plugin_for_tests("huddles"), 5)
    words = ["--import", tmp_path / "cells.h5"]
    outcome = run(scenario, run_dir, *words, "--nodes=4", "--memory-limit=40MiB")
    assert not outcome.events("recovery")
    assert outcome.done["digest"] == halo("reference", *scenario.arguments(), *words, "--json").done["digest"]


@pytest.mark.parametrize("axis", "xz")
def test_a_short_line_in_a_vast_world_is_shared_out(run_dir, tmp_path, axis):
    """The nodes would be half full. Each plot also has one stray."""
    source = write_model(
        tmp_path,
        fields="std::array<double, 64> genes{}; HALO_PRIVATE(genes)",
        setup="world.size = {1e9, 1e9, 1e9}; world.plot_side = 2e8;",
        populate=f"""plot.add(Cell{{}}, plot.random_position());
            const halo::Vec3 start{{7e8, 7e8, 7e8}};
            for (int n = 0; n < 60'000 && plot.box().contains(start); ++n) {{
              halo::Vec3 place = start;
              place.{axis} += n * 0.001;
              plot.add(Cell{{}}, place);
            }}""",
        rule="self->genes[0] += 1;",
    )
    scenario = Scenario(source, 3)
    outcome = run(scenario, run_dir, "--nodes=4", "--memory-limit=50MiB")
    assert outcome.done["digest"] == halo("reference", *scenario.arguments(), "--json").done["digest"]


@pytest.mark.parametrize("seed", [4, 6, 8])
def test_two_flat_layers_are_shared_out(run_dir, tmp_path, seed):
    """The nodes would be 61% full. With these seeds the middle of the map's bytes is in the upper layer."""
    source = write_model(
        tmp_path,
        fields="std::array<double, 64> genes{}; HALO_PRIVATE(genes)",
        setup="world.size = {100, 100, 100}; world.plot_side = 100; world.longest_move = 0.1;",
        populate="""for (int n = 0; n < 72'000; ++n)
            plot.add(Cell{}, {plot.uniform(0, 20), plot.uniform(0, 20), 5.0 + 20 * (n % 2)});""",
        rule="self->genes[0] += 1;",
    )
    words = [f"--seed={seed}", "--steps=2", "--nodes=4", "--threads=1", "--memory-limit=50MiB"]
    assert halo("run", source, *words, "--dir", run_dir, "--json").done["agents"] == 72_000


def test_populate_is_not_blamed_for_the_agents_of_one_full_plot(run_dir, tmp_path):
    """They take 316 MiB, and are all in the first guess at one node's region. The nodes have room for 500."""
    source = write_model(
        tmp_path,
        fields="std::array<double, 64> genes{}; HALO_PRIVATE(genes)",
        setup="world.size = {1000, 1000, 1000}; world.plot_side = 1000;",
        populate="""for (int n = 0; n < 600'000; ++n)
            plot.add(Cell{}, {plot.uniform(0, 100), plot.uniform(0, 100), plot.uniform(0, 100)});""",
        rule="self->genes[0] += 1;",
    )
    outcome = run(Scenario(source, 1), run_dir, "--nodes=8", "--memory-limit=200MiB")
    assert outcome.done["agents"] == 600_000
    assert not outcome.events("recovery")


def test_the_need_is_told_when_the_sampled_plots_alone_do_not_fit(run_dir, tmp_path):
    """The 64 plots make about 670 MiB, and a node has room for less than its limit."""
    source = write_model(
        tmp_path,
        fields="std::array<double, 8> genes{}; HALO_PRIVATE(genes)",
        setup="world.size = {400, 400, 400}; world.plot_side = 100;",
        populate="for (int n = 0; n < 106'000; ++n) plot.add(Cell{}, plot.random_position());",
        rule="self->genes[0] += 1;",
    )
    words = ["--seed=1", "--steps=1", "--nodes=1", "--threads=1", "--memory-limit=50MiB"]
    errors = halo("run", source, *words, "--dir", run_dir, code=None).errors
    assert 13 < float(re.search(r"one region needs about (\S+) times", errors)[1]) < 100, errors


def test_a_huddle_outlives_a_loss_and_takes_a_newcomer(make_cluster):
    """Four nodes are 60% full, and three 80%."""
    cluster = make_cluster(4)
    for node in cluster.nodes:
        node.options = ["--memory-limit=16MiB"]
    cluster.begin(Scenario(plugin_for_tests("huddles"), ENDLESS, "cells=20000 huddle_side=10"))
    victim = cluster.nodes[3]
    victim.kill()
    cluster.goes_on(cluster.without(victim))
    victim.start()
    cluster.goes_on(cluster.nodes)
    cluster.finish()


def test_one_step_may_take_most_agents_to_one_corner(run_dir):
    """Before the step and after it, some layout would leave each node half full."""
    scenario = Scenario(plugin_for_tests("huddles"), 5, "cells=16000 pull=0.9 pulled_steps=1")
    outcome = run(scenario, run_dir, "--nodes=4", "--memory-limit=16MiB", code=None)
    assert outcome.code == 0, outcome.errors
    assert outcome.done["digest"] == halo("reference", *scenario.arguments(), "--json").done["digest"]


@pytest.mark.parametrize("rest", [0, 1])
def test_so_it_may_if_they_would_take_that_node_past_its_limit(run_dir, rest):
    """Here the limit is on the whole process, so the step is given up halfway."""
    scenario = Scenario(
        plugin_for_tests("huddles"), 3, f"cells=800000 pull=0.9 pulled_steps=1 rest_steps={rest}"
    )
    outcome = run(scenario, run_dir, "--nodes=4", "--memory-limit=450MiB")
    logs = "".join(log.read_text() for log in run_dir.glob("logs/node*.log"))
    assert re.search(r"epoch \d+ ends: in step \d node \S+ needs more than its 450.0 MiB", logs)
    # Clients hear of no recovery if a node is full before all have reported the first state.
    assert rest == 0 or "needs more than its 450.0 MiB" in str(outcome.events("recovery"))
    assert outcome.done["agents"] > 799_000
    assert outcome.done["digest"] == halo("reference", *scenario.arguments(), "--json").done["digest"]


@pytest.mark.long
def test_so_it_may_on_large_nodes_that_are_under_half_full(run_dir):
    scenario = Scenario(plugin_for_tests("huddles"), 3, "cells=3300000 pull=0.9 pulled_steps=1 rest_steps=1")
    run(scenario, run_dir, "--nodes=4", "--memory-limit=1400MiB")


@pytest.mark.parametrize("rest", [0, 1])
def test_the_dry_step_that_maps_such_a_move_records_nothing(run_dir, tmp_path, rest):
    settings = f"cells=16000 pull=0.9 pulled_steps=1 rest_steps={rest}"
    scenario, record = Scenario(plugin_for_tests("huddles"), 3, settings), "--frames=every=1,sample=0.1"
    halo("reference", *scenario.arguments(), record, "--record-to", tmp_path / "wanted")
    run(scenario, run_dir, record, "--nodes=4", "--memory-limit=16MiB", "--save-every=1")
    found, wanted = (
        halo("export", place, "--format=csv", "--table=frames", "--out=/dev/stdout").output.splitlines()
        for place in (run_dir, tmp_path / "wanted")
    )
    assert len(wanted) > 4000
    assert found == wanted


@pytest.mark.long
@known_bug("Stalls and failures")
def test_one_step_may_move_all_small_agents_of_a_nearly_full_node(run_dir, tmp_path):
    source = write_model(
        tmp_path,
        setup="world.size = {300, 300, 300}; world.walls = halo::Wall::periodic; world.longest_move = 100;",
        populate=scattered(35_000_000),
        rule="self.move_by(99 * self.random_direction());",
    )
    outcome = run(Scenario(source, 1), run_dir, "--threads", 2, "--memory-limit=3GiB", code=None)
    expect("in step 1 node node0 needs more" not in outcome.errors, outcome.errors)
    assert outcome.code == 0, outcome.errors

"""Agent messages and migrants on their way between blocks count towards a node's `--memory-limit`."""

import pytest

from harness import Scenario, halo, run
from peaks import run_with_peak
from small_model import scattered, write_model

LIMIT_MIB = 600
NEAR, FAR = "world.longest_move = 0.5;", "world.longest_move = INFINITY;"


def talkers(folder, cells, moves):
    """Each sends about 14 agent messages in a step, which take 1 kB."""
    side = (cells / 3.24) ** (1 / 3)
    return write_model(
        folder,
        head="struct Gift { double x = 0; HALO_FIELDS(x) };",
        fields="double x = 1; HALO_VISIBLE(x)",
        setup=f"world.size = {{{side}, {side}, {side}}}; world.message<Gift>(); {moves}",
        populate=scattered(cells),
        rule="""for (auto other : self.neighbours()) self.send(other, Gift{self->x});
            self.move_by(0.1 * self.random_direction());""",
    )


def jumpers(folder, cells, when="true", children=0):
    """Each takes 300 bytes, and leaves its block in every step, or `when` that holds. So do its children."""
    return write_model(
        folder,
        fields="std::array<double, 32> genes{}; HALO_PRIVATE(genes)",
        setup=f"world.size = {{90, 90, 90}}; world.walls = halo::Wall::periodic; {FAR}",
        populate=scattered(cells),
        rule=f"""if ({when}) self.move_by(40 * self.random_direction());
            for (int n = 0; n < {children}; ++n) self.give_birth(Cell{{}}, 40 * self.random_direction());""",
    )


def run_and_measure(source, run_dir, least_mib=100):
    """Returns the ended command, and its node's peak of resident memory in MiB."""
    limit = f"--memory-limit={LIMIT_MIB}MiB"
    process, peak_mib = run_with_peak(Scenario(source, 6), run_dir, "--threads", 2, limit)
    assert peak_mib > least_mib
    return process, peak_mib


def test_a_node_whose_agent_messages_fit_keeps_within_its_limit(run_dir, tmp_path):
    process, peak_mib = run_and_measure(talkers(tmp_path, 180_000, NEAR), run_dir)
    assert process.code == 0, process.errors
    assert peak_mib <= LIMIT_MIB


@pytest.mark.parametrize("kind", ["agent_messages", "migrants", "migrants_again_after_a_pause"])
def test_far_moves_that_just_fit_fail_no_run(run_dir, tmp_path, kind):
    when = "true" if kind == "migrants" else "self.step() % 2 == 1"
    source = talkers(tmp_path, 180_000, FAR) if kind == "agent_messages" else jumpers(tmp_path, 650_000, when)
    process, peak_mib = run_and_measure(source, run_dir)
    assert process.code == 0, process.errors
    assert peak_mib <= LIMIT_MIB


@pytest.mark.parametrize("kind", ["agent_messages", "migrants"])
def test_a_run_that_lacks_the_room_for_its_far_moves_says_so(run_dir, tmp_path, kind):
    source = (
        talkers(tmp_path, 260_000, FAR)
        if kind == "agent_messages"
        else jumpers(tmp_path, 650_000, children=3)
    )
    process, peak_mib = run_and_measure(source, run_dir)
    assert peak_mib <= LIMIT_MIB
    assert process.code == 1 and "add machines or memory" in process.errors, process.errors
    assert "in step 1 node node0 needs more" in process.errors


def test_far_moves_that_come_once_and_fitted_fail_no_run(run_dir, tmp_path):
    process, peak_mib = run_and_measure(jumpers(tmp_path, 680_000, "self.step() == 3"), run_dir)
    assert process.code == 0, process.errors
    assert peak_mib <= LIMIT_MIB


def test_far_moves_that_fit_do_so_also_in_the_first_step_after_a_resume(run_dir, tmp_path):
    limit = f"--memory-limit={LIMIT_MIB}MiB"
    run(Scenario(jumpers(tmp_path, 680_000, "self.step() == 3"), 3), run_dir, limit)
    resumed = halo("resume", run_dir, "--steps=6", "--threads=2", limit, code=None)
    assert resumed.code == 0, resumed.errors


def test_a_node_keeps_within_its_limit_in_a_step_that_sends_far_too_many_agent_messages(run_dir, tmp_path):
    process, peak_mib = run_and_measure(talkers(tmp_path, 700_000, NEAR), run_dir)
    assert process.code == 1 and "memory" in process.errors, process.errors
    assert peak_mib <= LIMIT_MIB


def test_saving_a_few_very_wide_agents_takes_little_memory(run_dir, tmp_path):
    source = write_model(
        tmp_path,
        fields="std::array<float, 500'000> weights{}; HALO_PRIVATE(weights)",
        populate=scattered(10),
        rule="self->weights[self.step()] += 1;",
    )
    process, peak_mib = run_and_measure(source, run_dir, least_mib=20)
    assert process.code == 0, process.errors
    assert peak_mib <= LIMIT_MIB
    halo("verify", run_dir)

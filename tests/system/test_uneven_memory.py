"""A state that fits its nodes goes on fitting them, however unevenly its agents lie."""

from harness import Scenario, halo, run
from known_bugs import expect, known_bug
from small_model import scattered, write_model


@known_bug("H1", race=True)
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
    expect("has memory for" not in outcome.errors, outcome.errors)
    assert outcome.code == 0, outcome.errors

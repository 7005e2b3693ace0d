"""A model may observe a great deal in each step. What no file could hold is refused before the run begins."""

import pytest

from harness import Scenario, halo, run
from small_model import scattered, write_model


def test_the_history_between_two_saves_always_fits_one_file(run_dir, tmp_path):
    source = write_model(
        tmp_path,
        members="std::array<halo::Observable, 64> all;",
        setup='for (int i = 0; i < 64; ++i) all[i] = world.histogram("h" + std::to_string(i), 0, 20, 4096);',
        populate=scattered(5),
        rule="for (const auto one : all) self.observe(one, self.position().x);",
    )
    scenario = Scenario(source, 30)
    output = halo("run", *scenario.arguments(), "--save-every=0", "--threads=1", "--dir", run_dir).output
    assert "Going back" not in output
    assert output.count("Saved step") >= 4
    assert "Done: step 30, 5 agents" in output


@pytest.mark.parametrize(
    ("setup", "words"),
    [
        (
            'for (int i = 0; i < 600; ++i) world.histogram("h" + std::to_string(i), 0, 20, 4096);',
            "fewer bins",
        ),
        ('for (int i = 0; i < 220; ++i) world.reading(world.sum("s" + std::to_string(i)), 10000);', "lags"),
    ],
)
def test_what_one_step_could_not_save_is_refused(setup, words, run_dir, tmp_path):
    assert words in run(Scenario(write_model(tmp_path, setup=setup), 1), run_dir, code=2).errors

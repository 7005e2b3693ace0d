"""A few random models against the reference. compare_models.py runs any number."""

import re

import pytest

from compare_models import Comparison
from harness import ROOT
from random_models import FIRST_CPP, FIRST_TISSUE, random_model

# Each showed a bug of 1c83617 (journal/random-models.md). A change to the generator changes their models.
SEEDS = [12, 17, 31, 38]
# It catches five of the planted faults (journal/random-tissues.md).
SEEDS += [FIRST_TISSUE + 17]
SEEDS += [FIRST_CPP + 1]


@pytest.mark.parametrize("seed", SEEDS)
def test_every_run_equals_the_reference(seed, run_dir):
    assert not (problems := Comparison(seed, run_dir).problems), "\n".join(problems)


@pytest.mark.long
@pytest.mark.parametrize("seed", [*range(1001, 1101), *range(FIRST_TISSUE + 1001, FIRST_TISSUE + 1051)])
def test_many_models(seed, run_dir):
    test_every_run_equals_the_reference(seed, run_dir)


def test_the_models_use_every_call_in_the_guide():
    guide = (ROOT / "docs/api.md").read_text().partition("## Checking a model")[0]
    calls = set(re.findall(r"(\w+)(?:<\w+>)?\(", " ".join(re.findall(r"`([^`\n]+)`", guide))))
    sources = "".join(
        random_model(seed).source for seed in [*range(300), *range(FIRST_TISSUE, FIRST_TISSUE + 30)]
    )
    used = set(re.findall(r"(\w+)(?:<\w+>)?\(", sources))
    assert len(calls) > 50
    assert calls - used <= {"grow", "new_value"}  # those are the user's own

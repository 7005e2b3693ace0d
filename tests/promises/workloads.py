"""The runs that the recorder submits."""

from dataclasses import dataclass
from pathlib import Path

OWN_MODELS = Path(__file__).parent / "models"


@dataclass
class Workload:
    model: str
    settings: dict
    steps: int
    seed: int
    plugins: Path

    def definition(self, steps):
        """The words that `halo submit` and `halo reference` share."""
        is_own = (OWN_MODELS / f"{self.model}.cpp").exists()
        words = [self.plugins / f"{self.model}.so" if is_own else self.model]
        for key, value in self.settings.items():
            words += ["--set", f"{key}={value}"]
        return [*words, "--seed", self.seed, "--steps", steps, "--json"]


def workloads(seed, size, plugins):
    """At size 1, each has about ten thousand agents, and takes the reference a few seconds."""

    def side(at_size_1, multiple):
        return multiple * max(1, round(at_size_1 * size ** (1 / 3) / multiple))

    return [
        Workload("jumpers", {"side": side(18, 6), "jump": 0 if seed % 2 else 6}, 400, seed, plugins),
        Workload("parade", {"side": side(20, 10)}, 400, seed, plugins),
        Workload("cortex", {"scale": 0.015 * size}, 600, seed, plugins),
        Workload("opinions", {"side": side(20, 1)}, 400, seed, plugins),
    ]


def long_histories(seed, size, plugins):
    return [Workload("chronicle", {"side": round(20 * size ** (1 / 3))}, 600, seed, plugins)]


def draw_options(workload, random):
    """Options of `halo submit` that must not change the result."""
    options = {
        "--save-every": random.choice([5, 10, 20, 50]),
        "--keep": 100,
        "--halo-codec": random.choice(["auto", "delta", "delta", "raw"]),
        "--block-agents": random.choice([50, 200]),
    }
    if workload.model == "jumpers" or random.random() < 0.5:
        options["--random-layout-every"] = random.choice([3, 7, 25])
    return options

#!/usr/bin/env python3
"""Times the tutorial's epidemic in halo and in Mesa, each on one core. It needs Mesa 3.2 or later.

    bench/beside_mesa.py --people 10000 100000

The two draw other random numbers, so it checks only that both infect about as many. It prints updates for
each second of processor time: Mesa's without making the agents, and halo's with its start and its last save.
"""

import argparse
import json
import os
import resource
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import mesa
import numpy as np
from mesa.experimental.continuous_space import ContinuousSpace, ContinuousSpaceAgent

ROOT = Path(__file__).resolve().parents[1]
HALO = os.environ.get("HALO", str(ROOT / "build/bin/halo"))
MODEL = ROOT / "tests/system/python_models/epidemic.py"
SUSCEPTIBLE, INFECTED, RECOVERED = range(3)


class Person(ContinuousSpaceAgent):  # type: ignore[misc]
    health = shown = SUSCEPTIBLE

    def decide(self) -> None:
        if self.health == SUSCEPTIBLE and self.random.random() < 0.2851:
            others, _ = self.get_neighbors_in_radius(3.242)
            if any(other.shown == INFECTED for other in others):
                self.health = INFECTED
        if self.health == INFECTED and self.random.random() < 0.00521:
            self.health = RECOVERED

    def advance(self) -> None:
        way = self.rng.normal(size=3)
        self.position += 5.7859 * way / np.linalg.norm(way)
        self.shown = self.health


def in_mesa(people: int, steps: int) -> tuple[float, int]:
    """The seconds, and how many are infected as the last step begins."""
    model, side = mesa.Model(seed=1), 100 * (people / 2010) ** (1 / 3)
    space = ContinuousSpace([[0, side]] * 3, torus=True, random=model.random, n_agents=people)
    for number in range(people):
        person = Person(space, model)
        person.position = model.rng.uniform(0, side, 3)
        person.health = person.shown = INFECTED if number % 201 == 0 else SUSCEPTIBLE
    start, infected = time.process_time(), 0
    for _ in range(steps):
        infected = sum(each.health == INFECTED for each in model.agents)
        model.agents.do("decide")
        model.agents.do("advance")
    return time.process_time() - start, infected


def in_halo(plugin: Path, people: int, steps: int) -> tuple[float, list[int]]:
    def seconds() -> float:
        used = resource.getrusage(resource.RUSAGE_CHILDREN)
        return used.ru_utime + used.ru_stime

    start = seconds()
    options = (
        f"--seed 1 --steps {steps} --set scale={people / 2010} --threads 1 --save-every 0 --overwrite --json"
    )
    output = subprocess.check_output(
        [HALO, "run", plugin, "--dir", plugin.with_name("run"), *options.split()]
    )
    events: list[Any] = list(map(json.loads, output.splitlines()))
    return seconds() - start, [
        x for event in events for x in event.get("observables", {}).get("infected", [])
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--people", type=int, nargs="+", default=[10000])
    parser.add_argument("--mesa-steps", type=int, default=5)
    parser.add_argument("--steps", type=int, default=500, help="of halo")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run([HALO, "compile", MODEL, "--out", plugin := Path(folder, "epidemic.so")], check=True)
        for people in options.people:
            slow, infected = in_mesa(people, options.mesa_steps)
            fast, series = in_halo(plugin, people, options.steps)
            assert abs(series[options.mesa_steps - 1] - infected) < 0.3 * infected, (series, infected)
            rates = people * options.mesa_steps / slow, people * options.steps / fast
            print(f"{people} people: Mesa {rates[0]:,.0f} updates a second, and halo {rates[1]:,.0f}")


if __name__ == "__main__":
    main()

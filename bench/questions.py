#!/usr/bin/env python3
"""What each kind of question about the neighbours costs, on one core, with many neighbours and with few."""

import argparse
import tempfile

from benchmark import ROOT, require, simulate

QUESTIONS = "pair_sum two_exp any none count integer_sum min nearest sum loop rule_exp"
WORLDS = {
    "50 neighbours": {"side": 25},
    "the same, radius 4": {"side": 25, "radius": 4},
    "5 neighbours": {"side": 55},
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to `halo run`.")
    parser.add_argument("--model", default="questions", help="another build of bench/models/questions.cpp")
    parser.add_argument("--questions", default=QUESTIONS, help="with spaces between them")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--steps", type=int, default=20)
    options, passed_on = parser.parse_known_args()
    job = ["--seed", options.seed, "--steps"]
    (ROOT / "runs").mkdir(exist_ok=True)

    table, wrong = [], []
    for question in options.questions.split():
        row = f"{question:12}"
        for name, world in WORLDS.items():
            settings = world | {"question": question}
            with tempfile.TemporaryDirectory(dir=ROOT / "runs") as folder:
                engine = ["--threads=1", "--save-every=0", "--dir", folder, *passed_on]
                done = simulate("run", options.model, settings, *job, options.steps, *engine).done
            # Nobody moves, so every step leaves the same state, and the radius changes no answer.
            expected = simulate("reference", options.model, settings | {"radius": 1}, *job, 1).done
            if done["digest"] != expected["digest"]:
                wrong.append(f"{question} with {name}")
            row += f"{1e9 * done['mean_step_s']['compute'] / done['agents']:20.0f}"
        table.append(row)
    require(not wrong, "every run has the reference's digest" + "".join(f", but not {one}" for one in wrong))
    print("ns an agent " + "".join(f"{name:>20}" for name in WORLDS))
    print("\n".join(table))


if __name__ == "__main__":
    main()

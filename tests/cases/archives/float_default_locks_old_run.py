"""A model has a parameter `float growth = 0.05f`, and 02fc94b ran it; neither `halo resume --model` nor
`--from` goes on with that very source, since its default "was 0.05000000074505806".

Class: broken promise
Promise: upgrading.md: "Go on with your own model"; commands.md: "Each value as the model reads it"
Cause: changed_defaults (identity.cpp) compares texts, and that release widened a float's default to a double.
"""

import os

from _common import CONTROL, attempt, main, model, must, release


def case():
    os.environ["HALO_CXX"] = "g++"  # which states that there were no options
    source = model("colony.cpp", edit={} if CONTROL else {"double growth = 0.05;": "float growth = 0.05f;"})
    must("run", source, "--seed=1", "--steps=10", "--threads=1", "--dir=old", program=release("02fc94b"))
    results = {
        "--from": attempt("reference", source, "--from=old", "--steps=12"),
        "resume": attempt("resume", "old", "--model", source, "--steps=12"),
    }
    refusals = [f"{way}: {result.why}" for way, result in results.items() if result.code != 0]
    return bool(refusals), "; ".join(refusals) or "the run goes on"


main(case)

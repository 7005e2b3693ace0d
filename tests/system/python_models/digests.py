"""A model's results under CPython, and in halo."""

import importlib.util
import math
import sys

from halosim.lang import interpret, translate
from halosim.lang.oracle.digest import digest
from harness import halo


def load(path):
    spec = importlib.util.spec_from_file_location(f"model {path.stem}", path)
    module = sys.modules[spec.name] = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module


def by_cpython(model, scenario, **data):
    """The digest, and the observables, which it does not cover. `data` has tables and images."""
    settings = {name: float(value) for name, value in (each.split("=") for each in scenario.settings.split())}
    settings = {name: int(value) if value.is_integer() else value for name, value in settings.items()}
    run = interpret(model, seed=scenario.seed, steps=scenario.steps, parameters=settings | data)
    return digest(run, translate(model).messages), {
        name: without_nan(values) for name, values in run.observed.items()
    }


def without_nan(values):
    return [x if isinstance(x, list) else None if x is None or math.isnan(float(x)) else x for x in values]


def results_of(outcome):
    observed = {}
    for event in outcome.events():
        for name, values in event.get("observables", {}).items():
            observed.setdefault(name, []).extend(without_nan(values))
    return outcome.done["digest"], observed


def by_halo(scenario, *command):
    return results_of(halo(*command, *scenario.arguments(), "--json"))

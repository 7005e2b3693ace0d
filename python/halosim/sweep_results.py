"""The observables of many runs as one Dataset."""

from __future__ import annotations

import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr

from halosim.errors import HaloError
from halosim.labels import unit_attributes
from halosim.series import Series

VARIABLE: Callable[..., xr.Variable] = xr.Variable  # which some versions leave untyped


def variables_in(runs: Iterable[Series]) -> dict[str, list[str]]:
    """The columns of each variable. A histogram has those of the run in which it has the most bins."""
    variables: dict[str, list[str]] = {}
    for run in runs:
        own: dict[str, list[str]] = {}
        for column in run.names:
            stem, _, number = column.rpartition(".")
            is_bin = stem in run.labels.histograms and number.isdecimal()
            own.setdefault(stem if is_bin else column, []).append(column)
        variables |= {name: max(variables.get(name, []), own[name], key=len) for name in own}
    return variables


def array_of_labels(labels: Sequence[Any]) -> Any:
    """NumPy by itself would round 64-bit numbers, make text of numbers beside text, and spread out tuples."""
    are_text = [isinstance(label, str) for label in labels]
    if all(isinstance(label, (int, np.integer)) for label in labels):
        if all(0 <= label < 2**64 for label in labels) and max(labels) >= 2**63:
            return np.array(labels, np.uint64)
    elif any(are_text) != all(are_text) or any(map(pd.api.types.is_list_like, labels)):
        return np.fromiter(labels, object, len(labels))
    return list(labels)


def dataset_of(
    outcomes: Sequence[Series | HaloError],
    axes: Mapping[str, Sequence[Any]],
    seeds: Sequence[int],
    points: tuple[Sequence[Any], Mapping[str, Sequence[Any]]] | None,
) -> xr.Dataset:
    """There is an outcome for each point, each combination of `axes` and each seed, which changes fastest.

    `points` has their labels, and each parameter's value at each of them.
    """
    series = {place: outcome for place, outcome in enumerate(outcomes) if isinstance(outcome, Series)}
    bins = variables_in(series.values())
    columns = {part: place for place, part in enumerate(part for parts in bins.values() for part in parts)}
    steps = np.unique(np.concatenate([one.steps for one in series.values()]))
    table = np.full((len(outcomes), len(steps), len(columns)), np.nan)
    # The column of a histogram with one bin has no number.
    columns |= {name: columns[parts[0]] for name, parts in bins.items()}
    for place, one in series.items():
        table[place, np.searchsorted(steps, one.steps)[:, None], [columns[name] for name in one.names]] = (
            one.values
        )

    def coordinate(parameter: str) -> str:
        is_taken = parameter in (*bins, "seed", "step") or (parameter == "point" and points is not None)
        return f"{parameter}_parameter" if is_taken else parameter

    def unused(name: str) -> str:
        return unused(name + "_") if name in bins or name in coordinates else name

    coordinates: dict[str, Any] = {}
    if points is not None:
        coordinates[unused("point")] = array_of_labels(points[0])
    coordinates |= {coordinate(name): array_of_labels(values) for name, values in axes.items()}
    coordinates |= {"seed": array_of_labels(seeds), "step": steps}
    dimensions, shape = list(coordinates), [len(values) for values in coordinates.values()]
    if points is not None:
        coordinates |= {coordinate(name): (dimensions[0], values) for name, values in points[1].items()}
    variables = {}
    for name, parts in bins.items():
        values = table[:, :, columns[parts[0]] : columns[parts[-1]] + 1]
        if parts == [name]:
            variables[name] = (dimensions, values.reshape(shape))
        else:
            variables[name] = ([*dimensions, f"{name}_bin"], values.reshape(*shape, len(parts)))
    failures = [str(outcome) if isinstance(outcome, HaloError) else "" for outcome in outcomes]
    if any(failures):
        coordinates[unused("failure")] = (dimensions[:-1], np.array(failures, object).reshape(shape[:-1]))
    for name, parts in bins.items():
        centres = np.full((len(outcomes), len(parts)), np.nan)
        for place, one in series.items():
            if len(parts) > 1 and name in one.labels.histograms:
                count = len(set(parts).intersection(one.names)) or 1
                low, high = one.labels.histograms[name]
                centres[place, :count] = low + (high - low) * (np.arange(count) + 0.5) / count
                unit = one.labels.units.get(name)
        if not np.isnan(centres).all():
            every = VARIABLE(
                [*dimensions[:-1], f"{name}_bin"], centres.reshape(*shape[:-1], -1), unit_attributes(unit)
            )
            coordinates[unused(f"{name}_centre")] = shared_if_equal(every)
    return with_units(xr.Dataset(variables, coordinates), list(series.values()))


def shared_if_equal(values: xr.Variable) -> xr.Variable:
    """With only its last dimension, if all runs that have a value agree on it."""
    rows = values.values.reshape(math.prod(values.shape[:-1]), values.shape[-1])
    least, most = np.fmin.reduce(rows), np.fmax.reduce(rows)
    return (
        VARIABLE(values.dims[-1:], least, values.attrs)
        if np.array_equal(least, most, equal_nan=True)
        else values
    )


def with_units(dataset: xr.Dataset, runs: Sequence[Series]) -> xr.Dataset:
    """Gives each variable the unit on which the runs agree, and makes the time a coordinate."""
    for name, unit in set.intersection(*(set(run.units().items()) for run in runs)):
        if name in dataset:
            dataset[name].attrs.update(unit_attributes(unit))
    if all(run.labels.time_unit for run in runs):
        dataset = dataset.assign_coords(time=shared_if_equal(dataset["time"].variable))
    return dataset

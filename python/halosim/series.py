"""A run's ledger and observables, from the CSV that the command writes with --labels."""

from __future__ import annotations

import csv
import io
import json
from dataclasses import dataclass

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from halosim.labels import Labels
from halosim.tables import plain_name


@dataclass(frozen=True)
class Series:
    """It is plain arrays, since a DataFrame for each run of a sweep would cost as much as a small run."""

    steps: NDArray[np.int64]
    names: list[str]
    values: NDArray[np.float64]  #: a row for each step, and a column for each name
    labels: Labels

    @staticmethod
    def parse(text: str) -> Series:
        lines = io.StringIO(text, newline="")
        labels = Labels(**json.loads(lines.readline().removeprefix("# ")))
        _, *names = map(plain_name, next(csv.reader(lines)))
        cells = lines.read().replace("\n", ",").split(",")[:-1]
        table = np.fromiter(map(float, cells), float, len(cells)).reshape(-1, len(names) + 1)
        return Series(table[:, 0].astype(np.int64), names, table[:, 1:], labels)

    def units(self) -> dict[str, str]:
        """Of the columns that have one. A histogram's are counts."""
        units = {
            name: unit
            for name, unit in self.labels.units.items()
            if name in self.names and name not in self.labels.histograms
        }
        return units | ({"time": self.labels.time_unit} if self.labels.time_unit else {})

    def to_frame(self) -> pd.DataFrame:
        frame = pd.DataFrame(self.values, pd.Index(self.steps, name="step"), self.names)
        frame = frame.astype(dict.fromkeys(("agents", "births", "deaths"), int))
        if units := self.units():
            frame.attrs["units"] = units
        return frame

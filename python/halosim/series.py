"""A run's ledger and observables, from the CSV that the command writes."""

from __future__ import annotations

import csv
import io
from dataclasses import dataclass

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from halosim.tables import plain_name


@dataclass(frozen=True)
class Series:
    """It is plain arrays, since a DataFrame for each run of a sweep would cost as much as a small run."""

    steps: NDArray[np.int64]
    names: list[str]
    values: NDArray[np.float64]  #: a row for each step, and a column for each name

    @staticmethod
    def parse(text: str) -> Series:
        lines = io.StringIO(text, newline="")
        _, *names = map(plain_name, next(csv.reader(lines)))
        cells = lines.read().replace("\n", ",").split(",")[:-1]
        table = np.fromiter(map(float, cells), float, len(cells)).reshape(-1, len(names) + 1)
        return Series(table[:, 0].astype(np.int64), names, table[:, 1:])

    def to_frame(self) -> pd.DataFrame:
        frame = pd.DataFrame(self.values, pd.Index(self.steps, name="step"), self.names)
        return frame.astype(dict.fromkeys(("agents", "births", "deaths"), int))

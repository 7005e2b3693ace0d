"""What `halo profile` tells, as tables."""

from __future__ import annotations

import json
from dataclasses import dataclass

import pandas as pd

from halosim.command import call


@dataclass(frozen=True)
class Profile:
    """Where the time of a model's threads went. docs/profile.md explains the parts."""

    rows: pd.DataFrame
    """The seconds and the share of each part, subject and place, the largest first."""
    updates: pd.DataFrame
    """For each kind, the count of all its updates, and of those that left the lanes for each reason."""
    seconds: float
    threads: int

    @classmethod
    def of_command(cls, *arguments: str) -> Profile:
        told = json.loads(call("profile", *arguments, "--json"))
        rows = pd.DataFrame(told["rows"]).sort_values("seconds", ascending=False, ignore_index=True)
        rows["share"] = rows["seconds"] / rows["seconds"].sum()
        updates = pd.DataFrame(told["updates"], columns=["kind", "reason", "count"])
        return cls(rows, updates, told["seconds"], told["threads"])

    def parts(self) -> pd.DataFrame:
        """The rows, added up over their places."""
        parts = self.rows.groupby(["part", "subject"], as_index=False)[["seconds", "share"]].sum()
        return parts.sort_values("seconds", ascending=False, ignore_index=True)

    def __repr__(self) -> str:
        return str(self.parts().to_string(index=False))

"""A running cluster: its nodes and its runs."""

from __future__ import annotations

from pathlib import Path

import pandas as pd

from halosim.command import call, events_of
from halosim.options import PathLike, flags
from halosim.runs import Run


class Cluster:
    """By the file that `halo cluster init` wrote. It can be given wherever that file can, as to `submit`."""

    def __init__(self, path: PathLike) -> None:
        self.path = Path(path).absolute()

    def __repr__(self) -> str:
        return f"Cluster({str(self.path)!r})"

    def __fspath__(self) -> str:
        return str(self.path)

    def nodes(self) -> pd.DataFrame:
        """A row for each, by name: its machine, state, step, agents and memory_bytes."""
        counts = dict.fromkeys(("step", "agents", "memory_bytes"), int)
        nodes = events_of("status", str(self.path))[0]["nodes"]
        table = pd.DataFrame(nodes, columns=["name", "machine", "state", *counts]).astype(counts)
        return table.assign(state=table.state.str.lower()).set_index("name")

    def runs(self) -> list[Run]:
        """All that it holds, the oldest first."""
        return [Run(self.path, int(run["run"])) for run in events_of("status", str(self.path))[0]["runs"]]

    def drain(self, node: str) -> None:
        """Moves a node's work and copies away, and returns when it can be shut down."""
        call("drain", node, *flags(cluster=self.path))

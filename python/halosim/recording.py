"""What a run has recorded: frames, tables of events, births and deaths. See docs/recording.md."""

from __future__ import annotations

from collections.abc import Collection, Iterator
from dataclasses import replace
from typing import TYPE_CHECKING

import numpy as np
import pandas as pd

from halosim.arrays import Agents
from halosim.errors import BadInput
from halosim.frames import Frame
from halosim.stream import AgentStream, joined
from halosim.tables import AgentFrame

if TYPE_CHECKING:
    from matplotlib.axes import Axes

NO_ID = "id_" + 32 * "0"


def table_in(stream: AgentStream, names: bool) -> AgentFrame:
    """With the rows and columns of the CSV file."""
    batches: dict[str, list[Agents]] = {}
    for kind, batch in stream.batches():
        batches.setdefault(kind, []).append(batch)
    parts = []
    for number, (kind, own) in enumerate(batches.items()):
        part = stream.frame_of(kind, joined(own), names)
        part.insert(0, "kind", pd.Categorical.from_codes(np.full(len(part), number), list(batches)))
        parts.append(part.astype({"step": np.int64}))
    table = pd.concat([part for part in parts if len(part)] or parts[:1], ignore_index=True)
    table = table.reindex(columns=list(dict.fromkeys(name for part in parts for name in part.columns)))
    return AgentFrame(table.sort_values("step", kind="stable", ignore_index=True))


def frames_in(stream: AgentStream, wanted: Collection[int] | None) -> Iterator[Frame]:
    """Also those that have no agent. It holds only a few in memory."""
    head = stream.head
    if missing := set(wanted or ()) - set(head["steps"]):
        raise BadInput(f"step {min(missing)} has no recorded frame, or no later step is saved")
    steps = [step for step in head["steps"][::-1] if wanted is None or step in wanted]
    times = dict(zip(head["steps"], head["times"])) if stream.labels.time_unit else {}
    for last_step, kinds in stream.stretches():
        while steps and steps[-1] <= last_step:
            step = steps.pop()
            agents = {}
            for kind, rows in kinds.items():
                first, end = np.searchsorted(rows["step"], np.array([step, step + 1], np.uint64))
                agents[kind] = {name: values[first:end] for name, values in rows.items() if name != "step"}
            labels = replace(stream.labels, time=times.get(step))
            yield Frame(step, tuple(head["size"]), agents, periodic=tuple(head["periodic"]), labels=labels)


def lineage_of(births: pd.DataFrame, deaths: pd.DataFrame) -> pd.DataFrame:
    """See Run.lineage."""
    has_parent = (births["parent"] != NO_ID).to_numpy()
    codes, ids = pd.factorize(pd.concat([births["id"], deaths["id"], births["parent"][has_parent]]))
    born, dead, parents = np.split(codes, [len(births), len(births) + len(deaths)])
    parent = np.arange(len(ids))
    parent[born[has_parent]] = parents
    founder, generation = parent, (parent != np.arange(len(ids))).astype(np.int64)
    while (founder[founder] != founder).any():  # each round doubles the distance
        founder, generation = founder[founder], generation + generation[founder]

    def column(events: pd.DataFrame, name: str) -> pd.Series:
        values = events[name].astype("Int64") if name == "step" else events[name]
        return values.set_axis(born if events is births else dead).reindex(range(len(ids)))

    table = {
        "kind": column(births, "kind").fillna(column(deaths, "kind")),
        "parent": pd.Series(ids[parent]).where(generation > 0),
        "born": column(births, "step"),
        "died": column(deaths, "step"),
        "founder": pd.Series(ids[founder]),
        "generation": generation,
    }
    return pd.DataFrame(table).set_axis(pd.Index(ids, name="id"))


def draw_lineage(lineage: pd.DataFrame, founder: str | None = None, *, ax: Axes | None = None) -> Axes:
    """Draws a family tree, with the steps going down. Each agent is a line from its birth to its death.

    lineage: from Run.lineage.
    founder: an id; by default that of the largest family.
    """
    import matplotlib.pyplot as plt

    sizes = lineage["founder"].value_counts()
    if sizes.empty or (founder is not None and founder not in sizes):
        raise BadInput(f"the lineage has no founder {founder or 'at all'}; see its column 'founder'")
    founder = founder or sizes.idxmax()
    family = lineage[lineage["founder"] == founder]
    children = family.groupby("parent").indices
    place, waiting = np.empty(len(family)), [family.index.get_loc(founder)]
    for number in range(len(family)):  # The youngest child is nearest, so no lines cross.
        row = waiting.pop()
        place[row] = number
        waiting.extend(children.get(family.index[row], ()))
    born = family["born"].fillna(0).to_numpy(float)
    died = family["died"].fillna(lineage[["born", "died"]].fillna(0).to_numpy(int).max()).to_numpy(float)
    parents = family.index.get_indexer(family["parent"].fillna(founder))
    ax = ax or plt.figure(layout="constrained").add_subplot()
    ax.hlines(born, place[parents], place, color="0.6", linewidth=0.6)
    kinds = family["kind"].astype(object).fillna("founder").to_numpy()
    for number, kind in enumerate(dict.fromkeys(kinds)):
        own = kinds == kind
        ax.vlines(place[own], born[own], died[own], color=f"C{number}", label=kind)
    ax.invert_yaxis()
    ax.set(ylabel="step", xticks=[])
    ax.legend(frameon=False)
    return ax

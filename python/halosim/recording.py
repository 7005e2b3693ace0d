"""What a run has recorded: frames, tables of events, births and deaths. See docs/recording.md."""

from __future__ import annotations

from collections.abc import Collection, Iterator
from dataclasses import replace
from typing import TYPE_CHECKING, Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from halosim.arrays import Agents, id_keys
from halosim.errors import BadInput
from halosim.frames import Frame
from halosim.stream import AgentStream, joined
from halosim.tables import AgentFrame, numbers_of_ids

if TYPE_CHECKING:
    from matplotlib.axes import Axes

NO_ID = "id_" + 32 * "0"


def with_common_types(parts: list[AgentFrame]) -> list[AgentFrame]:
    """pandas would join whole numbers as floating-point ones, if a kind lacks them or has another type."""
    types: dict[str, Any] = {}
    for name in {name for part in parts for name, type in part.dtypes.items() if type.kind in "biu"}:
        own = [part.dtypes[name] for part in parts if name in part.columns]
        common = np.result_type(*(type if type.kind in "biuf" else object for type in own))
        if common.kind in "biu":
            types[name] = common if len(own) == len(parts) else pd.array(np.empty(0, common)).dtype
        elif common.kind == "O" or any(type.kind in "iu" and type.itemsize == 8 for type in own):
            types[name] = object
        elif any(type.kind == "b" for type in own):
            types[name] = common
    return [part.astype({name: types[name] for name in types if name in part.columns}) for part in parts]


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
    parts = with_common_types(parts)
    table = pd.concat([part for part in parts if len(part)] or parts[:1], ignore_index=True)
    types = {name: type for part in parts for name, type in part.dtypes.items()}
    table = table.reindex(columns=list(types)).astype(
        {name: types[name] for name in types if name not in table.columns}
    )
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


def kinds_among(ids: pd.Index, state: AgentStream) -> pd.Series:
    """The kind of each of these that is in the state."""
    keys = id_keys(numbers_of_ids(ids))
    order, kinds = np.argsort(keys), np.full(len(ids), None, object)
    keys = keys[order]
    for kind, batch in state.batches():
        present = id_keys(batch["id"])
        places = np.searchsorted(keys, present) % len(keys)
        kinds[order[places[keys[places] == present]]] = kind
    return pd.Series(kinds, ids)


def oldest_ancestors(parent: NDArray[np.intp]) -> tuple[NDArray[np.intp], NDArray[np.int64]]:
    """Their rows, and how many generations away they are. A row without a parent is its own in `parent`."""
    oldest, distance = parent, (parent != np.arange(len(parent))).astype(np.int64)
    while (oldest[oldest] != oldest).any():  # each round doubles the distance
        oldest, distance = oldest[oldest], distance + distance[oldest]
    return oldest, distance


def lineage_of(
    births: pd.DataFrame, deaths: pd.DataFrame, state: AgentStream | None, recorded: Collection[str]
) -> pd.DataFrame:
    """See Run.lineage. `state` is that at which the tables end. `recorded` has the kinds, unless all are."""
    has_parent = (births["parent"] != NO_ID).to_numpy()
    codes, ids = pd.factorize(pd.concat([births["id"], deaths["id"], births["parent"][has_parent]]))
    born, dead, parents = np.split(codes, [len(births), len(births) + len(deaths)])
    parent = np.arange(len(ids))
    parent[born[has_parent]] = parents
    founder, generation = oldest_ancestors(parent)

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
    lineage = pd.DataFrame(table).set_axis(pd.Index(ids, name="id"))
    if state is not None and (living := lineage["kind"].isna()).any():
        kinds = kinds_among(lineage.index[living], state)
        new = sorted(set(kinds.dropna()) - set(lineage["kind"].cat.categories))
        lineage["kind"] = lineage["kind"].cat.add_categories(new)
        lineage.loc[living, "kind"] = kinds.to_numpy()
    # An agent with no birth is of the first state only if its birth would have been recorded.
    if recorded and not (is_known := lineage["kind"].isin(recorded).to_numpy()[founder]).all():
        lineage["founder"] = lineage["founder"].where(is_known)
        lineage["generation"] = lineage["generation"].astype("Int64").where(is_known)
    return lineage


def draw_lineage(lineage: pd.DataFrame, founder: str | None = None, *, ax: Axes | None = None) -> Axes:
    """Draws a family tree, with the steps going down. Each agent is a line from its birth to its death.

    lineage: from Run.lineage.
    founder: an id; by default that of the largest family. Where it is missing, the oldest known ancestor.
    """
    import matplotlib.pyplot as plt

    rows = lineage.index.get_indexer(lineage["parent"])
    oldest, _ = oldest_ancestors(np.where(rows < 0, np.arange(len(rows)), rows))
    founders = lineage["founder"].where(lineage["founder"].notna(), lineage.index[oldest].to_numpy())
    sizes = founders.value_counts()
    if sizes.empty or (founder is not None and founder not in sizes):
        raise BadInput(f"the lineage has no founder {founder or 'at all'}; see its column 'founder'")
    founder = founder or sizes.idxmax()
    family = lineage[founders == founder]
    children = family.groupby("parent").indices
    parents = family.index.get_indexer(family["parent"])  # -1 also if the parent's kind was not chosen
    place, waiting = np.empty(len(family)), list(np.flatnonzero(parents < 0))
    for number in range(len(family)):  # The youngest child is nearest, so no lines cross.
        row = waiting.pop()
        place[row] = number
        waiting.extend(children.get(family.index[row], ()))
    born = family["born"].fillna(0).to_numpy(float)
    died = family["died"].fillna(lineage[["born", "died"]].fillna(0).to_numpy(int).max()).to_numpy(float)
    ax = ax or plt.figure(layout="constrained").add_subplot()
    ax.hlines(born, np.where(parents < 0, place, place[parents]), place, color="0.6", linewidth=0.6)
    kinds = family["kind"].astype(object).fillna("founder").to_numpy()
    for number, kind in enumerate(dict.fromkeys(kinds)):
        own = kinds == kind
        ax.vlines(place[own], born[own], died[own], color=f"C{number}", label=kind)
    ax.invert_yaxis()
    ax.set(ylabel="step", xticks=[])
    ax.legend(frameon=False)
    return ax

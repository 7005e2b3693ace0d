"""Neurons and their synapses as a graph, and in SONATA (Dai et al., PLoS Comput. Biol. 16(2), 2020)."""

from __future__ import annotations

import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pandas as pd

from halosim.arrays import escaped, rows_of
from halosim.errors import BadInput, HaloError
from halosim.options import PathLike
from halosim.shapes import field_named

NEURONS, SYNAPSES = "neurons", "synapses"  # SONATA's populations
ENDS = ["source_node_id", "target_node_id"]
CHANGED = "the neurons have been filtered or sorted; give them to Connectome.of again"


@dataclass(frozen=True)
class Connectome:
    """Add columns to either table, such as a weight or a delay, and they are carried along."""

    neurons: pd.DataFrame  #: its index numbers them from 0
    synapses: pd.DataFrame  #: with those numbers in the columns source_node_id and target_node_id

    @staticmethod
    def of(neurons: pd.DataFrame, synapses: pd.DataFrame) -> Connectome:
        """From tables such as Run.agents gives. A synapse is left out if either of its neurons is."""
        for column, end in zip(ENDS, ("pre", "post")):
            if (field := field_named(synapses.columns, end)) is None:
                raise BadInput(f"a synapse needs a field {end!r}, with the id of a neuron")
            synapses = synapses.assign(**{column: rows_of(synapses[field], neurons)})
        is_whole = (synapses[ENDS] >= 0).all(axis=1)
        return Connectome(neurons.reset_index(drop=True), synapses[is_whole].reset_index(drop=True))

    def _check_ends(self) -> None:
        """The numbers must still lead to the neurons whose ids the synapses have."""
        for column, end in zip(ENDS, ("pre", "post")):
            numbers, field = self.synapses[column], field_named(list(map(str, self.synapses.columns)), end)
            if not self.neurons.index.is_unique or not numbers.isin(self.neurons.index).all():
                raise BadInput(CHANGED)
            if field is None or "id" not in self.neurons.columns:
                continue
            if (self.neurons["id"].loc[numbers].to_numpy() != self.synapses[field].to_numpy()).any():
                raise BadInput(f"{CHANGED}. If you have changed {column}, drop the column {field!r}")

    def graph(self) -> Any:
        """A networkx.MultiDiGraph with an edge for each synapse. The columns are its attributes."""
        try:
            import networkx
        except ImportError as error:
            raise HaloError("a graph needs NetworkX: pip install networkx") from error
        self._check_ends()
        graph = networkx.MultiDiGraph()
        graph.add_nodes_from(self.neurons.to_dict("index").items())
        graph.add_edges_from((*map(row.pop, ENDS), row) for row in self.synapses.to_dict("records"))
        return graph

    def to_sonata(self, folder: PathLike) -> Path:
        """Writes nodes.h5, edges.h5 and their types in a new folder. Returns its circuit_config.json."""
        self._check_ends()
        if not self.neurons.index.equals(pd.RangeIndex(len(self.neurons))):
            raise BadInput(CHANGED)
        ends = self.synapses[ENDS].to_numpy(np.int64)
        neurons, synapses = map(with_plain_types, (self.neurons, self.synapses.drop(columns=ENDS)))
        path = Path(folder)
        if path.exists() and (not path.is_dir() or any(path.iterdir())):
            raise BadInput(f"{path} is not an empty folder; choose another")
        path.mkdir(parents=True, exist_ok=True)
        with h5py.File(path / "nodes.h5", "w", locking=False) as file:
            write_population(file, "node", NEURONS, neurons)
        with h5py.File(path / "edges.h5", "w", locking=False) as file:
            edges = write_population(file, "edge", SYNAPSES, synapses)
            for name, index, nodes in zip(ENDS, ("source_to_target", "target_to_source"), ends.T):
                edges.create_dataset(name, data=nodes.astype(np.uint64)).attrs["node_population"] = NEURONS
                write_index(edges.create_group(f"indices/{index}"), nodes, len(self.neurons))
        (path / "node_types.csv").write_text(
            f"node_type_id population model_type\n0 {NEURONS} point_neuron\n"
        )
        (path / "edge_types.csv").write_text(f"edge_type_id population\n0 {SYNAPSES}\n")
        networks = {
            f"{item}s": [
                {
                    f"{item}s_file": f"./{item}s.h5",
                    f"{item}_types_file": f"./{item}_types.csv",
                    "populations": {name: {"type": type}},
                }
            ]
            for item, name, type in (("node", NEURONS, "point_neuron"), ("edge", SYNAPSES, "chemical"))
        }
        config = path / "circuit_config.json"
        config.write_text(json.dumps({"networks": networks}, indent=2))
        return config


def with_plain_types(table: pd.DataFrame) -> pd.DataFrame:
    """Only NumPy's numbers, and text. A missing number is NaN, and missing text is empty."""
    columns: dict[str, Any] = {}
    for name, given in table.items():
        if isinstance(given.dtype, pd.SparseDtype):
            given = given.sparse.to_dense()
        gaps = given.isna().to_numpy()
        known = np.asarray(given[~gaps])
        if known.dtype.kind == "O" or pd.api.types.is_extension_array_dtype(given):
            known = given[~gaps].astype(object).infer_objects().to_numpy()
        if known.dtype.kind not in "biuf" and (len(known) or not pd.api.types.is_numeric_dtype(given)):
            values = np.where(gaps, "", given.astype(str).to_numpy(object))
        elif not gaps.any():
            values = known.astype(np.uint8) if known.dtype.kind in "bO" else known
        elif known.dtype.kind in "iu" and (np.abs(known.astype(float)) >= 2**53).any():
            raise BadInput(f"the whole numbers of {name!r} would lose digits beside NaN; fill in its gaps")
        else:
            values = np.full(len(gaps), np.nan, known.dtype if known.dtype.kind == "f" else float)
            values[~gaps] = known
        if columns.setdefault(str(name), values) is not values:
            raise BadInput(f"two columns are called {name!r}")
    return pd.DataFrame(columns, table.index)


def write_population(file: h5py.File, item: str, name: str, table: pd.DataFrame) -> h5py.Group:
    """`item` is "node" or "edge". All are of one type, and in one group."""
    file.attrs.update(magic=np.uint32(0x0A7A), version=np.array([0, 1], np.uint32))
    population = file.create_group(f"{item}s/{name}")
    population[f"{item}_group_index"] = population[f"{item}_id"] = np.arange(len(table), dtype=np.uint64)
    population[f"{item}_type_id"] = population[f"{item}_group_id"] = np.zeros(len(table), np.uint32)
    group = population.create_group("0")
    for column, values in table.items():
        type = values.dtype if values.dtype.kind in "iuf" else h5py.string_dtype()
        group.create_dataset(escaped(column), data=values.to_numpy(), dtype=type)
    return population


def write_index(group: h5py.Group, nodes: Any, count: int) -> None:
    """Lets a reader find a node's edges. `nodes` has one end of each edge. Each edge is one range."""
    order = np.argsort(nodes, kind="stable")
    starts = np.searchsorted(nodes[order], np.arange(count + 1))
    group["range_to_edge_id"] = np.column_stack([order, order + 1]).astype(np.uint64)
    group["node_id_to_ranges"] = np.column_stack([starts[:-1], starts[1:]]).astype(np.uint64)
    group["node_id_to_range"] = group["node_id_to_ranges"]  # as BMTK spells it

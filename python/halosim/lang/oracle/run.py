"""The state of a run, and its steps."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Mapping
from typing import Any, NamedTuple

from halosim.errors import BadInput
from halosim.lang.agent import Agent
from halosim.lang.fields import Id, fields_of, is_enum
from halosim.lang.model import Model, parameters_of
from halosim.lang.numbers import Vec3
from halosim.lang.oracle.plots import plots_of
from halosim.lang.oracle.space import Cell, Space
from halosim.lang.oracle.streams import key_of
from halosim.lang.oracle.turn import Shown, Turn
from halosim.lang.oracle.voxels import Voxels
from halosim.lang.records import Message, stored
from halosim.lang.world import Observable, World


class Living(NamedTuple):
    fields: Agent
    id: Id
    position: Vec3


def model_with(model_type: type[Model], values: Mapping[str, Any]) -> Model:
    model, declared = model_type(), parameters_of(model_type)
    if unknown := set(values) - set(declared):
        raise BadInput(f"there is no parameter {min(unknown)!r}; there are: {', '.join(declared)}")
    for name, parameter in declared.items():
        value = values.get(name, parameter.default)
        setattr(model, name, parameter.type[value] if is_enum(parameter.type) and isinstance(value, str) else value)
        if name in values and not parameter.lowest <= getattr(model, name) <= parameter.highest:
            raise BadInput(f"{name} must be from {parameter.lowest} to {parameter.highest}")
    return model


class Interpreted:
    """A run under CPython. `agents` is its state, and `observed` has each observable's value in each step."""

    def __init__(self, model: type[Model], seed: int, parameters: Mapping[str, Any]) -> None:
        self.model, self.world, self.seed = model_with(model, parameters), World(), seed
        self.model.setup(self.world)
        vars(self.model)["<is set up>"] = True
        self.space, self.steps = Space(self.world), 0
        self.voxels = {grid: Voxels(grid._settings, self.space.size) for grid in self.world._grids}
        self.agents: list[Living] = []
        self.in_flight: dict[Id, list[tuple[Id, int, Message]]] = defaultdict(list)  # sender, order, message
        self.index: dict[tuple[type[Agent], Cell], list[Shown]] = {}
        self.observing: dict[Observable, list[float]] = defaultdict(list)
        self.observed: dict[str, list[float]] = {each._name: [] for each in self.world._observables}
        for plot in plots_of(self):
            self.model.populate(plot)

    def add(self, agent: Agent, id: Id, target: Vec3, start: Vec3 | None = None) -> Id:
        if type(agent) not in self.model.kinds:
            raise TypeError(f"list {type(agent).__name__} in the model's kinds")
        if (position := self.space.place(target)) is not None:
            if start is not None:
                self.space.check_move(start, position)
            self.agents.append(Living(stored(type(agent), agent), id, position))
        return id

    def step(self) -> None:
        before, arrived, everyone = self.agents, self.in_flight, []
        self.agents, self.in_flight, self.index = [], defaultdict(list), defaultdict(list)
        for agent, id, position in before:
            fields = fields_of(type(agent)).items()
            shown = {name: stored(each.type, getattr(agent, name)) for name, each in fields if each.is_visible}
            everyone.append({**shown, "id": id, "position": position, "<kind>": type(agent)})
            self.index[type(agent), self.space.cell(position)].append(everyone[-1])
        vars(self.model)["<steps>"], key = self.steps, key_of(self.seed, self.steps + 1)
        for (agent, id, position), shown in zip(before, everyone):
            inbox = [message for _, _, message in sorted(arrived[id], key=lambda entry: entry[:2])]
            turn = vars(agent)["_turn"] = Turn(self, shown, key, inbox)
            agent.step()
            if not turn.is_dead:
                self.add(agent, id, turn.target, position)
        for voxels in self.voxels.values():
            voxels.step()
        for observable in self.world._observables:
            self.observed[observable._name].append(float(observable._total(self.observing.pop(observable, []))))
        self.in_flight = defaultdict(list, {each.id: self.in_flight[each.id] for each in self.agents})
        self.steps += 1


def interpret(
    model: type[Model], *, seed: int, steps: int, parameters: Mapping[str, Any] | None = None
) -> Interpreted:
    """Runs a model under CPython, where `print` and `pdb` work. That is slow, so keep the world small."""
    run = Interpreted(model, seed, parameters or {})
    for _ in range(steps):
        run.step()
    return run

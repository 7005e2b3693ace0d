"""The state of a run, and its steps."""

from __future__ import annotations

import functools
from collections import defaultdict
from collections.abc import Mapping
from typing import Any, NamedTuple

from halosim.lang.agent import Agent
from halosim.lang.fields import Id, fields_of, read_classes_anew
from halosim.lang.images import Image
from halosim.lang.model import Model, parameters_of
from halosim.lang.numbers import Vec3
from halosim.lang.oracle.engine import Engine
from halosim.lang.oracle.feedback import Feedback
from halosim.lang.oracle.given import decoded
from halosim.lang.oracle.plots import plots_of
from halosim.lang.oracle.solver import Solver
from halosim.lang.oracle.space import Cell, Space
from halosim.lang.oracle.streams import key_of
from halosim.lang.oracle.turn import Shown, Turn
from halosim.lang.oracle.voxels import Voxels
from halosim.lang.records import Message, Record, stored
from halosim.lang.world import Box, Grid, Wall, World


class Living(NamedTuple):
    fields: Agent
    id: Id
    position: Vec3


class Interpreted:
    """A run under CPython. `agents` is its state, and `observed` has each observable's value in each step."""

    def __init__(self, model: type[Model], seed: int, parameters: Mapping[str, Any]) -> None:
        read_classes_anew()
        self.model, self.world, self.seed = model(), World(), seed
        for name, declared in parameters_of(model).items():
            setattr(self.model, name, parameters.get(name, declared.default))
        self.model.setup(self.world)
        vars(self.model)["<is set up>"] = True
        self.space, self.steps = Space(self.world), 0
        for image in (each for each in vars(self.model).values() if isinstance(each, Image)):
            image._world = (True, *self.space.size, *(wall is Wall.periodic for wall in self.space.walls))
        self.voxels: dict[Any, Any] = {}  # in the order of the run's grids
        for grid in self.world._grids:
            if isinstance(grid, Grid):
                self.voxels[grid] = Voxels(grid._settings, self.space.size)
            else:
                self.voxels[grid] = self.solver.voxels[grid]
                if grid in self.solver.means:
                    self.voxels[grid, "mean"] = self.solver.means[grid]
        self.agents: list[Living] = []
        self.in_flight: dict[Id, list[tuple[Id, int, Message]]] = defaultdict(list)  # sender, order, message
        self.index: dict[tuple[type[Agent], Cell], list[Shown]] = {}
        self.events: dict[str, list[tuple[int, Id, Record]]] = defaultdict(list)  # step, agent, row
        self.rows: list[tuple[str, Shown, int, Record]] = []  # of the last step: table, agent, order, row
        self.feedback, self.has_ended = Feedback(self.world), False
        self.observed = self.feedback.observed
        is_given = self.world.populated != World.populated
        whole = self.world.populated if is_given else Box(Vec3(), self.space.size)
        for plot in plots_of(self, whole, 0, key_of(seed, 0)):
            self.model.populate(plot)

    @functools.cached_property
    def engine(self) -> Engine:
        return Engine()

    @functools.cached_property
    def solver(self) -> Solver:
        return Solver(self.engine, self.world)

    def add(self, agent: Agent, id: Id, target: Vec3, mover: Shown | None = None) -> Id:
        """`mover` is the agent itself, or its parent."""
        if type(agent) not in self.model.kinds:
            raise TypeError(f"list {type(agent).__name__} in the model's kinds")
        if (position := self.space.place(target)) is not None:
            if mover is not None:
                self.space.check_move(mover["position"], position, self.longest_move(mover["<kind>"]))
            self.agents.append(Living(stored(type(agent), agent), id, position))
        return id

    def longest_move(self, kind: type) -> float:
        allowed = (
            far for when, each, far in self.world._long_moves if each is kind and self.feedback.fires(when)
        )
        return max([self.world.longest_move, *allowed])

    def step(self) -> None:
        self.feedback.begin_step()
        self.rows = []
        key, fires = key_of(self.seed, self.steps + 1), self.feedback.fires
        self.run_rules(key)
        for number, (trigger, box, fill) in enumerate(self.world._additions):
            for plot in plots_of(self, box, number + 1 << 40, key) if fires(trigger) else ():
                fill(plot)
        if not all(isinstance(grid, Grid) for grid in self.world._grids):
            self.solver.step(self.feedback)
        for grid in (each for each in self.world._grids if isinstance(each, Grid)):
            self.voxels[grid].step(
                [(box, new) for when, each, box, new in self.world._changes if each is grid and fires(when)]
            )
        self.in_flight = defaultdict(list, {each.id: self.in_flight[each.id] for each in self.agents})
        self.has_ended = any(map(fires, self.world._endings))
        self.feedback.end_step()
        self.steps += 1

    def run_rules(self, key: int) -> None:
        before, arrived, everyone = self.agents, self.in_flight, []
        self.agents, self.in_flight, self.index = [], defaultdict(list), defaultdict(list)
        for agent, id, position in before:
            fields = fields_of(type(agent)).items()
            shown = {
                name: stored(each.type, getattr(agent, name)) for name, each in fields if each.is_visible
            }
            everyone.append({**shown, "id": id, "position": position, "<kind>": type(agent)})
            self.index[type(agent), self.space.cell(position)].append(everyone[-1])
        vars(self.model)["<steps>"] = self.steps
        for (agent, id, _), shown in zip(before, everyone):
            inbox = [message for _, _, message in sorted(arrived[id], key=lambda entry: entry[:2])]
            turn = vars(agent)["_turn"] = Turn(self, shown, key, inbox)
            agent.step()
            if not turn.is_dead:
                self.add(agent, id, turn.target, shown)


def interpret(
    model: type[Model], *, seed: int, steps: int, parameters: Mapping[str, Any] | None = None
) -> Interpreted:
    """Runs a model under CPython, where `print` and `pdb` work. That is slow, so keep the world small."""
    read_classes_anew()
    run = Interpreted(model, seed, decoded(model, parameters) if parameters else {})
    while run.steps < steps and not run.has_ended:
        run.step()
    return run

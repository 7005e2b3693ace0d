"""A world's substances, which the reference's solver holds and advances."""

from __future__ import annotations

import itertools
import math
from typing import Any, Callable

from halosim.lang.numbers import Vec3
from halosim.lang.oracle.engine import Engine, Request, wide
from halosim.lang.oracle.feedback import Feedback
from halosim.lang.oracle.space import Cell, per_axis
from halosim.lang.substances import Meter, Substance
from halosim.lang.triggers import FOR_EVER, Trigger
from halosim.lang.world import World


class SolvedVoxels:
    """The values of a substance, or its means over the last advance."""

    def __init__(self, engine: Engine, index: int, settings: dict[str, Any]) -> None:
        self.engine, self.index, self.counts = engine, index, per_axis(settings["voxels"])

    @property
    def values(self) -> dict[Cell, float]:
        cells = (at[::-1] for at in itertools.product(*map(range, self.counts[::-1])))
        return dict(zip(cells, self.engine.ask(Request.values, self.index)))

    def concentration(self, position: Vec3) -> float:
        return self.engine.ask(Request.concentration, self.index, *position)[0]

    def gradient(self, position: Vec3) -> Vec3:
        return Vec3(*self.engine.ask(Request.gradient, self.index, *position))

    def deposit(self, position: Vec3, mass_per_time: float, clearance: float) -> None:
        self.engine.ask(Request.deposit, self.index, *position, mass_per_time, clearance)


def trigger_words(trigger: Trigger) -> tuple[Any, ...]:
    counts = (wide(min(each, FOR_EVER)) for each in (trigger._delay, trigger._period, trigger._times))
    return (2**32 - 1 if trigger._condition is None else trigger._condition, *counts)


class Solver:
    def __init__(self, engine: Engine, world: World) -> None:
        self.engine, self.size = engine, Vec3(*world.size)
        substances = [each for each in world._grids if isinstance(each, Substance)]
        self.voxels: dict[Substance, SolvedVoxels] = {}
        self.means: dict[Substance, SolvedVoxels] = {}
        for each in substances:
            for held in (self.voxels, self.means)[: 1 + bool(each._settings["metered"])]:
                held[each] = SolvedVoxels(self.engine, len(self.voxels) + len(self.means), each._settings)

        def places(listed: Any) -> list[int]:
            return list(map(substances.index, listed))

        def curve(value: Any) -> tuple[Any, ...]:
            if not callable(value):
                return 0, value
            return (self.of_place(lambda steps, at: value(int(steps), at)),)

        self.engine.ask(
            Request.set_up,
            (*self.size, per_axis(world.walls), world.longest_move, len(world._conditions)),
            [self.settings_words(**each._settings) for each in substances],
            [
                (name, rate, places(reactants), places(products), self.engine.numbered(law) if law else 0)
                for name, reactants, products, rate, law in world._reactions
            ],
            [(trigger_words(when), *places([held]), curve(value)) for when, held, value in world._holds],
            [
                (trigger_words(when), *places([changed]), *box.low, *box.high, self.of_place(new_value))
                for when, changed, box, new_value in world._changes
                if isinstance(changed, Substance)
            ],
        )

    def of_place(self, function: Callable[..., Any] | None) -> int:
        """For a function whose last argument is a voxel's centre."""
        return self.engine.numbered(lambda *x: function(*x[:-3], Vec3(*x[-3:]))) if function else 0

    def settings_words(self, **settings: Any) -> tuple[Any, ...]:
        """In the order in which the engine reads them."""
        order = """name voxels diffusion decay time_step every steady sub_steps tolerance walls wall_value
            initial source relative_diffusion metered fixed faces"""
        for name in ("initial", "source", "relative_diffusion", "fixed"):
            settings[name] = self.of_place(settings[name])
        settings.update(voxels=per_axis(settings["voxels"]), walls=per_axis(settings["walls"]))
        settings.update(faces=list(map(tuple, settings["faces"])))
        settings.update(steady=bool(settings["steady"]), metered=bool(settings["metered"]))
        return tuple(settings[name] for name in order.split())

    def step(self, feedback: Feedback) -> None:
        met_in = [feedback.met_in.get(each, FOR_EVER) for each in range(len(feedback.world._conditions))]
        self.engine.ask(Request.step, wide(feedback.step), list(map(wide, met_in)))

    def set_rates(self, substance: Substance, step: int, at: Vec3, mass: float, clearance: float) -> None:
        if step % substance._settings["every"] == 0:
            self.voxels[substance].deposit(at, float(mass), float(clearance))

    def metered_clearance(self, substance: Substance, meter: Meter) -> float:
        """It is limited, so that rounding leaves the voxel a little below the saturation."""
        given = substance._settings
        volume, rate = 1.0, float(given["decay"]) + 1 / (float(given["time_step"]) * given["every"])
        for side in (whole / count for whole, count in zip(self.size, per_axis(given["voxels"])) if whole):
            volume, rate = volume * side, rate + 2 * float(given["diffusion"]) / (side * side)
        return min(meter.clearance, 2**24 * (volume * rate) if meter.saturation else math.inf)

    def given(self, substance: Substance, step: int, owner: int, meter: Meter) -> float:
        """The mass that the exchange which the meter remembers has given."""
        if substance not in self.means:
            raise ValueError("a meter was used on a substance that is not metered; set metered=True")
        if meter.due == 0 or meter.owner != owner:
            return 0.0
        if meter.due != step:
            raise ValueError("use each meter once in every step, with a clearance of 0 for no exchange")
        lack = meter.saturation - self.means[substance].concentration(meter.place)
        clearance = self.metered_clearance(substance, meter)
        if clearance < meter.clearance and lack > meter.saturation / 1024:
            raise ValueError("a meter cannot tell what a perfect source gives beside a perfect sink")
        return float(
            substance._settings["every"] * float(substance._settings["time_step"]) * (clearance * lack)
        )

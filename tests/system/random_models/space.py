"""A model's space, and the grids and substances in it."""

import math
from dataclasses import dataclass

from .dice import braces
from .records import Value

POINT = [Value(f"at.{axis}", "double") for axis in "xyz"]


class Space:
    def __init__(self, dice):
        self.dice = dice
        self.radius = dice.one_of(1, 1, 1.5, 0.1, 12.3)
        in_radii = [dice.one_of(1.5, 3, 5, 8, 8, 12.7), dice.one_of(4, 8, 11.1), dice.one_of(6, 12, 24, 50)]
        if dice.chance(0.25):
            in_radii[0] = 0
        dice.shuffle(in_radii)
        self.size = [side * self.radius for side in in_radii]
        self.fixed_point_bits = 0
        if dice.chance(0.4):
            fewest, most = (
                max(1, 2 - math.floor(math.log2(self.radius))),
                31 - int(max(self.size)).bit_length(),
            )
            self.fixed_point_bits = bits = dice.one_of(fewest, most, dice.randint(fewest, most))
            self.size = [math.ldexp(round(math.ldexp(side, bits)), -bits) for side in self.size]
        walls = ("closed", "periodic", "periodic", "absorbing")
        # Any move off the plane of a flat world would pass an absorbing wall.
        self.walls = [dice.choice(walls if side else walls[:2]) for side in self.size]
        self.longest_move = dice.one_of(math.inf, 0, 0.1, 0.3, 0.3, 0.5, 1, 1, 3, 20) * self.radius
        volume = math.prod(side for side in in_radii if side)
        self.agents = (
            dice.one_of(3, 40) if dice.chance(0.05) else min(2000, 100 + int(volume * dice.one_of(0.3, 1, 4)))
        )

    def setup(self):
        dice = self.dice
        lines = [
            f"world.size = {braces(self.size)};",
            f"world.walls = {braces(f'halo::Wall::{wall}' for wall in self.walls)};",
            f"world.radius = {dice.one_of(self.radius, f'halo::inclusive({self.radius})')};",
            f"world.fixed_point_bits = {self.fixed_point_bits};",
        ]
        if self.longest_move < math.inf:
            lines.append(f"world.longest_move = {self.longest_move};")
        if dice.chance(0.5):
            lines.append(f"world.plot_side = {dice.one_of(2, 3.3, 7) * self.radius};")
        lines.append(f"world.populated = {self.box() if dice.chance(0.3) else '{{}, world.size}'};")
        return lines

    def box(self):
        """It holds the centre of a voxel of any grid."""
        shares = [self.dice.one_of((0, 1), (0, 0.6), (0.4, 1)) for _ in self.size]
        corners = (
            braces(side * share[end] for side, share in zip(self.size, shares, strict=True)) for end in (0, 1)
        )
        return braces(corners)

    def range(self):
        return self.dice.one_of(
            self.radius, self.radius * 0.8, self.radius / 2, f"halo::inclusive({self.radius / 2})"
        )


@dataclass
class Mesh:
    voxels: list[int]
    walls: list[str]
    spacing: float  # the least
    time_step: float
    every: int
    may_meter: bool

    @staticmethod
    def random(dice, space):
        voxels = [dice.one_of(1, 2, 5, 8, 13, 24) if side else 1 for side in space.size]
        wraps = [wall == "periodic" and side != 0 for wall, side in zip(space.walls, space.size, strict=True)]
        walls = [
            "periodic" if wrap and dice.chance(0.8) else dice.one_of("no_flux", "fixed") for wrap in wraps
        ]
        spacing = min(side / count for side, count in zip(space.size, voxels, strict=True) if side)
        may_meter = space.longest_move < math.inf and wraps == [wall == "periodic" for wall in walls]
        return Mesh(voxels, walls, spacing, dice.one_of(1, 0.3), dice.one_of(1, 2, 5), may_meter)

    def wall_list(self):
        return braces(f"halo::GridWall::{wall}" for wall in self.walls)


@dataclass
class Signal:
    """A grid or a substance."""

    name: str
    type: str
    settings: dict  # in the order of the struct's members
    metered: bool = False

    def setup(self):
        members = [
            f'.name = "{self.name}"',
            *(f".{key} = {value}" for key, value in self.settings.items() if value),
        ]
        return f"{self.name} = world.{self.type.lower()}({braces(members)});"


def function_of_place(dice, scope, form, probability):
    text = form.replace("$", scope.inner(POINT).tamed())
    return dice.chance(probability) and f"[this]([[maybe_unused]] halo::Vec3 at) {{ return {text}; }}"


def random_grid(dice, name, space, scope):
    mesh = Mesh.random(dice, space)
    settings = {
        "voxels": braces(mesh.voxels),
        "diffusion": mesh.spacing**2 * dice.one_of(0, 0.05, 0.1, 0.4, 2),  # up to 23 sub-steps
        "decay": dice.one_of(0, 0.1),
        "time_step": mesh.time_step,
        "sub_steps": dice.one_of(0, 0, 0, 25),
        "walls": mesh.wall_list(),
        "wall_value": dice.one_of(0, -1.5, 2),
        "initial": function_of_place(dice, scope, "$", 0.7),
        "source": function_of_place(dice, scope, "0.01 * $", 0.4),
    }
    return Signal(name, "Grid", settings)


def random_substance(dice, name, space, scope, mesh, may_be_steady):
    steady = may_be_steady and dice.chance(0.4)
    metered = mesh.may_meter and dice.chance(0.6)
    axis = dice.randrange(3)
    has_face = space.size[axis] and mesh.walls[axis] != "periodic" and dice.chance(0.3)
    in_corner = " && ".join(
        f"at[{n}] <= {space.size[n] / mesh.voxels[n]}" for n in range(3)
    )  # so one is fixed
    face = f"halo::Face::{'xyz'[axis]}_{dice.one_of('low', 'high')}"
    settings = {
        "voxels": braces(mesh.voxels),
        "diffusion": mesh.spacing**2 * dice.one_of(0, 0.03, 1, 1, 30),
        "decay": 0.1 if steady else dice.one_of(0, 0.1),
        "time_step": mesh.time_step,
        "every": mesh.every,
        "steady": steady and "true",
        "sub_steps": dice.one_of(0, 1, 2),
        "tolerance": dice.one_of(0.1, 0.01, 1e-3),
        "walls": mesh.wall_list(),
        "wall_value": dice.one_of(0, 2),
        "faces": has_face and braces([braces([face, "halo::GridWall::fixed", 1.5])]),
        "initial": function_of_place(dice, scope, "std::abs($)", 0.7),
        "source": function_of_place(dice, scope, "0.01 * std::abs($)", 0.4),
        "fixed": function_of_place(
            dice, scope, f"bits_of(at.x + $) < 9 || ({in_corner}) ? std::optional(1.0) : std::nullopt", 0.2
        ),
        "relative_diffusion": function_of_place(dice, scope, "bits_of(at.y + $) % 4 / 2.0", 0.2),
        "metered": metered and "true",
    }
    return Signal(name, "Substance", settings, metered)


def random_signals(dice, space, scope):
    """Returns the grids and substances, and the lines that set up their reactions."""
    signals = dice.several(lambda index: random_grid(dice, f"grid{index}", space, scope), 0, 0, 1, 1, 2)
    mesh = Mesh.random(dice, space)
    count = dice.one_of(0, 0, 0, 1, 1, 2)
    signals += [random_substance(dice, f"substance{n}", space, scope, mesh, count == 1) for n in range(count)]
    reactions = [
        '{.name = "split", .reactants = {substance0}, .products = {substance1, substance1}, .rate = 0.05}',
        '{.name = "digest", .reactants = {substance0, substance1}, .products = {substance0}, '
        ".law = [](std::span<const double> c) { return 0.1 * halo::tanh(c[0]) * c[1]; }}",
    ]
    return signals, [
        f"world.reaction({reaction});" for reaction in reactions if count == 2 and dice.chance(0.8)
    ]

"""tests/models/textbook_equations.cpp in Python, whose rates have no value where they divide by zero."""

from halosim.lang import Agent, Model, integrate, parameter, pow, sin

STORE, CASCADE = 6, 10


class Cell(Agent):
    first: list[float] = [0.0] * 4
    levels: list[float] = [0.0] * 4
    k: list[float] = [0.0] * 4
    fast: float = 1.0
    hill: float = 2.0
    duration: float = 1.0
    family: int = 0

    def step(self):
        a, b, c, d = self.k
        family, fast = self.family, self.fast

        def active(level):
            return 1 / (1 + pow(b / 20 / level, self.hill))

        def repressed(level):
            return 1 / (1 + pow(level / (b / 20), self.hill))

        def saturated(level):
            return level / (b / 20 / fast + level)

        def rates(levels):
            x, y, z, time = levels
            dx, dy, dz = 0.0, 0.0, 0.0 if family in (2, 3) else fast * (0.5 - z)
            if family == 0:
                dx, dy = a * x * (1 - x / b), c * y * (1 - y)
            elif family == 1:
                dx, dy, dz = -a * fast * x * y, -a * fast * x * y, a * fast * x * y
            elif family == 2:
                dx, dy = -a * saturated(x), a * saturated(x)
            elif family == 3:
                dx, dy = -a * fast * x, a * fast * active(x) if self.first[0] > 0 else 0.0
            elif family == 4:
                dx, dy = a * y - b / 20 * x, -a * x - b / 20 * y
            elif family == 5:
                dx = c * max(0.0, 1 - abs(time / self.duration - 0.2 - b / 40) * (2 + self.hill)) - a * x
            elif family == STORE:
                dx = c * (sin(a * time + d) + (b - 1) / (b + 1))
            elif family == 7:
                dx, dy, dz = a * repressed(z) - c * x, a * repressed(x) - d * fast * y, a * repressed(y) - z
            elif family == 8:
                bound = a * fast * x * y
                dx, dy, dz = b * z - bound, (b + c) * z - bound, bound - (b + c) * z
            elif family == 9:
                dx, dy, dz = 1 + x * x * y - (a / 4 + 1) * x, a / 4 * x - x * x * y, c * fast * (x - z)
            else:
                dx, dy, dz = a * z * saturated(1 - x) - c * saturated(x), d * x * (1 - y) - y, 1 - y - z
            return dx, dy, dz, 1.0

        if family in (STORE, CASCADE):
            first, free = (0, 1.0 if family == CASCADE else 1e300), (None, None)
            self.levels = integrate(self.levels, self.duration, rates, bounds=[first, free, free, free])
        else:
            self.levels = integrate(self.levels, self.duration, rates)


class TextbookEquations(Model):
    kinds = [Cell]
    cells: int = parameter(0, 0, 10_000_000, "how many")
    least_family: int = parameter(0, 0, CASCADE, "that is drawn")
    most_family: int = parameter(CASCADE, 0, CASCADE, "that is drawn")

    def setup(self, world):
        world.size = (100, 100, 100)

    def populate(self, plot):
        for _ in range(plot.share(self.cells)):
            cell = Cell(family=self.least_family + plot.pick(self.most_family - self.least_family + 1))
            for i in range(3):
                cell.first[i] = cell.levels[i] = 0.0 if plot.chance(0.1) else plot.uniform()
            for i in range(4):
                cell.k[i] = pow(10, plot.uniform(-1.3, 1.3))
            cell.fast = pow(10, plot.uniform(0, 5)) if plot.chance(0.2) else 1.0
            cell.hill = 2.0 if plot.chance(0.5) else plot.uniform(1, 4)
            cell.duration = pow(10, plot.uniform(-1, 0.7))
            plot.add(cell, plot.random_position())

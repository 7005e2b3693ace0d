"""A run stores the C++ that its Python was translated to, and a later release must still build that."""

from halosim.lang import Agent, Model, Plot, Visible, World, exp, integrate, parameter


class Cell(Agent):
    model: "Relay"
    signal: Visible[float] = 1.0
    protein: float = 0.0
    beats: int = 0

    def step(self) -> None:
        heard = 0.0
        for other in self.neighbours():
            heard += exp(-other.distance) * other.signal

        def rates(levels):
            signal, protein = levels
            return heard - self.model.decay * signal, signal / (1 + signal) - 0.1 * protein

        self.signal, self.protein = integrate((self.signal, self.protein), 1.0, rates)
        self.beats = (3 * self.beats + round(10 * self.protein)) % 17 + self.beats // 5
        self.move_by(self.jitter(0.1))


class Relay(Model):
    kinds = [Cell]
    decay: float = parameter(0.5, 0, 10, "of the signal")

    def setup(self, world: World) -> None:
        world.size = (9, 9, 9)
        world.radius = 3

    def populate(self, plot: Plot) -> None:
        for _ in range(plot.share(20)):
            plot.add(Cell(), plot.random_position())

"""models/epidemic"""

from enum import IntEnum

from halosim.lang import Agent, Model, Visible, Wall, cbrt, parameter


class Health(IntEnum):
    susceptible = 0
    infected = 1
    recovered = 2


class Person(Agent):
    health: Visible[Health] = Health.susceptible

    def step(self):
        model = self.model
        self.observe(model.counts[self.health])
        is_at_risk = self.health == Health.susceptible and self.chance(model.infection)
        if is_at_risk and any(other.health == Health.infected for other in self.neighbours()):
            self.health = Health.infected
        if self.health == Health.infected and self.chance(model.recovery):
            self.health = Health.recovered
        self.move_by(model.speed * self.random_direction())


class Epidemic(Model):
    kinds = [Person]
    scale: float = parameter(1, 0.1, 1e7, "multiplies the volume and the number of people")
    infection: float = parameter(0.2851, 0, 1, "the chance of catching it in a step near the infected")
    recovery: float = parameter(0.00521, 0, 1, "the chance of recovering in a step")
    speed: float = parameter(5.7859, 0, 100, "how far everyone moves in a step")

    def setup(self, world):
        side = 100 * cbrt(self.scale)
        world.size = (side, side, side)
        world.walls = Wall.periodic
        world.radius = 3.242
        world.longest_move = self.speed
        world.plot_side = 100
        self.counts = [world.count(health.name) for health in Health]

    def populate(self, plot):
        for health, people in ((Health.susceptible, 2000), (Health.infected, 10)):
            for _ in range(plot.share(round(people * self.scale))):
                plot.add(Person(health), plot.random_position())

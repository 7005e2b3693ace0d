"""Cells that feed on a diffusing nutrient, grow, divide and push each other apart. Change anything."""

from halosim.lang import Agent, GridWall, Model, Plot, Vec3, Visible, World, at_most, parameter, unit


class Cell(Agent):
    model: "Colony"
    diameter: Visible[float] = 8  # neighbours may read this
    generation: int = 0

    def step(self) -> None:
        """A cell reads the state that the step began with, and changes only itself."""
        push = Vec3()
        for other in self.neighbours():
            overlap = (self.diameter + other.diameter) / 2 - other.distance
            if overlap > 0:
                push -= 0.1 * overlap * unit(other.offset)
        self.move_by(at_most(push, 1) + self.jitter(0.1))

        self.diameter += self.model.growth * self.concentration(self.model.nutrient)
        self.take_up(self.model.nutrient, 0.01)
        if self.diameter >= 10:
            self.diameter = 8
            self.generation += 1
            self.give_birth(self, self.random_direction())
        self.observe(self.model.diameters, self.diameter)


class Colony(Model):
    kinds = [Cell]
    # What --set KEY=VALUE may change.
    founders: int = parameter(100, 0, 1e6, "how many cells there are at first")
    growth: float = parameter(0.02, 0, 1, "the diameter that a well-fed cell gains in a step")

    def setup(self, world: World) -> None:
        world.size = (200, 200, 200)
        world.radius = 10  # how far a cell can see
        world.longest_move = 2  # in one step
        self.nutrient = world.grid(
            name="nutrient", voxels=20, diffusion=5, walls=GridWall.fixed, wall_value=1, initial=lambda at: 1
        )
        self.diameters = world.histogram("diameters", 8, 10, 10)

    def populate(self, plot: Plot) -> None:
        """It is called for each plot of space, so that no machine has to make the whole first state."""
        for _ in range(plot.share(self.founders)):
            plot.add(Cell(), plot.random_position())

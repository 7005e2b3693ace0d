"""models/spheroid"""

import math

from halosim.lang import Agent, Box, Model, Units, Vec3, Visible, at_most, cell, f32, length, parameter


class Tumour(Agent):
    body: Visible[cell.Body]
    death: Visible[cell.Death]
    cycle: cell.Cycle
    damage: cell.Damage

    def step(self):
        model, alive = self.model, cell.is_alive(self.death)
        self.move_by(at_most(model.minutes * model.mechanics.velocity(self), 5))
        model.oxygen.breathe(self)
        if alive:
            self.produce_towards(model.scent, 10 * self.body.volume(), 1)
            self.observe(model.living)
        elif cell.is_necrotic(self.death):
            self.observe(model.necrotic)
        self.observe(model.radius, length(self.position - model.centre))
        cell.AttackModel().suffer(self, self.damage, model.minutes)
        if self.every_staggered(model.slow):
            cues = model.oxygen.cues(self)
            cues.apoptosis = cell.hill(self.damage.level, 15, 4) / 6
            if cell.CellLine().advance(self, model.slow * model.minutes, cues):
                cell.divide(self)


class Immune(Agent):
    radius: Visible[f32] = 8.4
    attachment: Visible[cell.Attachment]
    motility: cell.Motility

    def step(self):
        model, minutes = self.model, self.model.minutes
        if self.steps_since(model.therapy) == 1 and self.neighbours(Tumour, 14):
            return self.die()
        prey = cell.AttachmentModel().advance(
            Tumour, self, self.attachment, minutes, lambda x: cell.is_alive(x.death)
        )
        crawl = Vec3()
        if prey:
            cell.AttackModel().attack(self, prey, minutes)
        else:
            crawl = cell.MotilityModel(speed=2, persistence=10).chemotaxis(
                self, self.motility, minutes, model.scent
            )
        self.move_by(at_most(minutes * (crawl + model.mechanics.velocity(self)), 5))


class Spheroid(Model):
    kinds = [Tumour, Immune]
    side: float = parameter(1200, 100, 1e5, "of the cube, whose walls supply the oxygen")
    first_radius: float = parameter(250, 1, 1e5, "of the tumour")
    therapy_radius: float = parameter(400, 0, 1e5, "at which immune cells are added")
    immune_cells: int = parameter(7500, 0, 1e9, "spread over the cube, but for the tumour")
    diffusion: float = parameter(1e5, 1, 1e7, "of oxygen")
    minutes: float = parameter(0.1, 0.001, 0.5, "the length of a step")

    def setup(self, world):
        world.units = Units("µm", "min", self.minutes, of={"oxygen": "mmHg"})
        world.size, world.radius, world.longest_move = (self.side, self.side, self.side), 24, 8
        self.centre, self.slow = world.size / 2, math.floor(6 / self.minutes + 0.5)
        self.mechanics = (
            cell.Mechanics()
            .add(world, Tumour, Tumour, cell.Contact())
            .add(world, Immune, Immune, cell.Contact(repulsion=50, adhesion=0))
            .add(world, Immune, Tumour, cell.Contact(repulsion=22, adhesion=0), cell.Spring())
        )
        self.oxygen = cell.Oxygen(diffusion=self.diffusion).setup(world, self.minutes, self.slow)
        self.scent = world.substance(
            name="scent",
            voxels=int(self.side / 40),
            diffusion=1000,
            decay=0.016,
            time_step=self.minutes,
            every=self.slow,
            steady=True,
        )
        self.living, self.necrotic = world.count("living"), world.count("necrotic")
        self.radius = world.max("radius")
        self.therapy = world.when(world.reading(self.radius, self.slow) >= self.therapy_radius)
        world.add_agents(self.therapy, Box(Vec3(), world.size), self.add_immune_cells)

    def add_immune_cells(self, plot):
        for _ in range(plot.share(self.immune_cells)):
            at = plot.random_position()
            if length(at - self.centre) > max(self.therapy_radius, self.first_radius) + 20:
                plot.add(Immune(), at)

    def populate(self, plot):
        cell.fill_ball(plot, self.centre, self.first_radius, 16, lambda at: plot.add(Tumour(), at))

"""models/spheres, with its default precision."""

from halosim.lang import Agent, Model, Vec3f, Visible, Wall, f32, parameter, sqrt, u32

BITS = 2**64 - 1


class Sphere(Agent):
    diameter: Visible[f32] = 1
    words: list[u32] = [0] * 56

    def step(self):
        self.move_by(self.jostle())
        if self.model.steps in (100, 200):
            self.observe(self.model.energy, self.sum(self.model.overlap_energy).number)

    def jostle(self):
        """Rewrites this step's word, and returns the move that the neighbours and the noise ask for."""
        pushed = self.sum(self.model.push)
        turn = self.model.steps % len(self.words)
        self.words[turn] = (self.words[turn] * 2654435761 + pushed.count) % 2**32
        return pushed.vector + self.jitter(self.model.noise)

    def fill_words(self, random):
        counter = random.random_bits()
        for i in range(0, len(self.words), 2):
            bits = counter = (counter + 0x9E3779B97F4A7C15) & BITS
            bits = (bits ^ bits >> 30) * 0xBF58476D1CE4E5B9 & BITS
            bits = (bits ^ bits >> 27) * 0x94D049BB133111EB & BITS
            bits ^= bits >> 31
            self.words[i], self.words[i + 1] = bits % 2**32, bits >> 32


def push_apart(other, contact):
    if other.distance == 0:
        return Vec3f()
    return 0.1 * min(other.distance - contact, f32(0)) / other.distance * other.offset


def overlap_energy(me, other):
    overlap = 1 - other.distance
    return 2.5 * overlap * overlap


class Spheres(Model):
    kinds = [Sphere]
    side: int = parameter(120, 6, 4092, "the side of the cube, a multiple of 6")
    noise: float = parameter(0.01, 0, 0.5, "the largest random move on each axis")

    def set_up_box(self, world, push):
        if self.side % 6 != 0:
            raise ValueError("side must be a multiple of 6")
        world.size = (self.side, self.side, self.side)
        world.walls = Wall.periodic
        world.longest_move = self.longest_move = 0.8 + sqrt(3) * self.noise
        world.fixed_point_bits = 20
        world.plot_side = 6
        self.push = world.pair_sum(largest_term=0.125, antisymmetric=True)
        world.add_term(self.push, self.kinds[0], self.kinds[0], push, real=f32)

    def setup(self, world):
        self.set_up_box(world, lambda me, other: push_apart(other, 1))
        self.energy = world.sum("energy")
        self.overlap_energy = world.pair_sum(largest_term=2.5)
        world.add_term(self.overlap_energy, Sphere, Sphere, overlap_energy, real=f32)

    def diameter_at(self, position):
        return 1

    def populate(self, tile):
        for _ in range(250):
            position = tile.random_position()
            sphere = self.kinds[0](diameter=self.diameter_at(position))
            sphere.fill_words(tile)
            tile.add(sphere, position)

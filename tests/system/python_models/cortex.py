"""All of models/cortex. Lengths are in micrometres, and times in steps."""

from enum import IntEnum

from halosim.lang import (
    Agent,
    Box,
    GridWall,
    Id,
    Link,
    Message,
    Model,
    Record,
    Vec3,
    Vec3f,
    Visible,
    Wall,
    at_most,
    cos,
    cosh,
    cross,
    dot,
    f32,
    length,
    narrow,
    parameter,
    pi,
    sin,
    sqrt,
    tanh,
    u8,
    u16,
    u32,
    unit,
    widen,
)  # fmt: skip

LAYERS = 6
NONE_YET = [0] * LAYERS
THICKNESS, TUFT_HEIGHT, SHEET_HEIGHT = 320, 288, 4
CUE_VOXEL, CUE_DIFFUSION = 16, 30
LONGEST_MOVE, LONGEST_LINK, LINK_STIFFNESS = 2.0, 7.5, 0.2
LARGEST_SOMA, THICKEST_SEGMENT, CLEARANCE = f32(7.5), f32(1.5), 0.5
SEGMENT_LENGTH, YIELD_STRAIN = 2, f32(0.25)


class Stage(IntEnum):
    progenitor = 0
    retired = 1
    migrating = 2
    settled = 3


class NeuriteType(IntEnum):
    basal = 3
    apical = 4


def relaxed(value, target, fraction):
    return value + fraction * (target - value)


class Springs(Record):
    """The links that hold one agent in one step."""

    stretch: Vec3
    longest_squared: float

    def add(self, offset, at_rest):
        self.stretch += offset - widen(at_rest)
        self.longest_squared = max(self.longest_squared, dot(offset, offset))

    def pull(self):
        return LINK_STIFFNESS * self.stretch

    def allowed(self, move):
        """What is left of a move, so that no link can break."""
        slack = LONGEST_LINK - sqrt(self.longest_squared)
        return at_most(move, min(max(slack / 2, 0.0), LONGEST_MOVE))


class Uptake(Message):
    bearing: Vec3f
    layer: u8


class Soma(Agent):
    on_lanes = False  # most of them release a signal too often
    diameter: Visible[f32] = 6
    supply: Visible[f32] = 1
    stage: Stage = Stage.progenitor
    layer: u8
    identity: list[f32] = NONE_YET
    cycle: f32
    cycle_rate: f32
    heading: Vec3f = Vec3f(0, 0, 1)
    sensed_cue: f32
    settling_cue: f32
    neurites: list[Link["Segment"]] = [Id()] * 5
    receptors: list[f32] = NONE_YET
    vesicles: list[f32] = NONE_YET
    nourishment: f32
    signals_released: u32

    def step(self):
        springs, crawl = Springs(), Vec3()
        if self.stage == Stage.progenitor:
            self.proliferate()
        elif self.stage == Stage.migrating:
            crawl = self.migrate()
        elif self.stage == Stage.settled:
            self.feed_neurites(springs)
            self.release_signals()
        self.take_up(self.model.cue, self.model.cue_uptake)
        self.move_by(springs.allowed(crawl + 0.3 * (springs.pull() + self.sum(self.model.contact).vector)))

    def proliferate(self):
        inflow = left = f32(0)
        for layer in range(LAYERS):
            outflow = self.identity[layer] / self.model.steps_per_layer
            self.identity[layer] += inflow - outflow
            inflow = outflow
            left += self.identity[layer]
        if left < 0.45:
            self.stage = Stage.retired
        self.cycle += self.cycle_rate
        self.diameter = 6 + min(self.cycle, f32(1))
        if self.cycle >= 1:
            self.cycle -= 1
            daughter = self.model.new_neuron(self, self.identity)
            self.give_birth(daughter, Vec3(0, 0, 1) + self.jitter(0.5))
            self.observe(self.model.neurons_born)

    def migrate(self):
        model = self.model
        self.sensed_cue = relaxed(self.sensed_cue, self.concentration(model.cue), 0.2)
        if self.sensed_cue >= self.settling_cue:
            self.settle()
            return Vec3()
        course = unit(widen(self.heading) + 0.3 * unit(self.gradient(model.cue)) + self.jitter(0.2))
        self.heading = narrow(course)
        return model.migration_speed * course

    def settle(self):
        self.stage = Stage.settled
        self.neurites[0] = self.start_neurite(NeuriteType.apical, widen(self.heading), THICKNESS)
        angle = self.uniform(0, 2 * pi)
        for i in range(1, len(self.neurites)):
            direction = Vec3(cos(angle), sin(angle), self.uniform(-1, 0))
            reach = float(self.model.basal_reach) * self.uniform(0.7, 1.3)
            self.neurites[i] = self.start_neurite(NeuriteType.basal, direction, reach)
            angle += pi / 2
        self.observe(self.model.neurons_settled)

    def start_neurite(self, type, direction, reach):
        root = Segment(
            neuron=self.id,
            type=type,
            parent=self.id,
            heading=narrow(unit(direction)),
            reach=reach,
            full_length=LARGEST_SOMA / 2 + SEGMENT_LENGTH,
            receptors=self.receptors,
        )
        return self.give_birth(root, root.advance(self.model))

    def feed_neurites(self, springs):
        trophic = f32(0)
        for link in self.neurites:
            if root := self.follow(link):
                springs.add(root.offset, root.shaft)
                trophic += root.trophic
        self.nourishment = relaxed(self.nourishment, trophic, 0.05)
        self.supply = 1 + 0.5 * self.nourishment / (self.nourishment + 5)
        self.diameter = relaxed(self.diameter, LARGEST_SOMA, 0.02)

    def release_signals(self):
        for layer in range(LAYERS):
            self.vesicles[layer] += self.model.signals_per_step * self.supply * self.identity[layer]
            if self.vesicles[layer] >= 1:
                self.vesicles[layer] -= 1
                self.give_birth(Signal(self.id, layer))
                self.signals_released += 1
                self.observe(self.model.signals_released)


class Segment(Agent):
    neuron: Visible[Id]
    shaft: Visible[Vec3f]
    diameter: Visible[f32] = 0.5
    supply: Visible[f32] = 1
    trophic: Visible[f32]
    tips: Visible[u16] = 1
    is_cone: Visible[bool] = True
    type: NeuriteType = NeuriteType.basal
    parent: Link["Segment | Soma"]
    daughters: list[Link["Segment"]] = [Id()] * 2
    order: u16
    heading: Vec3f
    attraction: Vec3f
    length: f32
    full_length: f32
    reach: f32
    strain: f32
    receptors: list[f32] = NONE_YET
    bound: list[f32] = NONE_YET
    spines: list[f32] = NONE_YET
    signals_taken: u32

    def step(self):
        springs = Springs()
        self.follow_parent(springs)
        self.follow_daughters(springs)
        self.take_up_signals()
        for layer in range(LAYERS):
            self.bound[layer] = relaxed(self.bound[layer], 0.01 * self.receptors[layer], 0.02)
            self.spines[layer] = relaxed(self.spines[layer], self.supply * self.bound[layer], 0.005)
            self.trophic += self.spines[layer]
        growth = self.grow() if self.is_cone else Vec3()
        self.move_by(springs.allowed(growth + springs.pull() + self.sum(self.model.contact).vector))

    def follow_parent(self, springs):
        if parent := self.follow(self.parent):
            springs.add(parent.offset, -self.shaft)
            self.supply = self.model.supply_passed_on * parent.supply
            displacement = -narrow(parent.offset) - self.shaft
            self.strain = relaxed(self.strain, max(length(displacement), YIELD_STRAIN / 2), 0.1)
            if self.strain > YIELD_STRAIN:
                self.shaft = at_most(self.shaft + 0.05 * displacement, self.length)

    def follow_daughters(self, springs):
        tips = 0
        self.trophic = 0
        for link in self.daughters:
            if daughter := self.follow(link):
                springs.add(daughter.offset, daughter.shaft)
                tips += daughter.tips
                self.trophic += daughter.trophic
        self.tips = max(tips, 1)
        self.diameter = min(0.5 * sqrt(f32(self.tips)), THICKEST_SEGMENT)

    def take_up_signals(self):
        for uptake in self.messages(Uptake):
            affinity = self.receptors[uptake.layer]
            self.bound[uptake.layer] += affinity
            self.attraction += affinity * uptake.bearing
            if self.reach < self.model.oblique_reach:
                self.reach += affinity * self.model.reach_per_signal
            self.signals_taken += 1
            self.observe(self.model.signals_taken_up)

    @property
    def on_main_shaft(self):
        return self.type == NeuriteType.apical and self.order == 0

    def speed(self, model):
        return model.apical_speed if self.type == NeuriteType.apical else model.basal_speed

    def advance(self, model):
        speed = self.speed(model)
        growth = speed * self.heading
        self.shaft += growth
        self.length += speed
        self.reach -= speed / self.supply
        return widen(growth)

    def grow(self):
        self.leave_lanes()
        model = self.model
        self.steer()
        if self.reach <= 0:
            self.is_cone = False
        elif self.on_main_shaft and self.concentration(model.cue) > model.tuft_cue:
            self.fork(1.5)
        elif self.on_main_shaft and self.chance(model.apical_branching):
            self.sprout(self.successor())
            self.branch(2 * self.sideways())
        elif self.type == NeuriteType.basal and self.chance(model.basal_forking):
            self.fork(0.5)
        elif self.length + self.speed(model) > self.full_length:
            self.sprout(self.successor())
        else:
            return self.advance(model)
        return Vec3()

    def steer(self):
        model = self.model
        course = widen(self.heading + model.signal_attraction * self.attraction) + self.jitter(model.waver)
        if self.type == NeuriteType.apical:
            course += (model.apical_guidance if self.on_main_shaft else 0.015) * unit(
                self.gradient(model.cue)
            )
        self.heading = narrow(unit(course))
        self.attraction *= 0.8

    def successor(self):
        return Segment(
            neuron=self.neuron,
            supply=self.supply,
            type=self.type,
            parent=self.id,
            order=self.order,
            heading=self.heading,
            attraction=self.attraction,
            full_length=SEGMENT_LENGTH,
            reach=self.reach,
            receptors=self.receptors,
        )

    def sprout(self, daughter):
        offset = daughter.advance(self.model)
        self.daughters[1 if self.daughters[0] else 0] = self.give_birth(daughter, offset)
        self.is_cone = False

    def sideways(self):
        return unit(cross(self.heading, narrow(self.random_direction())))

    def branch(self, turn):
        daughter = self.successor()
        daughter.heading = unit(self.heading + turn)
        daughter.order += 1
        if self.on_main_shaft:
            daughter.reach = self.model.oblique_reach * self.uniform(0.5, 1.5)
        self.sprout(daughter)

    def fork(self, spread):
        turn = spread * self.sideways()
        self.branch(turn)
        self.branch(-turn)


class Signal(Agent):
    source: Id
    layer: u8
    caught: bool = False

    def step(self):
        model = self.model
        self.observe(model.signals_alive)
        if self.caught:
            return self.die()
        if self.chance(model.signal_decay):
            self.observe(model.signals_decayed)
            return self.die()
        nearest = None
        for cone in self.neighbours(model.cones, model.capture_range):
            if cone.neuron != self.source and (nearest is None or cone.distance < nearest.distance):
                nearest = cone
        if nearest:
            self.send(nearest, Uptake(narrow(unit(-nearest.offset)), self.layer))
            self.caught = True
        else:
            self.move_by(self.jitter(1.1))


def push(me, other):
    if other.distance == 0:
        return Vec3f()
    touching = (me.diameter + other.diameter) / 2 + CLEARANCE
    return 0.2 * min(other.distance - touching, f32(0)) / other.distance * other.offset


class Cortex(Model):
    kinds = [Soma, Segment, Signal]
    scale: float = parameter(1, 0.002, 40_000, "about how many million agents there are at step 1,000")
    cycle_steps: float = parameter(240, 10, 1e6)
    unevenness: float = parameter(1, 0, 1.6)
    steps_per_layer: f32 = parameter(130, 1, 1e6)
    first_layer: float = parameter(90, 30, 280)
    layer_spacing: float = parameter(34, 0, 50)
    migration_speed: float = parameter(1.5, 0, 2)
    cue_length: float = parameter(120, 30, 1000)
    cue_uptake: float = parameter(0.001, 0, 1)
    apical_speed: f32 = parameter(1, 0.01, 2)
    basal_speed: f32 = parameter(0.5, 0.01, 2)
    apical_branching: float = parameter(0.038, 0, 1)
    basal_forking: float = parameter(0.006, 0, 0.1)
    basal_reach: f32 = parameter(50, 0, 1000)
    oblique_reach: f32 = parameter(30, 0, 1000)
    waver: float = parameter(0.15, 0, 1)
    apical_guidance: float = parameter(0.2, 0, 1)
    signals_per_step: f32 = parameter(0.4, 0, 1)
    signal_decay: float = parameter(0.02, 0, 1)
    capture_range: float = parameter(3, 0, 8)
    signal_attraction: f32 = parameter(0.3, -1, 1)
    reach_per_signal: f32 = parameter(2, 0, 10)
    supply_passed_on: f32 = parameter(0.998, 0.9, 1)

    def layer_height(self, layer):
        return self.first_layer + self.layer_spacing * layer

    def undisturbed_cue(self, height):
        return cosh(height / self.cue_length) / cosh(THICKNESS / self.cue_length)

    def setup(self, world):
        if self.layer_height(LAYERS - 1) > TUFT_HEIGHT:
            raise ValueError("the last layer would be above 288: lower first_layer or layer_spacing")
        side = self.side = float(round(sqrt(self.scale * 242_000)))
        top = self.layer_height(0) + 10
        world.size = (side, side, THICKNESS)
        world.walls = (Wall.periodic, Wall.periodic, Wall.closed)
        world.radius = 8
        world.longest_move = LONGEST_MOVE
        world.fixed_point_bits = 16 if side < 65_536 else 15
        world.populated = Box(Vec3(0, 0, SHEET_HEIGHT), Vec3(side, side, top))
        world.plot_side = max(96.0, top - SHEET_HEIGHT)

        self.tuft_cue = self.undisturbed_cue(TUFT_HEIGHT)
        across = int(side / CUE_VOXEL + 0.5)
        decay = CUE_DIFFUSION / (self.cue_length * self.cue_length)
        production = decay * self.cue_length * tanh(THICKNESS / self.cue_length) / CUE_VOXEL
        self.cue = world.grid(
            name="cue",
            voxels=(across, across, THICKNESS // CUE_VOXEL),
            diffusion=CUE_DIFFUSION,
            decay=decay,
            walls=(GridWall.periodic, GridWall.periodic, GridWall.no_flux),
            initial=lambda at: self.undisturbed_cue(at.z),
            source=lambda at: production if at.z > THICKNESS - CUE_VOXEL else 0,
        )

        largest = ((Soma, LARGEST_SOMA), (Segment, THICKEST_SEGMENT))
        for kind, _ in largest:
            world.extent(kind, lambda agent: (agent.diameter + CLEARANCE) * 0.5001)
        self.contact = world.pair_sum(largest_term=2, antisymmetric=True)
        for first, second in ((0, 0), (0, 1), (1, 1)):
            (kind, one), (other_kind, other) = largest[first], largest[second]
            reach = (one + other) / 2 + CLEARANCE
            world.add_term(self.contact, kind, other_kind, push, real=f32, within=reach, in_contact=True)
        self.cones = world.subpopulation(Segment, lambda segment: segment.is_cone)

        self.neurons_born = world.count("neurons_born")
        self.neurons_settled = world.count("neurons_settled")
        self.signals_released = world.count("signals_released")
        self.signals_taken_up = world.count("signals_taken_up")
        self.signals_decayed = world.count("signals_decayed")
        self.signals_alive = world.count("signals_alive")

    def populate(self, plot):
        area, turn, first = self.side * self.side, 2 * pi / self.side, (1, 0, 0, 0, 0, 0)
        for _ in range(plot.share(int(area / 256 + 0.5))):
            x, y, _ = plot.random_position()
            vigour = 1 - 0.4 * self.unevenness * cos(turn * x) - 0.2 * self.unevenness * cos(turn * y)
            progenitor = Soma(identity=first, cycle=plot.uniform(), cycle_rate=vigour / self.cycle_steps)
            plot.add(progenitor, Vec3(x, y, SHEET_HEIGHT))
        for _ in range(plot.share(int(area / 1024 + 0.5))):
            x, y, _ = plot.random_position()
            z = self.layer_height(0) + plot.uniform(-20, 5)
            plot.add(self.new_neuron(plot, first), Vec3(x, y, z))

    def new_neuron(self, random, identity):
        """A neuron belongs to the layer whose factor was strongest in its mother."""
        neuron = Soma(diameter=5, stage=Stage.migrating, identity=identity)
        for layer in range(LAYERS):
            if neuron.identity[layer] > neuron.identity[neuron.layer]:
                neuron.layer = layer
        neuron.settling_cue = self.undisturbed_cue(self.layer_height(neuron.layer) + random.normal(0, 4))
        for layer in range(LAYERS):
            neuron.receptors[layer] = random.uniform(0.1, 0.5) + neuron.identity[layer]
            neuron.vesicles[layer] = random.uniform()
        return neuron

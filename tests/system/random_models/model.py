"""Puts a whole model together."""

import math
from pathlib import Path

from .dice import Dice, block, braces
from .expressions import Scope
from .pair_sums import PairSum
from .records import Field, Value, random_record
from .rules import Rule
from .space import POINT, Space, random_signals

MEMBERS = [
    "double gain = 0.25;",
    "int count = 3;",
    "bool flag = false;",
    "Phase phase = Phase::first;",
    "std::vector<float> table{0.5F, -0.0F, -1.25F, 3};",
    "halo::Places places;",
]
PARAMETERS = [
    'parameters.add("gain", gain, {-2, 2}, "a number");',
    'parameters.add("count", count, {-9, 9}, "an integer");',
    'parameters.add("flag", flag, "a bool");',
    'parameters.add("phase", phase, {"first", "second", "third"}, "an enum");',
]
CONSTANTS = [
    Value("gain", "double"),
    Value("count", "int"),
    Value("flag", "bool"),
    Value("phase", "Phase"),
    Value("table[#]", "float", (4,)),
]


class RandomModel:
    """`source` is to be run for `steps`, with `settings`.

    halo may refuse it for subtracting an integer from a constant zero. With `wraps_operands` it is the
    same model, but each operand passes through a function, which g++ does not fold.
    """

    STEPS = (6, 10, 10, 20)
    PRELUDE = Path(__file__).with_name("prelude.hpp").read_text()

    def __init__(self, seed, wraps_operands=False):
        self.dice = dice = Dice(seed)
        self.steps = dice.choice(self.STEPS)
        self.members = list(MEMBERS)
        self.settings = (
            f"gain={dice.uniform(-2, 2)} count={dice.randint(-9, 9)} flag={dice.one_of('true', 'false')}"
        )
        self.settings += f" phase={dice.one_of('first', 'third')}"
        self.scope = Scope(dice, CONSTANTS, wraps_operands=wraps_operands)
        self.space = self.draw_space()
        self.signals, reactions = random_signals(dice, self.space, self.scope)
        self.draw_records()
        self.pair_sums = self.draw_pair_sums()

        setup = self.space.setup() + [f"world.message<{message.name}>();" for message in self.messages]
        setup += [signal.setup() for signal in self.signals] + reactions
        for pair_sum in self.pair_sums:
            setup += pair_sum.setup(self.kinds, self.space, self.scope)
        setup += self.draw_observables() + self.draw_triggers() + self.draw_events()
        setup += self.draw_places()
        setup += self.draw_tables(Dice(f"tables {seed}"))
        self.source = self.PRELUDE + "\n".join(["", *self.declarations(setup), ""])

    def draw_space(self):
        return Space(self.dice)

    def draw_pair_sums(self):
        return self.dice.several(lambda index: PairSum(self.dice, f"sum{index}"), 0, 1, 2, 3, 4)

    def draw_records(self):
        dice = self.dice
        self.parts = []
        for index in range(dice.one_of(0, 1, 2)):
            self.parts.append(random_record(dice, f"Part{index}", self.parts, (1, 2, 3), 0.5))
        self.messages = dice.several(
            lambda n: random_record(dice, f"Message{n}", self.parts, (1, 3), 0), 0, 0, 1, 1, 2
        )
        meters = [Field(f"{signal.name}_meter", "halo::Meter") for signal in self.signals if signal.metered]

        def kind(index):
            if index > 0 and dice.chance(0.1):
                return random_record(dice, f"Kind{index}", [], (0,), 0)
            record = random_record(
                dice, f"Kind{index}", self.parts, (1, 3, 5, 8), dice.one_of(0, 0.5, 0.5, 0.8, 1)
            )
            record.reserved = (Field("hash", "uint64_t"), Field("link", "halo::Id"), *meters)
            return record

        self.kinds = dice.several(kind, 1, 1, 1, 2, 2, 3)

    def draw_observables(self):
        dice = self.dice
        types = dice.sample(["count", "sum", "min", "max", "histogram"], dice.one_of(0, 1, 2, 4))
        self.observables = [f"seen_{type}" for type in types]
        self.readings = [f"read_{type}" for type in types if type != "histogram" and dice.chance(0.6)]
        bins = f", -1, 2, {dice.one_of(1, 7, 100)}"
        lines = [f'seen_{type} = world.{type}("{type}"{bins * (type == "histogram")});' for type in types]
        for name in self.readings:
            lines.append(
                f"{name} = world.reading({name.replace('read', 'seen')}, {dice.one_of(1, 2, 5)}, -0.5);"
            )
        return lines

    def draw_tables(self, dice):
        """Some kinds record themselves. With dice of its own, the rest is as it would have been."""
        self.tables = [kind.name for kind in self.kinds if dice.chance(0.5)]
        self.members += [f"halo::EventTable<{name}> log_{name};" for name in self.tables]
        return [f'log_{name} = world.table<{name}>("{name}");' for name in self.tables]

    def draw_triggers(self):
        dice = self.dice

        def comparison(_):
            relation = dice.one_of("<", "<=", ">", ">=", ">=")
            return f"{dice.choice(self.readings)} {relation} {dice.one_of(-1, 0, 0, 50)}"

        def trigger(_):
            first = f"halo::at_step({dice.randrange(self.steps)})"
            if self.readings and dice.chance(0.7):
                first = f"world.when({' && '.join(dice.several(comparison, 1, 1, 2))})"
            return first + dice.one_of("", ".after(2)") + dice.one_of("", ".every(3)", ".every(1, 2)")

        triggers = dice.several(trigger, 0, 1, 2, 3)
        self.triggers = [f"trigger{index}" for index in range(len(triggers))]
        self.repeating = {f"trigger{index}" for index, text in enumerate(triggers) if ".every(" in text}
        return [f"{name} = {text};" for name, text in zip(self.triggers, triggers, strict=True)]

    def draw_events(self):
        """What triggers set off."""
        dice, space, lines = self.dice, self.space, []
        self.long_moves = {}
        for kind in self.kinds:
            if space.longest_move < math.inf and dice.chance(0.3):
                distance = space.longest_move + dice.one_of(2, 6, 60) * space.radius
                trigger = dice.one_of("", *self.triggers)
                self.long_moves[kind.name] = distance, trigger
                lines.append(f"world.allow_long_moves<{kind.name}>({distance}{trigger and ', '}{trigger});")
        for trigger in self.triggers:
            if dice.chance(0.4):
                head = f"world.add_agents({trigger}, {space.box()}, [](halo::Plot& plot)"
                lines += block(head, self.scatter(dice.choice(self.kinds), dice.one_of(1, 60)), "});")
            if self.signals and dice.chance(0.6):
                signal = dice.choice(self.signals)
                value = self.scope.inner([*POINT, Value("value", "double")]).tamed()
                head = "[this]([[maybe_unused]] double value, [[maybe_unused]] halo::Vec3 at)"
                value = f"{'std::abs' * (signal.type == 'Substance')}({value})"
                if fixed := signal.settings.get("fixed"):
                    value = f"{fixed}(at) ? value : {value}"
                function = f"{head} {{ return {value}; }}"
                lines.append(f"world.change_grid({trigger}, {signal.name}, {space.box()}, {function});")
            if dice.chance(0.1):
                lines.append(f"world.end_run({trigger}.after(4));")
        return lines + self.holds()

    def holds(self):
        """A substance that advances seldom could lose one of several, or a curve that soon begins again."""

        def curve(trigger, every):
            age = f"steps / {every}" if trigger in self.repeating else "steps"
            return f"[](uint64_t steps, halo::Vec3 at) {{ return (1 + at.y) / double(1 + {age}); }}"

        return [
            f"world.hold({trigger}, {signal.name}, "
            f"{0.5 if index % 2 else curve(trigger, signal.settings['every'])});"
            for signal in self.signals
            if signal.settings.get("fixed")
            for index, trigger in enumerate(self.triggers[: None if signal.settings["every"] == 1 else 1])
        ]

    def draw_places(self):
        """Many lie on each other, or on the faces of plots."""
        body = [
            "halo::Vec3 at;",
            "for (size_t axis = 0; axis < 3; ++axis, index /= 7)",
            "  at[axis] = std::lerp(box.low[axis], box.high[axis], double(index % 7) / 6);",
            "return at;",
        ]
        return block(
            f"places = halo::Places({self.space.agents // 2}, [box = world.populated](uint64_t index)",
            body,
            "});",
        )

    @staticmethod
    def add_each(kind, loop, position):
        return block(
            f"for ({loop})", [f"const auto agent = any_{kind.name}(plot);", f"plot.add(agent, {position});"]
        )

    def scatter(self, kind, count):
        return self.add_each(
            kind, f"auto left = plot.share({count}); left > 0; --left", "plot.random_position()"
        )

    def populate(self):
        lines, space = [], self.space
        sides = [side for side in space.size if side]
        spacing = space.radius / 2
        while math.prod(side / spacing for side in sides) > space.agents:
            spacing *= 2
        for kind in self.kinds:
            style = self.dice.one_of("random", "random", "random", "lattice", "places")
            if style == "lattice":
                lines += self.add_each(
                    kind, f"const auto site : plot.lattice({{.spacing = {float(spacing)}}})", "site.position"
                )
            if style == "places":
                lines += self.add_each(kind, "const uint64_t index : plot.indices(places)", "places[index]")
            lines += self.scatter(kind, space.agents // len(self.kinds) // (1 if style == "random" else 4))
        founder = [
            "Kind0 founder;",
            "founder.hash = plot.seed() + plot.share_before(1000);",
            "founder.link = plot.add(founder, plot.box().low);",
            "plot.add(founder, plot.box().high);",
        ]
        lines += block(f"if (plot.contains({braces(side / 2 for side in space.size)}))", founder)
        return lines

    def step(self, kind):
        record = [f"if (self.id().low % 3 == 0) self.record(log_{kind.name}, *self);"] * (
            kind.name in self.tables
        )
        return block(
            f"void step(halo::Self<{kind.name}> self) const", record + Rule(self, kind).lines() + record
        )

    def declarations(self, setup):
        lines = [line for part in self.parts for line in part.declaration()]
        for record in (*self.messages, *self.kinds):
            lines += record.declaration() + record.factory()
        members = [*self.members, *(f"halo::{signal.type} {signal.name};" for signal in self.signals)]
        members += [f"halo::PairSum {pair_sum.name};" for pair_sum in self.pair_sums]
        for type, names in (
            ("Observable", self.observables),
            ("Reading", self.readings),
            ("Trigger", self.triggers),
        ):
            members += [f"halo::{type} {name};" for name in names]
        members += block("void parameters(halo::Parameters& parameters)", PARAMETERS)
        members += block("void setup(halo::World& world)", setup)
        members += block("void populate(halo::Plot& plot) const", self.populate())
        for kind in self.kinds:
            members += self.step(kind)
        names = ", ".join(kind.name for kind in self.kinds)
        return [*lines, *block("struct RandomModel", members, "};"), f"HALO_MODEL(RandomModel, {names})"]

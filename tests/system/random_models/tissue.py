"""Random models of agents that mostly rest, so that the engine keeps their pairs and their links' slots.

Most agents creep along a line of their own, and use up their skins at different times. A few wander, hop or
swell. Links are made, changed, left unused for some steps, and broken by distance and by deaths.
"""

import itertools
import math

from .dice import block
from .lanes import LanesRule, LanesScope
from .model import RandomModel
from .pair_sums import PairSum
from .records import REALS, Field, Value, random_record
from .rules import Rule
from .space import Space


class TissueSpace(Space):
    def __init__(self, dice):
        super().__init__(dice)
        in_radii = [dice.one_of(0, 3, 7, 9), dice.one_of(8, 12), dice.one_of(12, 20, 31)]
        dice.shuffle(in_radii)
        self.size = [math.ceil(16 * side * self.radius) / 16 for side in in_radii]
        most_bits = 31 - int(max(self.size)).bit_length()
        self.fixed_point_bits = dice.one_of(0, 0, most_bits, dice.randint(most_bits - 12, most_bits))
        self.walls = [wall if side else "closed" for wall, side in zip(self.walls, self.size, strict=True)]
        self.longest_move = dice.one_of(0.8, 0.8, 2, math.inf) * self.radius
        self.agents = min(3000, math.prod(side for side in in_radii if side) * dice.one_of(1, 2, 3))


class TissueSum(PairSum):
    """Its terms may need contact, and may run on lanes."""

    def setup(self, kinds, space, scope):
        dice = self.dice
        lines = super().setup(kinds, space, scope)[:1]
        on_lanes = self.result in ("number", "vector")
        for pair in itertools.combinations_with_replacement(kinds, 2):
            (own, other), real = dice.sample(pair, 2), dice.choice(REALS)
            types = f"<{own.name}, {other.name}, {real}>"
            reach = dice.one_of("$", "halo::in_contact_within($)", "halo::in_contact_within($)")
            reach = reach.replace("$", str(space.range()))
            if on_lanes and dice.chance(0.5):
                values = [*own.values("pair.self.", True), *other.values("pair.other.", True)]
                number = LanesScope(dice, [*values, Value("pair.distance", real)]).tamed(real)
                body = [f"return {number}{' * unit(pair.offset)' * (self.result == 'vector')};"]
                head, end = f"lanes::term{types}([](const auto& pair)", "})"
            else:
                body = self.term(own, other, real, scope)
                head, end = f"[this]([[maybe_unused]] const halo::Pair{types}& pair)", "}"
            lines += block(f"world.add_term({self.name}, {head}", body, f"{end}, {reach});")
        return lines


class TissueRule(Rule):
    def neighbours(self, scope):
        if self.dice.chance(0.6):
            return super().neighbours(scope)
        kind = self.dice.choice(self.model.kinds)
        return f"self.neighbours(marked_{kind.name}, {self.model.space.range()})", self.beside(scope, kind)

    def death(self, scope):
        return [f"if (self.chance(0.004) && {scope.of('bool', 1)}) self.die();"]

    def rare_events(self, scope):
        """What a rule on lanes leaves to plain C++."""
        dice, kind = self.dice, self.dice.choice(self.model.kinds)
        near = dice.one_of(f"neighbours<{kind.name}>()", f"neighbours(marked_{kind.name})")
        choice = dice.one_of("nearest()", "max([](auto other) { return other.distance(); })")
        birth = [
            f"auto child = any_{kind.name}(self);",
            "child.ties[0] = self.id();",
            f"self->ties[1] = self.give_birth(child, self.jitter({0.3 * self.model.space.radius}));",
        ]
        return [
            f"if (const auto next = self.{near}.{choice}) self->ties[hash.bits % 2] = next->id();",
            "if (self.chance(0.1)) std::swap(self->ties[0], self->ties[1]);",
            *block("if (self.chance(0.05))", birth),
            *self.follow(scope),
        ]

    def move(self, scope):
        return [
            *block("if (self.chance(0.1))", self.rare_events(scope.inner())),
            *self.habits("hash.add($);"),
        ]

    def habits(self, keep):
        """Statements that are the same for one agent and on lanes. `keep` remembers a number, $."""
        dice, radius = self.dice, self.model.space.radius
        visit = [
            'self.when(other.id() != tie, [] { throw std::logic_error("a link leads to a stranger"); });',
            keep.replace("$", "other->size + other.offset().x - other.offset().z"),
        ]
        let_go = f"[](halo::Self<{self.kind.name}> one) {{ if (one.chance(0.3)) one->ties = {{}}; }}"
        follow = block("self.follow(tie, [&](const auto& other)", visit, f"}}, {let_go});")
        creep = dice.one_of(0, 0.0005, 0.002, 0.002, 0.005, 0.1) * radius
        # One of these is a whole number of the lengths after which an anchor repeats.
        hop = dice.one_of(2 ** math.floor(math.log2(0.6 * radius)), radius * 256 / 960)
        axis = dice.randrange(3)
        return [
            *block(f"if (self.every({dice.one_of(1, 1, 3, 11)})) for (const auto& tie : self->ties)", follow),
            f"self.when(self->size == 0, [&] {{ self->creep = self.jitter({creep}); }});",
            *block(
                "self.when((self->size == 0) | self.chance(0.004), [&]",
                [f"self->size = lanes::convert<float>(self.uniform({0.05 * radius}, {0.45 * radius}));"],
                "});",
            ),
            "self.when(self.chance(0.1), [&] { self->is_marked = self.chance(0.2); });",
            f"self.when(self.chance({dice.one_of(0, 0.003, 0.003)}), [&] {{ self.die(); }});",
            "self.move_by(self->creep);",
            f"self.when(self.chance(0.004), [&] {{ self.move_by(halo::Vec3{{.{'xyz'[axis]} = {hop}}}); }});",
        ]


class RandomTissue(RandomModel):
    STEPS = (20, 30, 45)
    PRELUDE = RandomModel.PRELUDE + "#include <halo/lanes.hpp>\nnamespace lanes = halo::lanes;\n"
    PRELUDE += "struct Kind0;\nstruct Kind1;\n"

    def draw_space(self):
        return TissueSpace(self.dice)

    def draw_pair_sums(self):
        return self.dice.several(lambda index: TissueSum(self.dice, f"sum{index}"), 0, 1, 1, 1, 2, 2)

    def draw_records(self):
        super().draw_records()
        common = self.kinds[0].reserved
        self.kinds = self.dice.several(
            lambda index: random_record(self.dice, f"Kind{index}", self.parts, (1, 3, 6), 0.5), 1, 2, 2
        )
        link = f"halo::Link<{', '.join(kind.name for kind in self.kinds)}>"
        for kind in self.kinds:
            kind.reserved = (
                *common,
                *(Field("size", "float", True), Field("is_marked", "bool", True)),
                *(Field("ties", link, self.dice.chance(0.2), 2), Field("creep", "halo::Vec3")),
                Field("memory", "double"),
            )

    def draw_events(self):
        lines = super().draw_events()
        for name in (kind.name for kind in self.kinds):
            self.members.append(f"halo::Subpopulation<{name}> marked_{name};")
            lines += [
                f"world.extent<{name}>([](const auto& agent) {{ return agent.size; }});",
                f"marked_{name} = world.subpopulation<{name}>([](auto& one) {{ return one.is_marked; }});",
            ]
            if self.dice.chance(0.4):
                lines.append(f"world.longest_link<{name}>({self.dice.one_of(0.6, 0.9) * self.space.radius});")
        return lines

    def step(self, kind):
        rule = TissueRule(self, kind)
        if self.dice.chance(0.6):
            return block(f"void step(lanes::Agents<{kind.name}> auto& self) const", LanesRule(rule).lines())
        return block(f"void step(halo::Self<{kind.name}> self) const", rule.lines())

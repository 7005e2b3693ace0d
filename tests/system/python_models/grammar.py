"""All that the language accepts, as forms with holes.

$I, $R, $S, $B and $V stand for an int, a float, an f32, a bool and a Vec3, and $BODY for statements. Every
program that comes of them must be accepted, and must not fail. A form that begins with ! takes an agent off
the lanes. Every function has the variables i, r, s, b and v, of those types.
"""

EXPRESSIONS = {
    "I": [
        "($I + $I)", "($I - $I)", "($I % 64 * $I)", "(-$I)", "(+$I)", "(~$I)", "($I & $I)", "($I | $I)",
        "($I ^ $I)", "(12 & $I)", "($I % 64 & $I)", "($I >> 3)", "($I % 256 >> 40)", "($I << 5)", "!($I % 7)", "($I % 16)",
        "!($I % -5)", "!($I // 3)", "!($I // -4)", "!($I // ($I | 1))", "!($I % ($I | 1))", "($I % 128 // 3)",
        "($I % 128 % ($I % 8 + 1))", "abs($I)", "abs($B)", "min($I, $I)", "max($I, $I, $I)", "($I if $B else $I)",
        "($B + $I)", "($B - $B)", "int(tame($R))", "int($B)", "!round(tame($R))", "!round($I % 8 / 2)",
        "math.floor(tame($R))", "math.ceil(tame($R))", "(($I % 32 - 9) ** 2)", "($I or $I)", "($I and $I)",
        "($I * 0x9E3779B97F4A7C15 + $I & 0xFFFF)", "(($I * 0xBF58476D1CE4E5B9 & 2**64 - 1) >> 50)",
        "TABLE[$I % 4]", "TABLE[$I % 8 - 4]", "TABLE[-1]", "PAIRS[$I % 2][1]", "len($V)", "SETTINGS.count",
        "sum(k * $I for k in range(3) if $B if k != 1)", "sum([$I, $B, 2])", "min([$I, $I])",
        "max(($I, $I, $I), key=lambda k: k % 4)", "(Stage.old if $B else Stage.young).value", "Stage.old.rank()",
        "!sum((k for k in range($I % 4)), $I)", "!max((k * k for k in range($I % 4)), default=-1)",
        "!min(k ^ 2 for k in range($I % 4 + 1))", "(lambda k, n=$I: k - n)($I)", "([$I, $I] * 2)[3]",
    ],
    "R": [
        "($R + $R)", "($R - $R)", "($R * $R)", "($R * $I)", "($I - $R)", "(0.0 - $I)", "(-$R)", "(+$R)",
        "($R / (abs($R) + 0.5))", "($I / 3)", "($I / ($I | 1))", "float($S)", "float($I)", "sqrt(abs($R))",
        "math.sqrt(abs($S))", "min($R, $R)", "max($R, $R)", "(max($R, 0) * 1.5)", "float(2 * min(tame(r + $R), 1) - 3)",
        "float(abs(-1 if $B else $R))", "($R if $B else $R)", "!($R % 0.7)", "!($R // -0.3)", "!($I % -1.5)",
        "!($R // ($I | 1))", "$V.y", "$V[$I % 4 - 2]", "dot($V, $V)", "length($V)", "max($V)", "($R or $R)",
        "SETTINGS.rate", "(2.0**-3)", "scaled(2.5)($R)", "mixed($R, $R, by=$R)", "mixed($R, high=$R)",
        "mixed(*($R, $R))", "min(math.inf, $R)", "pow(abs(tame($R)) + 0.5, 0.3)", "!atan2($R, $I)",
        "!hypot($R, $S)", "Helpers.half($R)",
        *(f"{name}($R)" for name in ["sin", "cos", "tanh", "cbrt"]),
        *(f"!{name}($R)" for name in ["tan", "atan", "erf"]),
        *(f"{name}(0.6 + 0.3 * sin($R))" for name in ["exp", "expm1", "log", "log1p", "acos"]),
        *(f"!{name}(0.6 + 0.3 * sin($R))" for name in ["exp2", "log2", "log10", "asin", "sinh", "cosh", "tgamma", "lgamma"]),
    ],
    "S": [
        "($S + $S)", "($S - tame($R))", "(tame($R) * $S)", "($S * ($I % 8))", "(-$S)", "($S / (abs($S) + 1))",
        "f32(tame($R))", "f32($I)", "sqrt(abs($S))", "min($S, $S)", "($S if $B else $S)", "narrow($V).x",
        "length(Vec3f(s + $S, z=$I % 4) * 0.1)", "sum([$S, $S], f32(0))",
    ],
    "B": [
        "($R < $R)", "($S >= $R)", "($I == $I)", "($I != $I)", "($I <= $I)", "($I > $R)", "($I % 4 < 9)",
        "($R < $R < $R)", "($B and $B)", "($B or $B)", "(not $B)", "($B ^ $B)", "($B & $B)", "($B | $B)",
        "($I in (0, 1, 5))", "($I not in [$I, 2])", "($R in (0.0, 0.1))", "bool($I and $B * 1)", "bool($S)",
        "($V == $V)", "($V != Vec3())", "math.isnan($R if $B else math.nan)", "math.isfinite($R if $B else -math.inf)",
        "any(x > $R for x in $V)", "all([$B, $I])", "!any(k == 2 for k in range($I % 8))",
        "((Stage.old if $B else Stage.young) is Stage.old)",
    ],
    "V": [
        "($V + $V)", "($V - $V)", "($R * $V)", "($V * $S)", "($V / 3)", "($V / (abs($R) + 1))", "(-$V)", "unit($V)",
        "at_most($V, abs($R))", "cross($V, $V)", "Vec3($R, $I, $S)", "Vec3(y=$R)", "($V if $B else $V)",
        "widen(narrow($V))", "widen(unit(narrow($V)))", "Vec3(*[x + $R for x in $V])", "sum([$V, $V], Vec3())",
    ],
}  # fmt: skip

COMMON = {
    "I": ["i", "i", "0", "3", "(-2)"],
    "R": ["r", "r", "0.0", "0.1", "(-2.5)"],
    "S": ["s", "s", "f32(0.3)"],
    "B": ["b"],
    "V": ["v", "v", "Vec3(1, 0, -1)"],
}
ALWAYS_VARYING = {
    "I": ["(self.small - 99)", "self.medium", "self.small"],
    "R": ["self.real", "self.uniform(-2, 2)"],
    "S": ["self.single"],
    "B": ["self.flag", "self.chance(0.5)"],
    "V": ["self.vector", "self.jitter(1)"],
}
TRACES = {
    "I": "self.whole_trace = (self.whole_trace * 31 + $) % 2**32",
    "R": "self.real_trace += $",
    "S": "self.real_trace += float($)",
    "B": "self.whole_trace = (self.whole_trace * 31 + $) % 2**32",
    "V": "self.real_trace += dot($, Vec3(1, 2, 3))",
}
OF_MODEL = {
    "I": ["self.whole"],
    "R": ["self.rate"],
    "S": ["self.single"],
    "B": ["self.flag", "(self.stage == Stage.old)"],
    "V": ["Vec3(self.rate)"],
}
IN_PLOT = {
    "I": ["plot.pick(9)", "plot.share(1001)", "plot.share_before(77)", "(plot.random_bits() >> 55)", "self.made"],
    "R": ["plot.uniform()", "plot.exponential(2)", "self.derived"],
    "S": ["self.single"],
    "B": ["plot.chance(0.5)", "plot.contains((4, 8, 0))"],
    "V": ["plot.random_position()"],
}
IN_TERM = {
    "I": ["me.small", "other.small", "self.whole", "other.pair[1]", "!me.pair[self.whole % 2]"],
    "R": ["float(other.distance)", "me.real", "self.rate", "other.doubled"],
    "S": ["other.single"],
    "B": ["me.flag", "other.flag", "(me.id == other.id)"],
    "V": ["Vec3(*other.offset)"],
}
IN_RULE = {
    "I": [
        "self.small", "self.wide", "self.medium", "self.model.steps", "self.model.whole", "self.items[1]",
        "!(self.huge % 1000)", "(self.huge >> 52)", "(self.long >> 55)", "!(self.long % 999)", "self.part.marks[0]",
        "len(self.neighbours())", "len(self.neighbours(within=1.2))", "self.sum(self.model.total).count",
        "!self.pick(5)", "(self.stage + 0)", "!self.items[i % 4 - 2]", "self.items[self.model.steps % 3]",
        "self.LIMIT",
    ],
    "R": [
        "self.real", "self.uniform()", "self.uniform(-1, r)", "self.normal()", "self.normal(deviation=r)",
        "self.exponential()", "self.model.rate", "self.sum(self.model.total).number", "self.doubled",
        "self.concentration(self.model.scent)", "(float(self.huge) * 2.0**-62)", "self.position.x",
    ],
    "S": ["self.single", "self.model.single", "(f32(self.long) * 2.0**-62)", "self.part.weight"],
    "B": [
        "self.flag", "self.chance(0.5)", "self.chance(0.7)", "self.model.flag", "bool(self.neighbours())",
        "!self.every(2)", "!self.every_staggered(3)", "self.has_messages()", "!(self.huge > self.long)",
        "bool(self.friend)", "(self.id != self.friend)", "(self.stage is not Stage.young)",
    ],
    "V": [
        "self.vector", "self.jitter(1)", "self.random_direction()", "!self.random_heading()",
        "self.gradient(self.model.scent)", "self.sum(self.model.push).vector",
    ],
}  # fmt: skip

STATEMENTS = [
    "i = $I % 128", "i -= $I % 16", "i ^= $I % 32", "r = tame($R)", "r += tame($R)", "s = f32(tame(float($S)))",
    "b = $B", "v = at_most($V, 9)", "i, r = $I % 16, tame($R)", "r: float = tame($R)", "i = j = $I % 8",
    "(r, i), b = (tame($R), $I % 8), $B", "pass", "assert r == r, 'a number'",
    "if i > 10**12:\n    raise ValueError('too large', i)",
    "if $B:\n    $BODY", "if $B:\n    $BODY\nelse:\n    $BODY", "if $B and $I:\n    $BODY\nelif $B:\n    $BODY",
    "if (n := $I % 8) > 3:\n    i = n\n    $BODY", "if $B and (n := $I % 4):\n    i = n\n    $BODY\nelse:\n    $BODY",
    "if $B:\n    $BODY\n    $EXIT", "if $B:\n    $EXIT",
    "if $B:\n    $BODY\nelse:\n    $EXIT", "if $B:\n    if $B:\n        $EXIT\n    $BODY",
    "if $B:\n    pair = (r, 1)\nelse:\n    pair = (0.5, $I % 4)\nr, i = pair",
    "for k in range(2):\n    i = (i + k) % 256\n    $LOOP", "for k in (2, 5):\n    $LOOP",
    "for k, x in enumerate(reversed(v)):\n    r = tame(r + k * x)", "for k, x in zip(TABLE, v):\n    r = tame(k - r * x)",
    "for stage in Stage:\n    i = (3 * i + stage) % 64",
    "!for k in range($I % 4):\n    i = (i + k) % 256\n    $LOOP", "!for k in range(40, $I % 8, -9):\n    i += k\n    $LOOP",
    "!for k in range(20):\n    r, s = float(s), f32(tame(r + k))",
    "!total = 0\nfor k in range($I % 4):\n    total += tame($R)\n    if $B:\n        total = 1\nr = tame(total + 0.5)",
    "!total = 0\nfor k in range(i % 4):\n    r, total = tame(r + total), r if k else 2\nfor k in range(i % 2):\n    r, total = total + 0.5, 1",
    "if $B:\n    $EXIT\n    i = 99",
    "!turns$N = 0\nwhile turns$N < 3 and $B:\n    turns$N += 1\n    $LOOP\ni = turns$N if $B else -1",
    "!one, two = 1, 2\nfor k in range($I % 8):\n    one, two = two, one + two\ni = one",
    "!one, two = r, 0.5\nfor k in range($I % 4):\n    one, two = two, one\nr = one - two / 2",
    "def inner(x, *, k=2):\n    if x > k:\n        return r\n    return x + i\nr = tame(inner($R))",
    "late = lambda: i\ni = $I % 8\ni = late() + 1",
]  # fmt: skip
RULE_STATEMENTS = [
    "self.small = $I % 256", "self.wide = $I % 2**20 - 2**19", "!self.medium = $I % 2001 - 1000", "self.real = tame($R)",
    "self.single = tame(float($S))", "self.flag = $I", "self.vector = at_most($V, 9)", "self.items[-1] += $I % 4",
    "self.vector = (r, 0, i % 4)", "self.items[self.model.steps % 3] = $I % 64", "!self.items[$I % 4 - 2] = $I % 64",
    "self.items = [self.items[2], self.items[0], $I % 64]", "self.real = tame(self.blend($R, $I % 8))",
    "for k, x in enumerate(self.items):\n    self.items[(k + 1) % 3] = (x + k) % 64",
    "self.huge = (self.huge * 6364136223846793005 + $I) % 2**64", "self.long = ~self.long ^ $I",
    "self.stage = Stage.old if $B else Stage.young", "self.parts = [self.parts[1], self.parts[0]]",
    "held = self.part\nself.part = Part(f32(tame($R)), marks=[$I % 8, 1])\ni = held.marks[0]",
    "note = Part()\nsame = note\nsame.add($I)\nif $B:\n    note.add(1)\nself.parts[0] = note",
    "!self.parts[1] = self.last_note()", "chosen = self.part\nif $B:\n    chosen = self.part\nchosen.add($I)",
    "self.move_by(at_most($V, 0.02))", "self.move_to(self.position + at_most($V, 0.02))",
    "self.observe(self.model.counts[self.stage])", "self.observe(self.model.extremes[$I % 3], $R)",
    "self.secrete(self.model.scent, tame($R))", "self.take_up(self.model.scent, abs(tame($R)))",
    "if self.chance(0.05):\n    self.die()",
    "if friend := self.follow(self.friend):\n    r = tame(friend.distance + float(friend.part.weight) * friend.offset.x + friend.real)\n    b = friend.id == self.friend",
    "friend = self.follow(self.either)\nif friend is not None:\n    i = friend.small",
    "!if friend := self.follow(self.friend):\n    self.send(friend, Call($I % 8))\n    v, i = friend.position, friend.pair[0]",
    "for call in self.messages(Call):\n    i = (3 * i + call.pitch) % 256\n    self.known = call.sender",
    "!if known := self.find(Anchor, self.known):\n    r = known.distance",
    "!for o$N in self.neighbours():\n    r = tame(r + o$N.real * o$N.offset.y)\n    $LOOP",
    "!for other in self.neighbours(self.model.marked, abs(sin(r))):\n    self.known = other.id\n    v = other.position",
    "!if others := self.neighbours(Anchor):\n    self.send(others[len(others) - 1], Bite(force=$S))",
    "!last = previous = None\nfor other in self.neighbours():\n    previous, last = last, other\nif previous and last:\n    r = tame(last.real - previous.doubled)",
    "!near = self.follow(self.friend)\nif $B and (others := self.neighbours(Anchor)):\n    near = others[0]\nif near:\n    r = near.distance",
    "!b = any(o.flag and $B for o in self.neighbours())", "!b = all(o.small > 50 for o in self.neighbours() if $B)",
    "!r = tame(math.fsum(o.real * tame($R) for o in self.neighbours() if $B))", "!i = sum(o.small for o in self.neighbours())",
    "!n = min(self.neighbours(), key=lambda o: o.small % 4, default=None)\nr = n.distance if n else r",
    "!if self.chance(0.1):\n    self.known = self.give_birth(Anchor(real=tame($R)), self.jitter(0.2))",
    "!if self.chance(0.1):\n    self.give_birth_at(Anchor(), self.position)\n    self.give_birth(Anchor())",
]  # fmt: skip

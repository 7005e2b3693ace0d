"""The structs of a model: kinds, messages and their parts."""

from dataclasses import dataclass

from .dice import block

REALS = ("double", "float")
INTEGERS = ("int8_t", "uint8_t", "int16_t", "uint16_t", "int32_t", "uint32_t", "int64_t", "uint64_t")
VECTORS = {"halo::Vec3": "double", "halo::Vec3f": "float"}
DRAWS = {
    **dict.fromkeys(REALS, "any_real(random)"),
    "bool": "random.pick(2)",
    "Phase": "random.pick(3)",
    "halo::Id": "halo::Id{1, random.random_bits()}",
}


@dataclass
class Value:
    """A number, bool, enum or id that code can name. Each `#` in its path is an index below a length."""

    path: str
    type: str
    lengths: tuple[int, ...] = ()

    def at(self, index_below):
        path = self.path
        for length in self.lengths:
            path = path.replace("#", str(index_below(length)), 1)
        return path


@dataclass
class Field:
    name: str
    type: "str | Record"
    visible: bool = False
    length: int = 0  # of its array; 0 if it is none

    def declaration(self):
        name = self.type.name if isinstance(self.type, Record) else self.type
        return f"{f'std::array<{name}, {self.length}>' if self.length else name} {self.name}{{}};"


@dataclass
class Record:
    name: str
    fields: list[Field]  # that random code reads and writes
    reserved: tuple[Field, ...] = ()  # private, and each with one use

    def values(self, prefix, only_visible=False, lengths=()):
        for field in self.fields:
            if only_visible and not field.visible:
                continue
            path = prefix + field.name + ("[#]" if field.length else "")
            within = (*lengths, field.length) if field.length else lengths
            if isinstance(field.type, Record):
                yield from field.type.values(path + ".", only_visible, within)
            elif field.type in VECTORS:
                yield Value(path + "[#]", VECTORS[field.type], (*within, 3))
            else:
                yield Value(path, field.type, within)

    def declaration(self):
        fields = [*self.fields, *self.reserved]
        lines = [field.declaration() for field in fields]
        rest = "HALO_FIELDS" if self.name.startswith("Message") else "HALO_PRIVATE"
        for macro, visible in (("HALO_VISIBLE", True), (rest, False)):
            if names := [field.name for field in fields if field.visible == visible]:
                lines.append(f"{macro}({', '.join(names)})")
        return block(f"struct {self.name}", lines, "};")

    def factory(self):
        """A function that draws every field."""
        lines = [f"{self.name} made;"]
        for value in self.values("made."):
            loops = "".join(
                f"for (size_t i{n} = 0; i{n} < {end}; ++i{n}) " for n, end in enumerate(value.lengths)
            )
            indices = iter(range(len(value.lengths)))
            path = value.at(lambda _, indices=indices: f"i{next(indices)}")
            draw = DRAWS.get(value.type, "random.random_bits()")
            lines.append(f"{loops}{path} = static_cast<{value.type}>({draw});")
        head = f"[[gnu::noinline]] inline {self.name} any_{self.name}([[maybe_unused]] halo::Random& random)"
        return block(head, [*lines, "return made;"])


def random_record(dice, name, parts, counts, visible_share):
    """It has one of `counts` fields. A part always has a visible one, so that it can be visible itself."""

    def field(index):
        plain = dice.one_of(*REALS, *REALS, dice.choice(INTEGERS), dice.choice(INTEGERS), "int32_t", "bool")
        rare = dice.one_of("Phase", "halo::Id", *VECTORS, *parts, *parts)
        visible = dice.chance(visible_share) or (index == 0 and name.startswith("Part"))
        length = dice.one_of(1, 2, 3, 5) if dice.chance(0.15) else 0
        return Field(f"f{index}", rare if dice.chance(0.3) else plain, visible, length)

    return Record(name, dice.several(field, *counts))

"""The random words and the children's ids of one agent or plot in one step."""

from __future__ import annotations

from halosim.lang.fields import Id

WORD = 2**32 - 1


def philox(counter: Id, key: int) -> tuple[int, int, int, int]:
    a, b, c, d = counter.high & WORD, counter.high >> 32, counter.low & WORD, counter.low >> 32
    first, second = key & WORD, key >> 32 & WORD
    for _ in range(10):
        p, q = 0xD2511F53 * a, 0xCD9E8D57 * c
        a, b, c, d = q >> 32 ^ b ^ first, q & WORD, p >> 32 ^ d ^ second, p & WORD
        first, second = first + 0x9E3779B9 & WORD, second + 0xBB67AE85 & WORD
    return a, b, c, d


def key_of(seed: int, step: int) -> int:
    low, high, _, _ = philox(Id(seed, 0), 0)
    return (high << 32 | low) + (step << 32)


class Stream:
    def __init__(self, owner: Id, key: int) -> None:
        self.owner, self.key, self.drawn = owner, key, 0
        self.children: list[Id] = []

    def word(self) -> int:
        if self.drawn % 4 == 0:
            self.words = philox(self.owner, self.key + self.drawn // 4)
        self.drawn += 1
        return self.words[(self.drawn - 1) % 4]

    def child(self) -> Id:
        a, b, c, d = philox(self.owner, self.key + 2**31 + len(self.children))
        self.children.append(Id(b << 32 | a, d << 32 | c))
        return self.children[-1]

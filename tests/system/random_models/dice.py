from random import Random


class Dice(Random):
    def chance(self, probability):
        return self.random() < probability

    def one_of(self, *choices):
        return self.choice(choices)

    def several(self, make, *counts):
        """Calls make(0), make(1) and so on, as often as one of the counts says."""
        return [make(index) for index in range(self.choice(counts))]


def braces(items):
    return "{" + ", ".join(map(str, items)) + "}"


def block(head, lines, end="}"):
    return [head + " {", *(f"  {line}" for line in lines), end]

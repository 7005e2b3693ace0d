"""How much of an error is left by variants of the multigrid cycle, for journal/substances.md.

Each entry is the worst voxel's error after one cycle, and its mean factor for each of twelve cycles.
"""

from types import SimpleNamespace

import numpy as np

WEIGHTS = [1 / (1.125 + 0.875 * np.cos(np.pi * (2 * sweep + 1) / 8)) for sweep in range(4)]


def along(vector, axis):
    return vector.reshape([-1 if other == axis else 1 for other in range(3)])


def sides(array, axis):
    return np.delete(array, -1, axis), np.delete(array, 0, axis)


def padded(array, axis, mode="edge"):
    return np.pad(array, [(int(other == axis),) * 2 for other in range(3)], mode=mode)


def pairs(array, axis):
    return np.add.reduceat(array, np.arange(0, array.shape[axis], 2), axis=axis)


def mean_across(array, normal, widths):
    for axis in {0, 1, 2} - {normal}:
        array = pairs(array * along(widths[axis], axis), axis) / pairs(along(widths[axis], axis), axis)
    return array


def harmonic_faces(diffusion, widths, axis):
    low, high = sides(padded(diffusion, axis), axis)
    below, above = sides(padded(along(widths[axis], axis), axis), axis)
    return low * high * (below + above) / np.maximum(low * above + high * below, 1e-300)


def make_levels(loss, faces, walls, cells):
    """With `cells`, a diffusion for each cell and axis, resistances in series are added on coarsening."""
    levels, widths = [], [np.ones(count) for count in loss.shape]
    while True:
        links = []
        for axis, width in enumerate(widths):
            rate = 2 / np.convolve(width, [1, 1])
            rate[[0, -1]] *= walls[axis]
            area = np.prod(np.broadcast_arrays(*(along(widths[a], a) for a in {0, 1, 2} - {axis})), axis=0)
            links.append(along(rate, axis) * faces[axis] * area)
        diagonal = loss + sum(sum(sides(links[axis], axis)) for axis in range(3))
        inverse = (diagonal > 0) / np.maximum(diagonal, 1e-300)
        levels.append(SimpleNamespace(widths=widths, links=links, diagonal=diagonal, inverse=inverse))
        if loss.size == 1:
            return levels
        coarse = [pairs(width, 0) for width in widths]
        for axis, width in enumerate(widths):
            loss = pairs(loss, axis)
            if cells is None:
                faces[axis] = mean_across(
                    faces[axis].take([*range(0, len(width), 2), -1], axis), axis, widths
                )
            else:
                resistance = pairs(along(width, axis) / np.maximum(cells[axis], 1e-300), axis)
                cells[axis] = mean_across(along(coarse[axis], axis) / resistance, axis, widths)
                faces[axis] = harmonic_faces(cells[axis], coarse, axis)
        widths = coarse


def inflow(level, values):
    total = 0
    for axis in range(3):
        below, above = sides(padded(values, axis, "constant"), axis)
        total += sides(level.links[axis] * below, axis)[0] + sides(level.links[axis] * above, axis)[1]
    return total


def interpolate(values, fine, coarse, walls):
    for axis, (width, wide) in enumerate(zip(fine.widths, coarse.widths, strict=True)):
        parent = np.arange(len(width)) // 2
        offset = (np.cumsum(width) - width / 2) - (np.cumsum(wide) - wide / 2)[parent]
        other = np.clip(parent + np.where(offset < 0, -1, 1), 0, len(wide) - 1)
        outside = other == parent
        share = np.abs(offset) / np.where(outside, wide[parent] / 2, (wide[parent] + wide[other]) / 2)
        values = values.take(parent, axis) * along(1 - share, axis) + values.take(other, axis) * along(
            share * ~(outside & walls[axis]), axis
        )
    return values


def cycle(levels, residual, walls, weigh_walls):
    correction = np.zeros_like(residual)
    if len(levels) > 1:
        kept = interpolate(np.ones_like(levels[1].diagonal), *levels[:2], walls) if weigh_walls else 1
        coarse = cycle(levels[1:], pairs(pairs(pairs(kept * residual, 0), 1), 2), walls, weigh_walls)
        correction = interpolate(coarse, *levels[:2], walls) * (levels[0].inverse > 0)
    for weight in WEIGHTS if len(levels) > 1 else [1]:
        correction += weight * (levels[0].inverse * (residual + inflow(levels[0], correction)) - correction)
    return correction


def errors(levels, walls, weigh_walls, conjugate):
    def apply(values):
        return levels[0].diagonal * values - inflow(levels[0], values)

    error = (1 + 0.1 * np.random.default_rng(1).random(levels[0].diagonal.shape)) * (levels[0].inverse > 0)
    worst, last = [abs(error).max()], None
    for _ in range(12):
        move = cycle(levels, apply(error), walls, weigh_walls)
        if conjugate:
            if last is not None:
                move -= last * (move * apply(last)).sum() / (last * apply(last)).sum()
            last = move = move * (move * apply(error)).sum() / (move * apply(move)).sum()
        error = error - move
        worst.append(abs(error).max())
    return f"{worst[1] / worst[0]:.2f}, {(worst[-1] / worst[0]) ** (1 / 12):.2f}"


def case(name, shape, loss, fixed_walls, diffusion=1, fixed=False):
    loss, diffusion, fixed = (np.broadcast_to(array, shape) for array in (loss, diffusion, fixed))
    walls, faces = [fixed_walls and count > 1 for count in shape], []
    for axis in range(3):
        face = harmonic_faces(diffusion, [np.ones(count) for count in shape], axis)
        low, high = sides(padded(fixed, axis), axis)
        loss = (loss + sum(sides(face * (low ^ high), axis))) * ~fixed
        faces.append(face * ~(low | high))
    plain = make_levels(loss, list(faces), walls, None)
    series = make_levels(loss, list(faces), walls, [diffusion * ~fixed] * 3)
    variants = [(plain, False, False), (plain, True, False), (plain, True, True), (series, True, True)]
    print(f"| {name} |", " | ".join(errors(levels, walls, *options) for levels, *options in variants), "|")


def radius(shape):
    return np.sqrt(
        sum(along(np.arange(count) + 0.5 - count / 2, axis) ** 2 for axis, count in enumerate(shape))
    )


if __name__ == "__main__":
    cube, sheet, random = (40, 40, 40), (129, 200, 1), np.random.default_rng(0)
    print("| | Plain | Residuals weighed at walls | And conjugate gradients | And resistances in series |")
    case("The ball, step 0.1 min", cube, 0.04 + 0.033 * (radius(cube) < 10), True)
    case("The ball, steady", cube, 4e-4 + 0.033 * (radius(cube) < 10), True)
    case("A sheet, steady", sheet, 0, True)
    case("Strong sinks in single voxels", cube, 1e-4 + 100 * (random.random(cube) < 3e-4), False)
    case("Vessels in a sheet", sheet, 1e-5, False, fixed=random.random(sheet) < 3e-4)
    case("A ball that diffuses 100 times as fast", cube, 1e-3, True, np.where(radius(cube) < 9, 100, 1))
    case("An impermeable shell", cube, 1e-3, True, np.where(abs(radius(cube) - 12) < 1.2, 0, 1))

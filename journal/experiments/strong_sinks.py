"""How many cycles the solver takes with perfect sinks, in three variants, for journal/substances.md."""

import numpy as np
from multigrid_variants import WEIGHTS, cycle, harmonic_faces, inflow, interpolate, make_levels, pairs, radius

WALLS = [False] * 3
TOLERANCE = 0.01


def shortened(array):
    return (np.ascontiguousarray(array).view(np.uint64) & np.uint64(0xFFFFFFFF00000000)).view(float)


def levels_for(loss):
    widths = [np.ones(count) for count in loss.shape]
    faces = [harmonic_faces(np.ones(loss.shape), widths, axis) for axis in range(3)]
    return make_levels(loss, faces, WALLS, None)


def cycles(loss, balances_sinks, caps_loss):
    """Of a steady substance with a source of 1 everywhere."""
    fine, diffusive_loss = levels_for(loss)[0], levels_for(0 * loss)[0].diagonal
    is_sink = loss > 4 * diffusive_loss
    share = np.where(is_sink & caps_loss, diffusive_loss / loss, 1)
    levels = levels_for(share * loss)
    values, direction, curvature = 0 * loss, 0 * loss, 0
    for count in range(1, 501):
        residual = 1 - (fine.diagonal * values - inflow(fine, values))
        coarse = cycle(levels[1:], pairs(pairs(pairs(share * residual, 0), 1), 2), WALLS, True)
        move = interpolate(coarse, *levels[:2], WALLS)
        for weight in WEIGHTS:
            balanced = fine.inverse * (residual + inflow(fine, move))
            move = np.where(is_sink & balances_sinks, balanced, move + weight * (balanced - move))
        move = shortened(move)
        result = np.maximum(values + move, 0)
        demand = (loss * result).sum()
        if abs(move).max() <= TOLERANCE * result.max() and abs(loss.size - demand) <= TOLERANCE * demand:
            return count
        response = fine.diagonal * move - inflow(fine, move)
        overlap = (direction * response).sum()
        kept = overlap / curvature if curvature > 0 else 0
        curvature = (move * response).sum() - kept * overlap
        length = (move * residual).sum() / curvature if curvature > 0 else np.nan
        if not np.isfinite(length):
            kept, curvature, length = 0, 0, 1
        direction = move - kept * direction
        values = values + length * direction
    return "-"


def scattered(shape, count):
    sinks = np.zeros(shape)
    sinks.flat[np.random.default_rng(0).choice(sinks.size, count, replace=False)] = 1
    return sinks


if __name__ == "__main__":
    for name, decay, sinks in [
        ("100 sinks in 16³", 0.01, scattered((16, 16, 16), 100)),
        ("3 sinks in 32³", 1e-4, scattered((32, 32, 32), 3)),
        ("A ball of sinks", 0.01, radius((32, 32, 32)) < 7),
        ("10 sinks in a sheet", 1e-4, scattered((96, 96, 1), 10)),
    ]:
        columns = [
            ", ".join(str(cycles(decay + clearance * sinks, *variant)) for clearance in (1e3, 1e4, 1e6, 1e40))
            for variant in ((False, False), (True, False), (True, True))
        ]
        print(f"| {name} |", " | ".join(columns), "|")

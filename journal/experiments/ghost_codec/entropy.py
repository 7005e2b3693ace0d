"""Bits a ghost, column by column, for several predictors and codes. Takes a file from dump_ghosts.patch."""

import sys

import numpy as np


def tables(path):
    data, at = open(path, "rb").read(), 0  # noqa: SIM115
    while at < len(data):
        state, kind, block, peer, before, dropped, rows, kept, pos, vis = map(
            int, np.frombuffer(data, "<u4", 10, at)
        )
        gone = np.frombuffer(data, "<u4", dropped, at + 40)
        at += 40 + 4 * dropped
        raw = np.frombuffer(data, "u1", rows * (20 + pos + vis), at).reshape(rows, -1)
        at += raw.size
        raw = np.concatenate(
            [raw[:, 20 : 20 + pos // 4 * 3], raw[:, 20 + pos :], np.zeros((rows, -vis % 4), "u1")], 1
        )
        yield state, (kind, block, peer), before, gone, kept, np.ascontiguousarray(raw).view("<i4")


def width(x):
    return np.frexp(x.astype(float))[1]


def fold(d):
    return ((d << 1) ^ (d >> 31)).view("u4")


def entropy(s):
    c = np.unique(s, return_counts=True)[1]
    return -(c * np.log2(c / c.sum())).sum()


def grouped(w, n):
    return (w[: len(w) // n * n].reshape(-1, n).max(1) * n + 5).sum()


past, found, first, sizes, new = {}, {}, None, [], 0
for state, key, before, gone, kept, words in tables(sys.argv[1]):
    first = first or state
    if key not in past:
        before = kept = 0
    old = np.delete(past[key], gone, 1) if before else np.zeros((8, 0, words.shape[1]), "i4")
    old = np.concatenate([old, np.repeat(words[None, kept:], 8, 0)], 1)
    past[key] = np.concatenate([words[None], old[:7]])
    sizes.append(len(words))
    new += len(words) - kept
    if state > first + 10 and state % 6 == 0:
        found.setdefault(key[0], []).append(past[key][:, :kept])
print(
    "tables",
    len(sizes),
    "rows",
    np.percentile(sizes, [10, 50, 90]),
    "mean",
    np.mean(sizes),
    "new",
    new / sum(sizes),
)
for kind, parts in found.items():
    v = np.concatenate(parts, 1)
    n = v.shape[1]
    print("kind", kind, n)
    for column in range(v.shape[2]):
        d = v[:, :, column]
        for order in 1, 2, 3:
            d = d[:-1] - d[1:]
            z = fold(d)
            w = width(z)
            if not z[0].any():
                break
            tail = np.maximum(w[0] - 1, 0).sum()
            golomb = lambda k: np.where(w[0] <= k, 1 + k, 2 * w[0] - k).sum()  # noqa: B023, E731
            mean = (4 * w[1] + 2 * w[2] + w[3] + w[4]) / 8
            same = min(golomb(k) for k in range(32))
            last = min((golomb(np.maximum(w[1] - b, 0)) / n, b) for b in (0, 1, 2))
            avg = min(
                (golomb(np.maximum(np.floor(mean + b), 0)) / n, b) for b in (-0.5, -0.01, 0.25, 0.5, 0.75)
            )
            print(
                f"{column:2} o{order} nz {np.mean(z[0] != 0):.3f} g32 {grouped(w[0], 32) / n:5.2f} g8 {grouped(w[0], 8) / n:5.2f} huff {(tail + entropy(w[0])) / n:5.2f}"  # noqa: E501
                f" ideal|last {(tail + entropy(w[0] * 64 + w[1]) - entropy(w[1])) / n:5.2f} eg {same / n:5.2f} eg|last {last[0]:5.2f} ({last[1]}) eg|mean {avg[0]:5.2f} ({avg[1]})"  # noqa: E501
            )

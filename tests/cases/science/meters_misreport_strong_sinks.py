"""Meters tell strong sinks amounts that are wrong by 30% to several times, though their sum fits the voxels.

Class: wrong answer
Promise: substances.md: `consume` with a meter "returns the mass taken in the step before"
"""

import numpy as np
import scipy.sparse as sparse
from _common import CONTROL, build, observe, verdict
from scipy.sparse.linalg import spsolve

clearance = 1e9 if CONTROL else 1e8
run = observe(build("sinks.cpp"), 2, clearance=clearance)
told = np.array([run[f"taken{n}"][-1] for n in range(4)])

link, index = 1000 / 20**2, np.arange(20**3).reshape(20, 20, 20)
line = link * sparse.diags([-np.ones(19), np.r_[1, np.full(18, 2.0), 1], -np.ones(19)], [-1, 0, 1])
loss, gain, sinks = np.ones(20**3), np.zeros(20**3), index[[1, 5, 10, 15], 10, 10]
loss[index[0]] += 2 * link
gain[index[0]] = 2 * link
loss[sinks] += clearance / 20**3
exact = (
    clearance
    * spsolve((sparse.kronsum(sparse.kronsum(line, line), line) + sparse.diags(loss)).tocsc(), gain)[sinks]
)
verdict(
    abs(told - exact).max() > 0.05 * exact.max(),
    f"the sinks are told {told.round(1).tolist()}, and took {exact.round(1).tolist()}",
)

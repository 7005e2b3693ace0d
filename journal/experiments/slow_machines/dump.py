"""dump.py FOLDER [TRACE.npz...]: writes the traces, and one of pure noise, for real_balancer.cpp."""

import sys
from pathlib import Path

import numpy as np
from compare import shuffled
from replay import fit, read

paths = [Path(__file__).parent.parent / "where_time_goes/work.npz", *map(Path, sys.argv[2:])]
traces = {path.stem: read(path) for path in paths}
for name, trace in traces.items():
    fit(trace)
    print(name, trace.prices["today"], trace.agent_bytes)
traces["noise"] = shuffled(traces["work"])
for name, trace in traces.items():
    steps, nodes = trace.cost.shape
    header = f"{steps} {nodes} {1 if nodes == 64 else 8} {trace.slack} {trace.halo_share} {trace.agent_bytes}"
    table = np.column_stack([trace.agents.mean(1), trace.cost])
    np.savetxt(Path(sys.argv[1]) / f"{name}.txt", table, "%.6g", header=header, comments="")

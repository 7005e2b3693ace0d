# Export: every format from one view of a state

This entry was written after the code, from the code and from new measurements. No other format was built and dropped.

**The problem.** A save is the engine's own bytes, cut along the blocks of the day. People want to look at it in ParaView,
compute on it in NumPy, and measure its neurons. It may not fit in memory, and the engine knows a model only by its schema.

**The design.** A state is seen as tables, one for each kind, type of message and grid ([table.hpp](../src/output/tables/table.hpp)).
Each format is written from those, a parcel at a time, and import reads into the same tables. So rows come in no set
order: sorting them would need the whole state. Exporting is a client's work on a saved step, so the nodes know no format.

## What each format costs

`cortex` at `scale=0.5` after 1,000 steps, which is 491,866 agents and the grids. One thread converts. Three tries each of
[export_costs.py](experiments/export_costs.py), on 92e3e6a, with a load average of 23 to 31 on 32 cores:

| Format | Why it is there | Seconds to write | MB | Seconds to read the agents |
| --- | --- | --- | --- | --- |
| HDF5 | A column is a NumPy array, with the same bits | 0.47 to 0.61 | 119 | 0.04 to 0.12, with h5py |
| VTKHDF | ParaView reads a whole time series from it, and it needs no library but HDF5 | 0.81 to 1.05 | 249, with the lines | |
| CSV | Anything reads it | 1.5 to 2.2 | 285 | 6.7 to 8.3, with pandas |
| SWC | The tools for neurons read it | 1.6 to 2.0 | 32, in 1,628 files | |

[save-path.md](save-path.md#in-the-whole-program) has the times for 3.9 million spheres, with the memory: 270 MiB for a save of 1.05 GB.

**CSV is exact, but its readers may not be.** Each number has the digits that give back its bits, and a test goes on from an
export to the same digest. But with its default parser pandas read 81,825 of the 491,866 values of `x` differently from
Python's `float`.

## Where a stream is not enough

A line needs its parent's position, and the parent may be in any parcel. For VTKHDF each agent is listed under its own id and
under its parent's, and the list is split by hash into temporary files once it outgrows 256 MB
([spill.hpp](../src/output/spill.hpp)). An SWC file lists a whole tree with parents first, so that export holds 64 bytes for
each chosen agent. It is the one format whose size is bounded by memory; `--box` takes a part.

The VTKHDF and SWC files are written by our own code, so the tests read them back with VTK and NeuroM themselves.

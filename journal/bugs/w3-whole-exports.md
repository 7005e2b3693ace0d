# W3: a continued run lost or swapped state

The review of 1c83617 found the first cases.

**How it showed.** After an export and an import with `--from-step`, a therapy was given twice. A branch into a model that declared its grids or kinds in
another order gave oxygen the toxin's values, or turned prey into hunters. The imported step of a run had NaN for the voxels that the file left out, and another digest than the
reference's. `--import ""` was ignored.

**Cause.** Exports were written from tables of things that have a place, and readings and met conditions have none. A branch compared the fields of
kinds and grids by position, and not their names. Voxels that were left out were made by the nodes, and never stored.

**Fix.** Every CSV and HDF5 export has a *provenance* (`src/output/tables/provenance.hpp`), with the readings and conditions by name. A branch goes through the same
type, and renumbers each parcel's kinds, messages and grids by name. A message's type now has its C++ name for that. A condition has no name, and is matched by the
observables that it compares, and then by its thresholds. An import stores the first value of every voxel that it was not given.

**Tests.** `tests/system/test_continuing.py`, with the models `herds` and `herds_reordered`, and `Provenance` in `tests/unit/output`.

**Cost.** A CSV export has one more file, and an HDF5 export one more dataset. A branch into a model that renames a kind, a message or a grid is refused. The importing
command computes and uploads whole grids, at 8 bytes a voxel before compression, which the nodes used to share.

**An attempt to break it** found three faults, which are mended and tested. Reordering two conditions while changing one threshold swapped them; that cannot be told from
changing both thresholds, and is refused. Messages from one template, or from two namespaces, had one name. `cells.10` and `cells.20` shared one provenance.

A second attempt failed. It imported an export of each of 15 steps, in both formats, of a model with four conditions and three lags, and also reordered them and changed their thresholds.

**Left.** A branch that lengthens a lag reads `at_first` for the steps that its first state did not keep. Conditions that compare the same things are matched by their order if all their thresholds change. The messages of plug-ins that were compiled before this have no names, and are matched by their order.

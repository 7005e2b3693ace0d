"""Two kinds have a field `phase`, of enums with different widths. In VTKHDF the array `phase` shows the
second kind's agents as 0, which is `alive`, though all are dead. Their values are in an array
`phase_of_Immune` that no page names. A kind that lacks a whole-number field gets that 0 too (the lead in
bugs/leads.md), where a floating-point one gets NaN.

Class: wrong answer
Promise: P162 (the layouts of files.md, read in ParaView), P28
"""

from pathlib import Path

from _common import CONTROL, Bug, halo, main

SOURCE = """#include <halo/halo.hpp>
struct Tumour { enum class Phase : uint8_t { alive, dead } phase = Phase::dead; HALO_PRIVATE(phase) };
struct Immune { enum class Phase WIDTH { alive, dead } phase = Phase::dead; HALO_PRIVATE(phase) };
struct Dish {
  void setup(halo::World& world) { world.size = {10, 10, 0}; }
  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(10); left > 0; --left) {
      plot.add(Tumour{}, plot.random_position());
      plot.add(Immune{}, plot.random_position());
    }
  }
  void step(halo::Self<Tumour>) const {}
  void step(halo::Self<Immune>) const {}
};
HALO_MODEL(Dish, Tumour, Immune)
"""


def case():
    from vtkmodules.util.numpy_support import vtk_to_numpy
    from vtkmodules.vtkCommonDataModel import vtkUnstructuredGrid  # noqa: F401
    from vtkmodules.vtkIOHDF import vtkHDFReader

    Path("dish.cpp").write_text(SOURCE.replace("WIDTH", ": uint8_t" if CONTROL else ""))
    halo("run", "dish.cpp", "--seed=1", "--steps=1", "--threads=1", "--dir=run")
    halo("export", "run", "--format=vtkhdf", "--out=dish.vtkhdf")
    reader = vtkHDFReader()
    reader.SetFileName("dish.vtkhdf")
    reader.Update()
    points = reader.GetOutputDataObject(0)
    points = points.GetPartition(0) if points.IsA("vtkPartitionedDataSet") else points
    assert points.GetNumberOfPoints() == 20
    phase = points.GetPointData().GetArray("phase")
    alive = 0 if phase is None else int((vtk_to_numpy(phase) == 0).sum())
    if alive:
        raise Bug(f"the array `phase` shows {alive} of 20 dead cells as alive")
    return "no cell is shown alive"


main(case)

"""A mask or a map that fills the world. Under CPython its logic is halo's own too."""

from __future__ import annotations

import array
from collections.abc import Mapping
from typing import Any, Callable

from halosim.lang import native
from halosim.lang.binding import in_cpp, library
from halosim.lang.numbers import Vec3

PROGRAM = """#include <halo/image.hpp>
static void with_image(Reader& in, auto use) {
  halo::detail::ImageData data{reinterpret_cast<const void*>(take<uintptr_t>(in)), decltype(data.type)::f64};
  for (int64_t& count : data.voxels) count = take<int64_t>(in);
  data.knows_world = take<bool>(in);
  data.world_size = take<halo::Vec3>(in);
  for (bool& is_periodic : data.periodic) is_periodic = take<bool>(in);
  const halo::Vec3 first = take<halo::Vec3>(in);
  use(halo::Image(data.voxels[0] == 0 ? nullptr : &data), first);
}
FOR_PYTHON(at) {
  with_image(in, [&](halo::Image image, halo::Vec3 place) { ask(answer, "result", image.at(place)); });
}
FOR_PYTHON(voxel) {
  with_image(in, [&](halo::Image image, halo::Vec3 i) { ask(answer, "result", image.voxel(i.x, i.y, i.z)); });
}
FOR_PYTHON(slide) {
  const auto is_solid = [&](double value) { return *ask(answer, "is_solid", value).next != 0; };
  with_image(in, [&](halo::Image image, halo::Vec3 start) {
    ask(answer, "result", image.slide(start, take<halo::Vec3>(in), is_solid));
  });
}
"""


@in_cpp("halo::Image")
class Image:
    """A parameter that `--set NAME=@FILE.npy` gives. One that is not given is empty, and is 0 everywhere."""

    def __init__(self, values: Any = None) -> None:
        """`values` is a NumPy array that is indexed [x, y, z]. A parameter's default takes none."""
        self._voxels: Any = (0, 0, 0) if values is None else (*values.shape, 1, 1)[:3]
        self._values = array.array("d", () if values is None else values.flatten().tolist())
        self._world: tuple[float, ...] = (
            False,
            0,
            0,
            0,
            False,
            False,
            False,
        )  # its size, and what is periodic

    def _call(self, name: str, *words: float, answerers: Mapping[str, native.Answerer] = {}) -> list[float]:
        own = [self._values.buffer_info()[0], *self._voxels, *self._world]
        return native.call(PROGRAM, name, [*own, *words], answerers)

    @library()
    def empty(self) -> bool:
        return not self._values

    @library()
    def voxels(self) -> tuple[int, int, int]:
        """How many there are along x, y and z."""
        x, y, z = self._voxels
        return x, y, z

    @library()
    def voxel(self, x: int, y: int = 0, z: int = 0) -> float:
        return self._call("voxel", x, y, z)[0]

    @library()
    def at(self, position: Vec3) -> float:
        """The value of the voxel there. `setup` cannot ask yet, but the functions that it gives halo can."""
        return self._call("at", *position)[0]

    @library()
    def slide(self, start: Vec3, offset: Vec3, is_solid: Callable[[float], bool] | None = None) -> Vec3:
        """As much of the move as enters no solid voxel. Unless you say otherwise, all but 0 is solid."""
        test = is_solid or bool
        return Vec3(*self._call("slide", *start, *offset, answerers={"is_solid": lambda x: [bool(test(*x))]}))

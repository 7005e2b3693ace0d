"""A rule turns a std::complex by 60 degrees in a loop of six; the model is accepted, and every run has other
bits than the reference, with exit code 0.

Class: wrong answer
Promise: P1, P9, P66
"""

import os

from _lib import CONTROL, model, must_equal_reference

TURN = (
    (
        "way = {way.real() * turn.real() - way.imag() * turn.imag(), way.real() * turn.imag() + "
        "way.imag() * turn.real()};"
    )
    if CONTROL
    else "way *= turn;"
)
source = model(
    """
#include <complex>
#include <halo/halo.hpp>
struct Cell { double reach = 0; HALO_PRIVATE(reach) };
struct Hexagon {
  void setup(halo::World& world) { world.size = {20, 20, 0}; }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(600); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    const std::complex<double> turn(0.5, 0.8660254037844386);  // by 60 degrees
    std::complex<double> way(0.3, 0.1);
    for (int corner = 0; corner < 6; ++corner) {
      %s
      self->reach += corner * (way.real() * self.position().x + way.imag() * self.position().y);
    }
  }
};
HALO_MODEL(Hexagon, Cell)
"""
    % TURN
)
os.environ["HALO_CXX"] = "g++"
must_equal_reference(source, 3, may_refuse=not CONTROL)

// The kinds and the message of pond.cpp.
#pragma once

#include <halo/halo.hpp>

struct Cell {
  uint8_t clone = 0;
  float diameter = 0.8F;
  double energy = 0;
  halo::Vec3f heading;
  HALO_VISIBLE(clone, diameter)
  HALO_PRIVATE(energy, heading)
};

struct Parasite {
  halo::Id host;
  HALO_PRIVATE(host)
};

struct Bite {
  double size = 0;
  HALO_FIELDS(size)
};

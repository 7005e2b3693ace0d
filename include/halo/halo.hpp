// All that a model includes. docs/api.md is the guide, and docs/semantics.md defines a step exactly.
//
// A model is a struct with four members, and one line that names its kinds of agent:
//
//   struct Flock {
//     void parameters(halo::Parameters& parameters);  // optional: what --set may change
//     void setup(halo::World& world);                 // space, grids, pair sums, observables
//     void populate(halo::Plot& plot) const;          // optional: the first state, plot by plot
//     void step(halo::Self<Bird> self) const;         // one for each kind
//   };
//   HALO_MODEL(Flock, Bird)
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "halo/detail/gcc_padding.hpp"
#include "halo/detail/plugin.hpp"
#include "halo/fields.hpp"
#include "halo/geometry.hpp"
#include "halo/math.hpp"
#include "halo/parameters.hpp"
#include "halo/places.hpp"
#include "halo/plot.hpp"
#include "halo/random.hpp"
#include "halo/self.hpp"
#include "halo/substance.hpp"
#include "halo/world.hpp"

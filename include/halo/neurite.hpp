// Parts for models of neurons: trees of segments that grow from a cell body, and synapses between them.
// Lengths are in micrometres, and times in steps. docs/neurites.md is the guide, and models/network an
// example.
#pragma once

#include "halo/neurite/growth_cone.hpp"
#include "halo/neurite/links.hpp"
#include "halo/neurite/pruning.hpp"
#include "halo/neurite/segment.hpp"
#include "halo/neurite/synapse.hpp"

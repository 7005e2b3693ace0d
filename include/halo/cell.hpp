// Parts for models of cells that are spheres. Lengths are in micrometres, and times in minutes.
// docs/cells.md is the guide, and models/spheroid and models/monolayer are examples.
//
// Each header has a struct of fields that a kind nests, a struct of settings that the model keeps, or both.
// Each can be included alone. The equations and the default values, which describe a breast epithelial cell,
// are those of Ghaffarizadeh et al., "PhysiCell", PLoS Computational Biology 14(2): e1005991, 2018.
#pragma once

#include "halo/cell/attachment.hpp"
#include "halo/cell/attack.hpp"
#include "halo/cell/body.hpp"
#include "halo/cell/cell_line.hpp"
#include "halo/cell/crowding.hpp"
#include "halo/cell/cycle.hpp"
#include "halo/cell/death.hpp"
#include "halo/cell/eating.hpp"
#include "halo/cell/mechanics.hpp"
#include "halo/cell/motility.hpp"
#include "halo/cell/overlapping_spheres.hpp"
#include "halo/cell/oxygen.hpp"
#include "halo/cell/responses.hpp"
#include "halo/cell/seeding.hpp"

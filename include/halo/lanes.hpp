// Rules and pair terms that are written once, and run for one agent or for 16 at a time. docs/lanes.md is the
// guide.
//
//   void step(halo::lanes::Agents<Cell> auto& self) const {
//     self->age += 1;
//     self.when(self->energy > 2, [&] { self->size += 0.1F * self->energy; });
//     self.rarely(self->size > 10, [&](halo::Self<Cell> one) { divide(one); });
//   }
//
// What such a rule means is what it does for one agent: the reference runs only that.
#pragma once

// Conditions on lanes are joined with & and |.
#ifdef __clang__
#pragma clang diagnostic ignored "-Wbitwise-instead-of-logical"
#endif

#include "halo/halo.hpp"
#include "halo/lanes/agents.hpp"
#include "halo/lanes/functions.hpp"
#include "halo/lanes/one_agent.hpp"
#include "halo/lanes/term.hpp"
#include "halo/lanes/vectors.hpp"

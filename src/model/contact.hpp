// Leaves out of a term the pairs that do not touch, if the term is only for those in contact.
#pragma once

#include <halo/world.hpp>

namespace halo {

/// Makes `evaluate` of each such term give no_term for them, and bad_term if either extent is not finite.
/// World::extents then gives the widest extent that any term uses, by which the search leaves pairs out.
void add_contact_tests(World& world);

}  // namespace halo

// Finds the variables that a declaration names, by C++'s grammar alone.
#pragma once

#include <vector>

#include "model/own_code.hpp"

namespace halo {

/// One of the three in `double a, *b[3], c = 1;`.
struct Declarator {
  size_t first = 0;  ///< after the comma, or for the first of them the start of the declaration
  size_t name = 0;
  size_t end = 0;  ///< the comma or the semicolon
};

/// Of the statement that begins at `first`, in a block. None if it declares no variable.
std::vector<Declarator> declarators_at(const OwnCode& code, size_t first);

/// Whether it is the bracket of `auto& [a, b]`.
bool opens_bindings(const OwnCode& code, size_t at);

/// Whether a statement of a block can begin here.
bool begins_statement(const OwnCode& code, size_t at);

}  // namespace halo

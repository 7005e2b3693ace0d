// g++ computes a product or a quotient of constant complex numbers with one rounding, and any other with
// several, so the result depends on what the optimiser has found to be constant. A quotient also depends on
// the version of libgcc. So std::complex is given formulas in real numbers.
#pragma once

#include <string>

namespace halo {

/// Preprocessed C++ with those formulas in the C++ library's <complex>. Lines keep their numbers.
/// refuse_impure refuses any such arithmetic that remains, as that of a `_Complex`.
std::string with_plain_complex_arithmetic(std::string text);

}  // namespace halo

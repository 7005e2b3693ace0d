// g++ rearranges a statement with `co_await` or `co_yield`, and may even evaluate the arm of a `?:` that is
// not taken. It cannot go wrong if the statement does nothing else. See
// journal/bugs/draws-in-a-statement-that-suspends.md.
#pragma once

#include <string_view>

namespace halo {

/// Throws BadInput unless each of those in the user's part of preprocessed text is a whole statement or a
/// variable's whole initialiser, and has a name or a literal as its operand.
void refuse_compound_suspensions(std::string_view text);

}  // namespace halo

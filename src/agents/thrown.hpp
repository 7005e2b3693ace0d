// A model may throw anything, and its failure must still name the step and the place.
#pragma once

#include <exception>
#include <string>

namespace halo {

/// The text of the exception that is being handled. Call it in a catch block.
inline std::string thrown_text() {
  try {
    throw;
  } catch (const std::exception& error) {
    return error.what();
  } catch (...) {
    return "something that is not a std::exception";
  }
}

}  // namespace halo

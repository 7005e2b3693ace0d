// Builds a model that a user has named, and tells of the compiler's warnings and its time.
#pragma once

#include <string>

#include "model/resolve.hpp"
#include "report/event_printer.hpp"

namespace halo {

/// `model` is a shipped model's name, a source or a plug-in. Throws BadInput.
BuiltModel build_and_report(const std::string& model, EventPrinter& printer,
                            const std::string& compiler = usual_compiler());

}  // namespace halo

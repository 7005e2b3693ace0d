// Converts between a loaded model and its stored schema.
#pragma once

#include "agents/model.hpp"
#include "model/description.pb.h"

namespace halo {

stored::Schema schema_of(const Model& model);

/// A model to read saved steps with. It has no rules or parameters, and its world has no functions or rates.
/// Throws Corrupt if the schema is none that a model can have.
ModelPtr model_to_read(const stored::Schema& schema);

}  // namespace halo

// Runs a shipped model in the reference, and shows its agents as the model's own structs.
#pragma once

#include <cstring>
#include <map>
#include <string>

#include "model/load.hpp"
#include "reference/reference.hpp"

namespace halo {

inline ModelPtr load_shipped(const std::string& name, const Settings& settings) {
  return load_model(std::filesystem::path(HALO_BUILD_DIR "/lib/halo/models") / (name + ".so"), settings);
}

template <class Kind>
struct Placed : Kind {
  Vec3 position;
};

/// `kind` is the place of `Kind` in HALO_MODEL.
template <class Kind>
std::map<Id, Placed<Kind>> agents_of(const Reference& reference, size_t kind = 0) {
  const AgentColumns columns = reference.state().kinds[kind];
  std::map<Id, Placed<Kind>> agents;
  for (size_t i = 0; i < columns.count; ++i) {
    Kind fields;
    std::memcpy(&fields, columns.records + i * sizeof fields, sizeof fields);
    agents[columns.ids[i]] = {fields, columns.position(i)};
  }
  return agents;
}

}  // namespace halo

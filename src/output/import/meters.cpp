#include "output/import/meters.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "agents/chunk.hpp"
#include "agents/moves.hpp"
#include "base/error.hpp"

namespace halo {
namespace {

/// A schema knows only the innermost fields, so a meter shows by their names and places. Returns its first.
std::vector<const detail::Field*> meters_in(const Schema& kind) {
  std::vector<const detail::Field*> meters;
  for (const detail::Field& first : kind.fields) {
    const std::string part = first.name.substr(0, first.name.rfind('.') + 1);
    const auto has = [&](const char* name, size_t offset, size_t bytes) {
      return std::ranges::any_of(kind.fields, [&](const detail::Field& field) {
        return field.name == part + name && field.offset == first.offset + offset && field.bytes == bytes;
      });
    };
    if (first.name.ends_with(".place") && has("place", offsetof(Meter, place), sizeof(Vec3)) &&
        has("due", offsetof(Meter, due), sizeof(uint64_t)) &&
        has("owner", offsetof(Meter, owner), sizeof(uint64_t)))
      meters.push_back(&first);
  }
  return meters;
}

}  // namespace

double reach_of_meters(const Model& model, const std::function<Bytes()>& next_chunk) {
  const World& world = model.world;
  if (std::ranges::none_of(world.substances, [](const auto& one) { return one.settings.metered; })) return 0;
  double reach = 0;
  for (Bytes chunk; !(chunk = next_chunk()).empty();) {
    const ChunkView view = unpack(world, chunk);
    for (size_t kind = 0; kind < view.kinds.size(); ++kind) {
      const AgentColumns& agents = view.kinds[kind];
      for (const detail::Field* field : meters_in(world.kinds[kind])) {
        for (size_t agent = 0; agent < agents.count; ++agent) {
          const auto meter = load<Meter>(agents.records + agent * world.kinds[kind].bytes + field->offset);
          if (meter.due == 0 || meter.owner != agents.ids[agent].low) continue;
          if (!model.domain.box().contains(meter.place)) {
            throw BadInput(fmt::format(
                "the '{}' of agent {} is outside the world; to clear the meter, set its 'due' to 0",
                field->name, to_string(agents.ids[agent])));
          }
          reach = std::max(reach, length(model.domain.offset(agents.position(agent), meter.place)));
        }
      }
    }
  }
  return reach;
}

}  // namespace halo

#include "agents/plot_ids.hpp"

#include <fmt/format.h>

#include "agents/moves.hpp"

namespace halo {

PlotIds PlotIds::of(const World& world, uint64_t seed) {
  PlotIds ids{.seed = seed};
  for (const detail::Addition& addition : world.additions)
    ids.plots.push_back(detail::Plots{addition.box, world.plot_side}.count());
  return ids;
}

void PlotIds::refuse_in(const ChunkView& chunk) const {
  if (plots.empty()) return;
  for (const AgentColumns& agents : chunk.kinds) {
    for (const Id id : std::span(agents.ids, agents.count)) {
      const uint64_t addition = (id.low >> 40) - 1, plot = id.low % (uint64_t{1} << 40);
      if (id.high != seed || addition >= plots.size() || plot >= plots[addition]) continue;
      throw BadInput(
          fmt::format("with this seed, world.add_agents needs the id {}, which an agent has; give that agent "
                      "another id, or the run another --seed",
                      to_string(id)));
    }
  }
}

}  // namespace halo

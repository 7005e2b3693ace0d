#include "cluster/coordinator/epochs/launch.hpp"

#include <map>
#include <set>

#include "balance/first_layout.hpp"
#include "balance/succession.hpp"
#include "cluster/memory.hpp"

namespace halo {
namespace {

Box bounds_of(const Manifest& manifest, const Box& otherwise) {
  if (manifest.pieces.empty()) return otherwise;
  Box bounds;
  for (const Piece& piece : manifest.pieces) bounds = hull(bounds, piece.box);
  return bounds;
}

Succession inherit(const Ownership& old, const Crew& crew, const std::vector<Capacity>& capacities) {
  std::map<std::string_view, NodeIndex> places;
  for (const std::string& name : old.nodes()) places.emplace(name, static_cast<NodeIndex>(places.size()));
  std::vector<Successor> successors;
  for (const Member* member : crew.nodes) {
    Successor& successor = successors.emplace_back(Successor{capacities[successors.size()]});
    if (const auto place = places.find(member->name()); place != places.end()) successor.was = place->second;
  }
  const std::vector<uint64_t> bytes(old.memory_bytes().begin(), old.memory_bytes().end());
  return succeed(Layout::parse(view_of(old.layout())), bytes, successors);
}

void lay_out(Launch& launch, const Model& model, const RunDefinition& definition, const Ownership& old,
             const Crew& crew) {
  const auto nodes = static_cast<uint32_t>(crew.nodes.size());
  double budget = 0, needed = 0;
  for (const Capacity& node : launch.capacities) budget += static_cast<double>(node.memory_bytes);
  if (old.layout().empty()) {
    const Box populated =
        launch.source ? bounds_of(*launch.source, model.world.populated) : model.world.populated;
    launch.layout =
        first_layout(model.domain, intersection(populated, model.domain.box()), launch.capacities);
    if (launch.source) needed = static_cast<double>(launch.source->bytes());
    if (needed <= budget) needed = 0;
  } else {
    Succession succession = inherit(old, crew, launch.capacities);
    launch.layout = std::move(succession.layout);
    needed = static_cast<double>(succession.bytes_needed);
  }
  if (needed != 0) launch.lack = memory_shortfall(needed, budget);
  if (definition.balance_off()) launch.layout = equal_boxes(model.domain, nodes);
  if (definition.random_layout_every() != 0) {
    launch.layout = random_layout(model.domain, nodes, definition.seed() + launch.opening.step);
  }
}

}  // namespace

Crew choose_crew(const Roster& roster, const RunDefinition& definition,
                 const std::function<bool(const std::string&)>& set_aside) {
  Crew crew;
  Holders holders, others;
  std::set<std::string_view> machines;
  for (const auto& [name, member] : roster.members()) {
    const bool left_out = member.leaving || (set_aside && set_aside(name));
    (left_out ? others : holders).emplace_back(member.as_holder()).leaving = left_out;
    if (left_out) continue;
    crew.nodes.push_back(&member);
    machines.insert(member.status().machine());
  }
  holders.insert(holders.end(), others.begin(), others.end());
  crew.holders = std::make_shared<const Holders>(std::move(holders));
  crew.redundancy = redundancy_of(definition, crew.nodes.size());
  const size_t places = crew.redundancy.share_machines ? crew.nodes.size() : machines.size();
  if (places >= crew.redundancy.copies) return crew;
  if (set_aside) return choose_crew(roster, definition);
  crew.lack = fmt::format("waiting for machines: a saved step must be on {}, and there {} {}",
                          crew.redundancy.copies, places == 1 ? "is" : "are", places);
  return crew;
}

Source choose_source(Custodian& custodian, const RunRecord& run, const StoredState* waypoint) {
  RunFiles files = RunFiles::of(run);
  Source source{.step = run.definition().first_step()};
  if (files.previous && !files.saves.empty()) files.saves.insert(files.saves.end() - 1, *files.previous);
  for (auto save = files.saves.rbegin(); save != files.saves.rend() && !source.manifest; ++save) {
    if (custodian.locate(*save)) source = {save->id.step, std::move(*save)};
  }
  if (source.manifest) source.last_saved = source.manifest->pieces;
  if (waypoint && waypoint->manifest.id.step > source.step) {
    Manifest manifest = waypoint->manifest;
    if (custodian.locate(manifest))
      source = {manifest.id.step, std::move(manifest), true, std::move(source.last_saved)};
  }
  if (source.manifest || !files.imported) return source;
  if (!custodian.locate(*files.imported))
    source.lack = "waiting for the machines that hold the imported state";
  source.manifest = std::move(files.imported);
  return source;
}

Launch prepare_launch(const Model& model, const RunRecord& run, const Crew& crew, Source source,
                      const StoredState* waypoint) {
  Launch launch;
  launch.holders = crew.holders;
  launch.redundancy = crew.redundancy;
  launch.source = std::move(source.manifest);
  launch.last_saved = std::move(source.last_saved);
  for (const Member* member : crew.nodes) {
    launch.capacities.push_back({.threads = std::max(1u, member->status().threads()),
                                 .memory_bytes = memory_budget(member->status().memory_limit_bytes())});
    launch.send_plugin |= member->latest.loaded_run() != run.id();
  }
  launch.opening = {.step = source.step,
                    .announced_step = last_saved_step(run).value_or(run.definition().first_step()),
                    .nodes = static_cast<uint32_t>(crew.nodes.size())};
  if (launch.source) launch.opening.agents = launch.source->agents;
  if (source.is_waypoint) launch.opening.pages = waypoint->pages;
  lay_out(launch, model, run.definition(), source.is_waypoint ? waypoint->ownership : run.ownership(), crew);
  return launch;
}

std::string memory_shortfall(double needed_bytes, double budget_bytes) {
  return fmt::format(
      "the state needs room for {:.1f} MiB, and the nodes have room for {:.1f} MiB beside a save's "
      "copy, so {:.2f} times their memory is needed",
      mebibytes(needed_bytes), mebibytes(budget_bytes), needed_bytes / budget_bytes);
}

}  // namespace halo

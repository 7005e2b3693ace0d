#include "cluster/coordinator/epochs/launch.hpp"

#include <map>
#include <numeric>
#include <set>

#include "balance/first_layout.hpp"
#include "balance/proposals.hpp"
#include "balance/succession.hpp"
#include "cluster/memory.hpp"

namespace halo {
namespace {

Box bounds_of(const Manifest& manifest, const Box& otherwise) {
  if (manifest.shards.empty()) return otherwise;
  Box bounds;
  for (const Shard& shard : manifest.shards) bounds = hull(bounds, shard.box);
  return bounds;
}

Succession inherit(const Ownership& old, const WorkerSet& worker_set, const std::vector<Capacity>& capacities,
                   const Box& populated) {
  std::map<std::string_view, NodeIndex> places;
  for (const std::string& name : old.nodes()) places.emplace(name, static_cast<NodeIndex>(places.size()));
  std::vector<Successor> successors;
  for (const Member* member : worker_set.nodes) {
    Successor& successor = successors.emplace_back(Successor{capacities[successors.size()]});
    if (const auto place = places.find(member->name()); place != places.end()) successor.was = place->second;
  }
  const std::vector<uint64_t> bytes(old.memory_bytes().begin(), old.memory_bytes().end());
  return succeed(Layout::parse(view_of(old.layout())), bytes, successors, populated);
}

/// The shards are compressed, so the agents tell more, unless most of the state is grids.
double least_memory_bytes(const World& world, const Manifest& state) {
  const auto smallest = std::ranges::min_element(world.kinds, {}, &Schema::bytes);
  const uint64_t agent_bytes =
      smallest == world.kinds.end() ? 0 : sizeof(Id) + sizeof(Vec3) + smallest->bytes;
  return static_cast<double>(std::max(state.bytes(), state.agents * agent_bytes));
}

/// Every voxel has a present and a next value.
double least_grid_bytes(const World& world) {
  double voxels = 0;
  for (const GridSettings& grid : world.grids)
    voxels += 1.0 * grid.voxels[0] * grid.voxels[1] * grid.voxels[2];
  return 2 * sizeof(double) * voxels;
}

/// For a state that no node has held yet. If it has several shards, their boxes and lengths tell where it
/// lies.
Layout unmeasured_layout(const Model& model, const Launch& launch) {
  if (launch.source && launch.source->shards.size() > 1) {
    Loads loads;
    for (const Shard& shard : launch.source->shards)
      loads.push_back({.box = shard.box, .bytes = static_cast<double>(shard.bytes)});
    return evenly_filled(model.domain, std::move(loads), launch.capacities);
  }
  const Box populated =
      launch.source ? bounds_of(*launch.source, model.world.populated) : model.world.populated;
  return first_layout(model.domain, intersection(populated, model.domain.box()), launch.capacities);
}

/// Grids fill the whole world, so a layout that follows the agents may give one node nearly all of them.
void make_room_for_grids(Launch& launch, const Model& model, double budget) {
  const Loads grids{{.box = model.domain.box(), .bytes = least_grid_bytes(model.world)}};
  if (grids[0].bytes > fullness_to_stop * budget) {
    launch.lack =
        "the grids and substances have too many voxels: " + memory_shortfall(grids[0].bytes, budget);
  } else if (grids[0].bytes > 0) {
    for (size_t node = 0; const Loads& parts : parts_by_node(launch.layout, grids)) {
      if (total(parts, &Load::bytes) <= static_cast<double>(launch.capacities[node++].memory_bytes)) continue;
      launch.layout = evenly_filled(model.domain, grids, launch.capacities);
      return;
    }
  }
}

void lay_out(Launch& launch, const Model& model, const RunDefinition& definition, const Ownership& old,
             const WorkerSet& worker_set) {
  const auto nodes = static_cast<uint32_t>(worker_set.nodes.size());
  double budget = 0, needed = 0;
  for (const Capacity& node : launch.capacities) budget += static_cast<double>(node.memory_bytes);
  if (old.layout().empty()) {
    launch.layout = unmeasured_layout(model, launch);
    make_room_for_grids(launch, model, budget);
    if (launch.source) needed = least_memory_bytes(model.world, *launch.source);
    if (needed <= budget) needed = 0;
  } else {
    Succession succession = inherit(old, worker_set, launch.capacities,
                                    launch.source ? bounds_of(*launch.source, everywhere) : everywhere);
    launch.layout = std::move(succession.layout);
    needed = static_cast<double>(succession.bytes_needed);
    // A run steps on up to fullness_to_stop. If a node then restarted, it would wait for machines for ever.
    const double held = std::accumulate(old.memory_bytes().begin(), old.memory_bytes().end(), 0.0);
    if (std::cmp_greater_equal(nodes, old.nodes_size()) && held <= fullness_to_stop * budget) needed = 0;
  }
  if (needed != 0) launch.lack = memory_shortfall(needed, budget);
  if (definition.balance_off()) launch.layout = equal_boxes(model.domain, nodes);
  if (definition.random_layout_every() != 0) {
    launch.layout = random_layout(model.domain, nodes, definition.seed() + launch.opening.step);
  }
}

/// Scales the loads in each old region to the bytes that its node measured.
Loads as_measured(const Loads& loads, const Ownership& old) {
  Loads scaled;
  for (int node = 0; const Loads& parts : parts_by_node(Layout::parse(view_of(old.layout())), loads)) {
    const double scale = static_cast<double>(old.memory_bytes(node++)) / (total(parts, &Load::bytes) + 1);
    for (const Load& part : parts) scaled.push_back({.box = part.box, .bytes = scale * part.bytes});
  }
  return scaled;
}

/// `measured` is of the map's step, or null. Sets the launch's lack, if there is any.
Layout layout_by_map(Launch& launch, const Model& model, Loads map, const Ownership* measured) {
  const double needed = total(map, &Load::bytes), budget = memory_of(launch.capacities);
  if (needed > budget) launch.lack = memory_shortfall(needed, budget);
  map.push_back({.box = model.domain.box(), .bytes = grid_memory_bytes(model.world)});
  return evenly_filled(model.domain, measured ? as_measured(map, *measured) : map, launch.capacities);
}

Capacity capacity_of(const Member& member) {
  return {.threads = std::max(1u, member.status().threads()),
          .memory_bytes = memory_budget(member.status().memory_limit_bytes())};
}

}  // namespace

WorkerSet worker_set_without(const Membership& membership, const RunDefinition& definition,
                             const std::function<bool(const std::string&)>& set_aside, bool with_draining) {
  WorkerSet worker_set;
  size_t staying = 0;
  Replicas replicas, others;
  std::set<std::string_view> machines;
  for (const auto& [name, member] : membership.members()) {
    const bool left_out = !member.counts(with_draining) || (set_aside && set_aside(name));
    (left_out ? others : replicas).emplace_back(member.as_replica()).leaving = left_out;
    if (left_out) continue;
    worker_set.nodes.push_back(&member);
    if (member.leaving) continue;
    ++staying;
    machines.insert(member.status().machine());
  }
  replicas.insert(replicas.end(), others.begin(), others.end());
  worker_set.replicas = std::make_shared<const Replicas>(std::move(replicas));
  worker_set.redundancy = redundancy_of(definition, staying);
  const size_t places = worker_set.redundancy.share_machines ? staying : machines.size();
  if (places < worker_set.redundancy.copies) {
    worker_set.lack = fmt::format("waiting for machines: a saved step must be on {}, and there {} {}",
                                  worker_set.redundancy.copies, places == 1 ? "is" : "are", places);
  } else if (membership.room().disks < worker_set.redundancy.disks()) {
    worker_set.lack = awaiting_disks;
  }
  return worker_set;
}

WorkerSet choose_worker_set(const Membership& membership, const RunDefinition& definition,
                            const std::function<bool(const std::string&)>& set_aside) {
  WorkerSet worker_set = worker_set_without(membership, definition, set_aside);
  return worker_set.lack.empty() || !set_aside ? worker_set : worker_set_without(membership, definition, {});
}

Source choose_source(ReplicaIndex& replica_index, const RunMetadata& run,
                     const StoredState* unannounced_checkpoint,
                     const std::function<bool(Manifest&)>& is_usable) {
  const auto can_be_had = [&](Manifest& state) {
    return replica_index.locate(state) && (!is_usable || is_usable(state));
  };
  Source source{.step = run.definition().first_step()};
  const auto consider = [&](const SaveId& state) {
    const ListingPtr listing = replica_index.listing(state);
    source.is_pending = replica_index.awaits_listing(state);
    if (!listing) return;
    if (!source.measured) source.measured = listing;
    if (Manifest manifest = listing->manifest; replica_index.is_whole(state) && can_be_had(manifest)) {
      source.step = state.step;
      source.manifest = std::move(manifest);
    }
  };
  std::vector<SaveId> saves = saves_of(run);
  if (run.has_previous_save() && !saves.empty()) saves.insert(saves.end() - 1, *previous_save_of(run));
  for (const SaveId& spare : spares_of(run)) {
    const auto listed = std::ranges::find(saves, spare.step, &SaveId::step);
    if (listed != saves.end()) saves.insert(listed, spare);
  }
  for (auto save = saves.rbegin(); save != saves.rend() && !source.manifest; ++save) {
    if (save != saves.rbegin() && !replica_index.is_complete()) return {.is_pending = true};
    if (save == saves.rbegin() || replica_index.is_whole(*save)) consider(*save);
    if (source.is_pending) return source;
  }
  if (source.manifest) source.last_saved = source.manifest->shards;
  if (unannounced_checkpoint && unannounced_checkpoint->manifest.id.step > source.step) {
    Manifest manifest = unannounced_checkpoint->manifest;
    if (can_be_had(manifest))
      return {manifest.id.step, std::move(manifest), true, std::move(source.last_saved)};
  }
  if (!run.has_imported() || source.manifest) return source;
  consider(*import_of(run));
  if (!source.manifest) source.lack = awaiting_import;
  return source;
}

Team team_of(const std::vector<std::string>& names, const Membership& membership,
             const RunDefinition& definition, const SpeedMemory& speeds) {
  Team team{.redundancy = redundancy_of(definition, names.size()), .speeds = speeds.recall(names)};
  const std::vector<double> reliable_speeds = team.speeds.reliable_speeds();
  Replicas replicas;
  for (size_t place = 0; place < names.size(); ++place) {
    const Member& member = *membership.find(names[place]);
    replicas.emplace_back(member.as_replica()).leaving = false;
    team.capacities.emplace_back(capacity_of(member)).speed = reliable_speeds[place];
  }
  const std::set<std::string_view> listed(names.begin(), names.end());
  for (const auto& [name, member] : membership.members()) {
    if (!listed.contains(name)) replicas.emplace_back(member.as_replica()).leaving = true;
  }
  team.replicas = std::make_shared<const Replicas>(std::move(replicas));
  return team;
}

Launch launch_on(const WorkerSet& worker_set, const RunMetadata& run, const Source& source,
                 const StoredState* unannounced_checkpoint, const SpeedMemory& speeds) {
  Launch launch;
  launch.replicas = worker_set.replicas;
  launch.redundancy = worker_set.redundancy;
  launch.source = source.manifest;
  launch.last_saved = source.last_saved;
  std::vector<std::string> names;
  for (const Member* member : worker_set.nodes) {
    names.push_back(member->name());
    if (member->leaving) launch.draining.insert(member->name());
    launch.capacities.push_back(capacity_of(*member));
    launch.send_plugin |= member->latest.loaded_run() != run.id();
  }
  launch.speeds = speeds.recall(names);
  for (size_t node = 0; const double speed : launch.speeds->reliable_speeds())
    launch.capacities[node++].speed = speed;
  launch.opening = {.step = source.step,
                    .announced_step = last_saved_step(run).value_or(run.definition().first_step()),
                    .nodes = static_cast<uint32_t>(worker_set.nodes.size())};
  if (launch.source) launch.opening.agents = launch.source->agents;
  if (source.is_unannounced_checkpoint) launch.opening.pages = unannounced_checkpoint->pages;
  return launch;
}

Launch prepare_launch(const Model& model, const RunMetadata& run, const WorkerSet& worker_set,
                      const Source& source, const StoredState* unannounced_checkpoint,
                      const SpeedMemory& speeds, const Shortages& shortages) {
  Launch launch = launch_on(worker_set, run, source, unannounced_checkpoint, speeds);
  const Ownership& old =
      source.is_unannounced_checkpoint ? unannounced_checkpoint->ownership : source.ownership();
  lay_out(launch, model, run.definition(), old, worker_set);
  if (!is_balanced(run.definition())) return launch;
  launch.pause_step = shortages.pause_after(source.step);
  if (!launch.lack.empty() || !shortages.wants_map(source.step)) return launch;
  const Loads* map = shortages.map_of(source.step);
  const bool is_measured = !old.layout().empty() && (source.is_unannounced_checkpoint ||
                                                     source.step == source.measured->manifest.id.step);
  if (map)
    launch.layout =
        layout_by_map(launch, model, *map, is_measured && shortages.trusts_measurements() ? &old : nullptr);
  if (map && launch.lack.empty() && shortages.wants_next_map(source.step) &&
      source.step < run.definition().steps()) {
    map = shortages.next_map();
    if (map) launch.next_layout = std::make_shared<const Layout>(layout_by_map(launch, model, *map, nullptr));
    launch.maps_next_state = map == nullptr;
  }
  launch.only_maps = map == nullptr;
  return launch;
}

double room_bytes_of(const Membership& membership, const std::function<bool(const Member&)>& counts) {
  double bytes = 0;
  for (const auto& [name, member] : membership.members()) {
    if (!member.leaving || (counts && counts(member)))
      bytes += static_cast<double>(capacity_of(member).memory_bytes);
  }
  return bytes;
}

bool is_balanced(const RunDefinition& definition) {
  return !definition.balance_off() && definition.random_layout_every() == 0;
}

std::string memory_shortfall(double needed_bytes, double budget_bytes) {
  return fmt::format(
      "the state needs room for {:.1f} MiB, and the nodes have room for {:.1f} MiB, so {:.2f} times their "
      "memory is needed",
      mebibytes(needed_bytes), mebibytes(budget_bytes), needed_bytes / budget_bytes);
}

}  // namespace halo

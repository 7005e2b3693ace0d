#include "grid/grid_set.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "grid/deposit_table.hpp"
#include "grid/patch.hpp"
#include "grid/solved.hpp"

namespace halo {
namespace {

/// Voxels of one of our patches that go to a peer, or come from one.
struct Transfer {
  uint32_t grid;
  size_t box;
  VoxelRange range;
};

/// Both ends list transfers by grid, then the holder's box, then the owner's, as the layout orders them.
struct Peer {
  std::vector<Transfer> outgoing, incoming;
  std::vector<std::vector<Extent>> extents;  ///< by grid, of its boxes that are near ours

  bool holds(const VoxelDeposit& deposit) const {
    return std::ranges::any_of(extents[deposit.grid],
                               [&](const Extent& extent) { return extent.find(deposit.voxel).has_value(); });
  }
};

/// Voxels that one of our boxes owns and another of ours holds.
struct LocalCopy {
  uint32_t grid;
  size_t owner, holder;
  Overlap overlap;
};

/// Cuts a range along z, and then y, until each part fits a parcel.
void split_for_parcels(const VoxelRange& range, std::vector<VoxelRange>& parts) {
  if (range.count() * sizeof(double) <= max_parcel_bytes * 3 / 4) {
    if (range.count() != 0) parts.push_back(range);
    return;
  }
  const size_t axis = range.high[2] - range.low[2] > 1 ? 2 : 1;
  VoxelRange lower = range, upper = range;
  lower.high[axis] = upper.low[axis] = (range.low[axis] + range.high[axis]) / 2;
  split_for_parcels(lower, parts);
  split_for_parcels(upper, parts);
}

}  // namespace

struct GridSet::Grids {
  ModelPtr model;
  std::vector<Box> boxes;
  std::vector<GridRule> rules;
  std::vector<std::vector<GridPatch>> patches;  ///< by grid, then box; none for a grid that is solved
  std::vector<LocalCopy> local_copies;
  std::map<NodeIndex, Peer> peers;
  DepositTable deposits;
  std::vector<VoxelDeposit> received;  ///< kept apart, so that none is ever passed on
  Bytes scratch;

  const GridPatch& patch_at(uint32_t grid, Vec3 position) const {
    size_t box = 0;
    while (box < boxes.size() && !boxes[box].contains(position)) ++box;
    HALO_CHECK(box < boxes.size());
    return patches[grid][box];
  }

  void plan_local_copies(uint32_t grid);
  void plan_transfers(Peer& peer, uint32_t grid) const;
  void meet_peers(const Layout& layout, NodeIndex self);
  void check_received(const VoxelDeposit& deposit) const;
  void complete_values(const auto& before_change);
};

void GridSet::Grids::plan_local_copies(uint32_t grid) {
  for (size_t holder = 0; holder < boxes.size(); ++holder) {
    for (size_t owner = 0; owner < boxes.size(); ++owner) {
      if (owner == holder) continue;
      for (const Overlap& overlap : patches[grid][holder].extent().held_of(patches[grid][owner].extent())) {
        local_copies.push_back({grid, owner, holder, overlap});
      }
    }
  }
}

void GridSet::Grids::plan_transfers(Peer& peer, uint32_t grid) const {
  for (const Extent& holder : peer.extents[grid]) {
    for (size_t box = 0; box < boxes.size(); ++box) {
      for (const Overlap& overlap : holder.held_of(patches[grid][box].extent())) {
        peer.outgoing.push_back({grid, box, overlap.owned});
      }
    }
  }
  for (size_t box = 0; box < boxes.size(); ++box) {
    for (const Extent& owner : peer.extents[grid]) {
      for (const Overlap& overlap : patches[grid][box].extent().held_of(owner)) {
        peer.incoming.push_back({grid, box, overlap.held});
      }
    }
  }
}

void GridSet::Grids::meet_peers(const Layout& layout, NodeIndex self) {
  std::set<const BoxTree::Branch*> near;  // in the order of the tree's array, as `boxes` is
  for (const Box& box : boxes) {
    layout.tree.for_each_near(model->domain, box, reach(model->world), [&](const BoxTree::Branch& leaf) {
      if (leaf.value != self) near.insert(&leaf);
    });
  }
  for (const BoxTree::Branch* leaf : near) {
    Peer& peer = peers[leaf->value];
    peer.extents.resize(rules.size());
    for (uint32_t grid = 0; grid < rules.size(); ++grid) {
      if (patches[grid].empty()) continue;
      peer.extents[grid].emplace_back(model->world, grid, rules[grid], leaf->box);
    }
  }
  for (auto& [index, peer] : peers) {
    for (uint32_t grid = 0; grid < rules.size(); ++grid) plan_transfers(peer, grid);
  }
}

void GridSet::Grids::check_received(const VoxelDeposit& deposit) const {
  if (deposit.grid >= rules.size() || !contains({{}, rules[deposit.grid].voxels}, deposit.voxel) ||
      !std::isfinite(deposit.amount) || !std::isfinite(deposit.uptake)) {
    throw Corrupt("a frame holds a deposit that no agent could have made");
  }
}

GridSet::GridSet(ModelPtr model, const Layout& layout, NodeIndex self) : grids_(std::make_unique<Grids>()) {
  Grids& all = *grids_;
  all.model = std::move(model);
  const World& world = all.model->world;
  if (world.grids.empty()) return;
  all.boxes = layout.region(self);
  for (uint32_t grid = 0; grid < world.grids.size(); ++grid) {
    const GridRule& rule = all.rules.emplace_back(grid_rule(world, grid));
    std::vector<GridPatch>& patches = all.patches.emplace_back();
    if (is_solved(world, grid)) continue;
    for (const Box& box : all.boxes)
      patches.emplace_back(world.grids[grid], rule, Extent(world, grid, rule, box));
    all.plan_local_copies(grid);
  }
  all.meet_peers(layout, self);
}

GridSet::~GridSet() = default;

double GridSet::reach(const World& world) {
  double reach = 0;
  for (uint32_t grid = 0; grid < world.grids.size(); ++grid) {
    if (is_solved(world, grid)) continue;
    const GridRule rule = grid_rule(world, grid);
    // A box holds voxels that end up to 2 beyond it for its agents, and sub_steps + 1/2 for the stencil.
    const double voxels = std::max(2.0, rule.sub_steps + 0.5);
    reach = std::max(reach, voxels * std::max({rule.spacing.x, rule.spacing.y, rule.spacing.z}));
  }
  return reach;
}

void GridSet::generate() {
  for (uint32_t grid = 0; grid < grids_->rules.size(); ++grid) {
    const GridSettings& settings = grids_->model->world.grids[grid];
    for (GridPatch& patch : grids_->patches[grid]) {
      for_each_voxel(patch.extent().owned, [&](Voxel voxel) {
        patch.newest(voxel) = initial_value(settings, grids_->rules[grid], voxel);
      });
    }
  }
}

void GridSet::load(const GridPart& part) {
  const Voxel low = part.range.low;
  const ptrdiff_t row = part.range.high[0] - low[0];
  const ptrdiff_t plane = row * (part.range.high[1] - low[1]);
  for (GridPatch& patch : grids_->patches[part.grid]) {
    for_each_row(intersection(part.range, patch.extent().owned), [&](Voxel first, size_t width) {
      const ptrdiff_t at = (first[0] - low[0]) + (first[1] - low[1]) * row + (first[2] - low[2]) * plane;
      std::copy_n(part.values + at, width, &patch.newest(first));
    });
  }
}

std::vector<Bytes> GridSet::parcels() const {
  const World& world = grids_->model->world;
  std::vector<Bytes> parcels;
  for (uint32_t grid = 0; grid < grids_->rules.size(); ++grid) {
    for (size_t box = 0; box < grids_->patches[grid].size(); ++box) {
      const GridPatch& patch = grids_->patches[grid][box];
      std::vector<VoxelRange> parts;
      split_for_parcels(patch.extent().owned, parts);
      for (const VoxelRange& range : parts) {
        Bytes values;
        patch.write(range, values);
        parcels.push_back(
            pack(world, {.box = grids_->boxes[box],
                         .kinds = std::vector<AgentColumns>(world.kinds.size()),
                         .grids = {{grid, range, reinterpret_cast<const double*>(values.data())}}}));
      }
    }
  }
  return parcels;
}

uint64_t GridSet::memory_bytes() const {
  uint64_t bytes = 0;
  for (const std::vector<GridPatch>& patches : grids_->patches) {
    for (const GridPatch& patch : patches) bytes += patch.memory_bytes();
  }
  return bytes;
}

double GridSet::concentration(uint32_t grid, const Vec3& position) const {
  return grids_->patch_at(grid, position).concentration(position);
}

Vec3 GridSet::gradient(uint32_t grid, const Vec3& position) const {
  return grids_->patch_at(grid, position).gradient(position);
}

void GridSet::diffuse(Workers& workers) {
  for (std::vector<GridPatch>& patches : grids_->patches) {
    for (GridPatch& patch : patches) patch.diffuse(workers, detail::widest_simd());
  }
}

void GridSet::change(const Moment& moment) {
  const World& world = grids_->model->world;
  for (const detail::GridChange& change : world.grid_changes) {
    if (!moment.fires(change.trigger)) continue;
    for (GridPatch& patch : grids_->patches[change.grid]) {
      for_each_voxel(intersection(voxels_changed(world, change), patch.extent().owned), [&](Voxel voxel) {
        double& value = patch.newest(voxel);
        value = changed_value(world, change, moment.step, value, grids_->rules[change.grid].centre(voxel));
      });
    }
  }
}

void GridSet::note(const Deposit& deposit, DepositTable& table) const {
  check_deposit(deposit.amount, deposit.uptake);
  const Spot spot(grids_->rules[deposit.grid], deposit.position);
  const bool shared = !grids_->peers.empty() &&
                      !contains(grids_->patch_at(deposit.grid, deposit.position).extent().core, spot.voxel);
  table.add(deposit.grid, spot.voxel, deposit.amount, deposit.uptake, shared);
}

void GridSet::deposit(DepositTable& table) { grids_->deposits.take_all(table); }

void GridSet::write_for(NodeIndex peer, Bytes& out) const {
  const auto found = grids_->peers.find(peer);
  if (found == grids_->peers.end()) return;
  for (const Transfer& transfer : found->second.outgoing) {
    grids_->patches[transfer.grid][transfer.box].write(transfer.range, out);
  }
  grids_->deposits.for_each_shared([&](const VoxelDeposit& deposit) {
    if (found->second.holds(deposit)) put(out, deposit);
  });
}

void GridSet::read_from(NodeIndex peer, ByteView bytes) {
  Reader in(bytes);
  if (const auto found = grids_->peers.find(peer); found != grids_->peers.end()) {
    for (const Transfer& transfer : found->second.incoming) {
      const ByteView values = in.take(transfer.range.count(), sizeof(double));
      grids_->patches[transfer.grid][transfer.box].read(transfer.range, values.data());
    }
  }
  while (in.left() != 0) {
    const auto deposit = in.get<VoxelDeposit>();
    grids_->check_received(deposit);
    grids_->received.push_back(deposit);
  }
}

/// Calls before_change(value, deposit) for each voxel that a deposit changes.
void GridSet::Grids::complete_values(const auto& before_change) {
  for (const LocalCopy& copy : local_copies) {
    scratch.clear();
    patches[copy.grid][copy.owner].write(copy.overlap.owned, scratch);
    patches[copy.grid][copy.holder].read(copy.overlap.held, scratch.data());
  }
  for (size_t i = 0; i < deposits.size(); ++i) {
    const VoxelDeposit total = deposits.total(i);
    for (GridPatch& patch : patches[total.grid]) {
      if (const std::optional<Voxel> voxel = patch.extent().find(total.voxel)) {
        double& value = patch.newest(*voxel);
        before_change(value, total);
        value = (value + total.amount) / (1 + total.uptake);
      }
    }
  }
  for (std::vector<GridPatch>& some : patches) {
    for (GridPatch& patch : some) patch.publish();
  }
}

void GridSet::preview(const std::function<void()>& read) {
  std::vector<std::pair<double*, double>> originals;
  grids_->complete_values([&](double& value, const VoxelDeposit&) { originals.emplace_back(&value, value); });
  read();
  for (const auto& [value, original] : originals) *value = original;
}

void GridSet::finish_step(Observations* observations) {
  Grids& all = *grids_;
  // Every holder of a voxel has all of its deposits, and so comes to the same value as its owner.
  for (const VoxelDeposit& deposit : all.received) all.deposits.add(deposit, false);
  all.complete_values([&](double, const VoxelDeposit& total) {
    if (observations != nullptr && total.uptake > 0) observations->record_uptake(total.grid, total.uptake);
  });
  all.received.clear();
  all.deposits.clear();
}

}  // namespace halo

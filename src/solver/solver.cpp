// Setting up, loading and handing over. A step is in solver_step.cpp.
#include "solver/solver.hpp"

#include <cmath>

#include "grid/solved.hpp"

namespace halo {
namespace {

/// A meter is read where its agent was before its last move, which another model may have made.
Voxel margins_for_meters(const Model& model, const GridRule& rule, double meter_reach) {
  const double reach = std::max(model.domain.longest_move(), meter_reach) + model.domain.slack();
  Voxel margins{};
  for (size_t axis = 0; axis < 3; ++axis) {
    if (rule.spacing[axis] == 0) continue;
    const double moved = std::ceil(reach / rule.spacing[axis]);
    margins[axis] =
        Partition::agent_margin + static_cast<int32_t>(std::min<double>(moved, rule.voxels[axis]));
  }
  return margins;
}

GridShape shape_of(const Model& model, uint32_t grid, const SubstanceRule* substance, double meter_reach) {
  GridShape shape{grid, grid_rule(model.world, grid)};
  shape.mesh = Mesh(shape.rule, shape.rule.voxels);
  if (substance == nullptr) {
    for (size_t axis = 0; axis < 3; ++axis)
      shape.faces[axis].fill({shape.rule.walls[axis], shape.rule.wall_value});
    shape.margin = shape.deposit_margin =
        std::clamp(shape.rule.sub_steps, Partition::agent_margin + 1, ExplicitGrid::widest_margin);
    return shape;
  }
  shape.faces = substance->faces;
  shape.margin = ImplicitGrid::margin;
  if (substance->handle.mean == grid)
    shape.meter_margins = margins_for_meters(model, shape.rule, meter_reach);
  shape.deposit_margin = Multigrid::margin;
  return shape;
}

/// What is held by the nodes whose tiles have changed. The others keep what they have.
Tiling new_holders(const Partition& last, const Partition& next) {
  std::map<NodeIndex, std::array<std::vector<VoxelRange>, 2>> tiles;
  for (const Tile& tile : last.tiles) tiles[tile.node][0].push_back(tile.range);
  for (const Tile& tile : next.tiles) tiles[tile.node][1].push_back(tile.range);
  Tiling holders = next.held;
  std::erase_if(holders, [&](const Tile& tile) { return tiles[tile.node][0] == tiles[tile.node][1]; });
  return holders;
}

}  // namespace

Solver::Solver(ModelPtr model, const Layout& layout, NodeIndex self, Processors processors,
               SolverTuning tuning)
    : world_(model->world),
      processors_(processors),
      tuning_(tuning),
      mail_(self, tuning.header_bytes),
      loaded_(world_.grids.size()),
      workspaces_(world_.grids.size()) {
  next_.model_ = std::move(model);
  next_.substances_ = std::make_shared<const std::vector<SubstanceRule>>(substance_rules(world_));
  next_.grids_.resize(world_.grids.size());
  for (const SubstanceRule& rule : *next_.substances_) {
    next_.grids_[rule.handle.index].substance = &rule;
    if (rule.settings->metered) next_.grids_[rule.handle.mean] = {.substance = &rule, .means = true};
  }
  for (uint32_t grid = 0; grid < world_.grids.size(); ++grid) {
    if (!is_solved(world_, grid)) continue;
    Values::Entry& entry = next_.grids_[grid];
    shapes_.push_back(shape_of(*next_.model_, grid, entry.substance, tuning.meter_reach));
    entry.partition =
        std::make_shared<const Partition>(shapes_.back(), aligned_tiling(world_, grid, layout), self);
    entry.arrays = workspaces_[grid].next = entry.partition->new_arrays();
    loaded_[grid] = exact_tiling(world_, grid, layout);
  }
  values_ = std::make_shared<const Values>(next_);
}

void Solver::generate() {
  const Processors plain{processors_.workers, Simd::scalar};
  for (const GridShape& shape : shapes_) {
    const Values::Entry& entry = next_.grids_[shape.grid];
    if (entry.means) continue;
    const std::vector<VoxelRange> ranges = ranges_of(loaded_[shape.grid], mail_.self());
    for (size_t tile = 0; tile < ranges.size(); ++tile) {
      plain.for_each_row(ranges[tile], [&](Voxel voxel, size_t width) {
        double* values = (*workspaces_[shape.grid].next)[tile].at(voxel);
        for (size_t i = 0; i < width; ++i, ++voxel[0]) {
          values[i] = entry.substance != nullptr ? entry.substance->initial(voxel)
                                                 : initial_value(world_.grids[shape.grid], shape.rule, voxel);
        }
      });
    }
  }
}

void Solver::load(const GridPart& part) {
  const Voxel low = part.range.low;
  const ptrdiff_t row = part.range.high[0] - low[0], plane = row * (part.range.high[1] - low[1]);
  if (!next_.has(part.grid)) return;
  const Partition& partition = *next_.grids_[part.grid].partition;
  const std::vector<VoxelRange> ranges =
      ranges_of(loads_margins_ ? partition.held : loaded_[part.grid], mail_.self());
  for (size_t tile = 0; tile < ranges.size(); ++tile) {
    partition.shape.mesh.for_each_image(part.range, ranges[tile], [&](const VoxelRange& image, Voxel shift) {
      for_each_row(image, [&](Voxel first, size_t width) {
        const auto along = [&](size_t axis) { return first[axis] - shift[axis] - low[axis]; };
        std::copy_n(part.values + along(0) + along(1) * row + along(2) * plane, width,
                    (*workspaces_[part.grid].next)[tile].at(first));
      });
    });
  }
}

double Solver::margin_reach() const {
  double reach = 0;
  for (const GridShape& shape : shapes_) {
    for (size_t axis = 0; axis < 3; ++axis) {
      const int32_t voxels = std::max(shape.margin, shape.meter_margins[axis]) + Partition::agent_margin;
      reach = std::max(reach, voxels * shape.rule.spacing[axis]);
    }
  }
  return reach;
}

/// A multigrid sends the equations of its coarse levels only once, and keeps their tiles while cuts move a
/// little.
void Solver::forget_earlier_messages() {
  for (Workspace& workspace : workspaces_) workspace.implicit_grid.reset();
}

Solver::Round Solver::introduce(uint64_t state) { return start(state, fill_margins()); }

Task Solver::fill_margins() {
  std::vector<Transfer> transfers;
  for (const GridShape& shape : shapes_) {
    const Tiling owners = std::exchange(loaded_[shape.grid], {});
    transfers.emplace_back(shape.mesh, loads_margins_ ? Tiling() : owners,
                           next_.grids_[shape.grid].partition->held, mail_.self(), true);
    transfers.back().send(mail_, *workspaces_[shape.grid].next);
  }
  co_yield next_round;
  for (size_t i = 0; i < shapes_.size(); ++i) {
    const std::shared_ptr<TileArrays> arrays = std::move(workspaces_[shapes_[i].grid].next);
    transfers[i].receive(mail_, *arrays);
    next_.grids_[shapes_[i].grid].partition->fill_beyond_walls(*arrays, processors_.workers);
    map_barriers(next_.grids_[shapes_[i].grid]);
  }
}

void Solver::map_barriers(Values::Entry& entry) const {
  if (entry.substance == nullptr || entry.means || !entry.substance->settings->relative_diffusion) return;
  const Mesh& mesh = entry.partition->shape.mesh;
  TileArrays arrays = arrays_for(mesh, entry.partition->held, mail_.self());
  for (VoxelArray& array : arrays) {
    Processors{processors_.workers, Simd::scalar}.for_each_slab(
        array.range(), [&](const VoxelRange& slab, size_t) {
          for_each_voxel(slab, [&](Voxel at) {
            *array.at(at) = entry.substance->relative_diffusion_to_read(mesh.wrap(at));
          });
        });
  }
  entry.relative = std::make_shared<const TileArrays>(std::move(arrays));
}

bool Solver::acts_in(const Moment& moment, const Layout& before, const Layout& after) const {
  const auto moves = [&](const GridShape& shape) {
    return aligned_tiling(world_, shape.grid, before) != aligned_tiling(world_, shape.grid, after);
  };
  return changes_values(moment) || (&before != &after && std::ranges::any_of(shapes_, moves));
}

Solver::Round Solver::begin(const Moment& moment, const Layout& before, const Layout& after,
                            StripedDeposits& deposits) {
  return start(moment.step + 1, step(moment, before, after, deposits));
}

Task Solver::hand_over(const Layout& after) {
  std::vector<std::pair<uint32_t, Transfer>> transfers;
  for (const GridShape& shape : shapes_) {
    Values::Entry& entry = next_.grids_[shape.grid];
    const std::shared_ptr<const Partition> last = entry.partition;
    Tiling tiles = aligned_tiling(world_, shape.grid, after);
    if (tiles == last->tiles) continue;
    entry.partition = std::make_shared<const Partition>(shape, std::move(tiles), mail_.self(), last.get());
    Transfer transfer(shape.mesh, last->tiles, new_holders(*last, *entry.partition), mail_.self(), false);
    transfer.send(mail_, *entry.arrays);
    if (entry.partition->own == last->own) continue;
    workspaces_[shape.grid] = {};
    transfers.emplace_back(shape.grid, std::move(transfer));
  }
  co_yield next_round;
  for (const auto& [grid, transfer] : transfers) {
    Values::Entry& entry = next_.grids_[grid];
    const std::shared_ptr<TileArrays> arrays = entry.partition->new_arrays();
    transfer.receive(mail_, *arrays);
    entry.partition->fill_beyond_walls(*arrays, processors_.workers);
    entry.arrays = arrays;
    map_barriers(entry);
  }
}

Solver::Round Solver::start(uint64_t step, Task task) {
  mail_.stamp_with(step);
  task_ = std::move(task);
  return proceed();
}

Solver::Round Solver::resume(std::map<NodeIndex, Bytes> received) {
  mail_.deliver(std::move(received));
  return proceed();
}

Solver::Round Solver::proceed() {
  for (;; mail_.deliver({})) {
    const bool more = task_.run();
    Round round{mail_.take_outgoing(), mail_.awaited(), !more};
    if (round.last) values_ = std::make_shared<const Values>(next_);
    if (round.last || !round.send.empty() || !round.await.empty()) return round;
  }
}

uint64_t Solver::memory_bytes() const {
  uint64_t bytes = 0;
  for (const GridShape& shape : shapes_) {
    const Values::Entry& entry = next_.grids_[shape.grid];
    const Workspace& workspace = workspaces_[shape.grid];
    bytes += memory_bytes_of(*entry.arrays) + entry.partition->spare_bytes();
    if (entry.relative) bytes += memory_bytes_of(*entry.relative);
    if (workspace.explicit_grid) bytes += workspace.explicit_grid->memory_bytes();
    if (workspace.implicit_grid) bytes += workspace.implicit_grid->memory_bytes();
  }
  return bytes;
}

}  // namespace halo

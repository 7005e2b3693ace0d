#include "solver/explicit_grid.hpp"

#include "grid/explicit_step.hpp"
#include "solver/sub_steps.hpp"

namespace halo {
namespace {

/// Where no margin limits them. It only bounds the list of tasks.
constexpr int32_t most_sub_steps_in_a_round = 1024;

}  // namespace

ExplicitGrid::ExplicitGrid(const GridSettings& settings, std::shared_ptr<const Partition> partition,
                           Processors processors)
    : partition_(std::move(partition)), processors_(processors) {
  if (!settings.source) return;
  const GridShape& shape = partition_->shape;
  sources_ = arrays_for(shape.mesh, partition_->held, partition_->self);
  for (VoxelArray& sources : sources_) {
    for_each_voxel(sources.range(), [&](Voxel voxel) {
      *sources.at(voxel) = source_value(settings, shape.rule, shape.mesh.wrap(voxel));
    });
  }
}

Task ExplicitGrid::diffuse(Mail& mail, const TileArrays& start, const StripedDeposits& deposits,
                           std::shared_ptr<TileArrays>& result) {
  co_yield next_round;  // for the deposits
  const GridShape& shape = partition_->shape;
  for (size_t tile = 0; tile < start.size(); ++tile) {
    if (tile == deposits_.size()) deposits_.emplace_back(start[tile].range());
    deposits_[tile].set(shape.mesh, shape.grid, deposits, shape.rule.share, processors_.workers);
  }
  std::shared_ptr<TileArrays> spare = partition_->new_arrays();
  result = partition_->new_arrays();
  // Every node must count the same rounds, so only a grid that is one tile can go without.
  const bool has_margins = partition_->tiles.size() > 1 || start[0].range() != partition_->own[0];
  const int32_t in_a_round = has_margins ? shape.margin : most_sub_steps_in_a_round;
  const TileArrays* from = &start;
  for (int32_t left = shape.rule.sub_steps; left > 0; left -= in_a_round) {
    if (from != &start && has_margins) partition_->fill_beyond_walls(*result, processors_.workers);
    const int32_t count = std::min(left, in_a_round);
    for (size_t tile = 0; tile < start.size(); ++tile) {
      take({shape,
            partition_->own[tile],
            count,
            (*from)[tile],
            {&(*spare)[tile], &(*result)[tile]},
            sources_.empty() ? nullptr : &sources_[tile],
            deposits_[tile],
            left - 1},
           processors_);
    }
    if (count % 2 == 1) result.swap(spare);
    from = result.get();
    partition_->margins.send(mail, *result);
    co_yield next_round;
    partition_->margins.receive(mail, *result);
  }
}

void ExplicitGrid::finish(const StripedDeposits& deposits, TileArrays& result) const {
  const GridShape& shape = partition_->shape;
  const double share = shape.rule.share;
  deposits.for_each_total(shape.grid, processors_.workers, [&](const VoxelDeposit& total, size_t /*stripe*/) {
    for (VoxelArray& array : result) {
      shape.mesh.for_each_copy(total.voxel, array.range(), [&](Voxel voxel) {
        *array.at(voxel) = with_deposits(*array.at(voxel), total.amount * share, total.uptake * share);
      });
    }
  });
}

uint64_t ExplicitGrid::memory_bytes() const {
  uint64_t bytes = memory_bytes_of(sources_);
  for (const DepositRows& rows : deposits_) bytes += rows.memory_bytes();
  return bytes;
}

}  // namespace halo

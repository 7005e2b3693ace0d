#include "solver/explicit_grid.hpp"

#include <cmath>

namespace halo {
namespace {

template <bool has_source>
void step_row(const GridRule& rule, const VoxelArray& from, Voxel first, size_t width,
              const double* __restrict source, double* __restrict to) {
  const double* __restrict values = from.at(first);
  const ptrdiff_t row = from.stride(1), plane = from.stride(2);
  const Vec3 coupling = rule.coupling;
  const double kept = rule.kept;
  for (size_t i = 0; i < width; ++i) {
    const double* at = values + i;
    const double twice = 2 * at[0];
    const double x = coupling.x * ((at[-1] + at[1]) - twice);
    const double y = coupling.y * ((at[-row] + at[row]) - twice);
    const double z = coupling.z * ((at[-plane] + at[plane]) - twice);
    double value = kept * at[0] + ((x + y) + z);
    if constexpr (has_source) value += source[i];
    to[i] = std::abs(value) < GridRule::negligible ? 0 : value;
  }
}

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

Task ExplicitGrid::diffuse(Mail& mail, const TileArrays& start, std::shared_ptr<TileArrays>& result) const {
  const GridShape& shape = partition_->shape;
  std::shared_ptr<TileArrays> next = partition_->new_arrays();
  result = partition_->new_arrays();
  const TileArrays* from = &start;
  for (int left = shape.rule.sub_steps; left > 0;) {
    for (int32_t margin = std::min(left, shape.margin) - 1; margin >= 0; --margin, --left) {
      if (from != &start) partition_->fill_beyond_walls(*result);
      sub_step(margin, *from, *next);
      result.swap(next);
      from = result.get();
    }
    partition_->margins.send(mail, *result);
    co_yield next_round;
    partition_->margins.receive(mail, *result);
  }
}

void ExplicitGrid::sub_step(int32_t margin, const TileArrays& from, TileArrays& to) const {
  const GridShape& shape = partition_->shape;
  for (size_t tile = 0; tile < from.size(); ++tile) {
    const VoxelRange range = shape.mesh.widened(partition_->own[tile], margin);
    processors_.for_each_row(range, [&](Voxel first, size_t width) {
      if (sources_.empty()) {
        step_row<false>(shape.rule, from[tile], first, width, nullptr, to[tile].at(first));
      } else {
        step_row<true>(shape.rule, from[tile], first, width, sources_[tile].at(first), to[tile].at(first));
      }
    });
  }
}

}  // namespace halo

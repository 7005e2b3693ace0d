#include "solver/equations.hpp"

#include <cmath>

namespace halo {
namespace {

constexpr size_t column_count = size_t{Totals::sum_count} + Totals::maximum_count;

/// Calls visit(voxel) on all threads. It is for calls to the model, which vector code cannot help.
void for_each_voxel(const Processors& processors, const VoxelRange& range, const auto& visit) {
  const Processors plain{processors.workers, Simd::scalar};
  plain.for_each_slab(range, [&](const VoxelRange& slab, size_t) { halo::for_each_voxel(slab, visit); });
}

/// `columns` has `width` sums and maxima of each kind, and is left as zeros.
void add_bricks(std::vector<double>& columns, size_t width, Totals& totals) {
  for (size_t sum = 0; sum < Totals::sum_count; ++sum) {
    for (const double* at = &columns[sum * width]; at != &columns[(sum + 1) * width];
         at += SubstanceRule::brick) {
      const double brick = ((at[0] + at[1]) + at[2]) + at[3];
      if (brick != 0) totals.sums[sum].add(brick);
    }
  }
  std::fill_n(columns.begin(), Totals::sum_count * width, 0.0);
}

}  // namespace

/// The terms of the equations along a row.
template <bool varying>
struct Equations::Row {
  Row(const Equations& all, size_t tile, Voxel first, const TileArrays& starts)
      : stencil(all.multigrid_.finest_constants(tile), all.multigrid_.finest(), tile, first),
        storage(all.rule_.storage),
        least_loss(all.rule_.storage + all.rule_.settings->decay),
        start(starts[tile].at(first)),
        production(all.rates_[tile].amounts(first)),
        clearance(all.rates_[tile].uptakes(first)),
        zeros(all.rates_[tile].zeros()),
        residual(all.multigrid_.finest().residual[tile].at(first)) {
    const auto row_of = [&](const TileArrays& arrays) {
      return arrays.empty() ? zeros : arrays[tile].at(first);
    };
    source = row_of(all.source_);
    to_fixed = row_of(all.to_fixed_);
    fixed = row_of(all.fixed_);
    reacted = row_of(all.reacted_);
  }

  auto loss(auto at) const {
    if constexpr (!varying) return least_loss + at(clearance);
    return where(at(fixed) >= 0, 0, (least_loss + at(to_fixed)) + at(clearance));
  }
  auto gain(auto at) const {
    const auto free =
        (((storage * at(start) + at(reacted)) + at(source)) + at(production)) + stencil.gain_from_walls(at);
    return varying ? where(at(fixed) >= 0, 0, free) : free;
  }
  /// 1 / what the voxel would hold without its own sinks, or 0 if it has no equation.
  auto faintness(auto at, const auto& value) const {
    const auto diffusive = stencil.diffusive_loss(at), diagonal = loss(at) + diffusive;
    return where(diagonal > 0, ((least_loss + diffusive) / diagonal) / magnitude(value), 0);
  }

  RowStencil<varying> stencil;
  double storage, least_loss;
  const double *start, *production, *clearance, *zeros, *residual, *source, *to_fixed, *fixed, *reacted;
};

/// A face to a fixed voxel stays shut, and becomes a source and a rate of loss.
void Equations::open_faces(size_t tile, Voxel voxel, const auto& relative_at) {
  if (*fixed_[tile].at(voxel) >= 0) return;
  for (size_t face = 0; face < 6; ++face) {
    const size_t axis = face / 2;
    const double link = multigrid_.finest_constants(tile).cell(axis, voxel[axis]).link[face % 2];
    Voxel next = voxel;
    if (link != 0) next[axis] += face % 2 == 0 ? -1 : 1;
    const double own = relative_at(voxel), other = relative_at(next), fixed = *fixed_[tile].at(next);
    const double openness = own == other ? own : 2 * (own * other) / (own + other);
    if (fixed >= 0) {
      *to_fixed_[tile].at(voxel) += link * openness;
      *source_[tile].at(voxel) += (link * openness) * fixed;
    } else {
      *multigrid_.finest().openness[face][tile].at(voxel) = openness;
    }
  }
}

Equations::Equations(const SubstanceRule& rule, const Partition& partition, Multigrid& multigrid,
                     Processors processors)
    : rule_(rule),
      mesh_(partition.shape.mesh),
      tiles_(partition.own),
      multigrid_(multigrid),
      processors_(processors) {
  const Mesh& mesh = partition.shape.mesh;
  for (size_t tile = 0; tile < partition.own.size(); ++tile) {
    const VoxelRange range = mesh.widened(partition.own[tile], Multigrid::margin);
    const VoxelRange held = mesh.around(partition.own[tile], partition.shape.margin);
    const auto fill = [&](VoxelArray& array, const auto& value) {
      for_each_voxel(processors, array.range(), [&](Voxel at) { *array.at(at) = value(mesh.wrap(at)); });
    };
    rates_.emplace_back(range);
    if (!rule.yields.empty()) reacted_.emplace_back(mesh, range);
    if (rule.settings->source || rule.varying)
      fill(source_.emplace_back(mesh, range), [&](Voxel at) { return rule.source(at); });
    if (!rule.varying) continue;

    fill(fixed_.emplace_back(mesh, held), [&](Voxel at) { return rule.fixed(at).value_or(-1); });
    VoxelArray relative(mesh, mesh.widened(range, 1));
    fill(relative, [&](Voxel at) { return rule.relative_diffusion(at); });
    halo::for_each_voxel(partition.own[tile], [&](Voxel at) { has_wall_ |= *relative.at(at) == 0; });
    to_fixed_.emplace_back(mesh, range);
    for_each_voxel(processors, range,
                   [&](Voxel at) { open_faces(tile, at, [&](Voxel of) { return *relative.at(of); }); });
  }
}

uint64_t Equations::hold(const Holding& holding) {
  uint64_t count = 0;
  const auto relative_at = [&](Voxel at) { return rule_.relative_diffusion(mesh_.wrap(at)); };
  for (size_t tile = 0; tile < tiles_.size(); ++tile) {
    VoxelArray& fixed = fixed_[tile];
    for_each_voxel(processors_, fixed.range(), [&](Voxel at) {
      if (*fixed.at(at) >= 0) *fixed.at(at) = rule_.held(mesh_.wrap(at), holding);
    });
    for_each_voxel(processors_, to_fixed_[tile].range(), [&](Voxel at) {
      if (std::exchange(*to_fixed_[tile].at(at), 0) == 0) return;
      *source_[tile].at(at) = rule_.source(mesh_.wrap(at));
      open_faces(tile, at, relative_at);
    });
    halo::for_each_voxel(tiles_[tile], [&](Voxel at) { count += *fixed.at(at) >= 0 ? 1 : 0; });
  }
  return count;
}

void Equations::set_rates(const StripedDeposits& deposits) {
  multigrid_.loss_has_changed();
  for (DepositRows& rates : rates_)
    rates.set(mesh_, rule_.handle.index, deposits, rule_.per_volume, processors_.workers);
}

Equations::Overdraft Equations::react(const World& world, uint64_t state,
                                      const std::vector<SharedArrays>& seen, const TileArrays& start) {
  std::vector<Overdraft> by_thread(processors_.workers.threads());
  for (size_t tile = 0; tile < reacted_.size(); ++tile) {
    const auto row_of = [&](Substance substance, Voxel first) {
      return (*seen[substance.index])[tile].at(first);
    };
    processors_.for_each_slab(reacted_[tile].range(), [&](const VoxelRange& slab, size_t thread) {
      std::vector<double> speeds, reactants;
      for_each_row(slab, [&](Voxel first, size_t width) {
        double* const net = reacted_[tile].at(first);
        std::fill_n(net, width, 0.0);
        for (const SubstanceRule::Yield yield : rule_.yields) {
          const Reaction& reaction = world.reactions[yield.reaction];
          speeds.assign(width, reaction.rate);
          for (const Substance& reactant : reaction.reactants) {
            const double* row = row_of(reactant, first);
            for (size_t i = 0; i < width; ++i) speeds[i] *= row[i];
          }
          for (size_t i = 0; reaction.law && i < width; ++i) {
            reactants.clear();
            for (const Substance& reactant : reaction.reactants)
              reactants.push_back(row_of(reactant, first)[i]);
            const Voxel voxel{first[0] + static_cast<int32_t>(i), first[1], first[2]};
            speeds[i] = rule_.law(reaction, reactants, state, mesh_.wrap(voxel));
          }
          for (size_t i = 0; i < width; ++i) net[i] += yield.units * speeds[i];
        }
        const double* held = start[tile].at(first);
        for (size_t i = 0; i < width; ++i, ++first[0]) {
          const double amount = rule_.overdraft(held[i], net[i]);
          if (!(amount > 0) || (rule_.varying && *fixed_[tile].at(first) >= 0)) continue;
          if (amount > by_thread[thread].amount)
            by_thread[thread] = {amount, mesh_.wrap(first), held[i], -net[i]};
          net[i] = -(rule_.storage * held[i]);
        }
      });
    });
  }
  return std::ranges::max(by_thread, {}, &Overdraft::amount);
}

void Equations::set_residual(const TileArrays& start, const TileArrays& values, const TileArrays* right) {
  LevelArrays& finest = multigrid_.finest();
  for (size_t tile = 0; tile < rates_.size(); ++tile) {
    with_constant(rule_.varying, [&](auto varying) {
      processors_.for_each_row(rates_[tile].range(), [&](Voxel first, size_t width) {
        const Row<varying()> row(*this, tile, first, start);
        const RowAndNeighbours rows = RowAndNeighbours::in(values[tile], first);
        double *const loss = finest.loss[tile].at(first), *const residual = finest.residual[tile].at(first);
        const double* const given = right != nullptr ? (*right)[tile].at(first) : nullptr;
        along_row(width, [&](auto at) {
          const auto own_loss = row.loss(at);
          at.set(residual,
                 (given != nullptr ? at(given) : row.gain(at)) - row.stencil.apply(at, own_loss, rows));
          at.set(loss, own_loss);
        });
      });
    });
  }
}

void Equations::move_residual(const TileArrays& start, double length, const TileArrays& direction) {
  for (size_t tile = 0; tile < rates_.size(); ++tile) {
    with_constant(rule_.varying, [&](auto varying) {
      processors_.for_each_row(rates_[tile].range(), [&, length](Voxel first, size_t width) {
        const Row<varying()> row(*this, tile, first, start);
        const RowAndNeighbours rows = RowAndNeighbours::in(direction[tile], first);
        double* const residual = multigrid_.finest().residual[tile].at(first);
        along_row(width, [&](auto at) {
          at.set(residual, at(residual) - length * row.stencil.apply(at, row.loss(at), rows));
        });
      });
    });
  }
}

template <bool varying>
void Equations::measure_row(const Row<varying>& row, size_t width, const double* values,
                            const RowAndNeighbours& correction, const double* direction, Scales scales,
                            double* columns) const {
  const size_t stride = round_up(width, SubstanceRule::brick);
  double* const maxima = columns + Totals::sum_count * stride;
  const auto add = [&](size_t sum, auto at, const auto& term) {
    at.set(columns + sum * stride, at(columns + sum * stride) + term);
  };
  const auto raise = [&](size_t maximum, auto at, const auto& value) {
    double* const most = maxima + maximum * stride;
    at.set(most, where(at(most) < value, value, at(most)));
  };
  along_row(width, [&](auto at) {
    // What a dose has added to a fixed voxel is no part of the answer, and must not widen the tolerance.
    const auto capped = [&](const auto& value) {
      return varying ? where(at(row.fixed) >= 0, where(at(row.fixed) < value, at(row.fixed), value), value)
                     : value;
    };
    const auto own = at(correction.own), start = capped(at(row.start)), sum = capped(at(values) + own);
    const auto result = where(sum < 0, 0, sum);
    add(Totals::supply, at, row.gain(at));
    add(Totals::demand, at, (row.loss(at) + row.stencil.loss_to_walls(at)) * result);
    raise(Totals::largest, at, where(start < result, result, start));
    raise(Totals::change, at, magnitude(result - start));
    raise(Totals::last_change, at, magnitude(own));
    raise(Totals::highest, at, result);
    raise(Totals::faintness, at, row.faintness(at, result));
  });
  const double allowed_error = scales.allowed_error, magnifier = scales.magnifier, enclosed = scales.enclosed;
  along_row(width, [&](auto at) {
    const auto loss = row.loss(at), response = row.stencil.apply(at, loss, correction);
    const auto own = magnifier * at(correction.own);
    add(Totals::slope, at, own * (magnifier * at(row.residual)));
    add(Totals::curvature, at, own * (magnifier * response));
    add(Totals::overlap, at, (magnifier * at(direction)) * (magnifier * response));
    const auto diagonal = loss + row.stencil.diffusive_loss(at);
    const auto allowed = allowed_error * (loss + row.stencil.loss_to_walls(at)) +
                         SubstanceRule::rounding * where(diagonal < enclosed, enclosed, diagonal);
    raise(Totals::excess, at, magnitude(at(row.residual) - response) / allowed);  // 0 / 0 raises nothing
  });
}

Totals Equations::measure(const TileArrays& start, const TileArrays& values, const TileArrays& correction,
                          const TileArrays* direction, Scales scales) const {
  constexpr int32_t brick = SubstanceRule::brick;
  static_assert(tile_alignment % brick == 0);
  std::vector<Totals> by_thread(processors_.workers.threads());
  for (size_t tile = 0; tile < rates_.size(); ++tile) {
    with_constant(rule_.varying, [&](auto varying) {
      const auto measure_slab = [&](const VoxelRange& slab, size_t thread) {
        const size_t stride = round_up(slab.high[0] - slab.low[0], brick);
        std::vector<double> columns(column_count * stride);
        Totals& totals = by_thread[thread];
        for (int32_t z = slab.low[2]; z < slab.high[2]; z += brick) {
          for (int32_t y = slab.low[1]; y < slab.high[1]; y += brick) {
            const VoxelRange bricks =
                intersection(slab, {{slab.low[0], y, z}, {slab.high[0], y + brick, z + brick}});
            for_each_row(bricks, [&](Voxel first, size_t width) {
              const Row<varying()> row(*this, tile, first, start);
              measure_row(row, width, values[tile].at(first), RowAndNeighbours::in(correction[tile], first),
                          direction != nullptr ? (*direction)[tile].at(first) : row.zeros, scales,
                          columns.data());
            });
            add_bricks(columns, stride, totals);
          }
        }
        for (size_t i = 0; i < Totals::maximum_count * stride; ++i)
          totals.maxima[i / stride] =
              std::max(totals.maxima[i / stride], columns[Totals::sum_count * stride + i]);
      };
      processors_.for_each_slab(tiles_[tile], measure_slab, brick);
    });
  }
  for (size_t thread = 1; thread < by_thread.size(); ++thread) by_thread[0].merge(by_thread[thread]);
  return by_thread[0];
}

void Equations::finish(const TileArrays& values, double scale, TileArrays& correction) const {
  for (size_t tile = 0; tile < values.size(); ++tile) {
    processors_.for_each_row(values[tile].range(), [&, scale](Voxel first, size_t width) {
      const double* guess = values[tile].at(first);
      double* const to = correction[tile].at(first);
      along_row(width, [&](auto at) {
        const auto sum = at(guess) + at(to), value = scale * where(sum < 0, 0, sum);
        at.set(to, where(value < GridRule::negligible, 0, value));
      });
      if (!rule_.varying) return;
      const double* fixed = fixed_[tile].at(first);
      for (size_t i = 0; i < width; ++i) {
        if (fixed[i] >= 0) to[i] = fixed[i] < GridRule::negligible ? 0 : fixed[i];
      }
    });
  }
}

void Equations::for_each_trace(Traces traces, const TileArrays& start, const TileArrays& values,
                               int32_t margin, const auto& visit) const {
  for (size_t tile = 0; tile < tiles_.size(); ++tile) {
    with_constant(rule_.varying, [&](auto varying) {
      processors_.for_each_row(mesh_.widened(tiles_[tile], margin), [&](Voxel voxel, size_t width) {
        const Row<varying()> row(*this, tile, voxel, start);
        const double* const own = values[tile].at(voxel);
        for (size_t i = 0; i < width; ++i, ++voxel[0]) {
          if (traces.ways_out != nullptr && *(*traces.ways_out)[tile].at(voxel) == 0) continue;
          if (row.faintness(OneVoxel{i}, own[i]) * traces.level > 1) visit(tile, voxel, row, OneVoxel{i});
        }
      });
    });
  }
}

void Equations::set_residual_of(Traces traces, const TileArrays& start, const TileArrays& values,
                                TileArrays& right) {
  set_residual(start, values, nullptr);
  for (VoxelArray& array : right)
    processors_.for_each_row(array.range(),
                             [&](Voxel first, size_t width) { std::fill_n(array.at(first), width, 0.0); });
  for_each_trace(traces, start, values, Multigrid::margin,
                 [&](size_t tile, Voxel voxel, const auto& row, OneVoxel at) {
                   *right[tile].at(voxel) = at(row.residual);
                 });
}

/// A trace keeps its mass. That of a steady substance has none to keep, and loses what diffuses out.
void Equations::isolate(Traces traces, const TileArrays& start, TileArrays& values) const {
  for_each_trace(traces, start, values, 0, [&](size_t tile, Voxel voxel, const auto& row, OneVoxel at) {
    const double lost = row.storage > 0 ? row.stencil.loss_to_walls(at) : row.stencil.diffusive_loss(at);
    const double value = std::min(row.gain(at) / (row.loss(at) + lost), traces.level);
    *values[tile].at(voxel) = value < GridRule::negligible ? 0 : value;
  });
}

void Equations::for_each_equation(const TileArrays& start, size_t tile, const VoxelRange& range,
                                  const std::function<void(Voxel, const Terms&)>& visit) const {
  with_constant(rule_.varying, [&](auto varying) {
    for_each_row(range, [&](Voxel voxel, size_t width) {
      const Row<varying()> row(*this, tile, voxel, start);
      for (size_t i = 0; i < width; ++i, ++voxel[0]) {
        const OneVoxel at{i};
        const double loss = row.loss(at), diffusive = row.stencil.diffusive_loss(at);
        const double removal = loss + row.stencil.loss_to_walls(at);
        visit(voxel, {.is_fixed = varying() && row.fixed[i] >= 0,
                      .gain = row.gain(at),
                      .removal = removal,
                      .diffusive = diffusive,
                      .diagonal = loss + diffusive,
                      .links = row.stencil.links(i)});
      }
    });
  });
}

uint64_t Equations::memory_bytes() const {
  uint64_t bytes = memory_bytes_of(source_) + memory_bytes_of(to_fixed_) + memory_bytes_of(fixed_) +
                   memory_bytes_of(reacted_);
  for (const DepositRows& rates : rates_) bytes += rates.memory_bytes();
  return bytes;
}

}  // namespace halo

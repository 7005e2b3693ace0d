#include "step/surroundings.hpp"

#include <algorithm>

namespace halo {

namespace {

constexpr size_t rows_copied_together = 128;

/// Makes the points of a table, and widens `bounds` to hold them.
void make_points(const AgentColumns agents, Point* points, Box& bounds) {
  Lanes low{bounds.low.x, bounds.low.y, bounds.low.z, 0};
  Lanes high{bounds.high.x, bounds.high.y, bounds.high.z, 0};
  for (size_t i = 0; i < agents.count; ++i) {
    const Lanes at{agents.x[i], agents.y[i], agents.z[i], 0};
    std::memcpy(points + i, &at, sizeof at);
    low = at < low ? at : low;
    high = at > high ? at : high;
  }
  bounds = {{low[0], low[1], low[2]}, {high[0], high[1], high[2]}};
}

/// Window::contains, on all axes at once.
class WindowTest {
 public:
  explicit WindowTest(const Window& window)
      : centre_{window.centre.x, window.centre.y, window.centre.z, 0},
        period_{window.period.x, window.period.y, window.period.z, 0},
        half_{window.half.x, window.half.y, window.half.z, 0} {}

  /// -1 if so, and otherwise 0.
  int64_t contains(const Lanes& at) const {
    const auto direct = (Lanes)((Masks)(at - centre_) & INT64_MAX);
    const auto around = (Lanes)((Masks)(period_ - direct) & INT64_MAX);
    Masks within = (around < direct ? around : direct) <= half_;
    within &= __builtin_shufflevector(within, within, 2, 3, 0, 1);
    within &= __builtin_shufflevector(within, within, 1, 0, 3, 2);
    return within[0];
  }

 private:
  Lanes centre_, period_, half_;
};

/// Prefetches tables of rows a fixed way ahead of their reader, from one table on to the next.
class Scout {
 public:
  explicit Scout(std::span<const ByteView> tables) : tables_(tables) {
    for (size_t done = 0; done < lead_bytes; done += 64) advance(64);
  }

  void advance(size_t bytes) {
    if (at_ >= end_) [[unlikely]] {
      if (tables_.empty()) return;
      at_ = reinterpret_cast<uintptr_t>(tables_.front().data());
      end_ = at_ + tables_.front().size();
      tables_ = tables_.subspan(1);
    }
    detail::prefetch(nullptr, at_, 128);
    at_ += bytes;
  }

 private:
  static constexpr size_t lead_bytes = 8192;

  std::span<const ByteView> tables_;
  uintptr_t at_ = 0, end_ = 0;
};

}  // namespace

Surroundings::Surroundings(const Model& model, const Kernels& kernels)
    : domain_(model.domain),
      kernels_(kernels),
      kinds_(model.world.kinds.size()),
      finders_(kinds_.size(), IdFinder(kernels)) {
  for (const Kind& kind : kinds_) crowds_.push_back(&kind.crowd);
  occupied_.period = domain_.period();
  for (size_t axis = 0; axis < 3; ++axis) {
    occupied_.collapsed[axis] =
        occupied_.period[axis] < fewest_radii_to_search * domain_.radius() || domain_.size()[axis] == 0;
  }
  for (const detail::PairSumSpec& sum : model.world.pair_sums) {
    for (const detail::PairTerm& term : sum.terms) {
      for (const uint32_t k : {term.self_kind, term.other_kind}) {
        kinds_[k].usual_reach = std::max(kinds_[k].usual_reach, term.range_or(domain_.radius()));
      }
    }
  }
}

void Surroundings::enter(const Block& block,
                         std::span<const BlockSet::BoundaryLayerZone> near_boundary_layers, uint64_t state) {
  block_ = &block;
  for (uint32_t k = 0; k < kinds_.size(); ++k) {
    const Arrivals::Kind& arrived = block.arrivals[state % 2].kinds[k];
    kinds_[k].tables = arrived.remote_ghosts;
    kinds_[k].tables.emplace_back(arrived.loose_ghosts);
  }
  for (const auto [other, zone] : near_boundary_layers) {
    for (uint32_t k = 0; k < kinds_.size(); ++k) {
      if (const ByteView rows = other->boundary_layers[state % 2].rows(zone, k); !rows.empty())
        kinds_[k].tables.push_back(rows);
    }
  }
  Box occupied{block.box.high, block.box.low};
  for (uint32_t k = 0; k < kinds_.size(); ++k) copy_own(k, occupied);
  occupied_.centre = occupied.centre();
  occupied_.half = 0.5 * occupied.size();
  ruler_ = {domain_.period(), false};
  for (size_t axis = 0; axis < 3; ++axis) {
    const double reach = domain_.radius() + 4 * domain_.slack();
    ruler_.wraps |= domain_.periodic(axis) &&
                    (occupied.low[axis] < reach || occupied.high[axis] + reach > domain_.size()[axis] ||
                     occupied_.collapsed[axis]);
  }
}

// Room is made for every ghost, so that gathering moves nothing that a rule holds.
void Surroundings::copy_own(uint32_t k, Box& occupied) {
  const Block::Kind& own = block_->kinds[k];
  const AgentTable& table = own.agents;
  Kind& kind = kinds_[k];
  kind.own = table.size();
  kind.has_ghosts = false;
  finders_[k].reset();
  kind.crowd.count = 0;
  kind.built_indices = 0;

  size_t bytes = 0;
  for (const ByteView rows : kind.tables) bytes += rows.size();
  const size_t most = kind.own + bytes / table.format.ghost_bytes + 1;
  taken_rows_.reserve(most);
  kind.ids.reserve(most);
  kind.points.reserve(most);
  kind.visible.reserve(most * table.format.visible_bytes);

  kind.visible.clear();
  if (table.format.has_ghosts) table.append_visible(kind.visible);
  kind.points.resize(kind.own);
  detail::with_simd(kernels_.simd,
                    [&] { make_points(table.columns(0, kind.own), kind.points.data(), occupied); });
}

// Whether a row is taken cannot be predicted, so no branch depends on it.
void Surroundings::add_ghosts(Kind& kind, const RowFormat& row_format, const Window* gathered_before) {
  const RowFormat format = row_format;  // copies that the stores below cannot alias
  const WindowTest window(kind.window);
  const std::byte** const taken = taken_rows_.data();
  const auto copy_taken = [&](size_t count) {
    kind.points.extend(count);
    Id* const ids = kind.ids.extend(count);
    std::byte* const visible = kind.visible.extend(count * format.visible_bytes);
    with_copier(format.visible_bytes, [&](auto copy) {
      for (size_t i = 0; i < count; ++i) {
        const std::byte* const row = taken[i];
        std::memcpy(ids + i, row, sizeof(Id));
        copy(visible + i * format.visible_bytes, row + format.visible_at);
      }
    });
  };
  Scout scout(kind.tables);
  size_t count = 0;
  for (const ByteView rows : kind.tables) {
    Point* const points = kind.points.end();
    for (const std::byte* row = rows.data(); row != rows.data() + rows.size(); row += format.ghost_bytes) {
      scout.advance(format.ghost_bytes);
      Lanes at;
      format.read_ghost_position(row, at);
      std::memcpy(points + count, &at, sizeof at);
      taken[count] = row;
      count -= window.contains(at);
      if (gathered_before != nullptr) count += WindowTest(*gathered_before).contains(at);
    }
    if (count >= rows_copied_together) copy_taken(std::exchange(count, 0));
  }
  copy_taken(count);
}

void Surroundings::gather(uint32_t k, double reach) {
  Kind& kind = kinds_[k];
  if (kind.has_ghosts && reach <= kind.reach) return;
  const AgentTable& own = block_->kinds[k].agents;
  HALO_CHECK(own.format.has_ghosts);
  const bool first = !std::exchange(kind.has_ghosts, true);
  if (first) {
    kind.ids.clear();
    kind.ids.append(own.ids);
  }
  const Window before = std::exchange(kind.window, occupied_.widened(reach + domain_.slack()));
  kind.reach = reach;
  detail::with_simd(kernels_.simd, [&] { add_ghosts(kind, own.format, first ? nullptr : &before); });
  const Point* points = kind.points.data();
  kind.crowd = {kind.ids.data(),   &points->x,          &points->y,
                &points->z,        kind.visible.data(), sizeof(Point) / sizeof(double),
                kind.points.size()};
}

const Surroundings::Gathered& Surroundings::gathered(uint32_t k) {
  if (!kinds_[k].has_ghosts) gather(k, kinds_[k].usual_reach);
  return kinds_[k];
}

const CellIndex& Surroundings::index(uint32_t k, double range, size_t seekers) {
  Kind& kind = kinds_[k];
  if (range > kind.usual_reach) {
    kind.usual_reach = std::min(std::max(range, 1.25 * kind.usual_reach), domain_.radius());
  }
  gather(k, kind.usual_reach);
  const double safe_range = range + domain_.slack();
  const auto best_side = [&] {
    return CellIndex::cell_side(kind.window, kind.points.size(), safe_range, kernels_);
  };
  const bool few_seekers = seekers < kind.points.size() / 32;
  for (size_t i = 0; i < kind.built_indices; ++i) {
    auto& [built, shortest_range] = kind.indices[i];
    if (!built.window().holds(occupied_.widened(safe_range))) continue;
    if (safe_range > built.narrow_range()) {
      if (few_seekers && safe_range <= built.wide_range()) return built;
    } else if (range >= shortest_range || built.side() <= 1.5 * best_side()) {  // cheaper than another sort
      shortest_range = std::min(shortest_range, range);
      return built;
    }
  }
  if (kind.built_indices == kind.indices.size()) kind.indices.emplace_back();
  auto& [made, shortest_range] = kind.indices[kind.built_indices++];
  // A rule may ask for a new range with every agent; then each index must serve a band of them.
  made.build(kind.window, kind.points, kind.own, safe_range,
             (kind.built_indices > 2 ? 1.25 : 1) * best_side(), kernels_);
  shortest_range = range;
  return made;
}

uint32_t Surroundings::place_of(uint32_t k, Id id, size_t guess) {
  while (true) {
    const uint32_t place = finders_[k].find(gathered(k).ids, id, guess);
    if (place != IdFinder::absent || kinds_[k].reach == domain_.radius()) return place;
    gather(k, domain_.radius());
  }
}

bool Surroundings::find(uint32_t self_kind, size_t self, uint32_t k, Id id, detail::Sighting& found) {
  const Kind& kind = kinds_[k];
  const Point here = kinds_[self_kind].points[self];
  // A link with no guess is new, and mostly leads to a newborn or to a ghost.
  const uint32_t other = place_of(k, id, found.index == 0 ? kind.own : found.index);
  if (other == IdFinder::absent || (self_kind == k && other == self)) return false;
  const Vec3 offset = ruler_.offset(here, kind.points[other]);
  note(found, offset, other);
  return dot(offset, offset) < domain_.radius() * domain_.radius();
}

}  // namespace halo

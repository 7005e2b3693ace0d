#include "step/surroundings.hpp"

#include <algorithm>

namespace halo {

namespace {

// Field by field: a whole Sighting would be put together on the stack, and reading it back stalls.
double note(detail::Sighting& sighting, Vec3 offset, uint32_t index) {
  sighting.offset.x = offset.x;
  sighting.offset.y = offset.y;
  sighting.offset.z = offset.z;
  sighting.index = index;
  return sighting.distance_squared = dot(offset, offset);
}

}  // namespace

Surroundings::Surroundings(const Model& model, const Kernels& kernels)
    : domain_(model.domain), kernels_(kernels), kinds_(model.world.kinds.size()) {
  for (const Kind& kind : kinds_) crowds_.push_back(&kind.crowd);
  window_.period = domain_.period();
  for (size_t axis = 0; axis < 3; ++axis) {
    window_.collapsed[axis] =
        window_.period[axis] < fewest_radii_to_search * domain_.radius() || domain_.size()[axis] == 0;
  }
}

void Surroundings::enter(const Block& block, uint64_t state) {
  block_ = &block;
  state_ = state;
  const Box occupied = block.occupied(kernels_.simd);
  const double reach = domain_.radius() + domain_.slack();
  window_.centre = occupied.centre();
  window_.half = 0.5 * occupied.size() + Vec3{reach, reach, reach};

  for (size_t k = 0; k < kinds_.size(); ++k) {
    const AgentTable& table = block.kinds[k].agents;
    Kind& kind = kinds_[k];
    kind.own = table.size();
    kind.has_ghosts = kind.has_table = false;
    kind.crowd.count = 0;
    kind.built_indices = 0;
    kind.index_for_range.clear();
    kind.visible.clear();
    kind.visible.append(table.visible);
    kind.points.resize(kind.own);
    detail::with_simd(kernels_.simd, [&] {
      Point* __restrict points = kind.points.data();
      const AgentColumns own = table.columns(0, kind.own);
      for (size_t i = 0; i < own.count; ++i) points[i] = {own.x[i], own.y[i], own.z[i], 0};
    });
  }
}

void Surroundings::add_ghosts(Kind& kind, const RowFormat& row_format, ByteView rows) const {
  const RowFormat format = row_format;  // copies that the stores below cannot alias
  const Window window = window_;
  const size_t most = rows.size() / format.ghost_bytes;
  Point* point = kind.points.extend(most);
  Id* id = kind.ids.extend(most);
  std::byte* visible = kind.visible.extend(most * format.visible_bytes);
  for (const std::byte* row = rows.data(); row != rows.data() + rows.size(); row += format.ghost_bytes) {
    const Vec3 at = format.ghost_position(row);
    if (!window.contains(at)) continue;
    *point++ = {at.x, at.y, at.z, 0};
    *id++ = load<Id>(row);
    copy_small(visible, row + format.visible_at, format.visible_bytes);
    visible += format.visible_bytes;
  }
  kind.points.resize(point - kind.points.data());
  kind.ids.resize(kind.points.size());
  kind.visible.resize(kind.points.size() * format.visible_bytes);
}

const Surroundings::Gathered& Surroundings::gathered(uint32_t k) {
  Kind& kind = kinds_[k];
  if (kind.has_ghosts) return kind;
  kind.has_ghosts = true;
  const Block::Kind& own = block_->kinds[k];
  kind.ids.clear();
  kind.ids.append(own.agents.ids);
  const auto add = [&](ByteView rows) {
    if (!rows.empty()) detail::with_simd(kernels_.simd, [&] { add_ghosts(kind, own.agents.format, rows); });
  };
  for (const Block::Rim& rim : block_->near_rims) add(rim.block->kinds[k].rim[state_ % 2][rim.zone]);
  for (const ByteView rows : own.remote_ghosts) add(rows);
  add(own.loose_ghosts);

  kind.points.reserve(1);
  const Point* points = kind.points.data();
  kind.crowd = {kind.ids.data(),   &points->x,          &points->y,
                &points->z,        kind.visible.data(), sizeof(Point) / sizeof(double),
                kind.points.size()};
  return kind;
}

const CellIndex& Surroundings::index(uint32_t k, double range) {
  Kind& kind = kinds_[k];
  for (const auto& [known_range, known] : kind.index_for_range) {
    if (known_range == range) return *known;
  }
  gathered(k);
  // Somewhat larger cells cost less than another sort.
  const double side = CellIndex::cell_side(window_, kind.points.size(), range + domain_.slack());
  const auto built = kind.indices.begin() + static_cast<ptrdiff_t>(kind.built_indices);
  const auto fitting = std::find_if(kind.indices.begin(), built, [&](const CellIndex& index) {
    return index.side() >= 1.0005 * (range + domain_.slack()) && index.side() <= 1.5 * side;
  });
  CellIndex* chosen = fitting == built ? nullptr : &*fitting;
  if (chosen == nullptr) {
    if (kind.built_indices == kind.indices.size()) kind.indices.emplace_back();
    chosen = &kind.indices[kind.built_indices++];
    // A rule may ask for a new range with every agent; then each index must serve a band of them.
    const double widened = kind.built_indices > 2 ? 1.25 * side : side;
    chosen->build(window_, kind.points, kind.own, widened, kernels_.simd);
  }
  if (kind.index_for_range.size() < 4) kind.index_for_range.emplace_back(range, chosen);
  return *chosen;
}

void Surroundings::neighbours(uint32_t self_kind, size_t self, uint32_t k, double range,
                              Array<detail::Sighting>& out) {
  const CellIndex& cells = index(k, range);
  const Kind& kind = kinds_[k];
  const Point here = kinds_[self_kind].points[self];
  uint32_t cell = 0;
  uint32_t code = 0;
  cells.locate({&here, 1}, 1, &cell, &code);
  seekers_.resize(kind.points.size() + CellView::overrun);
  found_.resize(seekers_.size());
  Candidates candidates{seekers_.data(), found_.data()};
  kernels_.search_across(cells.view(range + domain_.slack()), {&cell, &code, &code, 1}, 0, 1, candidates);

  const size_t itself = self_kind == k ? self : IdTable::absent;
  unsorted_.resize(candidates.count);
  size_t count = 0;
  for (const uint32_t other : std::span(found_).first(candidates.count)) {
    const Vec3 offset = domain_.offset(here.vector(), kind.points[other].vector());
    const double distance_squared = note(unsorted_[count], offset, other);
    count += int{distance_squared < range * range} & int{other != itself};
  }
  unsorted_.resize(count);
  sort_by_id(kind.ids.data(), out);
}

// A short list is sorted without a branch, by counting for each id those before it.
void Surroundings::sort_by_id(const Id* ids, Array<detail::Sighting>& out) {
  constexpr size_t longest_short_list = 64;
  const size_t count = unsorted_.size();
  out.resize(count);
  if (count <= longest_short_list) {
    std::array<uint64_t, longest_short_list> keys;
    for (size_t i = 0; i < count; ++i) keys[i] = ids[unsorted_[i].index].high;
    size_t places = 0;
    for (size_t i = 0; i < count; ++i) {
      size_t place = 0;
      for (size_t j = 0; j < count; ++j) place += keys[j] < keys[i] ? 1 : 0;
      out[place] = unsorted_[i];
      places += place;
    }
    if (2 * places + count == count * count) return;  // no two keys were equal
  }
  std::ranges::copy(unsorted_, out.begin());
  std::ranges::sort(out, {}, [&](const detail::Sighting& sighting) { return ids[sighting.index]; });
}

bool Surroundings::find(uint32_t self_kind, size_t self, uint32_t k, Id id, detail::Sighting& found) {
  Kind& kind = kinds_[k];
  const auto id_at = [&](uint32_t place) { return kind.ids[place]; };
  if (!kind.has_table) {
    kind.table.build(gathered(k).ids.size(), id_at);
    kind.has_table = true;
  }
  const uint32_t other = kind.table.find(id, id_at);
  if (other == IdTable::absent || (self_kind == k && other == self)) return false;
  const Vec3 offset = domain_.offset(kinds_[self_kind].points[self].vector(), kind.points[other].vector());
  note(found, offset, other);
  return found.distance_squared < domain_.radius() * domain_.radius();
}

}  // namespace halo

// The tiles of a whole world, and what happens to them between two steps.
#pragma once

#include "agents/parcel.hpp"
#include "tiles.hpp"

namespace halo::in_place {

/// An agent that is born, or leaves its tile. Its record is in Region::migrant_records.
struct Migrant {
  uint32_t kind;
  Id id;
  Vec3 at;
  Guesses guesses;
  size_t record;
};

/// A letter, with where its recipient is thought to be.
struct Post {
  uint32_t kind, slot;
  Letter letter;
  std::array<std::byte, 16> fields;
};

struct Region {
  const Model& model;
  std::array<int, 3> along;
  std::vector<Tile> tiles;
  std::array<Store, kinds> stores;
  std::array<Arrivals, kinds> arrivals;
  std::vector<Migrant> migrants;
  Bytes migrant_records;
  std::vector<Post> sent, delivered;
  size_t scans = 0;
  bool keeps_pairs = false;  ///< the next step will use those that are kept

  Region(const Model& its_model, std::array<int, 3> tiles_along) : model(its_model), along(tiles_along) {
    for (size_t kind = 0; kind < kinds; ++kind)
      stores[kind] = {model.world.kinds[kind].bytes, model.world.kinds[kind].visible_bytes};
    stores[segment].record_bytes -= detail::head_bytes(stores[segment].visible_bytes);
    stores[soma].margin = 8, stores[segment].margin = 5 + skin;
    stores[soma].guesses_each = setting("GUESSES", 8);
    for (int index = 0; index < along[0] * along[1] * along[2]; ++index)
      add_tile({index % along[0], index / along[0] % along[1], index / along[0] / along[1]});
  }

  double edge(size_t axis, int index) const {
    if (index == along[axis]) return model.domain.box().high[axis];
    return std::floor(model.domain.size()[axis] * index / along[axis]);
  }

  void add_tile(std::array<int, 3> at) {
    Tile& tile = tiles.emplace_back();
    for (size_t axis = 0; axis < 3; ++axis)
      tile.box.low[axis] = edge(axis, at[axis]), tile.box.high[axis] = edge(axis, at[axis] + 1);
    for (size_t kind = 0; kind < kinds; ++kind) {
      const double margin = stores[kind].margin == 0 ? -1 : stores[kind].margin + 1e-6;
      Box& inner = tile.of[kind].inner;
      inner = {tile.box.low + Vec3{margin, margin, margin}, tile.box.high - Vec3{margin, margin, margin}};
      if (at[2] == 0) inner.low.z = -1;
      if (at[2] == along[2] - 1) inner.high.z = 1e9;
    }
    for (int side = 0; side < 27; ++side) {
      const std::array by{side % 3 - 1, side / 3 % 3 - 1, side / 9 - 1};
      if (side == middle_zone || at[2] + by[2] < 0 || at[2] + by[2] == along[2]) continue;
      const uint32_t other = (at[0] + by[0] + along[0]) % along[0] +
                             along[0] * ((at[1] + by[1] + along[1]) % along[1] + along[1] * (at[2] + by[2]));
      tile.sides.push_back({other, 0});
      for (uint32_t zone = 0; zone < zones; ++zone) {
        const auto touches = [&](int axis, int third) { return by[axis] == 0 || third == 1 - by[axis]; };
        if (touches(0, zone % 3) && touches(1, zone / 3 % 3) && touches(2, zone / 9))
          tile.sides.back().zones |= 1U << zone;
      }
    }
  }

  Tile& tile_at(Vec3 at) {
    size_t index = 0;
    for (size_t axis = 3; axis-- > 0;) {
      int i = std::min<int>(at[axis] * along[axis] / model.domain.size()[axis], along[axis] - 1);
      index = index * along[axis] + i + (at[axis] >= edge(axis, i + 1));
    }
    return tiles[index];
  }

  /// Tiles never grow here. They get ample room, which is not counted as memory.
  void make_room() {
    for (size_t kind = 0; kind < kinds; ++kind) {
      stores[kind].slots = 16;
      for (Tile& tile : tiles) {
        Slots& range = tile.of[kind];
        const size_t usual = (kind == 1 ? 1.5e6 : kind == 2 ? 4e5 : 4e4) / tiles.size();
        range.room = (range.room * 3 / 2 + usual + 64) / 16 * 16;
        range.first = std::exchange(stores[kind].slots, stores[kind].slots + range.room);
      }
      stores[kind].allocate();
    }
  }

  uint32_t add(const Migrant& migrant, const std::byte* record, size_t now) {
    Store& store = stores[migrant.kind];
    Slots& range = tile_at(migrant.at).of[migrant.kind];
    if (range.count == range.room) std::puts("a tile is full"), std::exit(1);
    const uint32_t slot = range.first + range.count++;
    ++range.unsorted;
    const bool fast = keeps_pairs && migrant.kind == segment;
    store.ids[slot] = migrant.id;
    store.points[now][slot] = {migrant.at.x, migrant.at.y, migrant.at.z, fast ? INFINITY : 0};
    if (store.follows_links) std::copy_n(migrant.guesses.data(), store.guesses_each, store.guesses_of(slot));
    std::memcpy(store.record(slot), record + detail::head_bytes(store.visible_bytes), store.record_bytes);
    if (store.margin == 0) return slot;
    model.rules->show(migrant.kind, record, 1, store.shown(now, slot));
    if (const uint32_t zone = range.zone(store.points[now][slot]); fast || zone != middle_zone)
      range.rim[now].push_back(32 * slot + zone);
    return slot;
  }

  /// The last agents fill the holes.
  void remove_gone(uint32_t kind, Slots& range, size_t now) {
    Store& store = stores[kind];
    for (size_t i = range.gone.size(); i-- > 0;) {
      const uint32_t hole = range.gone[i], last = range.first + --range.count;
      if (hole != last) {
        store.ids[hole] = store.ids[last];
        store.points[now][hole] = store.points[now][last];
        if (store.follows_links)
          std::copy_n(store.guesses_of(last), store.guesses_each, store.guesses_of(hole));
        std::memcpy(store.record(hole), store.record(last), store.record_bytes);
      }
      store.ids[last] = {};
      const bool fast = keeps_pairs && kind == segment;
      if (fast)
        store.points[now][hole].unused = store.points[0][last].unused = store.points[1][last].unused =
            INFINITY;
      if (hole == last || store.margin == 0) continue;
      std::memcpy(store.shown(now, hole), store.shown(now, last), store.visible_bytes);
      arrivals[kind].add(store.ids[hole], hole);
      Array<uint32_t>& rim = range.rim[now];
      const uint32_t zone = range.zone(store.points[now][hole]);
      const auto none = std::reverse_iterator(rim.begin());
      const auto entry = zone == middle_zone && !fast
                             ? none
                             : std::find(std::reverse_iterator(rim.end()), none, 32 * last + zone);
      if (entry != none) *entry = 32 * hole + zone;
      if (entry == none && fast) rim.push_back(32 * hole + zone);
    }
    range.gone.clear();
  }

  void sort(uint32_t kind, Tile& tile, size_t now) {
    Store& store = stores[kind];
    Slots& range = tile.of[kind];
    range.unsorted = 0;
    const Vec3 size = tile.box.size();
    const double side = std::cbrt(volume(tile.box) * 4 / range.count);
    const std::array<uint32_t, 3> cells{uint32_t(4 * size.x / side + 1), uint32_t(size.y / side + 1),
                                        uint32_t(size.z / side + 1)};
    Array<uint32_t>&places = range.forward, starts(cells[0] * cells[1] * cells[2], 0);
    places.resize(range.count);
    for (uint32_t i = 0; i < range.count; ++i) {
      const Vec3 at = (store.points[now][range.first + i].vector() - tile.box.low) * (1 / side);
      ++starts[places[i] = uint32_t(4 * at.x) + cells[0] * (uint32_t(at.y) + cells[1] * uint32_t(at.z))];
    }
    std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), range.first);
    for (uint32_t& place : places) place = starts[place]++;
    const auto permute = [&](void* column, size_t bytes) {
      static Bytes before;
      auto* const rows = static_cast<std::byte*>(column);
      before.clear();
      before.append({rows + range.first * bytes, range.count * bytes});
      for (size_t i = 0; i < range.count; ++i)
        std::memcpy(rows + places[i] * bytes, &before[i * bytes], bytes);
    };
    const auto correct = [&](uint32_t& slot) { slot = range.has(slot) ? places[slot - range.first] : slot; };
    for (uint32_t& entry : range.rim[now]) entry = 32 * places[entry / 32 - range.first] + entry % 32;
    permute(store.ids, sizeof(Id));
    permute(store.points[now], sizeof(Point));
    permute(store.visible[now], store.visible_bytes);
    permute(store.records, store.record_bytes);
    if (!store.follows_links) return;
    std::for_each(store.guesses_of(range.first), store.guesses_of(range.first + range.count), correct);
    permute(store.guesses, 4 * store.guesses_each);
  }

  /// The slot of an agent near `tile`, if it is not in the slot `guess`.
  [[gnu::noinline]] uint32_t look_up(uint32_t kind, Id id, uint32_t guess, const Tile& tile) {
    const Id* const ids = stores[kind].ids;
    if (const uint32_t slot = arrivals[kind].find(id, ids); slot != nowhere) return slot;
    const auto after = std::ranges::upper_bound(tiles, guess, {}, [&](auto& t) { return t.of[kind].first; });
    if (after != tiles.begin()) {
      const Slots& range = after[-1].of[kind];
      const uint32_t i = guess - range.first;
      if (i < range.forward.size() && ids[range.forward[i]] == id) return range.forward[i];
    }
    ++scans;
    const auto scan = [&](const Slots& range) {
      const Id *const end = ids + range.first + range.count, *const found =
                                                                 std::find(ids + range.first, end, id);
      return found == end ? nowhere : static_cast<uint32_t>(found - ids);
    };
    if (const uint32_t slot = scan(tile.of[kind]); slot != nowhere) return slot;
    for (const Tile::Side& side : tile.sides) {
      if (const uint32_t slot = scan(tiles[side.tile].of[kind]); slot != nowhere) return slot;
    }
    return nowhere;
  }

  [[gnu::noinline]] void settle(uint64_t state, bool sort_all = false) {
    const size_t now = state % 2;
    keeps_pairs = !sort_all && !searches_all(state);
    std::array<size_t, kinds> changes{};
    for (const Migrant& migrant : migrants) ++changes[migrant.kind];
    for (uint32_t kind = 0; kind < kinds; ++kind) {
      for (Tile& tile : tiles) changes[kind] += tile.of[kind].gone.size();
      arrivals[kind].clear(stores[kind].margin == 0 ? 0 : changes[kind]);
      for (size_t index = 0; index < tiles.size(); ++index) {
        Slots& range = tiles[index].of[kind];
        range.forward = {};
        remove_gone(kind, range, now);
        const bool has_turn = kept_steps != 0 && kind == segment ? !keeps_pairs : index % 32 == state % 32;
        if (range.count != 0 && (sort_all || (has_turn && 8 * range.unsorted > range.count)))
          sort(kind, tiles[index], now);
      }
    }
    for (const Migrant& migrant : migrants) {
      const uint32_t slot = add(migrant, &migrant_records[migrant.record], now);
      if (stores[migrant.kind].margin != 0) arrivals[migrant.kind].add(migrant.id, slot);
    }
    migrants.clear();
    migrant_records.clear();
    deliver(now);
  }

  void deliver(size_t now) {
    delivered.clear();
    for (Post& post : sent) {
      const Store& store = stores[post.kind];
      if (store.ids[post.slot] != post.letter.to)
        post.slot = look_up(post.kind, post.letter.to, post.slot, tile_at(post.letter.place));
      if (post.slot == nowhere) continue;
      post.letter.place = store.points[now][post.slot].vector();
      delivered.push_back(post);
    }
    sent.clear();
    std::ranges::sort(delivered, {}, [](const Post& p) {
      return std::tie(p.kind, p.slot, p.letter.from, p.letter.sequence);
    });
  }
};

}  // namespace halo::in_place

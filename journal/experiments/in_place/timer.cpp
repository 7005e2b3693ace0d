// Steps `cortex` with neighbours read in place. It is called like ../block_step_timer.cpp, starts from a
// state that that has written, and prints the same. See build.sh. In the environment:
//   X, Z            the numbers of tiles across and up
//   K, SKIN         for how many steps pairs are kept, and how far a segment may go before it is fast
//   SHUFFLE=1       steps the tiles in a random order
//   GHOSTS_AHEAD=0  does not prefetch ghosts; AHEAD=1 prefetches this tile's next slab, not the next tile
//   GUESSES=4       gives cell bodies as few guesses as the engine does
//   SIDE, FEW       scale the rows of the large and of the small indices
#include <ctime>
#include <fstream>

#include "agents/digest.hpp"
#include "base/allocator.hpp"
#include "model/load.hpp"
#include "stepper.hpp"

using namespace halo;
using namespace halo::in_place;

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

/// For perf, so that it can leave out the loading.
void stamp(const char* after) {
  timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  if (getenv("STAMPS")) std::fprintf(stderr, "%ld.%06ld%s", now.tv_sec, now.tv_nsec / 1000, after);
}

uint64_t load_state(Region& region, VoxelStore& voxels) {
  const World& world = region.model.world;
  uint64_t state = 0, agents = 0;
  std::ifstream in(getenv("IN"));
  in >> state >> agents;
  std::vector<Bytes> parcels;
  for (size_t size = 0; in >> size && in.get() == ' ';)
    in.read(reinterpret_cast<char*>(parcels.emplace_back(size).data()), size);
  for (const bool counting : {true, false}) {
    for (const Bytes& bytes : parcels) {
      const ParcelView parcel = unpack(world, bytes);
      for (uint32_t kind = 0; kind < kinds; ++kind) {
        const AgentColumns& some = parcel.kinds[kind];
        for (size_t i = 0; i < some.count; ++i) {
          if (counting) ++region.tile_at(some.position(i)).of[kind].room;
          if (counting) continue;
          region.add({kind, some.ids[i], some.position(i)}, some.records + i * world.kinds[kind].bytes,
                     state % 2);
        }
      }
      if (counting) continue;
      for (size_t at = 0; at < parcel.letters.size(); at += world.letter_bytes())
        std::memcpy(&region.sent.emplace_back(Post{1, 0}).letter, &parcel.letters[at], world.letter_bytes());
      for (const GridPart& part : parcel.grids)
        voxels.write(0, state, part.range, part.values, VoxelLayout(part.range));
    }
    if (counting) region.make_room();
  }
  region.settle(state, true);
  for (uint32_t kind : {0, 1}) {
    region.arrivals[kind].clear(kind == 0 ? agents / 16 : agents);
    for (const Tile& tile : region.tiles) {
      for (uint32_t slot = tile.of[kind].first; tile.of[kind].has(slot); ++slot)
        region.arrivals[kind].add(region.stores[kind].ids[slot], slot);
    }
  }
  return state;
}

Digest digest(const Region& region, uint64_t state, BlockGrids& grids) {
  const World& world = region.model.world;
  Digest all;
  for (const Tile& tile : region.tiles) {
    std::array<AgentRows, kinds> rows;
    ParcelView parcel{tile.box};
    for (size_t kind = 0; kind < kinds; ++kind) {
      const Store& store = region.stores[kind];
      for (uint32_t slot = tile.of[kind].first; tile.of[kind].has(slot); ++slot)
        rows[kind].add(store.ids[slot], store.points[state % 2][slot].vector(), store.whole(state % 2, slot));
      parcel.kinds.push_back(rows[kind].columns());
    }
    all += digest_of(world, parcel);
  }
  for (const Post& post : region.delivered) {
    const ByteView letter(reinterpret_cast<const std::byte*>(&post.letter), world.letter_bytes());
    all += digest_of(world, {{}, std::vector<AgentColumns>(kinds), letter});
  }
  std::vector<Bytes> parcels;
  grids.capture(parcels);
  for (const Bytes& parcel : parcels) all += digest_of(world, unpack(world, parcel));
  return all;
}

int main(int count, char** arguments) {
  Settings settings;
  for (const std::string pair : std::span(arguments + 3, count - 3))
    settings[pair.substr(0, pair.find('='))] = pair.substr(pair.find('=') + 1);
  use_huge_pages();
  const ModelPtr model = load_model(std::filesystem::path(arguments[1]), settings);
  const int across = setting("X", 12);
  Region region(*model, {across, across, static_cast<int>(setting("Z", 2))});
  const LocalGrids local(model->world);
  VoxelStore voxels(local, model->domain.box());
  BlockVoxels all_voxels;
  BlockGrids grids(local, Simd::avx512);
  Observations observations(model->world);
  const auto stepper = std::make_unique<Stepper>(region, grids, observations);
  uint64_t state = load_state(region, voxels);

  double updates = 0, agents = 0, bytes = 0;
  const auto go = [&](size_t steps) {
    for (; steps > 0; --steps) {
      grids.enter(model->domain.box(), all_voxels, voxels, state);
      stepper->step(state);
      grids.finish({state}, voxels, observations);
      region.settle(++state);
      agents = 0, bytes = voxels.memory_bytes();
      for (const Tile& tile : region.tiles) {
        for (size_t kind = 0; kind < kinds; ++kind)
          agents += tile.of[kind].count, bytes += tile.of[kind].count * region.stores[kind].slot_bytes();
      }
      for (const Tile& tile : region.tiles) bytes += 4 * (tile.kept.size() + tile.kept_ghosts.size());
      updates += agents;
    }
  };
  go(setting("WARM", 0));
  updates = stepper->ghosts = stepper->pairs = region.scans = 0;
  stamp(",");
  const double began = cpu_seconds();
  go(std::stoul(arguments[2]));
  const double ns = (cpu_seconds() - began) * 1e9 / updates;
  stamp("");
  const double last_agents = agents;
  for (const Tile& tile : region.tiles) {
    for (const Slots& range : tile.of) {
      bytes += 4 * (range.rim[0].size() + range.rim[1].size());
    }
  }
  const double bytes_each = bytes / agents, ghosts = stepper->ghosts / updates,
               pairs = stepper->pairs / updates;
  const double scans = region.scans / updates;
  go(1);
  grids.enter(model->domain.box(), all_voxels, voxels, state);
  std::printf("%.1f ns  %.0f bytes  %.0f agents  %s  %.2f ghosts  %.2f pairs  %.6f scans\n", ns, bytes_each,
              last_agents, digest(region, state, grids).hex().c_str(), ghosts, pairs, scans);
}

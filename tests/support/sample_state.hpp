// A small world with every sort of thing in it, and made-up states of it. No plug-in is needed.
#pragma once

#include <memory>
#include <random>
#include <vector>

#include "agents/digest.hpp"
#include "agents/model.hpp"

namespace halo::sample {

/// Has padding, and a field of every sort.
struct Cell {
  bool alive = true;
  double size = 1;
  int16_t layer = -3;
  Vec3f heading;
  Id mother;
  std::array<uint64_t, 30> genes{};
  HALO_VISIBLE(alive, size)
  HALO_PRIVATE(layer, heading, mother, genes)
};

struct Dust {
  float mass = 0;
  HALO_PRIVATE(mass)
};

struct Ping {
  uint8_t tone = 0;
  float loudness = 0;
  HALO_FIELDS(tone, loudness)
};

constexpr double side = 16;

inline ModelPtr model() {
  World world;
  world.size = {side, side, side};
  world.plot_side = side;
  world.kinds = {detail::schema_of<Cell>("Cell"), detail::schema_of<Dust>("Dust")};
  world.message<Ping>();
  world.grid({.name = "cue", .voxels = {16, 7, 3}});
  return std::make_shared<const Model>(Model{.world = world, .domain = Domain(world)});
}

template <class T>
ByteView bytes_in(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

/// `count` agents of each kind, an agent message for every tenth, and all the voxels of `box`.
inline Bytes chunk(const World& world, const Box& box, size_t count, uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto uniform = [&] { return static_cast<double>(random() >> 12) * 0x1p-52; };
  const auto place = [&] {
    const Vec3 size = intersection(box, {{}, world.size}).size();
    return box.low + Vec3{uniform() * size.x, uniform() * size.y, uniform() * size.z};
  };
  AgentRows cells, dust;
  Bytes agent_messages;
  for (size_t index = 0; index < count; ++index) {
    const Id id{random(), random()};
    const Vec3 position = place();
    Cell cell{.alive = index % 2 == 0, .size = uniform(), .heading = narrow(place()), .mother = {1, index}};
    for (uint64_t& gene : cell.genes) gene = seed % 2 == 0 ? random() : random() % 4;
    cells.add(id, position, bytes_in(cell));
    dust.add({random(), random()}, place(), bytes_in(Dust{static_cast<float>(uniform())}));
    if (index % 10 != 0) continue;
    put(agent_messages, AgentMessage{.to = id, .from = {2, index}, .place = position});
    agent_messages.append(bytes_in(Ping{7, static_cast<float>(uniform())}));
  }
  const VoxelRange range = voxels_in(world, 0, box);
  std::vector<double> voxels(range.count());
  for (double& value : voxels) value = uniform();
  return pack(world, {box, {cells.columns(), dust.columns()}, agent_messages, {{0, range, voxels.data()}}});
}

/// Slice `index` of `count` along x.
inline Box slab(const Box& box, size_t index, size_t count) {
  const auto edge = [&](size_t at) {
    return at == count ? box.high.x
                       : box.low.x + box.size().x * static_cast<double>(at) / static_cast<double>(count);
  };
  return {{edge(index), box.low.y, box.low.z}, {edge(index + 1), box.high.y, box.high.z}};
}

inline Digest digest(const World& world, const std::vector<Bytes>& chunks) {
  Digest sum;
  for (const Bytes& bytes : chunks) {
    if (!bytes.empty()) sum += digest_of(world, unpack(world, bytes));
  }
  return sum;
}

}  // namespace halo::sample

// A chunk is part of one state, as bytes: some agents, the agent messages waiting for them, and some voxels.
// Saves, imports and exports all carry chunks.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <vector>

#include "agents/model.hpp"
#include "base/bytes.hpp"

namespace halo {

/// Agents of one kind. The memory is someone else's.
struct AgentColumns {
  size_t count = 0;
  const Id* ids = nullptr;
  const double *x = nullptr, *y = nullptr, *z = nullptr;
  const std::byte* records = nullptr;  ///< Schema::bytes each; padding may hold anything

  Vec3 position(size_t index) const { return {x[index], y[index], z[index]}; }
};

/// Collects agents of one kind, one at a time.
class AgentRows {
 public:
  void add(Id id, Vec3 position, ByteView record);
  /// Valid until the next `add`.
  AgentColumns columns() const;

 private:
  Array<Id> ids_;
  Array<double> x_, y_, z_;
  Bytes records_;
};

/// The voxels with low <= index < high on every axis.
struct VoxelRange {
  std::array<int32_t, 3> low{}, high{};

  bool operator==(const VoxelRange&) const = default;
  size_t count() const {
    size_t product = 1;
    for (size_t axis = 0; axis < 3; ++axis) product *= high[axis] > low[axis] ? high[axis] - low[axis] : 0;
    return product;
  }
};

/// The common part of two ranges, which may be empty.
VoxelRange intersection(const VoxelRange& a, const VoxelRange& b);

struct GridPart {
  uint32_t grid = 0;
  VoxelRange range;
  const double* values = nullptr;  ///< x runs fastest
};

/// The voxels of a grid whose centres are in `box`. A voxel belongs to the owner of its centre.
VoxelRange voxels_in(const World& world, uint32_t grid, const Box& box);

/// One of the few values of a state that belong to no place: see feedback.hpp.
struct GlobalValue {
  enum class Type : uint32_t { observed, met };
  Type type = Type::observed;
  uint32_t index = 0;  ///< of the observable, or of the condition
  uint64_t step = 0;   ///< in which the value was observed, or the condition first met
  double value = 0;
};

/// Global values are filed at the origin, so that whoever reads this box gets them.
inline constexpr Box origin_box{{}, {0x1p-1000, 0x1p-1000, 0x1p-1000}};

struct ChunkView {
  Box box;                          ///< holds every agent, and every voxel's centre
  std::vector<AgentColumns> kinds;  ///< one for each of the world's kinds
  /// World::agent_message_bytes() each, in any order. Each is for a living agent in `box`, and
  /// AgentMessage::place is that agent's position. The agent may be in another chunk.
  ByteView agent_messages;
  std::vector<GridPart> grids;
  std::span<const GlobalValue> globals;  ///< none unless `box` holds the origin

  uint64_t agents() const;
};

/// Whoever makes chunks keeps them below this.
constexpr size_t max_chunk_bytes = size_t{16} << 20;

/// Cuts a range along z, and then y, until each part is one row or has at most 2 MiB of values.
void split_for_chunks(const VoxelRange& range, std::vector<VoxelRange>& parts);
/// The space that the range's voxels fill. It has no bounds along an axis on which the world is flat.
Box box_of(const World& world, uint32_t grid, const VoxelRange& range);

/// The length of what `pack` returns.
size_t packed_bytes(const World& world, const ChunkView& chunk);

/// Takes over the memory of `room`, whatever its size and content.
Bytes pack(const World& world, const ChunkView& chunk, Bytes room = {});

/// A chunk with nothing but these.
Bytes pack_globals(const World& world, std::span<const GlobalValue> globals);

/// A chunk's box, without a look at the rest. Throws Corrupt.
Box box_of(ByteView chunk);

/// Points into `bytes`, which must be aligned to eight. Throws Corrupt unless all that ChunkView
/// promises of sizes, types and places holds, so that the result is safe to use.
ChunkView unpack(const World& world, ByteView bytes);

/// Packs what lies in `box`. Returns no bytes if that is nothing.
Bytes clip(const World& world, const ChunkView& chunk, const Box& box);

}  // namespace halo

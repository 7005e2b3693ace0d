// What must be known to find a saved step again: its shards, and who holds a copy of each.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "agents/digest.hpp"
#include "base/bytes.hpp"

namespace halo {

/// One attempt to save one step. A run's epochs only ever rise, so no id is used for two contents.
/// Epoch 0 is for what is stored before the run begins: its model and an imported first state.
struct SaveId {
  uint64_t run = 0;
  uint64_t step = 0;
  uint64_t epoch = 0;
  bool is_recording =
      false;  ///< of a segment of recorded rows, which begins at `step`: see recording/segments.hpp

  friend auto operator<=>(const SaveId&, const SaveId&) = default;
};

/// The unit of copying: one file, which is the same on all its replicas. It holds chunks, or one blob.
struct Shard {
  std::string name;                   ///< the file's path in a replica's data folder
  uint64_t bytes = 0;                 ///< of the file
  uint32_t index_checksum = 0;        ///< a checksum of the file's index, which has those of all else
  Box box;                            ///< holds all of its chunks
  std::vector<std::string> replicas;  ///< names of the nodes that have synced a copy

  friend bool operator==(const Shard&, const Shard&) = default;
};

/// A saved step, or one node's part of it. Its size follows the number of nodes.
struct Manifest {
  SaveId id;
  uint64_t agents = 0;
  Digest digest;
  std::vector<Shard> shards;

  /// Of one copy of every shard.
  uint64_t bytes() const;

  /// Adds another node's part of the same save.
  void merge(const Manifest& part);

  Bytes serialise() const;
  /// Throws Corrupt.
  static Manifest parse(ByteView bytes);

  friend bool operator==(const Manifest&, const Manifest&) = default;
};

Bytes serialise(const Shard& shard);
/// Throws Corrupt.
Shard parse_shard(ByteView bytes);

/// The folder, inside a node's data folder, that has all shards.
inline constexpr std::string_view checkpoint_store_folder = "vault";

std::string run_folder(uint64_t run);
/// With which the name of every file of that id begins.
std::string name_prefix(const SaveId& id);
std::string shard_name(const SaveId& id, uint32_t part, uint32_t index);
std::string sha256_hex(ByteView content);
/// Has the SHA-256 of `content`.
std::string blob_name(const SaveId& id, ByteView content);
/// The same for the blob that holds the manifest of the state `id`. It is kept and deleted with the state.
std::string manifest_name(const SaveId& id, ByteView content);
inline bool is_manifest(std::string_view name) { return name.ends_with(".manifest"); }
/// The same for the blob that holds a sketch of the run, when that had been changed so many times.
std::string sketch_name(uint64_t run, uint64_t changes, ByteView content);
inline bool is_sketch(std::string_view name) { return name.ends_with(".sketch"); }
inline bool is_blob(std::string_view name) {
  return name.ends_with(".blob") || is_manifest(name) || is_sketch(name);
}

/// The id that a shard or blob was named with. Nothing for any other text, so a name that passes is a
/// safe path.
std::optional<SaveId> id_in_name(std::string_view name);

}  // namespace halo

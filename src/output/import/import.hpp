// A first state from a file, or from a saved step of another run. docs/import.md describes the formats.
//
// An id is a function of the parent, the step, the seed and the salt. So no id is made twice as long as those
// of a state that were made with its run's salt were made in earlier steps. A run keeps a salt only if it
// starts from a state of a run with that salt, at that state's step. Otherwise it takes a hash of the ids
// that it starts with, none of which can have been made with that.
#pragma once

#include <filesystem>

#include "base/checksum.hpp"
#include "output/import/input_files.hpp"
#include "output/saved_run.hpp"

namespace halo {

/// The salt for a run that starts anew with some ids. Their order does not matter.
class FreshSalt {
 public:
  void add(Id id) {
    sum_ += checksum(std::as_bytes(std::span(&id, 1)));
    needed_ |= id.high != 0;
  }
  /// 0 if all are plain numbers, which no run makes.
  uint64_t value() const { return needed_ ? checksum(std::as_bytes(std::span(&sum_, 1))) : 0; }

 private:
  uint64_t sum_ = 0;
  bool needed_ = false;
};

struct Import {
  std::string hash;  ///< tells different imports apart
  /// Gives at least one chunk, and no bytes at the end. Throws BadInput, naming the line or the column.
  std::function<Bytes()> next_chunk;
  /// Gives another such function, which begins at the start. The earlier one must not be used again.
  std::function<std::function<Bytes()>()> read_again;
  std::vector<GlobalValue> globals;  ///< those in the chunks
  std::optional<uint64_t> salt;      ///< for RunDefinition
  std::string warning;               ///< if it seems meant to continue a run, and does not
  double meter_reach = 0;            ///< as in Provenance
  std::string summary;               ///< of what was read from files, for the user
  /// The same state, if a saved step holds it just as it is. See Submission::saved_state.
  std::optional<TransferSource> saved_state;
};

/// For a run with this seed that starts at this step. Reads HDF5 if the file is that, and otherwise CSV, once
/// now and again for the chunks. It holds about 200 MB, all messages, and a bit for each voxel. To find
/// duplicate ids it writes 40 bytes for each agent to a temporary file, and the rows of HDF5 to another. Call
/// it before any key is read. Throws BadInput.
Import import_file(const ModelPtr& model, const std::filesystem::path& path, uint64_t seed = 0,
                   uint64_t step = 0, Incomplete incomplete = Incomplete::refuse,
                   const ImportOptions& options = {}, const Settings& settings = {});

/// `model` may have other parameters or rules than the run's, and declare things in another order. Throws
/// BadInput unless it has the same kinds, messages, grids and space.
Import import_state(const ModelPtr& model, std::shared_ptr<SavedRun> run, const Manifest& state,
                    uint64_t seed = 0);

/// For a model that import_state takes: the chunks of what lies in `box`, without the global values. Those
/// that come after `most_agents` are left out.
std::vector<Bytes> part_of_state(const Model& model, SavedRun& run, const Manifest& state, const Box& box,
                                 uint64_t most_agents);

/// For a chunk of such a model: what it adds to the digest of a state of `saved`, less the global values.
Digest digest_as_saved(const World& saved, const World& world, const ChunkView& chunk);

}  // namespace halo

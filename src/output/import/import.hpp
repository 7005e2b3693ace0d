// A first state from a file, or from a saved step of another run. docs/files.md describes the formats.
//
// An id is a function of the parent, the step, the seed and the salt. So no id is made twice as long as those
// of a state that were made with its run's salt were made in earlier steps. A run keeps a salt only if it
// starts from a state of a run with that salt, at that state's step. Otherwise it takes a hash of the ids
// that it starts with, none of which can have been made with that.
#pragma once

#include <filesystem>

#include "output/saved_run.hpp"

namespace halo {

struct Import {
  std::string hash;  ///< tells different imports apart
  /// Gives at least one parcel, and no bytes at the end. Throws BadInput, naming the line or the column.
  std::function<Bytes()> next_parcel;
  /// Gives another such function, which begins at the start. The earlier one must not be used again.
  std::function<std::function<Bytes()>()> read_again;
  std::vector<GlobalValue> globals;  ///< those in the parcels
  std::optional<uint64_t> salt;      ///< for RunDefinition
  std::string warning;               ///< if it seems meant to continue a run, and does not
  double meter_reach = 0;            ///< as in Provenance
};

/// For a run with this seed that starts at this step. Reads HDF5 if the file is that, and otherwise CSV, once
/// now and again for the parcels. It holds about 200 MB, all messages, and a bit for each voxel. To find
/// duplicate ids it writes 32 bytes for each agent to a temporary file, and the rows of HDF5 to another. Call
/// it before any key is read. Throws BadInput.
Import import_file(const ModelPtr& model, const std::filesystem::path& path, uint64_t seed = 0,
                   uint64_t step = 0);

/// `model` may have other parameters or rules than the run's, and declare things in another order. Throws
/// BadInput unless it has the same kinds, messages, grids and space.
Import import_state(const ModelPtr& model, std::shared_ptr<SavedRun> run, const Manifest& state,
                    uint64_t seed = 0);

/// Whether a run that an earlier version began, with no salt, can make an id that it has.
enum class IdRisk : uint8_t {
  none,      ///< it has a salt, or began with plain numbers
  unknown,   ///< it continues a saved step, of a run that may have been at risk; or its first state is not
             ///< held
  imported,  ///< it began with a file of ids that a run has made, so it must not go on unsalted
};
IdRisk id_risk_of(SavedRun& run);
/// For IdRisk::unknown.
inline constexpr std::string_view repeated_ids_warning =
    "an earlier version began this run, or one that it continues, with another run's agents. If that run had "
    "the "
    "same seed and had got further, ids can come twice, and results are then wrong. The last step is checked "
    "for that. "
    "To be sure of all steps, import the agents again, or branch with --from and another --seed";
/// Throws std::runtime_error if the run has no salt, and its last saved step has an id twice.
void refuse_repeated_ids(SavedRun& run);

/// Words for the user if two agents of the state have one id, as can be in a run with no known salt.
/// Otherwise empty.
std::string find_repeated_id(SavedRun& run, const Manifest& state);
/// The same for a state in memory.
std::string find_repeated_id(const ParcelView& state, uint64_t step);

}  // namespace halo

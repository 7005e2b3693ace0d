// The stamp of a run's folder, an archive or a node's data folder: a file that names their release.
//
// It holds the number of the release and its version, such as "5000 halo 0.5.0". Releases before 0.2 wrote
// none, and those up to 0.4.0 had the formats 1 and 2 for numbers.
#pragma once

#include <filesystem>

namespace halo {

inline constexpr const char* stamp_name = "halo-format";

/// False if the stamp is missing or damaged: `src/migrate` takes any such folder.
/// Throws BadInput, naming the release, if it is of a later format.
bool has_present_stamp(const std::filesystem::path& folder);

/// Whether an earlier release would open the folder. So it must be stamped anew before this one steps its
/// run.
bool admits_earlier_release(const std::filesystem::path& folder);

inline void refuse_later_format(const std::filesystem::path& folder) { has_present_stamp(folder); }

/// Durably. Throws std::system_error.
void write_stamp(const std::filesystem::path& folder);

}  // namespace halo

// Records what a model was built from, and compares such records.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "model/description.pb.h"

namespace halo {

/// `command` is a compiler with the user's options, and `text` what it has preprocessed `file` to. Reads
/// every file that the compiler has read, but those of halo and of the system. Throws BadInput.
stored::Source read_source(const std::string& command, const std::filesystem::path& file, ByteView text);

/// For a model of several .cpp files.
void add_source(const stored::Source& part, stored::Source& whole);

/// Whether any of the files was written at or after `time`, or cannot be found.
bool is_changed_since(const stored::Source& source, std::filesystem::file_time_type time);

/// Its paths are relative to the folder of halo's models.
stored::Source source_of_shipped(const std::string& name);

/// Without the content.
stored::File file_at(const std::filesystem::path& path, ByteView content);

/// Notes in the cache that these files of Python give this translation.
void note_inputs(const stored::Source& translated);

/// The paths at which this machine has a file with other bytes than the model was built from. None if those
/// are Python that has since been translated to the same.
std::vector<std::string> edited_files(const stored::Source& source);

/// Whether anything is known of the files, with their content or without.
inline bool has_files(const stored::Source& source) { return !source.files().empty(); }

/// In the order of reading.
std::vector<uint64_t> checksums_of(const stored::Source& source);
/// The macros and flags of all units.
std::vector<std::string> options_of(const stored::Source& source);
/// The same, by whichever name the compiler was called.
std::string compiler_version_of(const stored::Source& source);

/// A phrase for each file, macro or flag in which `now` is not `then`. Where the files lie does not matter,
/// and neither does the compiler. Both must have files.
std::vector<std::string> differences_between(const stored::Source& then, const stored::Source& now);

}  // namespace halo

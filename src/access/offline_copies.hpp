// Lists, moves and mends the files in the data folders of nodes, without the nodes' help.
#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "cluster/metadata.hpp"
#include "cluster/metadata_file.hpp"

namespace halo {

/// Links or copies `file` into the first of `folders`, from `start` round, that has none of that name, or
/// only a shorter beginning of it. False if all have one, and none has all its bytes: this copy may then be
/// the only sound one.
bool rehome(const std::filesystem::path& file, const std::filesystem::path& name,
            std::span<const std::filesystem::path> folders, size_t start);

/// If the folders' copies of the shard differ, and a sound one can be had from them, replaces the others.
void mend(const Shard& shard, std::span<const std::filesystem::path> folders);

/// The model, the history, the import and these saves, as far as their manifests can be read.
std::vector<Shard> files_of(const RunMetadata& metadata, std::vector<SaveId> states,
                            const std::vector<std::filesystem::path>& folders);

/// Those that are not damaged.
std::vector<MetadataFile> metadata_files_in(std::span<const std::filesystem::path> data_folders);

/// The names of the shards and blobs in a node's data folder.
std::vector<std::string> copies_in(const std::filesystem::path& data_folder);

}  // namespace halo

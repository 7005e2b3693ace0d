#include "access/offline_copies.hpp"

#include <algorithm>

#include "base/presence.hpp"
#include "checkpoint/splice.hpp"
#include "model/files.hpp"
#include "output/saved_run.hpp"
#include "platform/real/files.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

/// True of two equal files, and of a copy that was cut off while it was being made.
bool is_prefix_of(const fs::path& part, const fs::path& whole) {
  return fs::file_size(part) <= fs::file_size(whole) &&
         text_of(read_file(whole)).starts_with(text_of(read_file(part)));
}

}  // namespace

bool rehome(const fs::path& file, const fs::path& name, std::span<const fs::path> folders, size_t start) {
  for (size_t i = 0; i < folders.size(); ++i) {
    const fs::path& folder = folders[(start + i) % folders.size()];
    const fs::path target = folder / name;
    if (fs::exists(target)) {
      if (fs::file_size(target) >= fs::file_size(file) || !is_prefix_of(target, file)) continue;
      fs::remove(target);
    }
    fs::create_directories(target.parent_path());
    std::error_code cannot_link;
    fs::create_hard_link(file, target, cannot_link);
    if (cannot_link) fs::copy_file(file, target);
    for (fs::path made = target; made != folder.parent_path(); made = made.parent_path()) sync_path(made);
    return true;
  }
  return std::ranges::any_of(folders,
                             [&](const fs::path& folder) { return is_prefix_of(file, folder / name); });
}

void mend(const Shard& shard, std::span<const fs::path> folders) {
  std::vector<fs::path> paths;
  std::vector<Bytes> copies;
  for (const fs::path& folder : folders) {
    if (!is_there(folder / shard.name)) continue;
    paths.push_back(folder / shard.name);
    try {
      copies.push_back(read_at(paths.back(), 0, shard.bytes + 1));
    } catch (const std::system_error&) {
      copies.emplace_back();
    }
  }
  const auto equals_first = [&](const Bytes& copy) { return std::ranges::equal(copy, copies.front()); };
  if (std::ranges::all_of(copies, equals_first)) return;
  const std::optional<Bytes> sound = splice_file(shard, copies);
  for (size_t copy = 0; sound && copy < copies.size(); ++copy) {
    if (!std::ranges::equal(copies[copy], *sound)) replace_file(paths[copy], *sound, only_owner);
  }
}

std::vector<Shard> files_of(const RunMetadata& metadata, std::vector<SaveId> states,
                            const std::vector<fs::path>& folders) {
  SavedRun run = SavedRun::in_folders(folders, metadata);
  std::vector<Shard> files = run.files().log_segments;
  files.push_back(run.files().model);
  if (metadata.has_imported()) states.push_back(*import_of(metadata));
  std::ranges::copy(segments_of(metadata), std::back_inserter(states));
  for (const SaveId& state : states) {
    try {
      std::ranges::copy(run.listing(state).blobs, std::back_inserter(files));
      std::ranges::copy(run.listing(state).manifest.shards, std::back_inserter(files));
    } catch (const LostManifest&) {
      continue;  // The nodes recompute that state.
    }
  }
  return files;
}

std::vector<MetadataFile> metadata_files_in(std::span<const fs::path> data_folders) {
  std::vector<MetadataFile> metadata_files;
  for (const fs::path& folder : data_folders) {
    for (const fs::path& file : paths_in(folder / metadata_files_folder)) {
      const std::optional<uint64_t> run = run_of_metadata_file_path(file.lexically_relative(folder).string());
      const std::optional<Bytes> bytes = run ? read_if_there(file) : std::nullopt;
      if (!bytes) continue;
      try {
        MetadataFile metadata_file = decode_metadata_file(*bytes);
        if (run == metadata_file.head().run()) metadata_files.push_back(std::move(metadata_file));
      } catch (const Corrupt&) {
        continue;
      }
    }
  }
  return metadata_files;
}

std::vector<std::string> copies_in(const fs::path& data_folder) {
  std::vector<std::string> names;
  for (const fs::path& run : paths_in(data_folder / checkpoint_store_folder)) {
    for (const fs::path& file : paths_in(run)) {
      std::string name = file.lexically_relative(data_folder);
      if (id_in_name(name)) names.push_back(std::move(name));
    }
  }
  return names;
}

}  // namespace halo

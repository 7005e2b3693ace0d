#include "access/own_files.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/presence.hpp"
#include "checkpoint/server/intake.hpp"
#include "checkpoint/server/suspect_list.hpp"
#include "cluster/metadata_file.hpp"
#include "cluster/node/folder_id.hpp"
#include "keeper/cluster_file.hpp"
#include "output/stamp.hpp"
#include "platform/real/files.hpp"
#include "platform/real/keys.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

/// For what is directly in a data folder.
bool is_made_by_node(const fs::path& path) {
  constexpr auto names = std::to_array<std::string_view>(
      {checkpoint_store_folder, incoming_folder, metadata_files_folder, suspect_list_path, drain_mark_path,
       folder_id_path, folder_id_copy_path, stamp_name, "keeper", "halo.lock"});
  const std::string name = path.extension() == draft_suffix ? path.stem() : path.filename();
  return std::ranges::count(names, name) != 0;
}

/// Whether `path` is a part of what the folder that it is in stores.
bool is_stored_in_its_folder(const fs::path& path) {
  const fs::path folder = path.parent_path(), name = path.filename();
  std::error_code unknown;
  if (is_made_by_node(path) || name == "archive.record") {
    return fs::exists(folder / stamp_name, unknown) || fs::exists(folder / "archive.record", unknown) ||
           (fs::exists(folder / "keeper", unknown) && fs::exists(folder / checkpoint_store_folder, unknown));
  }
  if (name == "run.json" || name == "model.so")
    return fs::exists(folder / "run.json", unknown) && fs::exists(folder / "nodes", unknown);
  const auto has_key = [&](const fs::path& keys) { return fs::exists(keys_in(keys).private_key, unknown); };
  const fs::path ending = path.extension();
  return (ending == ".toml" && has_key(folder / keys_folder)) ||
         ((ending == ".toml" || ending == ".key" || ending == ".crt") && has_key(folder));
}

}  // namespace

bool holds_only_users_files(const fs::path& folder) {
  std::error_code unlisted;
  const std::vector<fs::path> paths(fs::directory_iterator(folder, unlisted), {});
  return !paths.empty() && std::ranges::none_of(paths, is_made_by_node);
}

void remove_but_for_users_files(const fs::path& path) {
  if (!fs::is_directory(fs::symlink_status(path))) {
    fs::remove(path);
    return;
  }
  for (const fs::path& part : paths_in(path)) {
    if (is_made_by_node(part)) fs::remove_all(part);
  }
  rmdir(path.c_str());
}

void refuse_to_replace_stored(const fs::path& out) {
  std::error_code absent;
  if (!fs::is_regular_file(out, absent)) return;
  for (fs::path path = fs::canonical(out, absent); path.has_relative_path(); path = path.parent_path()) {
    if (!is_stored_in_its_folder(path)) continue;
    throw BadInput(fmt::format("{} belongs to the run, archive or cluster in {}; choose another --out",
                               out.string(), path.parent_path().string()));
  }
}

}  // namespace halo

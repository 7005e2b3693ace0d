#include "host/data_folder.hpp"

#include <algorithm>
#include <array>

#include "base/ownership.hpp"
#include "base/presence.hpp"
#include "checkpoint/server/intake.hpp"
#include "checkpoint/server/suspect_list.hpp"
#include "platform/real/file_systems.hpp"
#include "platform/real/files.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view folder_of_nodes = "nodes";

Medium medium_of(const fs::path& folder, bool is_shared) {
  const Medium medium = file_system_of(folder).medium;
  return is_shared && medium == Medium::disk ? Medium::shared : medium;
}

}  // namespace

fs::path folder_of_node(const fs::path& data, std::string name, bool is_shared) {
  constexpr std::array own_names = {"keeper", "vault", "entries"};
  const auto is_in_data = [&](const char* own) { return is_there(data / own); };
  if (medium_of(data, is_shared) != Medium::shared || std::ranges::any_of(own_names, is_in_data)) return data;
  for (const fs::path& above : {data, data / folder_of_nodes}) refuse_root_if_foreign(above);
  std::ranges::replace_if(
      name, [](char letter) { return letter == '/' || letter == ':'; }, '_');
  if (name.starts_with('.')) name[0] = '_';
  return data / folder_of_nodes / name;
}

RealDisk::Storage divide_storage(const fs::path& folder, uint64_t& memory_limit_bytes, bool is_shared) {
  RealDisk::Storage storage{.medium = medium_of(folder, is_shared)};
  if (storage.medium == Medium::shared) {
    const fs::path above = fs::canonical(folder).parent_path();
    if (above.filename() == folder_of_nodes) storage.neighbours = above;
  } else if (storage.medium == Medium::memory) {
    // A node holds two copies' worth of two saves, which come to at least as much as its process.
    uint64_t share = memory_limit_bytes / 2;
    if (const uint64_t size = fs::space(folder).capacity; size != 0) share = std::min(share, size);
    memory_limit_bytes -= share;
    // The checkpoint store leaves its reserve unused, for etcd. A small node must still have room to save.
    storage.capacity_bytes = std::max(share, CheckpointSettings().reserve_bytes + share / 2);
    storage.counted = {std::string(checkpoint_store_folder), std::string(incoming_folder)};
  }
  return storage;
}

void distrust_copies(const std::vector<fs::path>& folders) {
  for (const fs::path& folder : folders) {
    try {
      if (is_there(folder / checkpoint_store_folder))
        replace_file(folder / suspect_list_path, {}, only_owner);
    } catch (const std::system_error&) {
      continue;  // A node that cannot write that file reads its copies too.
    }
  }
}

}  // namespace halo

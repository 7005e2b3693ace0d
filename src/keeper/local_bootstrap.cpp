// What the commands do to the keepers' folders of a local run, all of which they can see at once.
#include <fmt/format.h>

#include <algorithm>

#include "base/presence.hpp"
#include "keeper/keepers.hpp"
#include "keeper/protocol/register_state.hpp"
#include "platform/real/keys.hpp"
#include "platform/real/real_disk.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;
using namespace keeping;

/// The newest register state in any of the folders, and the highest promise.
Saved newest_saved(std::span<const fs::path> data_folders, bool has_metadata_files) {
  Saved newest;
  std::optional<fs::path> damaged;
  for (const fs::path& folder : data_folders) {
    const std::optional<Bytes> bytes = read_if_there(folder / saved_path);
    if (!bytes) continue;
    try {
      const Saved saved = decode_saved(*bytes);
      if (saved.promised() > newest.promised()) *newest.mutable_promised() = saved.promised();
      if (saved.register_state().version() > newest.register_state().version())
        *newest.mutable_register_state() = saved.register_state();
    } catch (const Corrupt&) {
      damaged = folder / saved_path;
    }
  }
  if (damaged && !newest.has_register_state() && !has_metadata_files) {
    throw Corrupt(fmt::format("{} is damaged, and there is no other copy", damaged->string()));
  }
  return newest;
}

void write_durably(const fs::path& folder, const Saved& saved) {
  RealLoop loop;
  RealDisk disk(loop, folder);
  disk.replace(saved_path, encode_saved(saved), [&](std::error_code error) {
    if (error) throw fs::filesystem_error("cannot write", folder / saved_path, error);
    loop.stop();
  });
  loop.run();
}

/// Gives the keepers' folders, which come first, a register state that outranks all earlier ones. Clears the
/// others.
void reseed(const ClusterFile& file, std::span<const fs::path> data_folders, bool has_metadata_files) {
  const size_t holders = file.keepers.size();
  HALO_CHECK(holders <= data_folders.size());
  const Saved newest = newest_saved(data_folders, has_metadata_files);
  Saved saved;
  saved.set_cluster(file.identity);
  saved.mutable_promised()->set_round(newest.promised().round() + 1);
  RegisterState& register_state = *saved.mutable_register_state();
  *register_state.mutable_version()->mutable_ballot() = saved.promised();
  register_state.set_cluster_id(local_cluster_id);
  *register_state.mutable_committed_value() = newest.register_state().committed_value();
  // The nodes' metadata files may show that the run was bootstrapped, and a bootstrapped register state has
  // had a generation.
  register_state.set_generation(std::max<uint64_t>(newest.register_state().generation(), 1));
  for (const auto& keeper : file.keepers) *register_state.add_voters() = make_voter_id(keeper.address, 0);
  for (const fs::path& folder : data_folders.first(holders)) write_durably(folder, saved);
  for (size_t i = 0; i < data_folders.size(); ++i) {
    fs::remove(data_folders[i] / hints_path);
    if (i >= holders) fs::remove_all((data_folders[i] / saved_path).parent_path());
  }
}

}  // namespace

std::optional<CommittedValue> newest_committed_value(std::span<const fs::path> data_folders,
                                                     bool has_metadata_files) {
  const Saved newest = newest_saved(data_folders, has_metadata_files);
  if (newest.register_state().committed_value().generation() == 0) return std::nullopt;
  return from_stored(newest.register_state().committed_value());
}

void expect_local_cluster(const fs::path& path) {
  if (!read_if_there(path)) return;
  ClusterFile file;
  try {
    file = read_cluster_file(path);
  } catch (const BadInput&) {
    return;  // It is damaged, and of no use to any cluster.
  }
  const auto is_here = [](const ClusterFile::Keeper& keeper) { return keeper.address.starts_with("127."); };
  if (!file.encrypt_bulk && file.etcd_members == 1 && std::ranges::all_of(file.keepers, is_here)) return;
  throw BadInput(fmt::format(
      "{} is a cluster's file, and a local run would replace it and its keys: give it as --cluster, or move "
      "it and its keys elsewhere",
      path.string()));
}

void remove_local_cluster(const fs::path& path) {
  expect_local_cluster(path);
  fs::remove(path);
  const fs::path folder = path.parent_path() / keys_folder;
  if (!fs::is_symlink(folder)) {
    const Keys keys = keys_in(folder);
    for (const fs::path& file : {keys.certificate, keys.private_key, folder / known_cluster_name})
      fs::remove(file);
  }
  std::error_code has_other_files;
  fs::remove(folder, has_other_files);
}

ClusterFile found_local_cluster(const fs::path& path, const std::vector<Address>& nodes,
                                std::span<const fs::path> data_folders, bool has_metadata_files) {
  remove_local_cluster(path);
  ClusterFile file =
      init_cluster({.nodes = nodes, .etcd_members = 1, .encrypt_bulk = false, .replaces = true}, path);
  reseed(file, data_folders, has_metadata_files);
  return file;
}

}  // namespace halo

#include "migrate/folders.hpp"

#include <spdlog/spdlog.h>

#include "base/checksum.hpp"
#include "base/presence.hpp"
#include "cluster/client/model_replacer.hpp"
#include "cluster/metadata_file.hpp"
#include "cluster/upgrades.hpp"
#include "migrate/metadata.hpp"
#include "migrate/released_run.hpp"
#include "model/description.hpp"
#include "model/files.hpp"
#include "output/stamp.hpp"
#include "platform/real/files.hpp"

namespace halo::migrate {
namespace {

namespace fs = std::filesystem;

constexpr const char* archive_metadata_name = "archive.record";

/// Those who could read `like`, such as the group that shares an archive, can read the new file.
void replace_if_other(const fs::path& file, ByteView bytes, const fs::path& like) {
  if (const std::optional<Bytes> old = read_if_there(file); old && std::ranges::equal(*old, bytes)) return;
  const auto mode = is_there(like) ? static_cast<mode_t>(fs::status(like).permissions()) : only_owner;
  make_folders(file.parent_path());
  replace_file(file, bytes, mode);
  fs::permissions(file, static_cast<fs::perms>(mode));
}

/// A folder of 0.2.0 stays open to that release until it is given a `model` of this one.
void stamp(const fs::path& folder, ByteView model = {}) {
  const bool is_ours = !model.empty() && is_for_this_release(description_of_run(model));
  if (is_ours ? admits_earlier_release(folder) : !has_present_stamp(folder)) write_stamp(folder);
}

std::string value_of_archive(const fs::path& folder) {
  const Bytes bytes = read_file(folder / archive_metadata_name);
  const std::optional<ByteView> value = checked_body(bytes);
  if (!value) throw Corrupt((folder / archive_metadata_name).string() + " is damaged");
  return string_of(*value);
}

/// Every folder gets every manifest, before any folder's metadata depends on those.
void store_manifests(const std::vector<fs::path>& folders) {
  std::map<std::string, Bytes> manifests;
  for (const fs::path& folder : folders) {
    for (auto& [path, content] : convert_node_metadata(read_node_metadata(folder))) {
      if (is_manifest(path)) manifests[path] = std::move(*content);
    }
  }
  for (const fs::path& folder : folders) {
    for (const auto& [path, content] : manifests) replace_if_other(folder / path, content, folder / path);
  }
}

/// Puts the model of `run` in each of `folders`. Returns the change to the metadata that makes it the run's.
AmendRun store_model(SavedRun& run, const std::vector<fs::path>& folders) {
  const Bytes& model = run.stored_model();
  Shard blob = parse_shard(view_of(run.metadata().model()));
  const std::string old_name = std::exchange(blob.name, blob_name({run.metadata().id()}, model));
  if (blob.name != old_name) {
    auto [entry, file] = to_stored_plain(Bytes(model), everywhere);
    const ShardIndex index{{entry}};
    file.append(index.serialise());
    blob.bytes = index.file_bytes();
    blob.index_checksum = index.index_checksum();
    for (const fs::path& folder : folders) replace_if_other(folder / blob.name, file, folder / old_name);
  }
  RunMetadata amended = run.metadata();
  amended.set_model(string_of(serialise(blob)));
  note_upgrade(amended, description_of_run(model).release().version());
  note_model(model, *amended.mutable_definition());
  // So that a folder which is away now loses to the others when it returns.
  uint64_t changes = (*amended.mutable_versions()->mutable_changes())[conversion_timeline];
  if (amended.definition().upgrades_size() > run.definition().upgrades_size())
    changes = std::max<uint64_t>(changes, 1) + 1;
  return [amended, changes](RunMetadata& copy) {
    if (copy.id() != amended.id()) return;
    copy_model(copy, amended);
    if (changes > 1) (*copy.mutable_versions()->mutable_changes())[conversion_timeline] = changes;
  };
}

}  // namespace

SavedRun open_released_archive(const fs::path& folder) {
  const Metadata metadata = decode_metadata(convert_metadata(value_of_archive(folder)));
  if (metadata.runs_size() != 1) throw Corrupt((folder / archive_metadata_name).string() + " names no run");
  return SavedRun::in_folders({folder}, metadata.runs(0));
}

ConvertedMetadata::ConvertedMetadata(const std::vector<fs::path>& data_folders) {
  for (const fs::path& folder : data_folders) {
    refuse_later_format(folder);
    NodeMetadata metadata = read_node_metadata(folder);
    for (auto& [path, content] : convert_node_metadata(metadata, leave_run, Manifests::attached))
      content ? void(metadata.files[path] = std::move(*content)) : void(metadata.files.erase(path));
    const fs::path& copy = folders_.emplace_back(scratch_ / std::to_string(folders_.size()));
    for (const auto& [path, content] : metadata.files) {
      fs::create_directories((copy / path).parent_path());
      write_file(copy / path, content);
    }
  }
}

bool is_data_folder(const fs::path& folder) {
  return is_there(folder / "keeper") || is_there(folder / metadata_files_folder) ||
         is_there(folder / checkpoint_store_folder);
}

void migrate_archive(const fs::path& folder, SavedRun& run) {
  const std::string value = convert_metadata(value_of_archive(folder), store_model(run, {folder}));
  replace_if_other(folder / archive_metadata_name, with_checksum(view_of(value)),
                   folder / archive_metadata_name);
  stamp(folder, run.stored_model());
}

void migrate_run_folder(const fs::path& folder, const std::vector<fs::path>& data_folders, SavedRun* run,
                        ByteView model) {
  std::vector<fs::path> nodes = data_folders;
  std::erase_if(nodes, [](const fs::path& node) { return !is_data_folder(node); });
  const AmendRun amend = run != nullptr ? store_model(*run, nodes) : [](RunMetadata&) {};
  store_manifests(nodes);
  for (const fs::path& node : nodes) {
    convert_node_metadata(node, amend);
    stamp(node, model);
  }
  const fs::path definition = folder / "run.json", plugin = folder / "model.so";
  if (is_there(definition)) {  // otherwise it only gathers the data folders of a cluster
    replace_if_other(plugin, model, plugin);
    replace_if_other(definition, view_of(convert_definition(string_of(read_file(definition)))), definition);
  }
  stamp(folder, model);
}

void migrate_data_folder(const fs::path& folder) {
  refuse_later_format(folder);
  convert_node_metadata(folder);
  stamp(folder);
}

void migrate_data_folder_if_needed(const fs::path& folder) {
  if (!admits_earlier_release(folder)) return;
  if (!has_present_stamp(folder)) convert_node_metadata(folder);
  try {
    write_stamp(folder);
  } catch (const std::system_error& error) {
    spdlog::warn("{}", error.what());
  }
}

}  // namespace halo::migrate

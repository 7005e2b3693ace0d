#include "migrate/metadata.hpp"

#include <numeric>

#include "base/checksum.hpp"
#include "base/presence.hpp"
#include "checkpoint/shard_format.hpp"
#include "cluster/id_set.hpp"
#include "cluster/metadata_file.hpp"
#include "cluster/node_table.hpp"
#include "cluster/timeline.hpp"
#include "keeper/protocol/register_state.hpp"
#include "migrate/metadata_releases.pb.h"
#include "platform/real/files.hpp"
#include "space/layout.hpp"

namespace halo::migrate {
namespace {

/// The first byte of metadata's value, and of a metadata file's run, in all three releases.
constexpr char released_format = 1;
/// 02fc94b and 1c83617 had no timelines. A run of theirs counts the version of its metadata on this one.
constexpr uint64_t without_timeline = 0;
constexpr uint64_t ids_per_submission = 1'000'000;

bool is_released(const std::string& value) { return !value.empty() && value[0] == released_format; }

template <class Message>
Message parse(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    throw Corrupt("the cluster's metadata is damaged");
  return message;
}

/// The list's `retired` are what folder_key_under gives. Different lists get versions that do not cover each
/// other, so that they are merged.
NodeTable convert_drains(const released::DrainList& drains) {
  NodeTable rows, table;
  const auto add = [&](uint64_t key, uint64_t name_key) {
    NodeTable::Row& row = *rows.add_rows();
    row.set_folder(key);
    row.set_name(static_cast<uint32_t>(name_key));
    row.set_state(NodeTable::RETIRED);
  };
  for (const uint64_t key : drains.retired()) add(key, key);
  for (const released::DrainList::Unmarked& drain : drains.open()) {
    add(folder_key(drain.folder_id(), drain.name()), folder_key(0, drain.name()));
    rows.mutable_rows()->rbegin()->set_serial(1);
  }
  (*rows.mutable_changes())[checksum(view_of(drains.SerializeAsString()))] = 1;
  merge(table, rows);
  return table;
}

bool gives_each_node_one_box(const Ownership& ownership) {
  try {
    Layout::parse(view_of(ownership.layout())).regions();
    return true;
  } catch (const Corrupt&) {
    return false;
  }
}

/// Releases had every manifest in the metadata.
void attach_manifests(RunMetadata& run, const released::RunMetadata& old) {
  const auto attach = [&](const std::string& manifest) {
    run.add_manifests()->set_manifest(manifest);
    return Manifest::parse(view_of(manifest));
  };
  if (!old.imported().empty()) set_import(run, attach(old.imported()), {});
  if (!old.previous_save().empty()) set_previous_save(run, attach(old.previous_save()).id);
  for (const std::string& spare : old.spare_saves()) append(*run.mutable_spare_saves(), attach(spare).id);
  for (const std::string& save : old.saves()) append(*run.mutable_saves(), attach(save).id);
  // 02fc94b could give a node several. The next epoch is then laid out afresh.
  if (old.saves().empty() || !gives_each_node_one_box(old.ownership())) return;
  *run.mutable_manifests()->rbegin()->mutable_ownership() = old.ownership();
  const auto& memory_bytes = old.ownership().memory_bytes();
  run.set_saved_memory_bytes(std::reduce(memory_bytes.begin(), memory_bytes.end()));
}

/// A run alone cannot tell whether it is the latest, so it is marked as one that may be.
void convert_run(RunMetadata& run, const AmendRun& amend) {
  *run.mutable_latest_at() = run.versions();
  // No node may step the plug-in of an earlier release.
  if (run.phase() == RUN_ACTIVE) {
    run.set_phase(RUN_STOPPED);
    run.set_reason("halo was upgraded; `halo resume` builds the model again and goes on");
    run.set_stepping(false);
  }
  attach_manifests(run, parse<released::RunMetadata>(run.SerializeAsString()));
  amend(run);
  run.DiscardUnknownFields();
}

/// Gives metadata of 02fc94b or 1c83617 what timelines have brought.
void add_versions(Metadata& metadata, const released::ReleasedMetadata& old) {
  for (const uint64_t id : old.lately_forgotten()) insert(*metadata.mutable_forgotten(), id);
  uint64_t activation = 0;
  for (RunMetadata& run : *metadata.mutable_runs()) {
    (*run.mutable_versions()->mutable_changes())[without_timeline] = metadata.version();
    run.set_activation(++activation);
    if (run.stepping()) run.add_open_epochs(metadata.epoch());
  }
}

/// Those releases listed only their last 32 forgotten runs, and a node that was off may have files of others.
/// Nothing tells these from runs that stale metadata has lost, so they are neither waited for nor deleted.
void give_up_unlisted_ids(Metadata& metadata, const released::ReleasedMetadata& old) {
  if (old.submissions() == 0) return;
  IdSet ids;
  ids.add_ranges()->set_first(ids_per_submission);
  ids.mutable_ranges(0)->set_last((old.submissions() + 1) * ids_per_submission - 1);
  for (const RunMetadata& run : metadata.runs()) erase(ids, run.id());
  insert(*metadata.mutable_lost_runs(), ids);
}

struct Converted {
  Metadata metadata;
  std::vector<MetadataFile> metadata_files;  ///< if its release kept none; that of the forgotten runs is last
};

std::vector<MetadataFile> metadata_files_of(const Metadata& metadata, uint64_t cluster_id) {
  std::vector<MetadataFile> metadata_files;
  for (const RunMetadata& run : metadata.runs())
    metadata_files.push_back(metadata_file_of_run(metadata, run, cluster_id));
  if (metadata.has_forgotten()) metadata_files.push_back(metadata_file_of_forgotten(metadata, cluster_id));
  return metadata_files;
}

Converted convert(const std::string& value, uint64_t cluster_id, const AmendRun& amend) {
  const std::string plain = decompress_metadata(value);
  const auto old = parse<released::ReleasedMetadata>(plain);
  Converted converted{parse<Metadata>(plain), {}};
  Metadata& metadata = converted.metadata;
  const bool had_metadata_files = metadata.timeline() != 0;
  if (!had_metadata_files) add_versions(metadata, old);
  give_up_unlisted_ids(metadata, old);
  if (old.has_drains()) *metadata.mutable_nodes() = convert_drains(old.drains());
  for (RunMetadata& run : *metadata.mutable_runs()) convert_run(run, amend);
  metadata.DiscardUnknownFields();
  if (!had_metadata_files) converted.metadata_files = metadata_files_of(metadata, cluster_id);

  const bool knows_latest = !old.runs().empty() && old.runs().rbegin()->rival() == 0;
  for (RunMetadata& run : *metadata.mutable_runs()) {
    if (knows_latest && &run != &*metadata.runs().rbegin()) run.clear_latest_at();
    run.mutable_versions()->mutable_changes()->insert({conversion_timeline, 1});
  }
  return converted;
}

/// The folders of local runs, and those of 02fc94b, had cluster id 0.
uint64_t convert_cluster_id(uint64_t cluster_id) { return std::max(cluster_id, keeping::local_cluster_id); }

/// ae355da made metadata files from any voter's metadata of an earlier release, and then ignored those of
/// runs that the newer metadata of that release had forgotten.
bool was_ignored(const MetadataFileHead& head, const released::MetadataFileHead& list) {
  const auto& changes = head.versions().changes();
  return changes.size() == 1 && changes.contains(without_timeline) &&
         changes.at(without_timeline) < list.earlier_version() && !contains(list.earlier_runs(), head.run());
}

class NodeConversion {
 public:
  NodeConversion(const NodeMetadata& node, const AmendRun& amend, Manifests manifests)
      : node_(node), amend_([this, &amend, manifests](RunMetadata& run) {
          amend(run);
          if (manifests == Manifests::stored) store_manifests(run);
        }) {}

  /// The lists of forgotten runs come after the runs' metadata files, which depend on them, and the keeper's
  /// state comes last, since metadata files are made from it.
  std::vector<FileChange> changes() && {
    const std::optional<keeping::Saved> state = convert_state();
    const std::optional<released::MetadataFileHead> list = released_list();
    for (const auto& [path, bytes] : node_.files) {
      if (run_of_metadata_file_path(path).value_or(forgotten_list) != forgotten_list)
        convert_metadata_file(path, list.value_or(released::MetadataFileHead()));
    }
    // With a list, either ae355da has made these metadata files already, or an earlier attempt has.
    if (!list) add_made_metadata_files();
    for (const auto& [path, bytes] : node_.files) {
      if (run_of_metadata_file_path(path) == forgotten_list) convert_metadata_file(path, {});
    }
    convert_hints();
    if (state) replace(keeping::saved_path, keeping::encode_saved(*state));
    return std::move(changes_);
  }

 private:
  void replace(const std::string& path, Bytes content) {
    if (!node_.files.contains(path) || !std::ranges::equal(node_.files.at(path), content))
      changes_.push_back({path, std::move(content)});
  }

  /// Every node makes the same blobs, before the files that list their states.
  void store_manifests(RunMetadata& run) {
    for (const StoredManifest& attached : run.manifests()) {
      const SaveId id = Manifest::parse(view_of(attached.manifest())).id;
      Bytes content = bytes_of(canonical_bytes(attached));
      const std::string name = manifest_name(id, content);
      auto [entry, file] = to_stored_plain(std::move(content), everywhere);
      const ShardIndex index{{entry}};
      file.append(index.serialise());
      const std::string blob =
          string_of(serialise(Shard{name, index.file_bytes(), index.index_checksum(), everywhere}));
      if (id == import_of(run)) run.mutable_imported()->set_manifest(blob);
      if (id == last_save_of(run)) run.set_last_manifest(blob);
      if (stored_manifests_.insert(name).second) replace(name, std::move(file));
    }
    run.clear_manifests();
  }

  /// The bytes of the message in a file with a checksum. Nothing if it is missing or damaged.
  std::optional<std::string_view> message_in(const std::string& path) const {
    const auto file = node_.files.find(path);
    const std::optional<ByteView> body =
        file == node_.files.end() ? std::nullopt : checked_body(file->second);
    return body ? std::optional(text_of(*body)) : std::nullopt;
  }

  std::optional<keeping::Saved> convert_state() {
    const std::optional<std::string_view> message = message_in(keeping::saved_path);
    if (!message) return std::nullopt;
    auto state = parse<keeping::Saved>(*message);
    if (!state.register_state().has_version()) return std::nullopt;
    keeping::RegisterState& kept = *state.mutable_register_state();
    kept.set_cluster_id(convert_cluster_id(kept.cluster_id()));
    if (is_released(kept.committed_value().value())) {
      Converted converted = convert(kept.committed_value().value(), kept.cluster_id(), amend_);
      kept.mutable_committed_value()->set_value(encode_metadata(converted.metadata));
      made_metadata_files_ = std::move(converted.metadata_files);
    } else if (kept.has_committed_value()) {
      kept.mutable_committed_value()->set_value(convert_metadata(kept.committed_value().value(), amend_));
    }
    if (kept.has_carried())
      kept.mutable_carried()->set_value(convert_metadata(kept.carried().value(), amend_));
    return state;
  }

  std::optional<released::MetadataFileHead> released_list() const {
    const std::optional<std::string_view> message = message_in(metadata_file_path(forgotten_list));
    return message ? std::optional(parse<released::MetadataFile>(*message).head()) : std::nullopt;
  }

  void convert_metadata_file(const std::string& path, const released::MetadataFileHead& list) {
    const std::optional<std::string_view> message = message_in(path);
    if (!message) return;
    auto metadata_file = parse<MetadataFile>(*message);
    metadata_file.set_cluster_id(convert_cluster_id(metadata_file.cluster_id()));
    if (const auto old = parse<released::MetadataFile>(*message); old.head().has_drains())
      put_nodes(metadata_file, convert_drains(old.head().drains()));
    if (is_released(metadata_file.run()) && was_ignored(metadata_file.head(), list))
      return changes_.push_back({path, std::nullopt});
    if (!metadata_file.run().empty()) {
      auto run = parse<RunMetadata>(decompress_metadata(metadata_file.run()));
      is_released(metadata_file.run()) ? convert_run(run, amend_) : amend_(run);
      metadata_file.set_run(compress_metadata(canonical_bytes(run)));
    }
    metadata_file.DiscardUnknownFields();
    replace(path, encode_metadata_file(metadata_file));
  }

  /// A node deletes a forgotten run's files, but a former voter keeps the metadata that lists the run.
  void add_made_metadata_files() {
    for (const MetadataFile& metadata_file : made_metadata_files_) {
      const uint64_t run = metadata_file.head().run();
      if ((run == forgotten_list || node_.stored_runs.contains(run)) && !message_in(metadata_file_path(run)))
        replace(metadata_file_path(run), encode_metadata_file(metadata_file));
    }
  }

  /// Before ae355da the file had no checksum.
  void convert_hints() {
    const auto file = node_.files.find(keeping::hints_path);
    keeping::Hints hints;
    if (file == node_.files.end() || !hints.ParseFromString(string_of(file->second)) || hints.checksum() != 0)
      return;
    hints.set_checksum(keeping::checksum_of(hints));
    replace(keeping::hints_path, bytes_of(hints.SerializeAsString()));
  }

  const NodeMetadata& node_;
  const AmendRun amend_;
  std::set<std::string> stored_manifests_;
  std::vector<MetadataFile> made_metadata_files_;
  std::vector<FileChange> changes_;
};

}  // namespace

NodeMetadata read_node_metadata(const std::filesystem::path& data_folder) {
  const auto inside = [&](const std::filesystem::path& file) {
    return file.lexically_relative(data_folder).string();
  };
  std::vector<std::string> paths{keeping::saved_path, keeping::hints_path};
  for (const std::filesystem::path& file : paths_in(data_folder / metadata_files_folder)) {
    if (run_of_metadata_file_path(inside(file))) paths.push_back(inside(file));
  }
  NodeMetadata node;
  for (const std::string& path : paths) {
    if (std::optional<Bytes> bytes = read_if_there(data_folder / path)) node.files[path] = std::move(*bytes);
  }
  for (const std::filesystem::path& run : paths_in(data_folder / checkpoint_store_folder)) {
    if (!std::filesystem::is_directory(run)) continue;
    for (const std::filesystem::path& file : paths_in(run)) {
      const std::optional<SaveId> id = id_in_name(inside(file));
      if (id && !is_manifest(inside(file))) node.stored_runs.insert(id->run);
    }
  }
  return node;
}

std::string convert_metadata(const std::string& value, const AmendRun& amend) {
  if (value.empty()) return value;
  if (is_released(value)) return encode_metadata(convert(value, keeping::local_cluster_id, amend).metadata);
  Metadata metadata = decode_metadata(value);
  for (RunMetadata& run : *metadata.mutable_runs()) amend(run);
  return encode_metadata(metadata);
}

std::vector<FileChange> convert_node_metadata(const NodeMetadata& node, const AmendRun& amend,
                                              Manifests manifests) {
  return NodeConversion(node, amend, manifests).changes();
}

void convert_node_metadata(const std::filesystem::path& data_folder, const AmendRun& amend) {
  for (const auto& [path, content] : convert_node_metadata(read_node_metadata(data_folder), amend)) {
    const std::filesystem::path file = data_folder / path;
    make_folders(file.parent_path());
    content ? replace_file(file, *content, only_owner) : void(std::filesystem::remove(file));
    if (!content) sync_path(file.parent_path());
  }
}

}  // namespace halo::migrate

#include "cluster/metadata_file.hpp"

#include <fmt/format.h>

#include <charconv>

#include "base/checksum.hpp"
#include "cluster/id_set.hpp"
#include "cluster/timeline.hpp"

namespace halo {

std::string metadata_file_path(uint64_t run) { return fmt::format("{}/{:016x}", metadata_files_folder, run); }

std::optional<uint64_t> run_of_metadata_file_path(std::string_view path) {
  while (path.ends_with(beside_suffix)) path.remove_suffix(beside_suffix.size());
  const std::string_view name = path.substr(path.rfind('/') + 1);
  uint64_t run = 0;
  std::from_chars(name.data(), name.data() + name.size(), run, 16);
  return metadata_file_path(run) == path ? std::optional(run) : std::nullopt;
}

uint64_t progress_of(const RunMetadata& run) {
  return run.has_last_saved() ? run.last_saved().step() + 1 : 0;
}

MetadataFile metadata_file_of_run(const Metadata& metadata, const RunMetadata& run, uint64_t cluster_id) {
  MetadataFile metadata_file;
  metadata_file.mutable_head()->set_run(run.id());
  *metadata_file.mutable_head()->mutable_versions() = run.versions();
  metadata_file.mutable_head()->set_progress(progress_of(run));
  metadata_file.set_cluster_id(cluster_id);
  metadata_file.set_epoch(metadata.epoch());
  metadata_file.set_run(compress_metadata(canonical_bytes(run)));
  return metadata_file;
}

void put_nodes(MetadataFile& list, const NodeTable& nodes) {
  *list.mutable_nodes() = nodes;
  list.mutable_head()->set_node_rows(nodes.rows_size());
  *list.mutable_head()->mutable_versions()->mutable_changes() = nodes.changes();
}

MetadataFile metadata_file_of_forgotten(const Metadata& metadata, uint64_t cluster_id) {
  MetadataFile metadata_file;
  *metadata_file.mutable_head()->mutable_forgotten() = metadata.forgotten();
  if (metadata.has_nodes()) put_nodes(metadata_file, metadata.nodes());
  metadata_file.set_cluster_id(cluster_id);
  return metadata_file;
}

RunMetadata run_in(const MetadataFile& metadata_file) {
  RunMetadata run;
  if (!run.ParseFromString(expand_metadata(metadata_file.run())) || run.id() != metadata_file.head().run() ||
      metadata_file.head().has_forgotten() || metadata_file.has_nodes() ||
      !covers(run.versions(), metadata_file.head().versions()))
    throw Corrupt("a run's metadata file is damaged");
  RunFiles::of(run);
  all_saves_of(run);
  segments_of(run);
  for (const std::string& blob : {run.imported().manifest(), run.last_manifest()}) {
    if (!blob.empty()) parse_shard(view_of(blob));
  }
  return run;
}

bool covers(const MetadataFileHead& head, const MetadataFileHead& other) {
  return covers(head.versions(), other.versions()) && contains(head.forgotten(), other.forgotten()) &&
         head.node_rows() >= other.node_rows();
}

Bytes encode_metadata_file(const MetadataFile& metadata_file) {
  return with_checksum(view_of(canonical_bytes(metadata_file)));
}

MetadataFile decode_metadata_file(ByteView bytes) {
  const std::optional<ByteView> body = checked_body(bytes);
  MetadataFile metadata_file;
  if (!body || !metadata_file.ParseFromArray(body->data(), static_cast<int>(body->size())))
    throw Corrupt("a run's metadata file is damaged");
  return metadata_file;
}

}  // namespace halo

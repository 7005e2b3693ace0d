// What the index knows of the files of epoch 0 that the metadata does not name.
#include "cluster/coordinator/facts/replica_index.hpp"

namespace halo {

std::vector<StoredSketch> ReplicaIndex::sketches_of(uint64_t run) const {
  std::vector<StoredSketch> sketches;
  const auto group = groups_.find({run});
  if (group == groups_.end()) return sketches;
  for (const auto& [tail, file] : group->second.blobs) {
    const Holders holders = holders_of(file);
    if (!is_sketch(tail) || holders.empty()) continue;
    const Shard blob =
        LocatedFile{name_prefix({run}), tail, file.bytes, file.index_checksum, holders}.shard();
    sketches.push_back({std::strtoull(tail.c_str(), nullptr, 10), blob, {holders.begin(), holders.end()}});
  }
  std::ranges::stable_sort(sketches, std::greater(), &StoredSketch::changes);
  return sketches;
}

std::vector<std::string> ReplicaIndex::other_uploads_of(const RunMetadata& run,
                                                        const Redundancy& wanted) const {
  const auto found = groups_.find(import_of(run).value());
  if (found == groups_.end()) return {};
  const auto& [id, group] = *found;
  if (group.manifest.name.empty() || manifest_of(id).value_or(Shard()).name != group.manifest.name) return {};
  std::vector<std::string> names;
  const std::string prefix = name_prefix(id);
  for (const auto& [tail, file] : group.blobs) {
    if (is_manifest(tail) && prefix + tail != group.manifest.name) names.push_back(prefix + tail);
  }
  for (const auto& [tail, file] : group.shards) {
    if (!file.is_listed) names.push_back(prefix + tail);
  }
  if (names.empty()) return names;

  CopyCount least = count_of(holders_of(group.manifest));
  std::set<std::string> listed;
  for (const auto& [tail, file] : group.shards) {
    if (!file.is_listed) continue;
    least = least_of(least, count_of(holders_of(file)));
    listed.insert(prefix + tail);
  }
  // A node may have other bytes under a listed name.
  std::erase_if(names, [&](const std::string& name) { return listed.contains(name); });
  const bool is_safe = least.meets(wanted) && least.disks >= disks_needed(run) &&
                       least.safety(wanted) >= membership_.room().safety(wanted);
  return is_safe ? names : std::vector<std::string>();
}

std::optional<Shard> ReplicaIndex::stand_in_for_import(const RunMetadata& run) {
  const std::optional<SaveId> id = import_of(run);
  if (!id || is_whole(*id) || awaits_listing(*id) || !groups_.contains(*id)) return std::nullopt;
  for (const auto& [tail, file] : groups_.at(*id).blobs) {
    const Shard blob{name_prefix(*id) + tail, file.bytes, file.index_checksum, everywhere};
    const ListingPtr other = is_manifest(tail) && !holders_of(file).empty() ? listing(blob) : nullptr;
    if (!other || blob.name == manifest_of(*id).value_or(Shard()).name) continue;
    Manifest manifest = other->manifest;
    if (manifest.digest.hex() == run.imported().digest() && manifest.agents == run.imported().agents() &&
        locate(manifest))
      return blob;
  }
  return std::nullopt;
}

}  // namespace halo

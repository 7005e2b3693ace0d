// Reads a run's manifests straight from simulated disks, with no help from the cluster.
#pragma once

#include <map>

#include "checkpoint/shard_format.hpp"
#include "cluster/metadata.hpp"
#include "platform/sim/sim_world.hpp"

namespace halo {

/// Remembers each manifest that it has once read, so that it can name files that are lost.
class StoredManifests {
 public:
  struct State {
    Manifest manifest;
    Shard blob;
    size_t disks = 0;  ///< that had it at the last `read`
  };

  void read(sim::SimWorld& world) {
    for (auto& [path, state] : states_) state.disks = 0;
    for (sim::Machine& machine : world.machines()) read_image(machine.drive().durable());
  }

  void read_image(const auto& files) {
    for (const auto& [path, bytes] : files) {
      if (!is_manifest(path)) continue;
      if (!states_.contains(path)) take(path, *bytes);
      if (const auto state = states_.find(path); state != states_.end()) ++state->second.disks;
    }
  }

  /// Null if no disk has had it.
  const State* find(const RunMetadata& run, const SaveId& id) const {
    const std::string name =
        id == import_of(run) ? parse_shard(view_of(run.imported().manifest())).name : name_prefix(id);
    const State* best = nullptr;
    for (auto found = states_.lower_bound(name); found != states_.end() && found->first.starts_with(name);
         ++found) {
      if (best == nullptr || found->second.disks > best->disks) best = &found->second;
    }
    return best;
  }

  /// The file's name and, if it is a save's manifest, those of others with the same shards. An epoch that
  /// adopts a save writes its manifest, whether or not the one before had begun to.
  std::vector<std::string> equals_of(const std::string& path) const {
    std::vector<std::string> names{path};
    const auto own = states_.find(path);
    if (own == states_.end() || own->second.manifest.id.epoch == 0) return names;
    const Manifest& manifest = own->second.manifest;
    const std::string prefix = name_prefix(manifest.id);
    for (auto other = states_.lower_bound(prefix); other != states_.end() && other->first.starts_with(prefix);
         ++other) {
      if (other != own && std::ranges::is_permutation(other->second.manifest.shards, manifest.shards))
        names.push_back(other->first);
    }
    return names;
  }

  /// Without the previous save, and those that `find` does not.
  RunFiles files_of(const RunMetadata& run) const {
    RunMetadata attached = run;
    attached.clear_manifests();
    std::vector<SaveId> ids = saves_of(run);
    if (run.has_imported()) ids.push_back(*import_of(run));
    for (const SaveId& id : ids) {
      const State* state = find(run, id);
      if (state == nullptr) continue;
      StoredManifest& stored = *attached.add_manifests();
      stored.set_manifest(string_of(state->manifest.serialise()));
      stored.set_blob(string_of(serialise(state->blob)));
    }
    return RunFiles::of(attached);
  }

 private:
  void take(const std::string& path, ByteView file) try {
    if (file.size() < ShardIndex::trailer_bytes) return;
    const ShardIndex index = ShardIndex::parse(
        file.last(ShardIndex::tail_bytes(file.last(ShardIndex::trailer_bytes), file.size())));
    if (index.file_bytes() != file.size()) return;
    const IndexEntry& entry = index.entries.at(0);
    const Bytes content = to_plain(Bytes(file.first(entry.stored_bytes)), entry.plain_bytes);
    StoredManifest stored;
    if (manifest_name(id_in_name(path).value(), content) != path ||
        !stored.ParseFromString(string_of(content)))
      return;
    states_[path] = {Manifest::parse(view_of(stored.manifest())),
                     {path, file.size(), index.index_checksum(), index.box()}};
  } catch (const Corrupt&) {
    return;
  }

  std::map<std::string, State> states_;  ///< by the blob's name
};

inline RunFiles files_on_disks(sim::SimWorld& world, const RunMetadata& run) {
  StoredManifests manifests;
  manifests.read(world);
  return manifests.files_of(run);
}

/// Whether a catalogue has the manifest of every state that it lists.
inline bool has_all_manifests(const RunMetadata& run) {
  return run.manifests_size() == std::ssize(saves_of(run)) + (run.has_imported() ? 1 : 0);
}

}  // namespace halo

#include "cluster/coordinator/history/manifest_writer.hpp"

#include "cluster/coordinator/history/run_sketch.hpp"

namespace halo {

ManifestWriter::ManifestWriter(const Services& services, ReplicaIndex& index, Manifest manifest,
                               Ownership ownership, ReplicasPtr replicas, Redundancy redundancy,
                               std::function<void()> changed, std::optional<RunMetadata> run) {
  const auto listing = std::make_shared<Listing>(Listing{std::move(manifest), std::move(ownership)});
  const auto stored = [this, &index, listing, replicas, changed = std::move(changed),
                       ordered = services.loop.now()](SaveResult result) {
    if (result.failure.empty()) {
      copies_ = count_copies(result.part.shards, *replicas);
      index.credit(result.part.shards, ordered);
      listing->blob = result.part.shards.front();
      blob_ = string_of(serialise(listing->blob));
      index.remember(std::move(*listing));
    }
    failure_ = std::move(result.failure);
    changed();
  };
  const auto content = std::make_shared<Bytes>();
  const auto store = [=, this, &services, &index] {
    Shard first = listing->manifest.shards.empty() ? Shard() : listing->manifest.shards.front();
    index.locate(first);
    storing_ = services.order(&CheckpointStore::store_manifest, stored, listing->manifest.id,
                              std::move(*content), first.replicas, replicas, redundancy);
  };
  const auto encode = [listing, content, run = std::move(run)] {
    if (run) listing->sketch = sketch_of(*run, listing->manifest.id);
    *content = manifest_blob(listing->manifest, listing->ownership, listing->sketch);
  };
  services.loop.background(encode, lifetime_.guard(store));
}

}  // namespace halo

// The reference's state as an archive in a scratch folder.
#pragma once

#include <gtest/gtest.h>

#include "base/scratch_folder.hpp"
#include "model/description.hpp"
#include "model/files.hpp"
#include "model/schema.hpp"
#include "output/archive.hpp"
#include "output/import/import.hpp"
#include "reference/reference.hpp"
#include "support/medley_cases.hpp"
#include "support/sample_state.hpp"

namespace halo {

/// Saves the chunks as one shard. The plug-in is always medley's, since readers go by the schema.
inline SavedRun archived_chunks(const std::filesystem::path& folder, const Model& model, uint64_t step,
                                const std::vector<Bytes>& chunks, const RunDefinition& definition = {}) {
  ArchiveWriter writer(folder, 1);
  stored::Description description;
  *description.mutable_release() = this_release();
  *description.mutable_schema() = schema_of(model);
  const Bytes plugin = read_file(HALO_BUILD_DIR "/lib/halo/test_models/medley.so");
  RunFiles files{.model = writer.add_blob(with_description(plugin, description))};
  Manifest& save = files.saves.emplace_back(Manifest{{1, step}});
  std::vector<StoredEntry> entries;
  for (const Bytes& plain : chunks) {
    CompressedChunk chunk = compress_chunk(model.world, unpack(model.world, plain));
    save.merge({.agents = chunk.agents, .digest = chunk.digest});
    entries.push_back(to_stored(std::move(chunk)));
  }
  if (!entries.empty()) save.shards.push_back(writer.add_shard(shard_name(save.id, 0, 0), entries));
  RunMetadata metadata;
  metadata.set_id(1);
  *metadata.mutable_definition() = definition;
  files.write_to(metadata);
  writer.finish(metadata);
  return open_archive(folder);
}

/// Saves a state of medley, cut into `slabs` chunks.
inline SavedRun archived(const std::filesystem::path& folder, const medley::Case& one, const ChunkView& state,
                         size_t slabs = 5, RunDefinition definition = {}) {
  const ModelPtr model = one.load();
  std::vector<Bytes> chunks;
  for (size_t slab = 0; slab < slabs; ++slab)
    chunks.push_back(clip(model->world, state, sample::slab(model->domain.box(), slab, slabs)));
  std::erase(chunks, Bytes());
  definition.mutable_settings()->insert(one.settings.begin(), one.settings.end());
  return archived_chunks(folder, *model, one.steps, chunks, definition);
}

inline void run_case(Reference& reference, const medley::Case& one) {
  reference.generate();
  for (int step = 0; step < one.steps; ++step) reference.step();
}

inline void load_import(Reference& reference, const World& world, const Import& import, uint64_t step = 0) {
  reference.generate(false);
  for (Bytes chunk; !(chunk = import.next_chunk()).empty();) reference.load(unpack(world, chunk), step);
}

}  // namespace halo

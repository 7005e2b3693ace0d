// A folder whose metadata names a spare for a step, read with no node running.
#include "unit/output/archived.hpp"

namespace halo {
namespace {

TEST(SpareAtRest, IsReadOnlyIfTheListedSaveIsNotWhole) {
  const ScratchFolder scratch;
  const medley::Case one{.steps = 3};
  Reference reference(one.load(), 1);
  run_case(reference, one);
  SavedRun sound = archived(scratch.path() / "run", one, reference.state());
  const Manifest whole = sound.state();
  Manifest lost = whole;
  ++lost.id.epoch;
  for (size_t index = 0; index < lost.shards.size(); ++index)
    lost.shards[index].name = shard_name(lost.id, 0, index);

  for (const bool lists_lost : {true, false}) {
    RunMetadata metadata = sound.metadata();
    set_saves(metadata, {(lists_lost ? lost : whole).id});
    set_spares(metadata, {(lists_lost ? whole : lost).id});
    for (const Manifest& save : {lost, whole})
      metadata.add_manifests()->set_manifest(string_of(save.serialise()));
    SavedRun run = SavedRun::in_folders({scratch.path() / "run"}, metadata);
    ASSERT_EQ(run.state().id, whole.id);
    const std::filesystem::path archive = scratch.path() / std::to_string(lists_lost ? 1 : 0);
    write_archive(run, run.state(), archive);
    EXPECT_EQ(open_archive(archive).state().digest.hex(), reference.digest().hex());
  }
}

}  // namespace
}  // namespace halo

// The metadata and metadata files of the releases, as they are converted on each node by itself.
#include "migrate/metadata.hpp"

#include <gmock/gmock.h>

#include "base/checksum.hpp"
#include "cluster/id_set.hpp"
#include "cluster/latest_runs.hpp"
#include "cluster/metadata_merge.hpp"
#include "cluster/node_table.hpp"
#include "cluster/run_ids.hpp"
#include "cluster/timeline.hpp"
#include "keeper/protocol/register_state.hpp"
#include "migrate/metadata_releases.pb.h"
#include "model/files.hpp"
#include "space/layout.hpp"

namespace halo::migrate {
namespace {

using keeping::saved_path;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t first = 1'000'001, second = 2'000'002, third = 3'000'003;

RunMetadata& add_run(Metadata& metadata, uint64_t id, RunPhase phase = RUN_DONE) {
  RunMetadata& run = *metadata.add_runs();
  run.set_id(id);
  run.set_phase(phase);
  run.set_stepping(phase == RUN_ACTIVE);
  RunFiles{.model = {blob_name({id}, view_of("model"))}}.write_to(run);
  return run;
}

/// Two messages one after the other are one, with the fields of both.
void add_fields(google::protobuf::Message& message, const google::protobuf::Message& dropped) {
  ASSERT_TRUE(message.MergeFromString(dropped.SerializeAsString()));
}

std::string as_released(const google::protobuf::Message& message) {
  return '\1' + compress_metadata(message.SerializeAsString()).substr(1);
}

/// As 02fc94b and 1c83617 wrote it, after `submissions` runs.
Metadata without_timeline(uint64_t version, uint64_t submissions,
                          const std::vector<uint64_t>& forgotten = {}) {
  Metadata metadata;
  metadata.set_version(version);
  metadata.set_epoch(submissions);
  released::ReleasedMetadata dropped;
  dropped.set_submissions(submissions);
  dropped.mutable_lately_forgotten()->Assign(forgotten.begin(), forgotten.end());
  add_fields(metadata, dropped);
  return metadata;
}

/// As ae355da wrote it.
Metadata branched() {
  Metadata metadata;
  metadata.set_version(9);
  metadata.set_timeline(77);
  for (const uint64_t id : {first, second, third}) {
    add_run(metadata, id).set_activation(id);
    count_change(metadata, *metadata.mutable_runs()->rbegin());
  }
  return metadata;
}

NodeMetadata voter_with(const Metadata& metadata, std::set<uint64_t> stored_runs) {
  keeping::Saved state;
  state.mutable_register_state()->mutable_version()->set_serial(1);
  state.mutable_register_state()->mutable_committed_value()->set_value(as_released(metadata));
  *state.mutable_register_state()->mutable_carried() = state.register_state().committed_value();
  NodeMetadata node{.stored_runs = std::move(stored_runs)};
  node.files[saved_path] = keeping::encode_saved(state);
  return node;
}

void add_released_metadata_file(NodeMetadata& node, const Metadata& metadata, const RunMetadata& run) {
  MetadataFile metadata_file = metadata_file_of_run(metadata, run, /*cluster_id=*/0);
  metadata_file.set_run(as_released(run));
  node.files[metadata_file_path(run.id())] = encode_metadata_file(metadata_file);
}

NodeMetadata converted(NodeMetadata node, size_t most_changes = SIZE_MAX, const AmendRun& amend = leave_run) {
  for (const auto& [path, content] : convert_node_metadata(node, amend)) {
    if (most_changes-- == 0) break;
    content ? void(node.files[path] = *content) : void(node.files.erase(path));
  }
  return node;
}

std::map<std::string, std::string> texts_in(const NodeMetadata& node) {
  std::map<std::string, std::string> texts;
  for (const auto& [path, bytes] : node.files) texts[path] = string_of(bytes);
  return texts;
}

Metadata metadata_in(const NodeMetadata& node) {
  return decode_metadata(
      keeping::decode_saved(node.files.at(saved_path)).register_state().committed_value().value());
}

/// What a coordinator makes of `metadata` when the node joins.
Metadata repaired(Metadata metadata, const NodeMetadata& node) {
  std::vector<MetadataFile> metadata_files;
  for (const auto& [path, bytes] : node.files) {
    if (run_of_metadata_file_path(path)) metadata_files.push_back(decode_metadata_file(bytes));
  }
  std::mt19937_64 random(1);
  merge_metadata_files(
      metadata, metadata_files, [](const SaveId&) { return StateOnNodes{.is_whole = true}; }, random);
  return metadata;
}

std::vector<uint64_t> runs_in(const Metadata& metadata) {
  std::vector<uint64_t> ids;
  for (const RunMetadata& run : metadata.runs()) ids.push_back(run.id());
  return ids;
}

/// The file is a voter's, from 1c83617. One run had been forgotten, and another had finished.
TEST(ReleasedMetadata, KeepsItsRunsAndOutlivesTheKeepersFile) {
  constexpr uint64_t forgotten = 1647444, finished = 2647852;
  NodeMetadata node{.stored_runs = {finished}};
  node.files[saved_path] = read_file(HALO_TESTS_DIR "/unit/migrate/keeper_state_before_entries");
  node = converted(node);
  for (const Metadata& metadata : {metadata_in(node), repaired({}, node)}) {
    EXPECT_TRUE(contains(metadata.forgotten(), forgotten));
    EXPECT_THAT(metadata.abandoned_uploads().ranges(), IsEmpty());
    ASSERT_THAT(latest_runs(metadata), ElementsAre(finished));
    EXPECT_THAT(status_of(metadata.runs(0)).kept_steps(), ElementsAre(10, 20));
  }
}

TEST(ReleasedMetadata, ItsActiveRunIsStoppedAndStaysTheLatest) {
  Metadata old = without_timeline(20, 2);
  add_run(old, first);
  add_run(old, second, RUN_ACTIVE);
  const NodeMetadata node = converted(voter_with(old, {first, second}));
  for (const Metadata& metadata : {metadata_in(node), repaired(metadata_in(node), node)}) {
    EXPECT_THAT(latest_runs(metadata), ElementsAre(second));
    EXPECT_EQ(metadata.runs(1).phase(), RUN_STOPPED);
    EXPECT_THAT(metadata.runs(1).open_epochs(), ElementsAre(old.epoch()));
  }
  EXPECT_EQ(keeping::decode_saved(node.files.at(saved_path)).register_state().cluster_id(),
            keeping::local_cluster_id);
  EXPECT_EQ(decode_metadata_file(node.files.at(metadata_file_path(first))).cluster_id(),
            keeping::local_cluster_id);
}

/// The newer metadata no longer lists the run as forgotten.
TEST(ReleasedMetadata, OfAFormerVoterBringsBackNoRunWhoseFilesItHasDeleted) {
  Metadata stale = without_timeline(7, 2), newer = without_timeline(200, 40, {39'000'000});
  for (Metadata* metadata : {&stale, &newer}) add_run(*metadata, first);
  add_run(stale, second, RUN_ACTIVE);
  const NodeMetadata former = converted(voter_with(stale, {first}));
  const NodeMetadata present = converted(voter_with(newer, {first}));
  EXPECT_THAT(runs_in(repaired(metadata_in(present), former)), ElementsAre(first));
  EXPECT_THAT(runs_in(repaired(repaired({}, former), present)), ElementsAre(first));
}

TEST(ReleasedMetadata, OfAFormerVoterCastsNoDoubtOnTheLatestRun) {
  Metadata stale = without_timeline(7, 2), newer = without_timeline(200, 40, {39'000'000});
  for (Metadata* metadata : {&stale, &newer}) add_run(*metadata, first);
  add_run(stale, second, RUN_ACTIVE);
  add_run(newer, third);
  const Metadata present = metadata_in(converted(voter_with(newer, {first, third})));
  EXPECT_THAT(latest_runs(repaired(present, converted(voter_with(stale, {first})))), ElementsAre(third));
}

/// It may have been forgotten while that node was off, or lost by `halo cluster recover`.
TEST(ReleasedMetadata, ARunThatReturnsWithItsFilesIsKeptButNeitherStepsNorPassesForTheLatest) {
  for (const uint64_t version : {7, 300}) {
    Metadata left = without_timeline(version, 2), present = without_timeline(200, 40);
    add_run(left, first);
    add_run(left, second, RUN_ACTIVE);
    add_run(present, third, RUN_ACTIVE);
    const Metadata metadata = repaired(metadata_in(converted(voter_with(present, {}))),
                                       converted(voter_with(left, {first, second})));
    EXPECT_THAT(runs_in(metadata), testing::UnorderedElementsAre(first, second, third));
    EXPECT_EQ(find_run(metadata, second)->phase(), RUN_STOPPED);
    EXPECT_THAT(latest_runs(metadata), testing::IsSupersetOf({second, third}));
  }
}

TEST(ReleasedMetadata, WaitsForNoRunThatItHadGivenAnIdAndNoLongerListed) {
  for (const uint64_t timeline : {0, 77}) {
    Metadata old = without_timeline(200, 40);
    old.set_timeline(timeline);
    add_run(old, third);
    const Metadata metadata = decode_metadata(convert_metadata(as_released(old)));
    EXPECT_TRUE(contains(metadata.lost_runs(), second));
    EXPECT_FALSE(contains(metadata.forgotten(), second)) << "that would delete its files";
    EXPECT_FALSE(contains(metadata.lost_runs(), third) || contains(metadata.lost_runs(), 41'000'000));
  }
}

TEST(ReleasedMetadata, KnowsItsLatestRunUnlessThatHadARival) {
  Metadata old = branched();
  NodeMetadata node = voter_with(old, {});
  for (const RunMetadata& run : old.runs()) add_released_metadata_file(node, old, run);
  node = converted(node);
  EXPECT_THAT(latest_runs(repaired(metadata_in(node), node)), ElementsAre(third));
  EXPECT_THAT(latest_runs(repaired({}, node)), ElementsAre(first, second, third));

  released::RunMetadata dropped;
  dropped.set_rival(first);
  add_fields(*old.mutable_runs(2), dropped);
  EXPECT_THAT(latest_runs(decode_metadata(convert_metadata(as_released(old)))), testing::Contains(first));
}

TEST(ReleasedMetadata, DropsALayoutThatGivesANodeSeveralBoxes) {
  for (const uint32_t nodes : {1, 2}) {
    Layout layout{BoxTree({{0, 0, 0}, {8, 8, 8}}), nodes};
    layout.tree.set(layout.tree.split(0, 0, 4), nodes - 1);
    Metadata old = without_timeline(1, 1);
    released::RunMetadata dropped;
    dropped.add_saves(string_of(Manifest{{first, 10, 1}}.serialise()));
    dropped.mutable_ownership()->set_layout(string_of(layout.serialise()));
    add_fields(add_run(old, first), dropped);
    EXPECT_EQ(decode_metadata(convert_metadata(as_released(old))).runs(0).manifests(0).has_ownership(),
              nodes == 2);
  }
}

/// A former voter of 1c83617 that has run ae355da since.
NodeMetadata node_with_ignored_metadata_file() {
  Metadata stale = without_timeline(7, 2);
  for (const uint64_t id : {first, second}) add_run(stale, id);
  NodeMetadata node = voter_with(stale, {first, second});
  for (RunMetadata run : stale.runs()) {
    (*run.mutable_versions()->mutable_changes())[0] = stale.version();
    add_released_metadata_file(node, stale, run);
  }
  released::MetadataFile list;
  list.mutable_head()->set_earlier_version(200);
  insert(*list.mutable_head()->mutable_earlier_runs(), first);
  node.files[metadata_file_path(forgotten_list)] = with_checksum(view_of(list.SerializeAsString()));
  return node;
}

TEST(ReleasedMetadataFile, ThatItsReleaseIgnoredBringsBackNoRun) {
  EXPECT_THAT(runs_in(repaired({}, converted(node_with_ignored_metadata_file()))), ElementsAre(first));
}

TEST(NodeConversion, GivesTheSameBytesWhereverItIsCutOffAndRepeated) {
  Metadata old = without_timeline(20, 3, {third});
  for (const uint64_t id : {first, second}) add_run(old, id);
  const AmendRun amend = [](RunMetadata& run) { run.set_reason("amended"); };
  for (const NodeMetadata& node : {voter_with(old, {first, second}), node_with_ignored_metadata_file()}) {
    const NodeMetadata whole = converted(node, SIZE_MAX, amend);
    EXPECT_THAT(convert_node_metadata(whole, amend), IsEmpty());
    EXPECT_EQ(metadata_in(whole).runs(0).reason(), "amended");
    EXPECT_EQ(repaired({}, whole).runs(0).reason(), "amended");
    EXPECT_EQ(texts_in(converted(converted(node), SIZE_MAX, amend)), texts_in(whole));
    for (size_t done = 0; done < convert_node_metadata(node).size(); ++done)
      EXPECT_EQ(texts_in(converted(converted(node, done, amend), SIZE_MAX, amend)), texts_in(whole)) << done;
  }
}

TEST(NodeConversion, KeepsTheDrainsOfTheMetadataAndOfANewerMetadataFile) {
  constexpr uint64_t marked = new_folder_id(1), unmarked = new_folder_id(2);
  released::ReleasedMetadata dropped;
  dropped.mutable_drains()->add_retired(marked ^ checksum(view_of("a")));
  Metadata old = branched();
  add_fields(old, dropped);
  NodeMetadata node = voter_with(old, {});
  released::MetadataFile list;
  released::DrainList& drains = *list.mutable_head()->mutable_drains();
  drains.add_open()->set_folder_id(unmarked);
  drains.add_open()->set_name("c");
  node.files[metadata_file_path(forgotten_list)] = with_checksum(view_of(list.SerializeAsString()));

  node = converted(node);
  EXPECT_THAT(convert_node_metadata(node), IsEmpty());
  const MetadataFile metadata_file = decode_metadata_file(node.files.at(metadata_file_path(forgotten_list)));
  EXPECT_FALSE(covers(metadata_file_of_forgotten(metadata_in(node), 1).head(), metadata_file.head()));
  const NodeTable table = repaired(metadata_in(node), node).nodes();
  for (const uint64_t key : {folder_key_under(marked, "a"), unmarked, folder_key(0, "c")})
    EXPECT_EQ(state_of(table, key), NodeTable::RETIRED);
  EXPECT_EQ(table.rows_size(), 3);
}

TEST(NodeConversion, LeavesDamagedFilesAndGivesTheListOfVotersItsChecksum) {
  NodeMetadata node;
  node.files[saved_path] = node.files[metadata_file_path(first)] = bytes_of("damaged beyond repair");
  keeping::Hints hints;
  hints.add_voters("host:7400");
  node.files[keeping::hints_path] = bytes_of(hints.SerializeAsString());
  const std::vector<FileChange> changes = convert_node_metadata(node);
  ASSERT_EQ(changes.size(), 1);
  hints.set_checksum(keeping::checksum_of(hints));
  EXPECT_EQ(string_of(changes[0].content.value()), hints.SerializeAsString());
}

}  // namespace
}  // namespace halo::migrate

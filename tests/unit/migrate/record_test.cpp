// The records and entries of the releases, as they are converted on each node by itself.
#include "migrate/record.hpp"

#include <gmock/gmock.h>

#include "base/checksum.hpp"
#include "cluster/branch.hpp"
#include "cluster/id_set.hpp"
#include "cluster/latest_runs.hpp"
#include "cluster/node_table.hpp"
#include "cluster/record_merge.hpp"
#include "cluster/run_ids.hpp"
#include "keeper/protocol/record.hpp"
#include "migrate/record_releases.pb.h"
#include "model/files.hpp"
#include "space/layout.hpp"

namespace halo::migrate {
namespace {

using keeping::saved_path;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t first = 1'000'001, second = 2'000'002, third = 3'000'003;

RunRecord& add_run(Record& record, uint64_t id, RunPhase phase = RUN_DONE) {
  RunRecord& run = *record.add_runs();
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
  return '\1' + compress_record(message.SerializeAsString()).substr(1);
}

/// As 02fc94b and 1c83617 wrote it, after `submissions` runs.
Record unbranched(uint64_t version, uint64_t submissions, const std::vector<uint64_t>& forgotten = {}) {
  Record record;
  record.set_version(version);
  record.set_epoch(submissions);
  released::Record dropped;
  dropped.set_submissions(submissions);
  dropped.mutable_lately_forgotten()->Assign(forgotten.begin(), forgotten.end());
  add_fields(record, dropped);
  return record;
}

/// As ae355da wrote it.
Record branched() {
  Record record;
  record.set_version(9);
  record.set_branch(77);
  for (const uint64_t id : {first, second, third}) {
    add_run(record, id).set_activation(id);
    count_change(record, *record.mutable_runs()->rbegin());
  }
  return record;
}

NodeRecords witness_with(const Record& record, std::set<uint64_t> stored_runs) {
  keeping::Saved state;
  state.mutable_record()->mutable_version()->set_serial(1);
  state.mutable_record()->mutable_anchor()->set_value(as_released(record));
  *state.mutable_record()->mutable_carried() = state.record().anchor();
  NodeRecords node{.stored_runs = std::move(stored_runs)};
  node.files[saved_path] = keeping::encode_saved(state);
  return node;
}

void add_released_entry(NodeRecords& node, const Record& record, const RunRecord& run) {
  Entry entry = entry_of_run(record, run, /*lineage=*/0);
  entry.set_run(as_released(run));
  node.files[entry_path(run.id())] = encode_entry(entry);
}

NodeRecords converted(NodeRecords node, size_t most_changes = SIZE_MAX, const AmendRun& amend = leave_run) {
  for (const auto& [path, content] : convert_node_records(node, amend)) {
    if (most_changes-- == 0) break;
    content ? void(node.files[path] = *content) : void(node.files.erase(path));
  }
  return node;
}

std::map<std::string, std::string> texts_in(const NodeRecords& node) {
  std::map<std::string, std::string> texts;
  for (const auto& [path, bytes] : node.files) texts[path] = string_of(bytes);
  return texts;
}

Record record_in(const NodeRecords& node) {
  return decode_record(keeping::decode_saved(node.files.at(saved_path)).record().anchor().value());
}

/// What a coordinator makes of `record` when the node joins.
Record repaired(Record record, const NodeRecords& node) {
  std::vector<Entry> entries;
  for (const auto& [path, bytes] : node.files) {
    if (run_of_entry_path(path)) entries.push_back(decode_entry(bytes));
  }
  std::mt19937_64 random(1);
  merge_entries(
      record, entries, [](const Manifest&) { return true; }, random);
  return record;
}

std::vector<uint64_t> runs_in(const Record& record) {
  std::vector<uint64_t> ids;
  for (const RunRecord& run : record.runs()) ids.push_back(run.id());
  return ids;
}

/// The file is a witness's, from 1c83617. One run had been forgotten, and another had finished.
TEST(ReleasedRecord, KeepsItsRunsAndOutlivesTheKeepersFile) {
  constexpr uint64_t forgotten = 1647444, finished = 2647852;
  NodeRecords node{.stored_runs = {finished}};
  node.files[saved_path] = read_file(HALO_TESTS_DIR "/unit/migrate/keeper_state_before_entries");
  node = converted(node);
  for (const Record& record : {record_in(node), repaired({}, node)}) {
    EXPECT_TRUE(contains(record.forgotten(), forgotten));
    EXPECT_THAT(record.abandoned_uploads().ranges(), IsEmpty());
    ASSERT_THAT(latest_runs(record), ElementsAre(finished));
    EXPECT_THAT(status_of(record.runs(0)).kept_steps(), ElementsAre(10, 20));
  }
}

TEST(ReleasedRecord, ItsActiveRunIsStoppedAndStaysTheLatest) {
  Record old = unbranched(20, 2);
  add_run(old, first);
  add_run(old, second, RUN_ACTIVE);
  const NodeRecords node = converted(witness_with(old, {first, second}));
  for (const Record& record : {record_in(node), repaired(record_in(node), node)}) {
    EXPECT_THAT(latest_runs(record), ElementsAre(second));
    EXPECT_EQ(record.runs(1).phase(), RUN_STOPPED);
    EXPECT_THAT(record.runs(1).open_epochs(), ElementsAre(old.epoch()));
  }
  EXPECT_EQ(keeping::decode_saved(node.files.at(saved_path)).record().lineage(), keeping::local_lineage);
  EXPECT_EQ(decode_entry(node.files.at(entry_path(first))).lineage(), keeping::local_lineage);
}

/// The newer record no longer lists the run as forgotten.
TEST(ReleasedRecord, OfAFormerWitnessBringsBackNoRunWhoseFilesItHasDeleted) {
  Record stale = unbranched(7, 2), newer = unbranched(200, 40, {39'000'000});
  for (Record* record : {&stale, &newer}) add_run(*record, first);
  add_run(stale, second, RUN_ACTIVE);
  const NodeRecords former = converted(witness_with(stale, {first}));
  const NodeRecords present = converted(witness_with(newer, {first}));
  EXPECT_THAT(runs_in(repaired(record_in(present), former)), ElementsAre(first));
  EXPECT_THAT(runs_in(repaired(repaired({}, former), present)), ElementsAre(first));
}

TEST(ReleasedRecord, OfAFormerWitnessCastsNoDoubtOnTheLatestRun) {
  Record stale = unbranched(7, 2), newer = unbranched(200, 40, {39'000'000});
  for (Record* record : {&stale, &newer}) add_run(*record, first);
  add_run(stale, second, RUN_ACTIVE);
  add_run(newer, third);
  const Record present = record_in(converted(witness_with(newer, {first, third})));
  EXPECT_THAT(latest_runs(repaired(present, converted(witness_with(stale, {first})))), ElementsAre(third));
}

/// It may have been forgotten while that node was off, or lost by `halo cluster recover`.
TEST(ReleasedRecord, ARunThatReturnsWithItsFilesIsKeptButNeitherStepsNorPassesForTheLatest) {
  for (const uint64_t version : {7, 300}) {
    Record left = unbranched(version, 2), present = unbranched(200, 40);
    add_run(left, first);
    add_run(left, second, RUN_ACTIVE);
    add_run(present, third, RUN_ACTIVE);
    const Record record = repaired(record_in(converted(witness_with(present, {}))),
                                   converted(witness_with(left, {first, second})));
    EXPECT_THAT(runs_in(record), testing::UnorderedElementsAre(first, second, third));
    EXPECT_EQ(find_run(record, second)->phase(), RUN_STOPPED);
    EXPECT_THAT(latest_runs(record), testing::IsSupersetOf({second, third}));
  }
}

TEST(ReleasedRecord, WaitsForNoRunThatItHadGivenAnIdAndNoLongerListed) {
  for (const uint64_t branch : {0, 77}) {
    Record old = unbranched(200, 40);
    old.set_branch(branch);
    add_run(old, third);
    const Record record = decode_record(convert_record(as_released(old)));
    EXPECT_TRUE(contains(record.lost_runs(), second));
    EXPECT_FALSE(contains(record.forgotten(), second)) << "that would delete its files";
    EXPECT_FALSE(contains(record.lost_runs(), third) || contains(record.lost_runs(), 41'000'000));
  }
}

TEST(ReleasedRecord, KnowsItsLatestRunUnlessThatHadARival) {
  Record old = branched();
  NodeRecords node = witness_with(old, {});
  for (const RunRecord& run : old.runs()) add_released_entry(node, old, run);
  node = converted(node);
  EXPECT_THAT(latest_runs(repaired(record_in(node), node)), ElementsAre(third));
  EXPECT_THAT(latest_runs(repaired({}, node)), ElementsAre(first, second, third));

  released::RunRecord dropped;
  dropped.set_rival(first);
  add_fields(*old.mutable_runs(2), dropped);
  EXPECT_THAT(latest_runs(decode_record(convert_record(as_released(old)))), testing::Contains(first));
}

TEST(ReleasedRecord, DropsALayoutThatGivesANodeSeveralBoxes) {
  for (const uint32_t nodes : {1, 2}) {
    Layout layout{BoxTree({{0, 0, 0}, {8, 8, 8}}), nodes};
    layout.tree.set(layout.tree.split(0, 0, 4), nodes - 1);
    Record old = unbranched(1, 1);
    add_run(old, first).mutable_ownership()->set_layout(string_of(layout.serialise()));
    EXPECT_EQ(decode_record(convert_record(as_released(old))).runs(0).has_ownership(), nodes == 2);
  }
}

/// A former witness of 1c83617 that has run ae355da since.
NodeRecords node_with_ignored_entry() {
  Record stale = unbranched(7, 2);
  for (const uint64_t id : {first, second}) add_run(stale, id);
  NodeRecords node = witness_with(stale, {first, second});
  for (RunRecord run : stale.runs()) {
    (*run.mutable_versions()->mutable_changes())[0] = stale.version();
    add_released_entry(node, stale, run);
  }
  released::Entry list;
  list.mutable_head()->set_earlier_version(200);
  insert(*list.mutable_head()->mutable_earlier_runs(), first);
  node.files[entry_path(forgotten_list)] = with_checksum(view_of(list.SerializeAsString()));
  return node;
}

TEST(ReleasedEntry, ThatItsReleaseIgnoredBringsBackNoRun) {
  EXPECT_THAT(runs_in(repaired({}, converted(node_with_ignored_entry()))), ElementsAre(first));
}

TEST(NodeConversion, GivesTheSameBytesWhereverItIsCutOffAndRepeated) {
  Record old = unbranched(20, 3, {third});
  for (const uint64_t id : {first, second}) add_run(old, id);
  const AmendRun amend = [](RunRecord& run) { run.set_reason("amended"); };
  for (const NodeRecords& node : {witness_with(old, {first, second}), node_with_ignored_entry()}) {
    const NodeRecords whole = converted(node, SIZE_MAX, amend);
    EXPECT_THAT(convert_node_records(whole, amend), IsEmpty());
    EXPECT_EQ(record_in(whole).runs(0).reason(), "amended");
    EXPECT_EQ(repaired({}, whole).runs(0).reason(), "amended");
    EXPECT_EQ(texts_in(converted(converted(node), SIZE_MAX, amend)), texts_in(whole));
    for (size_t done = 0; done < convert_node_records(node).size(); ++done)
      EXPECT_EQ(texts_in(converted(converted(node, done, amend), SIZE_MAX, amend)), texts_in(whole)) << done;
  }
}

TEST(NodeConversion, KeepsTheDrainsOfTheRecordAndOfANewerEntry) {
  constexpr uint64_t marked = new_folder_id(1), unmarked = new_folder_id(2);
  released::Record dropped;
  dropped.mutable_drains()->add_retired(marked ^ checksum(view_of("a")));
  Record old = branched();
  add_fields(old, dropped);
  NodeRecords node = witness_with(old, {});
  released::Entry list;
  released::DrainList& drains = *list.mutable_head()->mutable_drains();
  drains.add_open()->set_folder_id(unmarked);
  drains.add_open()->set_name("c");
  node.files[entry_path(forgotten_list)] = with_checksum(view_of(list.SerializeAsString()));

  node = converted(node);
  EXPECT_THAT(convert_node_records(node), IsEmpty());
  const Entry entry = decode_entry(node.files.at(entry_path(forgotten_list)));
  EXPECT_FALSE(covers(entry_of_forgotten(record_in(node), 1).head(), entry.head()));
  const NodeTable table = repaired(record_in(node), node).nodes();
  for (const uint64_t key : {folder_key_under(marked, "a"), unmarked, folder_key(0, "c")})
    EXPECT_EQ(state_of(table, key), NodeTable::RETIRED);
  EXPECT_EQ(table.rows_size(), 3);
}

TEST(NodeConversion, LeavesDamagedFilesAndGivesTheListOfWitnessesItsChecksum) {
  NodeRecords node;
  node.files[saved_path] = node.files[entry_path(first)] = bytes_of("damaged beyond repair");
  keeping::Hints hints;
  hints.add_witnesses("host:7400");
  node.files[keeping::hints_path] = bytes_of(hints.SerializeAsString());
  const std::vector<FileChange> changes = convert_node_records(node);
  ASSERT_EQ(changes.size(), 1);
  hints.set_checksum(keeping::checksum_of(hints));
  EXPECT_EQ(string_of(changes[0].content.value()), hints.SerializeAsString());
}

}  // namespace
}  // namespace halo::migrate

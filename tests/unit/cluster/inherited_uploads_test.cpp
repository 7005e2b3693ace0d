// An upload that outlives its timeline of the metadata. The timeline that gave its id out may be going on
// elsewhere, and may either abandon it or make a run of it.
#include "cluster/coordinator/facts/registry.hpp"
#include "cluster/metadata_file.hpp"
#include "cluster/run_ids.hpp"
#include "cluster/timeline.hpp"
#include "model/load.hpp"
#include "platform/sim/store_service.hpp"
#include "reference/reference.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::HasSubstr;
using testing::Not;

class InheritedUpload : public testing::Test {
 protected:
  static constexpr size_t nodes = 3;

  static Submission import() {
    Submission submission{gossips(20), bytes_of("gossips")};
    submission.definition.set_import_hash("the reference's first state");
    submission.model =
        load_model(HALO_BUILD_DIR "/lib/halo/test_models/gossips.so", settings_of(submission.definition));
    Reference reference(submission.model, submission.definition.seed());
    reference.generate();
    submission.next_chunk = [chunk = pack(submission.model->world, reference.state())]() mutable {
      return std::exchange(chunk, {});
    };
    submission.read_again = [unread = submission.next_chunk] { return unread; };
    return submission;
  }

  /// Leaves the client paused, when its import is on two disks and before it has heard so.
  void upload(Submission submission) {
    sim::Process& process = submitter.process();
    process.emplace<Client>(process.loop(), process.network(), ClientOptions{.nodes = {"m0:1"}})
        .submit(std::move(submission), [this](auto given) { answer = given; });
    cluster.await([&] { return !stored_metadata().uploads().empty(); });
    first_id = stored_metadata().uploads(0);
    cluster.await([&] { return copies_of_import(first_id) == 2; });
    submitter.pause();
  }

  Metadata stored_metadata() {
    return parse_metadata(MetadataLog(cluster.world.newest_store().state().list(metadata_key)).plain());
  }

  size_t copies_of_import(uint64_t run) {
    size_t copies = 0;
    for (size_t node = 0; node < nodes; ++node) {
      for (const Disk::Entry& file :
           cluster.machine(node).drive().list(std::string(checkpoint_store_folder))) {
        const std::optional<SaveId> id = id_in_name(file.path);
        copies += id && id->run == run && id->epoch == 0 && file.path.ends_with(".piece");
      }
    }
    return copies;
  }

  /// The nodes restart without the metadata file of any run.
  void go_on_from(const Metadata& metadata) {
    for (size_t node = 0; node < nodes; ++node) cluster.machine(node).crash();
    cluster.world.run_for(10s);
    StoreState& store = cluster.world.newest_store().state();
    Store::Transaction change{.puts = {{metadata_key, encode_metadata(metadata)}}};
    for (const Store::Entry& entry : store.list(metadata_key + "/").entries)
      change.removals.push_back(entry.key);
    store.commit(change);
    for (size_t node = 0; node < nodes; ++node) {
      sim::Drive& drive = cluster.machine(node).drive();
      for (const Disk::Entry& file : drive.list(std::string(metadata_files_folder))) drive.remove(file.path);
      cluster.machine(node).start();
    }
  }

  /// Returns the client's answer there.
  Answer<RunStatus> go_on_in_new_timeline(Metadata metadata) {
    begin_timeline(metadata, random);
    go_on_from(metadata);
    submitter.resume();
    cluster.await([&] { return answer.has_value(); });
    return answer.value();
  }

  SmallCluster cluster{nodes};
  sim::Machine& submitter = cluster.world.add_client("submitter");
  std::mt19937_64 random{1};
  uint64_t first_id = 0;
  std::optional<Answer<RunStatus>> answer;
};

TEST_F(InheritedUpload, TheTimelineWhereItBeganDoesNotDeleteTheImportThatAnotherConfirmed) {
  upload(import());
  Metadata first_timeline = stored_metadata();
  const Answer<RunStatus> confirmed = go_on_in_new_timeline(first_timeline);
  ASSERT_FALSE(confirmed.refusal) << confirmed.refusal->text;
  cluster.expect_right_ending(cluster.watch());

  abandon_upload(first_timeline, first_id);
  go_on_from(first_timeline);
  cluster.world.run_for(2min);
  EXPECT_EQ(copies_of_import(confirmed.value.run()), 3);
}

TEST_F(InheritedUpload, ItsFilesAreDeletedIfItsClientNeverHandedItIn) {
  upload(import());
  ASSERT_FALSE(go_on_in_new_timeline(stored_metadata()).refusal);
  cluster.world.run_for(2min);
  EXPECT_EQ(copies_of_import(first_id), 0);
}

TEST_F(InheritedUpload, ItsFilesStayIfTheFirstTimelineMayHaveMadeARunOfIt) {
  upload(import());
  const Metadata stale = stored_metadata();
  submitter.resume();
  cluster.await([&] { return find_run(stored_metadata(), first_id) != nullptr; });
  submitter.pause();
  const Answer<RunStatus> confirmed = go_on_in_new_timeline(stale);
  ASSERT_FALSE(confirmed.refusal) << confirmed.refusal->text;
  EXPECT_NE(confirmed.value.run(), first_id);
  cluster.world.run_for(10min);
  EXPECT_EQ(copies_of_import(first_id), 3);
}

/// Its id is no longer an upload either.
TEST_F(InheritedUpload, ARunThatWasForgottenBeforeItsClientHeardOfItIsNotMadeAgain) {
  upload(import());
  submitter.resume();
  cluster.await([&] { return find_run(stored_metadata(), first_id) != nullptr; });
  submitter.faults.deaf = submitter.faults.mute = true;
  cluster.await([&] { return find_run(stored_metadata())->phase() == RUN_DONE; });
  cluster.expect_right_ending(cluster.watch());
  cluster.ask<ClusterStatus>([](Client& client, auto done) { client.forget(0, done); });
  submitter.process().network().reset_connections(1);
  submitter.faults = {};
  cluster.await([&] { return answer.has_value(); });
  EXPECT_THAT(answer.value().refusal.value_or(Refusal{}).text, HasSubstr("forgotten"));
  EXPECT_EQ(cluster.status().runs_size(), 0);
}

TEST_F(InheritedUpload, AClientThatCannotReadItsInputAgainIsRefused) {
  Submission submission = import();
  submission.read_again = nullptr;
  upload(submission);
  const Refusal refusal = go_on_in_new_timeline(stored_metadata()).refusal.value_or(Refusal{});
  EXPECT_FALSE(refusal.bad_input);
  EXPECT_THAT(refusal.text, HasSubstr("submit again"));
  EXPECT_THAT(refusal.text, Not(HasSubstr("deleted")));
}

TEST_F(InheritedUpload, AnInputThatHasChangedIsRefused) {
  Submission submission = import();
  submission.read_again = []() -> std::function<Bytes()> { throw BadInput("it has changed"); };
  upload(submission);
  EXPECT_EQ(go_on_in_new_timeline(stored_metadata()).refusal.value_or(Refusal{}).text, "it has changed");
  EXPECT_EQ(cluster.status().runs_size(), 0);
}

}  // namespace
}  // namespace halo

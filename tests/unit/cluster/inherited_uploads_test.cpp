// An upload that outlives its branch of the record. The branch that gave its id out may be going on
// elsewhere, and may either abandon it or make a run of it.
#include "cluster/branch.hpp"
#include "cluster/coordinator/facts/registry.hpp"
#include "cluster/entry.hpp"
#include "cluster/run_ids.hpp"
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
    submission.next_parcel = [parcel = pack(submission.model->world, reference.state())]() mutable {
      return std::exchange(parcel, {});
    };
    submission.read_again = [unread = submission.next_parcel] { return unread; };
    return submission;
  }

  /// Leaves the client paused, when its import is on two disks and before it has heard so.
  void upload(Submission submission) {
    sim::Process& process = submitter.process();
    process.emplace<Client>(process.loop(), process.network(), ClientOptions{.nodes = {"m0:1"}})
        .submit(std::move(submission), [this](auto given) { answer = given; });
    cluster.await([&] { return !stored_record().uploads().empty(); });
    first_id = stored_record().uploads(0);
    cluster.await([&] { return copies_of_import(first_id) == 2; });
    submitter.pause();
  }

  Record stored_record() {
    return parse_record(RecordLog(cluster.world.newest_store().state().list(record_key)).plain());
  }

  size_t copies_of_import(uint64_t run) {
    size_t copies = 0;
    for (size_t node = 0; node < nodes; ++node) {
      for (const Disk::Entry& file : cluster.machine(node).drive().list(std::string(vault_folder))) {
        const std::optional<SaveId> id = id_in_name(file.path);
        copies += id && id->run == run && id->epoch == 0 && file.path.ends_with(".piece");
      }
    }
    return copies;
  }

  /// The nodes restart without the entry of any run.
  void go_on_from(const Record& record) {
    for (size_t node = 0; node < nodes; ++node) cluster.machine(node).crash();
    cluster.world.run_for(10s);
    StoreState& store = cluster.world.newest_store().state();
    Store::Transaction change{.puts = {{record_key, encode_record(record)}}};
    for (const Store::Entry& entry : store.list(record_key + "/").entries)
      change.removals.push_back(entry.key);
    store.commit(change);
    for (size_t node = 0; node < nodes; ++node) {
      sim::Drive& drive = cluster.machine(node).drive();
      for (const Disk::Entry& file : drive.list(std::string(entries_folder))) drive.remove(file.path);
      cluster.machine(node).start();
    }
  }

  /// Returns the client's answer there.
  Answer<RunStatus> go_on_in_new_branch(Record record) {
    begin_branch(record, random);
    go_on_from(record);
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

TEST_F(InheritedUpload, TheBranchWhereItBeganDoesNotDeleteTheImportThatAnotherConfirmed) {
  upload(import());
  Record first_branch = stored_record();
  const Answer<RunStatus> confirmed = go_on_in_new_branch(first_branch);
  ASSERT_FALSE(confirmed.refusal) << confirmed.refusal->text;
  cluster.expect_right_ending(cluster.watch());

  abandon_upload(first_branch, first_id);
  go_on_from(first_branch);
  cluster.world.run_for(2min);
  EXPECT_EQ(copies_of_import(confirmed.value.run()), 3);
}

TEST_F(InheritedUpload, ItsFilesAreDeletedIfItsClientNeverHandedItIn) {
  upload(import());
  ASSERT_FALSE(go_on_in_new_branch(stored_record()).refusal);
  cluster.world.run_for(2min);
  EXPECT_EQ(copies_of_import(first_id), 0);
}

TEST_F(InheritedUpload, ItsFilesStayIfTheFirstBranchMayHaveMadeARunOfIt) {
  upload(import());
  const Record stale = stored_record();
  submitter.resume();
  cluster.await([&] { return find_run(stored_record(), first_id) != nullptr; });
  submitter.pause();
  const Answer<RunStatus> confirmed = go_on_in_new_branch(stale);
  ASSERT_FALSE(confirmed.refusal) << confirmed.refusal->text;
  EXPECT_NE(confirmed.value.run(), first_id);
  cluster.world.run_for(10min);
  EXPECT_EQ(copies_of_import(first_id), 3);
}

/// Its id is no longer an upload either.
TEST_F(InheritedUpload, ARunThatWasForgottenBeforeItsClientHeardOfItIsNotMadeAgain) {
  upload(import());
  submitter.resume();
  cluster.await([&] { return find_run(stored_record(), first_id) != nullptr; });
  submitter.faults.deaf = submitter.faults.mute = true;
  cluster.await([&] { return find_run(stored_record())->phase() == RUN_DONE; });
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
  const Refusal refusal = go_on_in_new_branch(stored_record()).refusal.value_or(Refusal{});
  EXPECT_FALSE(refusal.bad_input);
  EXPECT_THAT(refusal.text, HasSubstr("submit again"));
  EXPECT_THAT(refusal.text, Not(HasSubstr("deleted")));
}

TEST_F(InheritedUpload, AnInputThatHasChangedIsRefused) {
  Submission submission = import();
  submission.read_again = []() -> std::function<Bytes()> { throw BadInput("it has changed"); };
  upload(submission);
  EXPECT_EQ(go_on_in_new_branch(stored_record()).refusal.value_or(Refusal{}).text, "it has changed");
  EXPECT_EQ(cluster.status().runs_size(), 0);
}

}  // namespace
}  // namespace halo

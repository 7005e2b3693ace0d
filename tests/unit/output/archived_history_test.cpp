// An archive has the ledger up to its step, and no further.
#include <gmock/gmock.h>

#include "unit/output/archived.hpp"

namespace halo {
namespace {

/// A repair of the metadata can keep a step that only the other of two histories has announced.
TEST(ArchivedHistory, ReachesAStepThatWasNeverAnnounced) {
  const ScratchFolder scratch;
  const medley::Case one{.steps = 3};
  Reference reference(one.load(), 1);
  run_case(reference, one);
  RunMetadata metadata = archived(scratch.path() / "run", one, reference.state()).metadata();
  for (uint64_t step = 2; step <= 6; step += 2) {
    SavedStep& saved = *metadata.mutable_history()->add_recent()->mutable_saved();
    saved.set_step(step);
    saved.add_ledger()->set_step(step - 1);
    saved.add_ledger()->set_step(step);
  }
  SavedRun run = SavedRun::in_folders({scratch.path() / "run"}, metadata);
  write_archive(run, run.state(), scratch.path() / "archive");

  std::vector<uint64_t> rows;
  SavedStep last;
  open_archive(scratch.path() / "archive").for_each_saved_step([&](const SavedStep& saved) {
    for (const LedgerRow& row : saved.ledger()) rows.push_back(row.step());
    last = saved;
  });
  EXPECT_THAT(rows, testing::ElementsAre(1, 2, 3));
  EXPECT_EQ(last.step(), 3);
  EXPECT_EQ(last.agents(), run.state().agents);
  EXPECT_EQ(last.digest(), run.state().digest.hex());
}

TEST(ArchivedHistory, CallsAStepNoSaferThanClientsWereTold) {
  const ScratchFolder scratch;
  const medley::Case one{.steps = 3};
  Reference reference(one.load(), 1);
  run_case(reference, one);
  RunMetadata metadata = archived(scratch.path() / "run", one, reference.state()).metadata();
  SavedStep& planned = *metadata.mutable_history()->add_recent()->mutable_saved();
  planned.set_step(3);
  planned.set_machines(2);
  (*metadata.add_lowered_claims() = planned).set_machines(1);
  SavedRun run = SavedRun::in_folders({scratch.path() / "run"}, metadata);
  write_archive(run, run.state(), scratch.path() / "archive");

  std::vector<uint32_t> machines;
  open_archive(scratch.path() / "archive").for_each_saved_step([&](const SavedStep& saved) {
    machines.push_back(saved.machines());
  });
  EXPECT_THAT(machines, testing::ElementsAre(1));
}

}  // namespace
}  // namespace halo

// Adoptions long after the last announced step: what nodes keep for them, and what they send.
#include "cluster/history_size.hpp"
#include "resizing.hpp"

namespace halo::resizing {
namespace {

class LongIntervals : public Resizing {
 protected:
  void begin_diarists(uint64_t steps, const std::string& setting, int value) {
    RunDefinition definition = gossips(steps);
    definition.set_model_name("diarists");
    *definition.mutable_settings() = {};
    (*definition.mutable_settings())[setting] = std::to_string(value);
    definition.set_save_every(steps);
    begin(3, definition);
    listen();
  }

  /// The run has had a fault, and has stored a checkpoint since.
  void begin_with_checkpoints() {
    RunDefinition definition = long_run(700);
    (*definition.mutable_settings())["agents"] = "60";
    definition.set_save_every(700);
    begin(4, definition);
    cluster->world.conditions().compute = {20ms, 40ms};
    listen();
    cluster->followers()[0]->restart();
    cluster->await([&] { return stored_step != 0 && !told->rollbacks.empty(); });
    await_checkpoint();
  }

  void await_checkpoint() {
    cluster->await([&, before = stored_step] { return stored_step > before; });
  }

  void listen() {
    cluster->world.on_send = [this](sim::Machine& from, const Address&, Lane lane, ByteView bytes) {
      if (lane != Lane::control) return;
      const wire::Envelope message = wire::open(bytes);
      longest_message_bytes = std::max(longest_message_bytes, bytes.size());
      most_reported_steps = std::max(most_reported_steps, message.report().steps_size());
      if (message.heartbeat().held().has_agenda()) ++agendas[from.address()];
      if (message.begin().has_adoption()) adopting_epochs.insert(message.begin().epoch());
      takes_over |= message.begin().has_inheritance();
      restores |=
          message.begin().has_plan() && !message.begin().layout().empty() && message.begin().copies() != 0;
      stored_step = std::max(stored_step, message.plan().stored_step());
      for (const uint64_t step : message.plan().snapshots()) ordered_step = step;
    };
  }

  void break_connections() {
    cluster->followers().back()->process().network().reset_connections_to_others(1);
  }

  void change_coordinator() {
    sim::Machine& first = cluster->coordinator();
    first.faults.cut_from_store = true;
    cluster->world.after(12s, [&first] { first.faults.cut_from_store = false; });
  }

  void expect_adoption(size_t earlier_rollbacks = 0) {
    adopting_epochs.clear();
    cluster->expect_right_ending(*told);
    EXPECT_THAT(told->rollbacks, SizeIs(earlier_rollbacks));
    EXPECT_THAT(adopting_epochs, testing::Not(IsEmpty()));
  }

  size_t longest_message_bytes = 0;
  int most_reported_steps = 0;
  std::map<Address, int> agendas;
  std::set<uint64_t> adopting_epochs;
  bool takes_over = false, restores = false;
  uint64_t stored_step = 0, ordered_step = 0;
};

/// The readings of those steps come to over 64 MiB.
TEST_F(LongIntervals, ManyReadingsMakeNoLongMessage) {
  begin_diarists(1000, "readings", 9900);
  cluster->await([&] { return told->progress > 880; });
  break_connections();
  expect_adoption();
  EXPECT_LT(longest_message_bytes, kept_bytes_for_a_save);
}

/// The sums of those steps come to over 16 MiB, and a ledger's rows to less.
TEST_F(LongIntervals, ManySumsCostNoStepAndAreReportedAFewAtATime) {
  begin_diarists(1200, "sums", 1000);
  cluster->await([&] { return told->progress > 1000; });
  most_reported_steps = 0;
  cluster->world.conditions().compute = {200ms, 300ms};
  change_coordinator();
  expect_adoption();
  EXPECT_LT(most_reported_steps, 100);
  EXPECT_THAT(told->saved, SizeIs(testing::Le(3)));
}

TEST_F(LongIntervals, ALostRegionIsReplayedOverManySums) {
  begin_diarists(400, "sums", 1000);
  cluster->await([&] { return told->progress > 250; });
  most_reported_steps = 0;
  cluster->world.conditions().compute = {200ms, 300ms};
  cluster->followers()[0]->restart();
  expect_adoption(/*earlier_rollbacks=*/1);
  EXPECT_LT(most_reported_steps, 100);
}

/// The steps that are reported again would take longer than the notice, if they had to be computed.
TEST_F(LongIntervals, ACoordinatorWithNoticeStillGetsAnHeir) {
  begin_diarists(100'000, "sums", 100);
  cluster->options.is_spare = true;
  cluster->add_node();
  cluster->await([&] { return told->progress > 1500; });
  sim::Machine& leaver = cluster->coordinator();
  leaver.process().loop().after({}, [&] { cluster->node(leaver).give_notice(25s, [&] { leaver.crash(); }); });
  cluster->await([&] { return !leaver.running(); });
  EXPECT_TRUE(takes_over);
  EXPECT_FALSE(restores);
}

TEST_F(LongIntervals, AnAgendaIsSentOnceThoughTheRunWaits) {
  begin(2, long_run(400));
  listen();
  cluster->followers()[0]->cut_power();
  cluster->world.run_for(1min);
  EXPECT_THAT(agendas, testing::ElementsAre(testing::Pair(testing::_, testing::Le(2))));
}

TEST_F(LongIntervals, ANewCoordinatorAdoptsNodesThatWereAdoptedAtACheckpoint) {
  begin_with_checkpoints();
  break_connections();
  cluster->await([&, before = adopting_epochs.size()] { return adopting_epochs.size() > before; });
  await_checkpoint();
  change_coordinator();
  expect_adoption(/*earlier_rollbacks=*/1);
}

TEST_F(LongIntervals, ANewCoordinatorHearsOnlyOfTheLastCheckpointThatWasOrdered) {
  begin_with_checkpoints();
  cluster->await([&] { return ordered_step > stored_step; });
  // No node comes to that step until the coordinator has changed.
  cluster->world.conditions().compute = {2s, 3s};
  change_coordinator();
  cluster->world.after(30s, [&] { cluster->world.conditions().compute = {5ms, 15ms}; });
  expect_adoption(/*earlier_rollbacks=*/1);
}

}  // namespace
}  // namespace halo::resizing

// Nodes that are lost one after another, and that nothing starts again. All times are simulated.
#include "agents/forwarding_rules.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::HasSubstr;

/// A model's rules, which show each batch to `tap` first.
class TappedRules final : public ForwardingRules {
 public:
  TappedRules(ModelPtr model, std::function<void(const detail::Batch&)> tap)
      : ForwardingRules(*model->rules), model_(std::move(model)), tap_(std::move(tap)) {}

  void step(const World& world, detail::Batch& batch, Simd simd) const override {
    tap_(batch);
    ForwardingRules::step(world, batch, simd);
  }

 private:
  ModelPtr model_;
  std::function<void(const detail::Batch&)> tap_;
};

class LostInTurn : public testing::TestWithParam<int> {
 protected:
  static constexpr size_t nodes = 8;

  const Transcript& begin(uint64_t steps, uint64_t save_every) {
    RunDefinition definition = gossips(steps);
    definition.set_save_every(save_every);
    run = cluster.submit(definition).value.run();
    return cluster.watch();
  }

  void tap_rules(const std::function<void(const detail::Batch&)>& tap) {
    cluster.options.load_model = [load = cluster.options.load_model, tap](ByteView plugin,
                                                                          const Settings& settings) {
      const ModelPtr model = load(plugin, settings);
      return std::make_shared<const Model>(Model{.rules = std::make_unique<TappedRules>(model, tap),
                                                 .parameters = model->parameters,
                                                 .world = model->world,
                                                 .domain = model->domain});
    };
    for (size_t node = 0; node < nodes; ++node) cluster.machine(node).restart();
  }

  /// Crashes the machine that steps one chosen agent on the way to `step`, while `kills` is set.
  void kill_in(uint64_t step) {
    tap_rules([this, step](const detail::Batch& batch) {
      if (!kills || batch.step + 1 != step || batch.count == 0) return;
      std::vector<Id> ids;
      for (size_t i = 0; i < batch.count; ++i) {
        if (batch.states[i] != detail::SlotState::skipped)
          ids.push_back(batch.crowds[batch.kind].ids[batch.first + i]);
      }
      if (ids.empty()) return;
      if (!guilty) guilty = ids[0];
      if (std::ranges::count(ids, *guilty) == 0) return;
      ++victims;
      cluster.world.after({}, [&victim = cluster.world.current()->machine()] { victim.crash(); });
    });
  }

  SmallCluster cluster{nodes};
  uint64_t run = 0;
  std::optional<Id> guilty;
  size_t victims = 0;
  bool kills = true;
};

TEST_P(LostInTurn, ARuleTakesFourNodesAndThenFailsTheRun) {
  const uint64_t fatal_step = 1 + 7 * GetParam();
  kill_in(fatal_step);
  const Transcript& told = begin(60, GetParam() % 2 == 0 ? 60 : 10);
  cluster.await([&] { return told.ending || victims > 4; });
  ASSERT_EQ(victims, 4);
  EXPECT_EQ(told.ending->phase(), RUN_FAILED);
  EXPECT_THAT(told.ending->reason(), HasSubstr(fmt::format("on the way to step {},", fatal_step)));

  kills = false;
  cluster.ask<RunStatus>([&](Client& client, auto done) { client.resume(run, 0, done); });
  cluster.expect_right_ending(cluster.watch());
}

/// Three losses make the run hold still before their step. A fourth then shows that the model is not to
/// blame.
TEST_P(LostInTurn, ALossWhileTheRunHoldsStillEndsTheSuspicion) {
  const uint64_t suspect_step = 12 + 7 * GetParam();
  const bool names_interval = GetParam() % 2 == 0;
  kill_in(suspect_step);
  RunDefinition definition = gossips(60);
  names_interval ? definition.set_save_every(60) : definition.clear_save_every();
  cluster.submit(definition);
  const Transcript& told = cluster.watch();
  cluster.await([&] { return victims == 3; });
  kills = false;
  cluster.await([&] { return told.rollbacks.size() == 3; });
  cluster.world.run_for(4s);
  const RunStatus held = cluster.status().runs(0);
  ASSERT_EQ(held.step(), suspect_step - 1);
  EXPECT_THAT(held.reason(), HasSubstr(fmt::format("before step {}, to tell whether", suspect_step)));
  EXPECT_EQ(held.saved_step(), names_interval ? 0 : suspect_step - 1);

  cluster.followers()[0]->crash();
  cluster.await([&] { return told.rollbacks.size() == 4; });
  cluster.world.run_for(5s);
  EXPECT_GE(told.progress, suspect_step);
  cluster.expect_right_ending(told);
}

/// The steps are so slow that every loss falls into the first.
TEST_P(LostInTurn, MachinesThatAreSwitchedOffInTurnDoNot) {
  cluster.world.conditions().compute = {60s, 60s};
  const Transcript& told = begin(2, 2);
  cluster.world.run_for(130s);
  for (size_t victims = 0; victims < 5; ++victims) {
    cluster.world.run_for((1 + GetParam()) * 8s);
    cluster.followers()[0]->crash();
    cluster.world.conditions().compute = {20s, 20s};
  }
  cluster.world.conditions().compute = {5ms, 15ms};
  cluster.expect_right_ending(told);
}

TEST_P(LostInTurn, NorDoThoseThatAreSwitchedOffAfterEachRecovery) {
  const Transcript& told = begin(40, 10);
  cluster.await([&] { return !told.saved.empty(); });
  if (GetParam() % 2 == 0) cluster.world.conditions().compute = {20s, 20s};
  for (size_t victims = 0; victims < 5; ++victims) {
    cluster.await([&] { return told.ending || told.rollbacks.size() >= victims; });
    cluster.world.run_for(GetParam() % 2 == 0 ? 45s + GetParam() * 1s : GetParam() * 100ms);
    cluster.followers()[0]->crash();
  }
  cluster.world.conditions().compute = {5ms, 15ms};
  cluster.expect_right_ending(told);
}

INSTANTIATE_TEST_SUITE_P(Variant, LostInTurn, testing::Range(0, 6));

}  // namespace
}  // namespace halo

// A client's patience, while the coordinator answers that it must wait.
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::HasSubstr;

class HeldUp : public testing::Test {
 protected:
  Client& command(bool has_timeout, KnownCluster known = {}) {
    sim::Process& process = terminal.restart();
    outcome.reset();
    return process.emplace<Client>(process.loop(), process.network(),
                                   ClientOptions{.nodes = {"m0:1", "m1:1", "m2:1"},
                                                 .patience = 2s,
                                                 .watches_give_up = has_timeout,
                                                 .recall = [known] { return known; }});
  }

  auto note() {
    return [this](const auto& answer) { outcome = answer.refusal ? answer.refusal->text : "granted"; };
  }

  std::string outcome_within(Duration limit) {
    cluster.world.run_until([&] { return outcome.has_value(); }, limit);
    return outcome.value_or("still waiting");
  }

  SmallCluster cluster{4, {}, SmallCluster::Keepers::agreed};
  sim::Machine& terminal = cluster.world.add_client("terminal");
  std::optional<std::string> outcome;
};

TEST_F(HeldUp, EveryRequestGivesUpWhileTheClusterIsBehind) {
  cluster.expect_right_ending(cluster.run_until_saved(gossips(10), 10));
  const KnownCluster known{.runs = {77}};
  const std::vector<std::function<void(Client&)>> requests{
      [&](Client& client) { client.status(note()); },
      [&](Client& client) { client.watch({.ended = note()}); },
      [&](Client& client) { client.stop(0, note()); },
      [&](Client& client) { client.resume(0, 20, note()); },
      [&](Client& client) { client.make_latest(0, note()); },
      [&](Client& client) { client.forget(5, note()); },
      [&](Client& client) { client.drain("m3:1", note()); },
      [&](Client& client) { client.catalogue(0, note()); },
      [&](Client& client) {
        client.submit({gossips(20), bytes_of("gossips")}, note());
      }};
  for (const auto& request : requests) {
    request(command(/*has_timeout=*/true, known));
    EXPECT_THAT(outcome_within(4s), HasSubstr("lacks run 77"));
  }
}

TEST_F(HeldUp, WithoutATimeoutNoneDoes) {
  cluster.expect_right_ending(cluster.run_until_saved(gossips(10), 10));
  command(/*has_timeout=*/false, {.runs = {77}}).status(note());
  EXPECT_EQ(outcome_within(1min), "still waiting");  // `halo watch` and others begin with this request
  command(/*has_timeout=*/false).stop(0, note());
  EXPECT_EQ(outcome_within(1min), "still waiting");
}

TEST_F(HeldUp, ASubmissionGivesUpOnNodesThatDoNotCome) {
  cluster.status();
  RunDefinition definition = gossips(10);
  definition.set_wait_for_nodes(5);
  command(/*has_timeout=*/true).submit({definition, bytes_of("gossips")}, note());
  EXPECT_THAT(outcome_within(4s), HasSubstr("waiting for 5 nodes"));
}

TEST_F(HeldUp, WorkThatWasAskedForMayTakeAnyTime) {
  cluster.run_until_saved(gossips(100000), 10);
  for (size_t node = 0; node < 4; ++node) cluster.machine(node).faults.compute_slowdown = 500;
  command(/*has_timeout=*/true).watch({.ended = note()});
  EXPECT_EQ(outcome_within(1min), "still waiting");

  command(/*has_timeout=*/true).drain(cluster.followers().back()->address(), note());
  EXPECT_EQ(outcome_within(5s), "still waiting");
  command(/*has_timeout=*/true).stop(0, note());
  EXPECT_EQ(outcome_within(5s), "still waiting");
  EXPECT_EQ(outcome_within(10min), "granted");
}

}  // namespace
}  // namespace halo

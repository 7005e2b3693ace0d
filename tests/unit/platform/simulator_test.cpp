// The simulator's faults really happen, and a seed replays.
#include <fmt/format.h>

#include "rigs.hpp"

namespace halo {
namespace {

struct Simulator : testing::Test, SimRig {
  sim::Machine& other = world.add_machine("second:1");
  Network& network = machine.process().network();
  Recorder at_first{network, Lane::halo};
  Recorder at_other{other.process().network(), Lane::halo};

  void send(const std::string& text) { network.send(other.address(), Lane::halo, bytes_of(text)); }
};

TEST_F(Simulator, AProcessorThatIsNoLongerSlowWorksOffItsQueueInOrder) {
  world.conditions().compute = {1s, 1s};
  machine.faults.compute_slowdown = 100;
  std::string ran;
  const auto compute = [&](char name) { loop().compute([] {}, [&, name] { ran += name; }); };
  for (const char name : {'a', 'b', 'c'}) compute(name);
  run_for(149500ms);
  EXPECT_EQ(ran, "a");
  machine.faults.compute_slowdown = 1;
  compute('d');
  run_for(1500ms);
  EXPECT_EQ(ran, "ab");
  run_for(2s);
  EXPECT_EQ(ran, "abcd");
  run_for(300s);
  EXPECT_EQ(ran, "abcd");
}

TEST_F(Simulator, APauseDelaysCallbacksAndACrashEndsThem) {
  std::string ran;
  loop().after(2ms, [&] { ran += "b"; });
  loop().after(1ms, [&] { ran += "a"; });
  loop().after(2s, [&] { ran += "after the crash"; });
  const std::weak_ptr object = machine.process().emplace<std::shared_ptr<int>>(new int);
  machine.pause();
  run_for(1s);
  EXPECT_EQ(ran, "");
  machine.resume();
  loop().after({}, [&] {
    machine.crash();
    ran += object.expired() ? "destroyed under its own callback" : "c";
  });
  run_for(5s);
  EXPECT_EQ(ran, "abc");
  EXPECT_TRUE(object.expired());
}

TEST_F(Simulator, APartOfATaskOrOfAGatheredWriteTakesItsShareOfTheTime) {
  world.conditions() = {.compute = {8s, 8s}, .disk = {4s, 4s}, .per_byte = {}, .gathered_write_bytes = 4096};
  const auto time_of = [&](const std::function<void(Loop::Task)>& begin) {
    const Duration start = world.now();
    bool done = false;
    begin([&] { done = true; });
    EXPECT_TRUE(world.run_until([&] { return done; }, 1min));
    return world.now() - start;
  };
  const auto time_to_write = [&](size_t bytes) {
    return time_of([&](const Loop::Task& done) {
      machine.process().disk().write("file", 0,
                                     std::make_shared<const Bytes>(bytes_of(std::string(bytes, 'x'))),
                                     [done](std::error_code) { done(); });
    });
  };
  EXPECT_EQ(time_of([&](const Loop::Task& done) {
              loop().compute_share(
                  0.25, [] {}, done);
            }),
            2s);
  EXPECT_EQ(time_to_write(512), 1s);
  EXPECT_EQ(time_to_write(4096), 8s);
  EXPECT_EQ(time_to_write(8192), 8s);
}

TEST_F(Simulator, AShortCutStallsAConnectionAndALongOneBreaksIt) {
  world.cut(machine, other);
  send("late");
  run_for(5s);
  EXPECT_TRUE(at_other.texts.empty());
  world.heal();
  run_for(1s);
  world.partition({&other});
  send("lost");
  run_for(60s);
  EXPECT_EQ(at_other.texts, std::vector<std::string>{"late"});
  EXPECT_EQ(at_first.broken.size(), 1U);
  EXPECT_EQ(at_other.broken.size(), 1U);
}

TEST_F(Simulator, AMachineThatIsCutFromTheStoreLosesItsLease) {
  Store& store = machine.process().store();
  const auto lease = reply<Store::LeaseId>([&](auto done) { store.grant(5s, done); }).value();
  machine.faults.cut_from_store = true;
  EXPECT_FALSE(reply<bool>([&](auto done) { store.renew(lease, done); }));
  run_for(5s);
  world.heal();
  EXPECT_EQ(reply<bool>([&](auto done) { store.renew(lease, done); }), false);
}

TEST_F(Simulator, AnUnansweredCommitMayApplyAtOnceLaterOrNever) {
  world.store().failure_rate = 1;
  for (int key = 0; key < 60; ++key) {
    machine.process().store().commit({.puts = {{std::to_string(key), ""}}},
                                     [](auto reply) { EXPECT_FALSE(reply); });
  }
  const auto applied_after = [&](Duration wait) {
    run_for(wait);
    return world.store().state().list("").entries.size();
  };
  const size_t at_once = applied_after(1s);
  const size_t in_the_end = applied_after(60s);
  EXPECT_TRUE(0 < at_once && at_once < in_the_end && in_the_end < 60);
}

TEST(SimulatedDrive, APowerCutSparesOnlyWhatWasSynced) {
  const auto bytes = std::make_shared<Bytes>(8192, std::byte{1});
  std::set<std::string> fates;
  sim::Random random(1);
  for (int trial = 0; trial < 100; ++trial) {
    sim::Drive drive;
    drive.write("synced", 0, bytes);
    drive.sync("synced");
    drive.write("unsynced", 0, bytes);
    drive.lose_power(random);
    EXPECT_EQ(*drive.find("synced"), *bytes);
    const Bytes* left = drive.find("unsynced");
    const auto ones = left != nullptr ? std::ranges::count(*left, std::byte{1}) : -1;
    fates.insert(ones < 0 ? "gone" : ones == 0 ? "lost" : ones < 8192 ? "torn" : "kept");
  }
  EXPECT_EQ(fates.size(), 4U);
}

TEST(SimulatedDrive, FillsFlipsAndGoesBackInTime) {
  sim::Drive drive;
  sim::Random random(1);
  drive.capacity_bytes = 10;
  drive.replace("a", bytes_of("first"));
  const sim::Drive::Image old = drive.durable();
  EXPECT_EQ(drive.write("b", 0, std::make_shared<Bytes>(6, std::byte{})), std::errc::no_space_on_device);
  EXPECT_TRUE(drive.sync("b"));
  drive.flip_bit("a", random);
  EXPECT_NE(text_of(*drive.find("a")), "first");
  drive.restore(old);
  EXPECT_EQ(text_of(*drive.find("a")), "first");
  EXPECT_EQ(drive.find("b"), nullptr);
}

/// Two thousand machines pass messages on at random, while some of them crash.
uint64_t trace_of_gossip(uint64_t seed) {
  sim::SimWorld world(seed);
  for (int index = 0; index < 2000; ++index) world.add_machine(fmt::format("n:{}", index));
  for (sim::Machine& machine : world.machines()) {
    machine.install([&world](sim::Process& process) {
      const auto pass_on = [&](const Address&, Bytes message) {
        process.network().send(world.random().pick(world.machines()).address(), Lane::halo,
                               std::move(message));
      };
      process.network().listen(Lane::halo, {pass_on});
      pass_on("", {});
    });
    if (world.random().chance(0.1)) world.after(2ms, [&machine] { machine.crash(); });
  }
  world.run_for(10ms);
  EXPECT_GT(world.events(), 10'000U);
  return world.trace();
}

TEST(SimulatedWorld, ASeedReplaysExactly) {
  const uint64_t trace = trace_of_gossip(1);
  EXPECT_EQ(trace_of_gossip(1), trace);
  EXPECT_NE(trace_of_gossip(2), trace);
}

}  // namespace
}  // namespace halo

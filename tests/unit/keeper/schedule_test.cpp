// Seeded schedules of faults, several at once. HALO_KEEPER_SEEDS=FIRST:COUNT runs others, or more.
#include <gmock/gmock.h>

#include <cstdio>
#include <optional>

#include "unit/keeper/simulated_cluster.hpp"

namespace halo::keeping {
namespace {

class Schedule {
 public:
  explicit Schedule(uint64_t seed)
      : cluster(seed, 2 + seed % 7, seed / 7 % 3 == 0 ? 5 : 3, 1 + 2 * (seed / 21 % 3)),
        random_(cluster.world.random()),
        images_(cluster.nodes.size(), {sim::Drive::Image()}) {
    cluster.etcd.has_stream_timeout = seed % 4 != 0;
  }

  void run() {
    for (int fault = 0; fault < 60; ++fault) {
      cluster.world.run_for(random_.within({0s, random_.chance(0.5) ? 100ms : 6s}));
      const size_t node = random_.below(cluster.nodes.size());
      images_[node].push_back(cluster[node].drive().durable());
      strike(random_.below(cluster.nodes.size()));
    }
    mend();
  }

  SimulatedCluster cluster;
  size_t old_disks = 0;

 private:
  void strike(size_t node) {
    sim::Machine& machine = cluster[node];
    sim::Machine& other = cluster[random_.below(cluster.nodes.size())];
    const std::function<void()> faults[] = {
        [&] { machine.crash(); },
        [&] { machine.cut_power(); },
        [&] { machine.pause(); },
        [&] { cluster.etcd.kill_member(machine); },
        [&] { cluster.world.cut(machine, other); },
        [&] { cluster.world.partition({&machine}); },
        [&] {
          cluster.world.partition({&machine, &other});
        },
        [&] { (random_.chance(0.5) ? machine.faults.mute : machine.faults.deaf) = true; },
        [&] {
          machine.faults.delay = random_.within({0s, 3s});
        },
        [&] { machine.faults.disk_slowdown = 500; },
        [&] { machine.faults.clock_rate = 0.7 + 0.6 * random_.fraction(); },
        [&] { machine.drive().capacity_bytes = 0; },
        [&] { machine.process().network().reset_connections(); },
        [&] { cut_power_everywhere(node); },
        [&] { roll_back(node); },
        [&] { roll_back(node); },
        [&] { cluster.world.heal(); },
        [&] { machine.start(); },
        [&] { machine.resume(); },
        [&] { mend(); },
        [&] { mend(); },
        [&] { mend(); },
        [&] { mend(); },
    };
    random_.pick(faults)();
  }

  void cut_power_everywhere(size_t old) {
    cluster.cut_all_power();
    roll_back(old);
    for (auto& node : cluster.nodes) {
      if (random_.chance(0.7)) node.machine->start();
    }
  }

  /// The one limit on the faults: a disk goes back only once the last that did so has caught up.
  void roll_back(size_t node) {
    if (behind_ && behind_ != node) {
      const Saved saved = cluster.saved(*behind_);
      const Version& version = saved.register_state().version();
      if (version <= lost_.register_state().version() || version.ballot() < lost_.promised()) return;
    }
    cluster[node].cut_power();
    const Saved saved = cluster.saved(node);
    if (behind_ != node) lost_.Clear();
    if (saved.promised() > lost_.promised()) *lost_.mutable_promised() = saved.promised();
    if (saved.register_state().version() > lost_.register_state().version())
      *lost_.mutable_register_state() = saved.register_state();
    behind_ = node;
    ++old_disks;
    cluster[node].drive().restore(random_.pick(images_[node]));
    cluster[node].start();
  }

  void mend() {
    cluster.world.heal();
    for (auto& node : cluster.nodes) {
      node.machine->faults = {};
      node.machine->drive().capacity_bytes = 1 << 30;
      node.machine->resume();
      node.machine->start();
    }
  }

  sim::Random& random_;
  std::vector<std::vector<sim::Drive::Image>> images_;
  std::optional<size_t> behind_;
  Saved lost_;  ///< the most that it had known
};

/// Runs `count` schedules, unless the environment names others. `prepare` sees each cluster first.
void run_schedules(unsigned long count, const std::function<void(SimulatedCluster&)>& prepare) {
  unsigned long first = 0;
  if (const char* seeds = std::getenv("HALO_KEEPER_SEEDS")) {
    ASSERT_EQ(std::sscanf(seeds, "%lu:%lu", &first, &count), 2);
  }
  size_t bootstraps = 0;
  size_t promotions = 0;
  size_t old_disks = 0;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    Schedule schedule(seed);
    prepare(schedule.cluster);
    schedule.run();
    SimulatedCluster& cluster = schedule.cluster;
    for (size_t node = 0; node < cluster.nodes.size(); ++node) {
      if (cluster.progresses(node, 120s)) continue;
      ADD_FAILURE() << "seed " << seed << ": node " << node << " is stuck: " << cluster.nodes[node].waiting;
      break;
    }
    EXPECT_TRUE(cluster.violations.empty()) << "seed " << seed << ": " << cluster.violations.front();
    bootstraps += cluster.etcd.bootstraps();
    promotions += cluster.etcd.promotions();
    old_disks += schedule.old_disks;
  }
  std::printf("%lu schedules: %zu bootstraps, %zu promotions, %zu old or empty disks\n", count, bootstraps,
              promotions, old_disks);
}

TEST(Schedules, NoCommittedValueIsLostAndAllGoOnOnceTheFaultsEnd) {
  run_schedules(250, [](SimulatedCluster&) {});
}

TEST(Schedules, TheSameHoldsWhenNodesShareMachines) {
  run_schedules(50, [](SimulatedCluster& cluster) {
    std::string machines(cluster.nodes.size(), ' ');
    for (char& machine : machines) machine = "aaabbc"[cluster.world.random().below(6)];
    cluster.share_machines(machines);
  });
}

TEST(Schedules, AndWhenTheyShareRacks) {
  run_schedules(50, [](SimulatedCluster& cluster) {
    std::string racks(cluster.nodes.size(), 'a');
    for (size_t node = 3; node < racks.size(); ++node)
      racks[node] = "aabbcd"[cluster.world.random().below(6)];
    cluster.share_racks(racks);
  });
}

TEST(Schedules, ASeedReplaysExactly) {
  Schedule first(11);
  Schedule second(11);
  first.run();
  second.run();
  EXPECT_EQ(first.cluster.world.trace(), second.cluster.world.trace());
}

}  // namespace
}  // namespace halo::keeping

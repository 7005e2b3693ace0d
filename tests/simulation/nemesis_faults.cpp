// Every kind of fault, with how often it is drawn.
#include "nemesis.hpp"

namespace halo::simulation {

void Nemesis::add(const char* name, int weight, std::function<void(Machine&)> cause,
                  std::function<void(Machine&)> undo) {
  faults_.push_back({name, weight, [=, this](Machine& victim) {
                       cause(victim);
                       if (undo) {
                         later([name, undo, &victim] {
                           spdlog::debug("FAULT ENDS: {}, on {}", name, victim.address());
                           undo(victim);
                         });
                       }
                       return true;
                     }});
}

void Nemesis::list_process_faults() {
  const auto restart = [this](Machine& victim) { start(victim); };
  add("crash", 6, &Machine::crash, restart);
  add("power cut", 6, &Machine::cut_power, restart);
  add("restarts again and again", 2,
      [this](Machine& victim) {
        keep_restarting(victim, random_.within({500ms, 12s}), world_.now() + outage());
      },
      {});
  add("pause", 6, &Machine::pause, &Machine::resume);
  add("power cut everywhere", 3, [this](Machine&) { cut_power_everywhere(); }, {});
  add(
      "restart with a skewed clock", 2,
      [this](Machine& victim) {
        victim.crash();
        victim.faults.clock_rate = 0.7 + 0.7 * random_.fraction();
      },
      restart);
}

void Nemesis::list_notices() {
  const auto give_notice = [this](Machine& victim) {
    if (!victim.running()) return;
    const auto end = [this, &victim] {
      victim.crash();
      later([this, &victim] { start(victim); });
    };
    victim.process().loop().after({}, [this, &victim, end] {
      cluster_.node_on(victim).give_notice(random_.within({0s, 40s}), end);
    });
  };
  add("notice", 40, give_notice, {});
  add("notice everywhere", 8,
      [this, give_notice](Machine&) {
        for (Machine* machine : cluster_.machines)
          world_.after(random_.within({0s, 2s}), [give_notice, machine] { give_notice(*machine); });
      },
      {});
  faults_.push_back({"drain by a deadline", 15, [this](Machine& victim) {
                       if (spare_machines() == 0) return false;
                       users_.drain(victim, 40 * random_.fraction());
                       return true;
                     }});
}

void Nemesis::list_network_faults() {
  const auto heal = [this](Machine&) { world_.heal(); };
  const auto add_flag = [this](const char* name, bool Machine::Faults::*flag) {
    add(
        name, 2, [flag](Machine& victim) { victim.faults.*flag = true; },
        [flag](Machine& victim) { victim.faults.*flag = false; });
  };
  add_flag("nothing gets out", &Machine::Faults::mute);
  add_flag("nothing gets in", &Machine::Faults::deaf);
  add(
      "one machine cut off", 3, [this](Machine& victim) { world_.partition({&victim}); }, heal);
  add(
      "partition", 3,
      [this](Machine& victim) {
        std::vector<Machine*> side = {&victim};
        for (Machine& other : world_.machines()) {
          if (side.size() < 50 && random_.chance(0.35)) side.push_back(&other);
        }
        world_.partition(side);
      },
      heal);
  add(
      "one pair cut", 3,
      [this](Machine& victim) {
        Machine& other = anyone();
        world_.cut(victim, other);
        world_.cut(other, victim);
      },
      heal);
  add(
      "one pair cut one way", 3, [this](Machine& victim) { world_.cut(victim, anyone()); }, heal);
  add(
      "delay", 2,
      [this](Machine& victim) {
        victim.faults.delay = random_.within({0s, 4s});
      },
      [](Machine& victim) { victim.faults.delay = {}; });
  add(
      "large packets dropped", 3, [this](Machine& victim) { drop_large_packets(victim); },
      [](Machine& victim) { victim.faults.longest_in = victim.faults.longest_out = SIZE_MAX; });
  add("garbled message", 4,
      [this](Machine& victim) { victim.faults.messages_to_garble = 1 + random_.below(3); }, {});
  add(
      "one lane lags, and another node's connections reset", 5,
      [this](Machine& victim) {
        random_.pick(victim.faults.lag) = random_.within({0s, 2s});
        world_.after(random_.within({0s, 1s}),
                     [this] { anyone().process().network().reset_connections(0.3); });
      },
      [](Machine& victim) { victim.faults.lag = {}; });
  add("connections reset", 5,
      [this](Machine& victim) { victim.process().network().reset_connections(random_.fraction()); }, {});
}

/// Each comes a moment later, so that it can fall anywhere in a step.
void Nemesis::list_passing_faults() {
  const auto add_soon = [this](const char* name, int weight, const std::function<void(Machine&)>& cause) {
    passing_.push_back({name, weight, [=, this](Machine& victim) {
                          world_.after(random_.within({0s, 200ms}), [cause, &victim] { cause(victim); });
                          return true;
                        }});
  };
  add_soon("a node's connections are reset", 2, [this](Machine& victim) {
    if (victim.running())
      victim.process().network().reset_connections_to_others(random_.chance(0.5) ? 1 : 0.3);
  });
  add_soon("a frame or a copy is damaged", 2, [](Machine& victim) { victim.faults.messages_to_garble = 1; });
  add_soon("the coordinator loses its lease", 1, [this](Machine&) {
    Machine* coordinator = cluster_.coordinator();
    if (coordinator == nullptr) return;
    coordinator->faults.cut_from_store = true;
    world_.after(12s, [coordinator] { coordinator->faults.cut_from_store = false; });
  });
}

/// The coordinator waits a moment for a lost node, and a node that has come back is its own heir.
void Nemesis::list_losses() {
  const auto lose = [this](Machine& victim) {
    world_.after(random_.within({0s, 200ms}), [this, &victim] {
      const Duration outage = random_.within({0s, 300ms});
      if (!random_.chance(0.3) || !swap_disk(victim, {}))
        random_.chance(0.7) ? victim.crash() : victim.cut_power();
      world_.after(outage, [this, &victim] { start(victim); });
    });
    return true;
  };
  passing_.push_back({"a node is lost and soon back", 4, lose, /*keeps_nodes_away=*/true});
  passing_.push_back({"two nodes are lost and soon back", 1,
                      [this, lose](Machine& victim) { return lose(victim) && lose(anyone()); },
                      /*keeps_nodes_away=*/true});
}

void Nemesis::list_disk_faults() {
  add(
      "full disk", 3, [](Machine& victim) { victim.drive().capacity_bytes = victim.drive().used_bytes(); },
      [](Machine& victim) { victim.drive().capacity_bytes = sim::Drive().capacity_bytes; });
  add(
      "failing disk", 3, [this](Machine& victim) { make_disk_fail(victim); },
      [](Machine& victim) { victim.faults.disk_fails = nullptr; });
  add(
      "slow disk", 2, [](Machine& victim) { victim.faults.disk_slowdown = 500; },
      [](Machine& victim) { victim.faults.disk_slowdown = 1; });
  add("hung disk", 3,
      [this](Machine& victim) {
        victim.faults.disk_hangs = true;
        world_.after(random_.within({0s, 5min}), long_hangs_.guard([&victim] {
          spdlog::debug("FAULT ENDS: hung disk, on {}", victim.address());
          victim.faults.disk_hangs = false;
        }));
      },
      {});
  faults_.push_back({"flipped bit", 5, [this](Machine& victim) { return damage_a_file(victim, false); }});
  faults_.push_back({"missing file", 2, [this](Machine& victim) { return damage_a_file(victim, true); }});
  faults_.push_back({"every copy of a saved shard lost", loses_recordings_ ? 80 : 8,
                     [this](Machine& victim) { return lose_a_shard(victim); }});
  faults_.push_back({"every copy of the model lost", 8, [this](Machine&) { return lose_the_model(); }});
  faults_.push_back({"empty disk", 4, [this](Machine& victim) { return swap_disk(victim, {}); }});
  faults_.push_back({"old disk", 4, [this](Machine& victim) {
                       return swap_disk(victim, random_.pick(old_images_[victim.index()]));
                     }});
}

void Nemesis::list_failing_reads() {
  const auto lack_handles = [this](Machine& victim) {
    victim.faults.read_fails = [this, rate = std::min(1.0, 2 * random_.fraction())](const std::string&) {
      return random_.chance(rate) ? make_error_code(std::errc::too_many_files_open) : std::error_code();
    };
  };
  const auto mend = [](Machine& victim) { victim.faults.read_fails = nullptr; };
  const auto everywhere = [this](auto change) {
    return [this, change](Machine&) {
      for (Machine* machine : cluster_.machines) change(*machine);
    };
  };
  add("no file handles", 15, lack_handles, mend);
  add("no file handles anywhere", 10, everywhere(lack_handles), everywhere(mend));
  add(
      "listings fail", 15,
      [](Machine& victim) {
        victim.faults.read_fails = [](const std::string& path) {
          return path == checkpoint_store_folder ? make_error_code(std::errc::io_error) : std::error_code();
        };
      },
      mend);
}

/// None of these keeps a second node from the other voters.
void Nemesis::list_other_faults() {
  add("etcd member killed", 2, [this](Machine& victim) { cluster_.etcd.kill_member(victim); }, {});
  add(
      "slow processor", 1, [](Machine& victim) { victim.faults.compute_slowdown = 100; },
      [](Machine& victim) { victim.faults.compute_slowdown = 1; });
  add("every absent node starts", 2,
      [this](Machine&) {
        world_.after({}, [this] {
          for (Machine* machine : cluster_.machines) start(*machine);
        });
      },
      {});
  faults_.push_back({"machine destroyed", 2, [this](Machine& victim) {
                       if (destroyed_ != nullptr || spare_machines() == 0) return false;
                       if (!swap_disk(victim, {})) return false;
                       destroyed_ = &victim;
                       return true;
                     }});
  add(
      "cut from the store", 2, [](Machine& victim) { victim.faults.cut_from_store = true; },
      [](Machine& victim) { victim.faults.cut_from_store = false; });
  add("store calls fail", 3,
      [this](Machine&) {
        sim::StoreService& store = world_.newest_store();
        store.failure_rate = random_.fraction();
        later([&store] { store.failure_rate = 0; });
      },
      {});
  add("a lease expires early", 2,
      [this](Machine&) {
        StoreState& store = world_.newest_store().state();
        const std::vector<Store::LeaseId> leases = store.leases();
        if (!leases.empty()) store.revoke(random_.pick(leases));
      },
      {});
  faults_.push_back(
      {"every copy of some log segments lost", 12, [this](Machine&) { return lose_log_segments(); }});
  add("a client restarts", 2, [this](Machine&) { users_.restart_a_client(); }, {});
  add("stop and resume", 2, [this](Machine&) { users_.stop_and_resume(); }, {});
  faults_.push_back({"drain", 2, [this](Machine& victim) {
                       if (spare_machines() == 0) return false;
                       users_.drain(victim);
                       return true;
                     }});
}

}  // namespace halo::simulation

// The simulated and the real platform behind one face, so that each contract is tested on both.
#pragma once

#include <gtest/gtest.h>
#include <sys/types.h>

#include <filesystem>

#include "base/scratch_folder.hpp"
#include "platform/real/etcd_store.hpp"
#include "platform/real/real_disk.hpp"
#include "platform/real/tcp_network.hpp"
#include "platform/sim/sim_world.hpp"

namespace halo {

using namespace std::chrono_literals;

class Rig {
 public:
  virtual ~Rig() = default;
  virtual Loop& loop() = 0;
  /// Returns false if `limit` passes first.
  virtual bool run_until(const std::function<bool()>& done, Duration limit = 60s) = 0;

  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  /// Calls `start` with a callback, and returns what that is given.
  template <class... Results>
  std::tuple<Results...> await(auto start) {
    std::optional<std::tuple<Results...>> results;
    start([&](Results... given) { results.emplace(std::move(given)...); });
    EXPECT_FALSE(results) << "called back from inside the call";
    run_until([&] { return results.has_value(); });
    return std::move(results.value());
  }

  template <class T>
  std::optional<T> reply(auto start) {
    return std::get<0>(await<std::optional<T>>(start));
  }
};

class SimRig : public Rig {
 public:
  Loop& loop() override { return machine.process().loop(); }
  bool run_until(const std::function<bool()>& done, Duration limit = 60s) override {
    return world.run_until(done, limit);
  }

  sim::SimWorld world{1};
  sim::Machine& machine = world.add_machine("first:1");
};

class RealRig : public Rig {
 public:
  RealRig();
  RealLoop& loop() override { return loop_; }
  bool run_until(const std::function<bool()>& done, Duration limit = 60s) override;

  ScratchFolder folder;
  Keys keys;

 private:
  RealLoop loop_;
};

/// Keeps all that a network's lane reports.
struct Recorder {
  Recorder(Network& network, Lane lane);

  std::vector<std::string> texts;
  Address last_sender;
  std::vector<Address> broken;
};

Address free_address();

/// Real etcd members on loopback, with TLS on both ports.
class EtcdCluster {
 public:
  /// Returns once the cluster serves.
  EtcdCluster(RealRig& rig, const std::string& token, const std::vector<Address>& client_addresses);
  ~EtcdCluster();

  void signal(size_t member, int signal) const;

 private:
  std::vector<pid_t> members_;
};

}  // namespace halo

#include "platform/sim/store_service.hpp"

#include "platform/sim/sim_world.hpp"

namespace halo::sim {
namespace {

constexpr Duration expiry_period = std::chrono::milliseconds(500);
constexpr Duration rewatch_period = std::chrono::milliseconds(500);

struct SimWatch : Store::Watch {
  std::shared_ptr<Loop::Task> notify;
  std::function<void()> changed;
  bool hint_on_its_way = false;
  Lifetime lifetime;
};

template <class Reply>
size_t bytes_in(const Reply&) {
  return 0;
}

size_t bytes_in(const Store::Listing& listing) {
  size_t bytes = 0;
  for (const Store::Entry& entry : listing.entries) bytes += entry.key.size() + entry.value.size();
  return bytes;
}

}  // namespace

class StoreService::Client final : public Store {
 public:
  Client(StoreService& service, Process& process)
      : service_(service), world_(service.world_), process_(process), machine_(process.machine()) {}

  void list(const std::string& prefix, Reply<Listing> reply) override {
    request(std::move(reply), [&service = service_, prefix] { return service.state_.list(prefix); });
  }

  void commit(Transaction transaction, Reply<Outcome> reply) override {
    size_t bytes = 0;
    for (const Transaction::Put& put : transaction.puts) bytes += put.key.size() + put.value.size();
    if (bytes > machine_.faults.longest_out) {
      return process_.loop().after(world_.conditions().store_timeout,
                                   lifetime_.guard([reply = std::move(reply)] { reply(std::nullopt); }));
    }
    request(std::move(reply), [&service = service_, &by = machine_, transaction = std::move(transaction)] {
      const Outcome outcome = service.state_.commit(transaction);
      if (outcome.applied && service.on_commit) service.on_commit(by, transaction);
      return outcome;
    });
  }

  void grant(Duration time_to_live, Reply<LeaseId> reply) override {
    request(std::move(reply), [&service = service_, time_to_live] {
      return service.state_.grant(time_to_live, service.world_.now());
    });
  }

  void renew(LeaseId lease, Reply<bool> reply) override {
    request(std::move(reply),
            [&service = service_, lease] { return service.state_.renew(lease, service.world_.now()); });
  }

  void revoke(LeaseId lease, Reply<bool> reply) override {
    request(std::move(reply), [&service = service_, lease] { return service.state_.revoke(lease); });
  }

  std::unique_ptr<Watch> watch(const std::string& prefix, std::function<void()> changed) override {
    auto watch = std::make_unique<SimWatch>();
    watch->changed = std::move(changed);
    watch->notify = std::make_shared<Loop::Task>(lifetime_.guard([this, &watch = *watch] {
      if (!std::exchange(watch.hint_on_its_way, true)) hint(watch, latency());
    }));
    service_.state_.watch(prefix, watch->notify);
    return watch;
  }

 private:
  Duration latency() const {
    const Range usual = world_.conditions().latency;
    return world_.random().within({usual.least, 2 * usual.most + machine_.faults.delay});
  }

  /// `operation` runs in the service, so it may outlive this client and its process.
  template <class T, class Operation>
  void request(Reply<T> reply, Operation operation) {
    if (!process_.alive()) return;
    const Duration timeout = world_.conditions().store_timeout;
    Duration there = latency();
    const Duration back = latency();
    const bool fails = world_.random().chance(service_.failure_rate);
    const uint64_t fate = fails ? world_.random().below(3) : 0;
    if (fate == 1) there += world_.random().within({timeout, 3 * timeout});

    auto answer = [&process = process_, reply = lifetime_.guard(std::move(reply))](Duration time,
                                                                                   std::optional<T> value) {
      process.world().schedule(
          time, &process, [reply = reply, value = std::move(value)]() mutable { reply(std::move(value)); });
    };
    const Duration give_up = world_.now() + timeout;
    const bool awaited = !fails && there + back < timeout;
    if (!awaited) answer(give_up - world_.random().within({{}, timeout}), std::nullopt);
    if (fate == 2) return;
    world_.after(there, [=, &service = service_, &machine = machine_, operation = std::move(operation)] {
      std::optional<T> result;
      if (service.hears(machine)) result = operation();
      if (!awaited) return;
      if (result && service.answers(machine) && bytes_in(*result) <= machine.faults.longest_in)
        return answer(service.world_.now() + back, std::move(result));
      answer(give_up, std::nullopt);
    });
  }

  void hint(SimWatch& watch, Duration delay) {
    process_.loop().after(delay, lifetime_.guard(watch.lifetime.guard([this, &watch] {
      if (!service_.answers(machine_)) return hint(watch, rewatch_period);
      watch.hint_on_its_way = false;
      const auto changed = watch.changed;  // it may destroy the watch
      changed();
    })));
  }

  StoreService& service_;
  SimWorld& world_;
  Process& process_;
  Machine& machine_;
  Lifetime lifetime_;
};

StoreService::StoreService(SimWorld& world) : world_(world) { expire_leases(); }

std::unique_ptr<Store> StoreService::connect(Process& process) {
  return std::make_unique<Client>(*this, process);
}

bool StoreService::works() const { return available && (!has_quorum || has_quorum()); }

bool StoreService::hears(const Machine& machine) const {
  return works() && !machine.faults.cut_from_store && !machine.faults.mute && (!serves || serves(machine));
}

bool StoreService::answers(const Machine& machine) const { return hears(machine) && !machine.faults.deaf; }

void StoreService::expire_leases() {
  if (works()) {
    state_.expire(world_.now());
  } else {
    state_.renew_all(world_.now());
  }
  world_.after(expiry_period, [this] { expire_leases(); });
}

}  // namespace halo::sim

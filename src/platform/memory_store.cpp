#include "platform/memory_store.hpp"

namespace halo {
namespace {

constexpr Duration expiry_period = std::chrono::milliseconds(500);

struct MemoryWatch : Store::Watch {
  std::shared_ptr<Loop::Task> notify;
  Lifetime lifetime;
};

}  // namespace

MemoryStore::MemoryStore(Loop& loop) : loop_(loop) { expire_leases(); }

template <class T>
void MemoryStore::answer(Reply<T> reply, T value) {
  loop_.after({}, lifetime_.guard([reply = std::move(reply), value = std::move(value)]() mutable {
    reply(std::move(value));
  }));
}

void MemoryStore::list(const std::string& prefix, Reply<Listing> reply) {
  answer(std::move(reply), state_.list(prefix));
}

void MemoryStore::commit(Transaction transaction, Reply<Outcome> reply) {
  answer(std::move(reply), state_.commit(transaction));
}

void MemoryStore::grant(Duration time_to_live, Reply<LeaseId> reply) {
  answer(std::move(reply), state_.grant(time_to_live, loop_.now()));
}

void MemoryStore::renew(LeaseId lease, Reply<bool> reply) {
  answer(std::move(reply), state_.renew(lease, loop_.now()));
}

void MemoryStore::revoke(LeaseId lease, Reply<bool> reply) { answer(std::move(reply), state_.revoke(lease)); }

std::unique_ptr<Store::Watch> MemoryStore::watch(const std::string& prefix, std::function<void()> changed) {
  auto watch = std::make_unique<MemoryWatch>();
  watch->notify = std::make_shared<Loop::Task>(
      [this, hint = lifetime_.guard(watch->lifetime.guard(std::move(changed)))] { loop_.after({}, hint); });
  state_.watch(prefix, watch->notify);
  return watch;
}

void MemoryStore::expire_leases() {
  state_.expire(loop_.now());
  loop_.after(expiry_period, lifetime_.guard([this] { expire_leases(); }));
}

}  // namespace halo

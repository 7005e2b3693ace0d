// A Store in this process's memory, for a cluster of one node. It is never unreachable.
#pragma once

#include "platform/store_state.hpp"

namespace halo {

class MemoryStore final : public Store {
 public:
  explicit MemoryStore(Loop& loop);

  void list(const std::string& prefix, Reply<Listing> reply) override;
  void commit(Transaction transaction, Reply<Outcome> reply) override;
  void grant(Duration time_to_live, Reply<LeaseId> reply) override;
  void renew(LeaseId lease, Reply<bool> reply) override;
  void revoke(LeaseId lease, Reply<bool> reply) override;
  std::unique_ptr<Watch> watch(const std::string& prefix, std::function<void()> changed) override;

 private:
  template <class T>
  void answer(Reply<T> reply, T value);
  void expire_leases();

  Loop& loop_;
  StoreState state_;
  Lifetime lifetime_;
};

}  // namespace halo

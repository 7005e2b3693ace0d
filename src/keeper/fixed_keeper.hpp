// A Keeper for tests and simulations whose store is never lost: there is one generation, for ever.
#pragma once

#include <utility>

#include "keeper/keeper.hpp"

namespace halo {

class FixedKeeper final : public Keeper {
 public:
  FixedKeeper(Loop& loop, Store& store) : loop_(loop), store_(store) {}

  void start(Listener listener) override {
    waiting_ = std::move(listener.waiting);
    ready_ = std::move(listener.ready);
    learned_ = std::move(listener.learned);
    loop_.after({}, lifetime_.guard([this] { offer_store(); }));
  }

  void persist(CommittedValue, std::function<void(bool)> done) override {
    loop_.after(time_to_answer_, lifetime_.guard([done = std::move(done)] { done(true); }));
  }

  /// It keeps no committed value. The simulated store, whose reads are never stale, tells of a successor.
  void read_revision(uint64_t, Store::Reply<Store::Revision> done) override {
    loop_.after(time_to_answer_, lifetime_.guard([done = std::move(done)] { done(0); }));
  }

  void list_nodes(const std::function<void(std::optional<NodeList>)>& done) override { done(nodes); }

  /// As a keeper does that is cut off from the others.
  void report_waiting(const std::string& reason) { waiting_(reason); }
  void name_voters(std::vector<std::string> voters) { learned_({.voters = std::move(voters)}); }
  /// Hands the node its store, which makes it look up who leads.
  void offer_store() { ready_(1, store_, {}); }
  void answer_after(Duration time) { time_to_answer_ = time; }

  NodeList nodes;

 private:
  Loop& loop_;
  Store& store_;
  Duration time_to_answer_{};
  std::function<void(const std::string&)> waiting_;
  decltype(Listener::ready) ready_;
  decltype(Listener::learned) learned_;
  Lifetime lifetime_;
};

}  // namespace halo

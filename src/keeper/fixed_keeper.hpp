// A Keeper for tests and simulations whose store is never lost: there is one generation, for ever.
#pragma once

#include <utility>

#include "keeper/keeper.hpp"

namespace halo {

class FixedKeeper final : public Keeper {
 public:
  FixedKeeper(Loop& loop, Store& store) : loop_(loop), store_(store) {}

  void start(Listener listener) override {
    loop_.after({}, lifetime_.guard([this, ready = std::move(listener.ready)] { ready(1, store_, {}); }));
  }

  void secure(Anchor, std::function<void(bool)> done) override {
    loop_.after({}, lifetime_.guard([done = std::move(done)] { done(true); }));
  }

 private:
  Loop& loop_;
  Store& store_;
  Lifetime lifetime_;
};

}  // namespace halo

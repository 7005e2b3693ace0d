#include "checkpoint/server/scrubber.hpp"

namespace halo {

Scrubber::Scrubber(Calls& calls, LocalStore& local_store) : calls_(calls), local_store_(local_store) {
  next_shard();
}

/// A pass leaves out what has come since the last began, because most saves are soon replaced. It begins with
/// what cannot be recomputed, because the node may restart before the pass ends.
void Scrubber::begin_pass() {
  const auto old = std::exchange(seen_, std::set<std::string>());
  for (std::string& name : local_store_.held_or_suspect()) {
    seen_->insert(name);
    if (!old || old->contains(name)) to_read_.push_back(std::move(name));
  }
  std::stable_partition(to_read_.begin(), to_read_.end(),
                        [](const std::string& name) { return id_in_name(name)->epoch != 0; });
  next_shard();
}

void Scrubber::next_shard() {
  if (to_read_.empty())
    return calls_.loop().after(calls_.settings().scrub_rest, lifetime_.guard([this] { begin_pass(); }));
  const std::string name = std::move(to_read_.back());
  to_read_.pop_back();
  local_store_.check(name, LocalStore::Pace::scrubbing, lifetime_.guard([this] { next_shard(); }));
}

}  // namespace halo

#include "checkpoint/server/scrubber.hpp"

namespace halo {

Scrubber::Scrubber(Calls& calls, Shelf& shelf) : calls_(calls), shelf_(shelf) { next_piece(); }

/// A pass leaves out what has come since the last began, because most saves are soon replaced. It begins with
/// what cannot be recomputed, because the node may restart before the pass ends.
void Scrubber::begin_pass() {
  const auto old = std::exchange(seen_, std::set<std::string>());
  for (std::string& name : shelf_.held_or_suspect()) {
    seen_->insert(name);
    if (!old || old->contains(name)) to_read_.push_back(std::move(name));
  }
  std::stable_partition(to_read_.begin(), to_read_.end(),
                        [](const std::string& name) { return id_in_name(name)->epoch != 0; });
  next_piece();
}

void Scrubber::next_piece() {
  if (to_read_.empty())
    return calls_.loop().after(calls_.settings().scrub_rest, lifetime_.guard([this] { begin_pass(); }));
  const std::string name = std::move(to_read_.back());
  to_read_.pop_back();
  shelf_.check(name, Shelf::Pace::scrubbing, lifetime_.guard([this] { next_piece(); }));
}

}  // namespace halo

#include "keeper/protocol/audience.hpp"

#include <algorithm>

namespace halo::keeping {

View view_of_record(const Record& record, const Address& steward, const std::string& obstacle) {
  View view;
  for (const Address& address : witnesses_of(record)) view.add_witnesses(address);
  view.set_steward(steward);
  // The store's id is written only after the founding was agreed, so it vouches for the generation.
  // A steward's first record only repeats what it found, perhaps of a store that is long dead.
  if (steward.empty() || record.store_id() == 0 || record.version().serial() == 1) {
    view.set_waiting(obstacle);
    return view;
  }
  view.set_generation(record.generation());
  view.set_lineage(record.lineage());
  view.set_majority_machine(majority_machine(record));
  view.set_store_id(record.store_id());
  for (const Member& member : record.members()) {
    if (is_voter(member)) view.add_endpoints(member.urls().client());
  }
  return view;
}

void Audience::publish(View view, const StoredAnchor& carried) {
  const auto stale = [&](const Address& address) {
    return !followers_.contains(address) || context_.since(followers_[address].asked_at) > node_silence;
  };
  std::erase_if(latest_, [&](const Seat& seat) { return stale(seat.address()); });
  if (view.SerializeAsString() == view_.SerializeAsString()) return;
  view_ = std::move(view);
  std::erase_if(followers_, [&](const auto& follower) { return stale(follower.first); });
  for (const auto& [address, known] : followers_) tell(address, known.generation, carried);
}

void Audience::asked(const Address& from, const Ask& ask, const StoredAnchor& carried) {
  followers_[from] = {ask.generation(), context_.loop.now()};
  std::erase_if(latest_, [&](const Seat& seat) { return seat.address() == from; });
  if (!ask.leaving()) latest_.push_back(make_seat(from, 0, ask.machine()));
  if (latest_.size() > max_witnesses) {
    // The many nodes of one machine must not crowd out the only node of another.
    const auto surplus = std::ranges::find_if(latest_, [&](const Seat& seat) {
      return std::ranges::count(latest_, seat.machine(), &Seat::machine) > 1;
    });
    latest_.erase(surplus == latest_.end() ? latest_.begin() : surplus);
  }
  tell(from, ask.generation(), carried);
}

void Audience::tell(const Address& to, uint64_t known_generation, const StoredAnchor& carried) {
  if (context_.congested(to)) return;
  View view = view_;
  if (view.generation() > known_generation) *view.mutable_carried() = carried;
  context_.send(to, &Envelope::mutable_view, std::move(view));
}

}  // namespace halo::keeping

#include "keeper/protocol/audience.hpp"

#include <algorithm>

namespace halo::keeping {

View view_of_register_state(const RegisterState& register_state, const Address& leader,
                            const std::string& obstacle) {
  View view;
  for (const Address& address : voters_of(register_state)) view.add_voters(address);
  view.set_leader(leader);
  // The store's id is written only after the bootstrap was agreed, so it vouches for the generation.
  // A leader's first register state only repeats what it found, perhaps of a store that is long dead.
  if (leader.empty() || register_state.store_id() == 0 || register_state.version().serial() == 1) {
    view.set_waiting(obstacle);
    return view;
  }
  view.set_generation(register_state.generation());
  view.set_cluster_id(register_state.cluster_id());
  view.set_majority_machine(majority_machine(register_state));
  view.set_store_id(register_state.store_id());
  for (const Member& member : register_state.members()) {
    if (is_voting_member(member)) view.add_endpoints(member.urls().client());
  }
  return view;
}

void Audience::publish(View view, const StoredCommittedValue& carried) {
  const auto stale = [&](const Address& address) {
    return !followers_.contains(address) || context_.since(followers_[address].asked_at) > node_silence;
  };
  std::erase_if(latest_, [&](const VoterId& voter_id) { return stale(voter_id.address()); });
  if (view.SerializeAsString() == view_.SerializeAsString()) return;
  view_ = std::move(view);
  std::erase_if(followers_, [&](const auto& follower) { return stale(follower.first); });
  for (const auto& [address, known] : followers_) tell(address, known.generation, carried);
}

void Audience::asked(const Address& from, const Ask& ask, const StoredCommittedValue& carried) {
  followers_[from] = {ask.generation(), context_.loop.now()};
  std::erase_if(latest_, [&](const VoterId& voter_id) { return voter_id.address() == from; });
  if (!ask.leaving()) latest_.push_back(make_voter_id(from, 0, ask.machine(), ask.rack()));
  if (latest_.size() > max_voters) {
    // The many nodes of one machine, or of one rack, must not crowd out the only node of another.
    const auto first_sharing = [&](const std::string& (VoterId::*place)() const) {
      return std::ranges::find_if(latest_, [&](const VoterId& voter_id) {
        return std::ranges::count(latest_, (voter_id.*place)(), place) > 1;
      });
    };
    auto surplus = first_sharing(&VoterId::machine);
    if (surplus == latest_.end()) surplus = first_sharing(&VoterId::rack);
    latest_.erase(surplus == latest_.end() ? latest_.begin() : surplus);
  }
  tell(from, ask.generation(), carried);
}

void Audience::tell(const Address& to, uint64_t known_generation, const StoredCommittedValue& carried) {
  if (context_.congested(to)) return;
  View view = view_;
  if (view.generation() > known_generation) *view.mutable_carried() = carried;
  context_.send(to, &Envelope::mutable_view, std::move(view));
}

}  // namespace halo::keeping

#include "keeper/protocol/directory.hpp"

#include <algorithm>
#include <utility>

namespace halo::keeping {
namespace {

constexpr int max_listed = 4096;
constexpr int max_past_voters = 256;
constexpr Duration write_interval = 10s;
constexpr Duration absence = 30s;

/// Drops the oldest entry of a full list. True if `address` was not in the list.
bool add_to(Addresses& list, const Address& address, int limit) {
  if (std::ranges::count(list, address) > 0) return false;
  if (list.size() >= limit) list.erase(list.begin());
  *list.Add() = address;
  return true;
}

Referral referral_to(const RegisterState& register_state, bool has_leader) {
  Referral referral;
  for (const Address& voter : voters_of(register_state)) referral.add_voters(voter);
  if (has_leader) *referral.mutable_ballot() = register_state.version().ballot();
  return referral;
}

void send_referral(Context& context, const Address& node, Referral referral) {
  if (!context.congested(node)) context.send(node, &Envelope::mutable_referral, std::move(referral));
}

}  // namespace

void answer_other_leader(Context& context, const Address& caller, const Ballot& ballot,
                         const RegisterState& register_state) {
  if (ballot == register_state.version().ballot()) return;
  Referral referral = referral_to(register_state, /*has_leader=*/true);
  if (ballot < register_state.version().ballot()) *referral.mutable_register_state() = register_state;
  send_referral(context, caller, std::move(referral));
}

void call_on_past_voters(Context& context, const RegisterState& register_state, bool is_leader,
                         uint64_t tick) {
  constexpr int stride = past_voter_period / tick_interval;
  const std::set<Address> present = voters_of(register_state);
  for (auto index = static_cast<int>(tick % stride); index < register_state.past_voters_size();
       index += stride) {
    const Address& address = register_state.past_voters(index);
    if (!present.contains(address)) send_referral(context, address, referral_to(register_state, is_leader));
  }
}

std::set<Address> nodes_of(const RegisterState& register_state, const ClusterFile& file) {
  std::set<Address> nodes = nodes_of(register_state);
  nodes.insert(file.other_nodes.begin(), file.other_nodes.end());
  for (const auto& keeper : file.keepers) nodes.insert(keeper.address);
  return nodes;
}

bool is_among(const Address& address, const std::set<std::string>& gone) {
  return gone.contains(address) || gone.contains(address.substr(0, address.rfind(':')));
}

bool add_departed(RegisterState& register_state, const Address& address) {
  return add_to(*register_state.mutable_departed(), address, max_listed);
}

void Directory::heard(const Address& from, const Status& status) {
  const auto note = [&](const Address& address) {
    if (heard_at_.insert_or_assign(address, context_.loop.now()).second) unplanned_.push_back(address);
  };
  if (!status.leaving()) note(from);
  std::ranges::for_each(status.followers(), note, &VoterId::address);
}

bool Directory::note_release(RegisterState& register_state, const Address& address) {
  released_at_[address] = context_.loop.now();
  return add_departed(register_state, address);
}

void Directory::note_declaration(RegisterState& register_state, const Declare& declare) {
  if (declare.id() == 0) return;
  const std::set<Address> listed = nodes_of(register_state);
  // A word that names nobody does not say that those who departed before it are still gone.
  bool counts = std::ranges::none_of(register_state.departed(),
                                     [&](const Address& one) { return listed.contains(one); });
  const std::set<std::string> gone(declare.gone().begin(), declare.gone().end());
  std::set<Address> known = nodes_of(register_state, context_.file);
  known.insert(unplanned_.begin(), unplanned_.end());
  for (const Address& address : known) {
    if (!is_among(address, gone)) continue;
    note_release(register_state, address);
    counts = true;
  }
  if (counts) register_state.set_declaration(declare.id());
}

/// Voters go on naming a follower for a while after it last asked them.
bool Directory::has_returned(const Address& departed) const {
  const auto heard = heard_at_.find(departed);
  const auto released = released_at_.find(departed);
  const Duration left_at = released == released_at_.end() ? began_at_ : released->second;
  return heard != heard_at_.end() && heard->second > left_at + 2 * node_silence;
}

bool Directory::plan(RegisterState& register_state, bool is_changed) {
  if (!is_changed && context_.since(planned_at_) < write_interval) return false;
  planned_at_ = context_.loop.now();
  bool changed = false;
  for (const Address& address : std::exchange(unplanned_, {}))
    changed |= add_to(*register_state.mutable_nodes(), address, max_listed);
  for (const Address& address : voters_of(register_state))
    changed |= add_to(*register_state.mutable_past_voters(), address, max_past_voters);
  Addresses& departed = *register_state.mutable_departed();
  const auto returned =
      std::remove_if(departed.begin(), departed.end(), [&](const Address& one) { return has_returned(one); });
  changed |= returned != departed.end();
  departed.erase(returned, departed.end());
  return changed;
}

void Directory::call_on_an_absent_node(const RegisterState& register_state) {
  const std::vector<Address>& planned = context_.file.other_nodes;
  const size_t count = planned.size() + register_state.nodes_size();
  for (size_t tried = 0; tried < count; ++tried) {
    const size_t index = turn_++ % count;
    const Address& address = index < planned.size()
                                 ? planned[index]
                                 : register_state.nodes(static_cast<int>(index - planned.size()));
    const auto heard = heard_at_.find(address);
    if (heard == heard_at_.end() || context_.since(heard->second) > absence)
      return send_referral(context_, address, referral_to(register_state, /*has_leader=*/true));
  }
}

}  // namespace halo::keeping

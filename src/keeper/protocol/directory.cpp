#include "keeper/protocol/directory.hpp"

#include <algorithm>
#include <utility>

namespace halo::keeping {
namespace {

constexpr int max_listed = 4096;
constexpr int max_past_witnesses = 256;
constexpr Duration write_interval = 10s;
constexpr Duration absence = 30s;

/// Drops the oldest entry of a full list. True if `address` was not in the list.
bool add_to(Addresses& list, const Address& address, int limit) {
  if (std::ranges::count(list, address) > 0) return false;
  if (list.size() >= limit) list.erase(list.begin());
  *list.Add() = address;
  return true;
}

Referral referral_to(const Record& record, bool has_steward) {
  Referral referral;
  for (const Address& witness : witnesses_of(record)) referral.add_witnesses(witness);
  if (has_steward) *referral.mutable_ballot() = record.version().ballot();
  return referral;
}

void send_referral(Context& context, const Address& node, Referral referral) {
  if (!context.congested(node)) context.send(node, &Envelope::mutable_referral, std::move(referral));
}

}  // namespace

void answer_other_steward(Context& context, const Address& caller, const Ballot& ballot,
                          const Record& record) {
  if (ballot == record.version().ballot()) return;
  Referral referral = referral_to(record, /*has_steward=*/true);
  if (ballot < record.version().ballot()) *referral.mutable_record() = record;
  send_referral(context, caller, std::move(referral));
}

void call_on_past_witnesses(Context& context, const Record& record, bool is_steward, uint64_t tick) {
  constexpr int stride = past_witness_period / tick_interval;
  const std::set<Address> present = witnesses_of(record);
  for (auto index = static_cast<int>(tick % stride); index < record.past_witnesses_size(); index += stride) {
    const Address& address = record.past_witnesses(index);
    if (!present.contains(address)) send_referral(context, address, referral_to(record, is_steward));
  }
}

std::set<Address> nodes_of(const Record& record, const ClusterFile& file) {
  std::set<Address> nodes = nodes_of(record);
  nodes.insert(file.other_nodes.begin(), file.other_nodes.end());
  for (const auto& keeper : file.keepers) nodes.insert(keeper.address);
  return nodes;
}

bool is_among(const Address& address, const std::set<std::string>& gone) {
  return gone.contains(address) || gone.contains(address.substr(0, address.rfind(':')));
}

bool add_departed(Record& record, const Address& address) {
  return add_to(*record.mutable_departed(), address, max_listed);
}

void Directory::heard(const Address& from, const Status& status) {
  const auto note = [&](const Address& address) {
    if (heard_at_.insert_or_assign(address, context_.loop.now()).second) unplanned_.push_back(address);
  };
  if (!status.leaving()) note(from);
  std::ranges::for_each(status.followers(), note, &Seat::address);
}

bool Directory::note_release(Record& record, const Address& address) {
  released_at_[address] = context_.loop.now();
  return add_departed(record, address);
}

void Directory::note_declaration(Record& record, const Declare& declare) {
  if (declare.id() == 0) return;
  record.set_declaration(declare.id());
  const std::set<std::string> gone(declare.gone().begin(), declare.gone().end());
  std::set<Address> known = nodes_of(record, context_.file);
  known.insert(unplanned_.begin(), unplanned_.end());
  for (const Address& address : known) {
    if (is_among(address, gone)) note_release(record, address);
  }
}

/// Witnesses go on naming a follower for a while after it last asked them.
bool Directory::has_returned(const Address& departed) const {
  const auto heard = heard_at_.find(departed);
  const auto released = released_at_.find(departed);
  const Duration left_at = released == released_at_.end() ? began_at_ : released->second;
  return heard != heard_at_.end() && heard->second > left_at + 2 * node_silence;
}

bool Directory::plan(Record& record, bool is_changed) {
  if (!is_changed && context_.since(planned_at_) < write_interval) return false;
  planned_at_ = context_.loop.now();
  bool changed = false;
  for (const Address& address : std::exchange(unplanned_, {}))
    changed |= add_to(*record.mutable_nodes(), address, max_listed);
  for (const Address& address : witnesses_of(record))
    changed |= add_to(*record.mutable_past_witnesses(), address, max_past_witnesses);
  Addresses& departed = *record.mutable_departed();
  const auto returned =
      std::remove_if(departed.begin(), departed.end(), [&](const Address& one) { return has_returned(one); });
  changed |= returned != departed.end();
  departed.erase(returned, departed.end());
  return changed;
}

void Directory::call_on_an_absent_node(const Record& record) {
  const std::vector<Address>& planned = context_.file.other_nodes;
  const size_t count = planned.size() + record.nodes_size();
  for (size_t tried = 0; tried < count; ++tried) {
    const size_t index = turn_++ % count;
    const Address& address =
        index < planned.size() ? planned[index] : record.nodes(static_cast<int>(index - planned.size()));
    const auto heard = heard_at_.find(address);
    if (heard == heard_at_.end() || context_.since(heard->second) > absence)
      return send_referral(context_, address, referral_to(record, /*has_steward=*/true));
  }
}

}  // namespace halo::keeping

#include "keeper/protocol/peer_tracker.hpp"

#include <algorithm>

namespace halo::keeping {
namespace {

/// Two are spares, ready to take a seat. Every peer syncs every committed value, so more would only cost.
constexpr size_t max_live_peers = max_voters + 2;

}  // namespace

void PeerTracker::add(const VoterId& node) {
  peers_.try_emplace(node.address(),
                     Peer{.machine = node.machine(), .rack = node.rack(), .heard_at = context_.loop.now()});
}

/// A spare is wanted on each further machine. While there is only one machine, spares share it. Beyond the
/// limit one is wanted only if it would get a seat for its rack, or the first machines to come, all in one
/// rack, would keep every other rack from a seat.
bool PeerTracker::wants_spare(const VoterId& node) const {
  size_t usable = 0;
  std::set<std::string_view> machines;
  std::multiset<std::string_view> racks;  // one for each machine that names one
  for (const auto& [address, peer] : peers_) {
    if (down(address) || leaving(address)) continue;
    ++usable;
    if (machines.insert(peer.machine.empty() ? address : peer.machine).second && !peer.rack.empty())
      racks.insert(peer.rack);
  }
  if (machines.contains(node.machine())) return machines.size() == 1 && usable < max_live_peers;
  // The node would come after the machines of its rack, and after one more than those of each other rack.
  const size_t in_own_rack = racks.count(node.rack());
  size_t ahead = machines.size() - racks.size();
  for (auto rack = racks.begin(); rack != racks.end(); rack = racks.upper_bound(*rack))
    ahead += std::min(racks.count(*rack), in_own_rack + 1);
  return machines.size() < max_live_peers || ahead < max_voters;
}

void PeerTracker::update(const RegisterState& register_state) {
  std::set<Address> needed = voters_of(register_state);
  needed.insert(context_.address());
  for (const auto& keeper : context_.file.keepers) needed.insert(keeper.address);
  for (const Member& member : register_state.members()) needed.insert(member.voter_id().address());
  for (const Address& address : needed) add(make_voter_id(address, 0));
  for (const Address& address : addresses()) {
    if (!needed.contains(address) && down(address)) peers_.erase(address);
  }
}

bool PeerTracker::heard(const Address& from, const Status& status, const Version& present) {
  if (!peers_.contains(from)) return false;
  Peer& sender = peers_[from];
  const bool is_news =
      status.blank() && !(sender.status.blank() && sender.status.incarnation() == status.incarnation());
  const bool is_still_blank = status.blank() && !is_news;
  sender = {.status = status,
            .machine = status.machine(),
            .rack = status.rack(),
            .heard_at = context_.loop.now(),
            .blank_since = is_still_blank ? sender.blank_since : present,
            .vouched = is_still_blank && sender.vouched};
  for (const VoterId& follower : status.followers()) {
    if (wants_spare(follower)) add(follower);
  }
  return is_news;
}

std::vector<Address> PeerTracker::vouch(const RegisterState& register_state) {
  std::vector<Address> vouched;
  for (auto& [address, blank] : peers_) {
    if (!blank.status.blank() || blank.vouched) continue;
    Answers answers;
    for (const auto& [other, peer] : peers_) {
      const Status& status = peer.status;
      if (status.promised() == register_state.version().ballot() &&
          (status.blank() || status.synced() > blank.blank_since))
        answers[other] = {status.incarnation(), status.blank()};
    }
    blank.vouched = is_trusted_quorum(register_state, answers);
    if (blank.vouched) vouched.push_back(address);
  }
  return vouched;
}

bool PeerTracker::prompt(const Address& address) const {
  const auto found = peers_.find(address);
  return found != peers_.end() && context_.since(found->second.heard_at) <= 2 * tick_interval;
}

void PeerTracker::note_drained(const RegisterState& register_state) {
  drained_.clear();
  for (const auto& [address, peer] : peers_) {
    const uint64_t key = peer.status.folder_key();
    if (context_.drained_folders.contains(key) ||
        std::ranges::count(register_state.committed_value().drained_folders(), key) > 0)
      drained_.insert(address);
  }
}

bool PeerTracker::leaving(const Address& address) const {
  return status(address).leaving() || draining_nodes_.contains(status(address).incarnation()) ||
         drained_.contains(address);
}

void PeerTracker::broken(const Address& address) {
  if (peers_.contains(address)) ++peers_[address].breaks;
}

std::vector<Address> PeerTracker::addresses() const {
  std::vector<Address> addresses;
  addresses.reserve(peers_.size());
  for (const auto& [address, peer] : peers_) addresses.push_back(address);
  return addresses;
}

const Status& PeerTracker::status(const Address& address) const {
  const auto found = peers_.find(address);
  return found == peers_.end() ? Status::default_instance() : found->second.status;
}

bool PeerTracker::down(const Address& address) const {
  const auto found = peers_.find(address);
  if (found == peers_.end()) return true;
  return context_.since(found->second.heard_at) > (found->second.breaks > 0 ? broken_silence : node_silence);
}

bool PeerTracker::crashed(const Address& address) const {
  const auto found = peers_.find(address);
  if (found == peers_.end() || !down(address)) return false;
  return context_.since(found->second.heard_at) < 2 * tick_interval * found->second.breaks;
}

std::vector<VoterId> PeerTracker::fit(const Ballot& ballot) const {
  std::vector<VoterId> voter_ids;
  voter_ids.reserve(peers_.size());
  for (const auto& [address, peer] : peers_) {
    const bool answers = peer.breaks == 0 && context_.since(peer.heard_at) <= leader_silence;
    if (answers && !peer.status.disk_failed() && peer.status.synced().ballot() == ballot) {
      voter_ids.push_back(make_voter_id(address, peer.status.incarnation(), peer.machine, peer.rack));
    }
  }
  const auto place_in_file = [&](const VoterId& voter_id) {
    return std::ranges::find(context_.file.keepers, voter_id.address(), &ClusterFile::Keeper::address);
  };
  if (!std::ranges::is_sorted(voter_ids, {}, place_in_file))
    std::ranges::stable_sort(voter_ids, {}, place_in_file);
  return voter_ids;
}

Answers PeerTracker::holding(const Version& version, uint64_t call) const {
  Answers answers;
  for (const auto& [address, peer] : peers_) {
    const Status& status = peer.status;
    if (status.synced() == version && status.promised() == version.ballot() && status.call() == call) {
      answers[address] = {status.incarnation()};
    }
  }
  return answers;
}

Answers PeerTracker::in_touch(const RegisterState& register_state) const {
  Answers answers;
  for (const VoterIds* voter_ids : {&register_state.outgoing(), &register_state.voters()}) {
    for (const VoterId& voter_id : *voter_ids) {
      const Peer& peer = peers_.at(voter_id.address());
      if (context_.since(peer.heard_at) > leader_silence || peer.status.disk_failed()) continue;
      const uint64_t incarnation = peer.status.incarnation();
      answers[voter_id.address()] = {incarnation != 0 ? incarnation : voter_id.incarnation(),
                                     peer.status.blank()};
    }
  }
  return answers;
}

bool PeerTracker::is_trusted_quorum(const RegisterState& register_state, const Answers& answers) const {
  const auto is_cleared = [&](const auto& entry) {
    return entry.second.blank && cleared_empty_disks_.contains(entry.second.incarnation);
  };
  return is_quorum(register_state, answers) &&
         (!rests_on_empty_disk(register_state, answers) || std::ranges::any_of(answers, is_cleared));
}

}  // namespace halo::keeping

#include "keeper/protocol/peers.hpp"

#include <algorithm>

namespace halo::keeping {
namespace {

/// Two are spares, ready to take a seat. Every peer syncs every anchor, so more would only cost.
constexpr ptrdiff_t max_live_peers = max_witnesses + 2;

/// Nodes on loopback addresses are a trial on one machine, where each stands for a machine.
bool share_machine(const Address& a, const Address& b) {
  const size_t host_end = a.rfind(':');
  return a == b || (!a.starts_with("127.") && a.substr(0, host_end) == b.substr(0, b.rfind(':')));
}

}  // namespace

void Peers::add(const Address& address) {
  peers_.try_emplace(address, Peer{.heard_at = context_.loop.now()});
}

void Peers::update(const Record& record) {
  std::set<Address> needed = witnesses_of(record);
  needed.insert(context_.address());
  for (const auto& keeper : context_.file.keepers) needed.insert(keeper.address);
  for (const Member& member : record.members()) needed.insert(member.seat().address());
  for (const Address& address : needed) add(address);
  for (const Address& address : addresses()) {
    if (!needed.contains(address) && down(address)) peers_.erase(address);
  }
}

bool Peers::heard(const Address& from, const Status& status, const Version& present) {
  if (!peers_.contains(from)) return false;
  Peer& sender = peers_[from];
  const bool is_news =
      status.blank() && !(sender.status.blank() && sender.status.incarnation() == status.incarnation());
  const bool is_still_blank = status.blank() && !is_news;
  sender = {.status = status,
            .heard_at = context_.loop.now(),
            .blank_since = is_still_blank ? sender.blank_since : present,
            .vouched = is_still_blank && sender.vouched};
  const auto usable = [&](const auto& peer) { return !down(peer.first) && !leaving(peer.first); };
  for (const Address& follower : status.followers()) {
    const auto beside = [&](const auto& peer) { return share_machine(peer.first, follower) && usable(peer); };
    const auto count = std::ranges::count_if(peers_, usable);
    if (count < 2 || (count < max_live_peers && std::ranges::none_of(peers_, beside))) add(follower);
  }
  return is_news;
}

std::vector<Address> Peers::vouch(const Record& record) {
  std::vector<Address> vouched;
  for (auto& [address, blank] : peers_) {
    if (!blank.status.blank() || blank.vouched) continue;
    Answers answers;
    for (const auto& [other, peer] : peers_) {
      const Status& status = peer.status;
      if (status.promised() == record.version().ballot() &&
          (status.blank() || status.synced() > blank.blank_since))
        answers[other] = {status.incarnation(), status.blank()};
    }
    blank.vouched = is_quorum(record, answers);
    if (blank.vouched) vouched.push_back(address);
  }
  return vouched;
}

bool Peers::prompt(const Address& address) const {
  const auto found = peers_.find(address);
  return found != peers_.end() && context_.since(found->second.heard_at) <= 2 * tick_interval;
}

bool Peers::leaving(const Address& address) const {
  return status(address).leaving() || leavers_.contains(status(address).incarnation());
}

void Peers::broken(const Address& address) {
  if (peers_.contains(address)) ++peers_[address].breaks;
}

std::vector<Address> Peers::addresses() const {
  std::vector<Address> addresses;
  addresses.reserve(peers_.size());
  for (const auto& [address, peer] : peers_) addresses.push_back(address);
  return addresses;
}

const Status& Peers::status(const Address& address) const {
  const auto found = peers_.find(address);
  return found == peers_.end() ? Status::default_instance() : found->second.status;
}

bool Peers::down(const Address& address) const {
  const auto found = peers_.find(address);
  if (found == peers_.end()) return true;
  return context_.since(found->second.heard_at) > (found->second.breaks > 0 ? broken_silence : node_silence);
}

bool Peers::crashed(const Address& address) const {
  const auto found = peers_.find(address);
  if (found == peers_.end() || !down(address)) return false;
  return context_.since(found->second.heard_at) < 2 * tick_interval * found->second.breaks;
}

std::vector<Seat> Peers::fit(const Ballot& ballot) const {
  std::vector<Seat> seats;
  for (const auto& [address, peer] : peers_) {
    const bool answers = peer.breaks == 0 && context_.since(peer.heard_at) <= steward_silence;
    if (answers && !peer.status.disk_failed() && peer.status.synced().ballot() == ballot) {
      seats.push_back(make_seat(address, peer.status.incarnation()));
    }
  }
  std::ranges::stable_sort(seats, {}, [&](const Seat& seat) {
    return std::ranges::find(context_.file.keepers, seat.address(), &ClusterFile::Keeper::address);
  });
  return seats;
}

Answers Peers::holding(const Version& version, uint64_t call) const {
  Answers answers;
  for (const auto& [address, peer] : peers_) {
    const Status& status = peer.status;
    if (status.synced() == version && status.promised() == version.ballot() && status.call() == call) {
      answers[address] = {status.incarnation()};
    }
  }
  return answers;
}

Answers Peers::in_touch(const Record& record) const {
  Answers answers;
  for (const Seats* seats : {&record.outgoing(), &record.witnesses()}) {
    for (const Seat& seat : *seats) {
      const Peer& peer = peers_.at(seat.address());
      if (context_.since(peer.heard_at) > steward_silence || peer.status.disk_failed()) continue;
      const uint64_t incarnation = peer.status.incarnation();
      answers[seat.address()] = {incarnation != 0 ? incarnation : seat.incarnation(), peer.status.blank()};
    }
  }
  return answers;
}

Seats next_witnesses(const Record& record, const Peers& peers) {
  const std::vector<Seat> fit = peers.fit(record.version().ballot());
  Seats next;
  for (const Seat& seat : record.witnesses()) {
    const auto live = std::ranges::find(fit, seat.address(), &Seat::address);
    if (live != fit.end()) {
      *next.Add() = *live;
    } else if (!peers.down(seat.address()) && !peers.status(seat.address()).disk_failed()) {
      *next.Add() = seat;
    }
  }
  const auto leaves = [&](const Seat& seat) { return peers.leaving(seat.address()); };
  Seats staying;
  for (const Seat& seat : next) {
    if (!leaves(seat)) *staying.Add() = seat;
  }
  const bool has_leavers = staying.size() < next.size();
  for (const Seat& seat : fit) {
    const auto beside = [&](const Seat& other) { return share_machine(seat.address(), other.address()); };
    if (leaves(seat) || std::cmp_greater_equal(staying.size(), max_witnesses)) continue;
    // The coordinator drains no node whose machine is needed. Its nodes may share an address all the same.
    const bool is_needed = has_leavers && staying.size() < 2 && std::ranges::count(staying, seat) == 0;
    if (is_needed || std::ranges::none_of(staying, beside)) *staying.Add() = seat;
  }
  // A leaver can wait, so it stays while those who would remain are too few, or one of them is in doubt.
  const auto is_fit = [&](const Seat& seat) {
    return std::ranges::count(fit, seat) > 0 && peers.prompt(seat.address());
  };
  if (!has_leavers || (staying.size() >= 2 && std::ranges::all_of(staying, is_fit)))
    next = std::move(staying);
  return next.size() < std::min(2, record.witnesses_size()) ? record.witnesses() : next;
}

}  // namespace halo::keeping

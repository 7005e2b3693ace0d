#include "keeper/protocol/state_search.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <iterator>

namespace halo::keeping {
namespace {

/// A call may first wait 15 s in a connection that was made before this node started.
constexpr Duration listening_time = 18s + past_voter_period;
/// How long the nodes that need not answer are waited for. Some are gone for good.
constexpr Duration straggler_patience = 60s;
/// What was heard before a longer break in the search says nothing of the present.
constexpr Duration longest_break = 10s;

}  // namespace

std::string still_at_work(const Address& address) {
  return fmt::format(
      "{} was named as gone, but is still at work, in a cluster that some nodes do not reach. Mend the "
      "network, or switch the named machines off",
      address);
}

std::string still_listening() {
  return fmt::format(
      "the keepers listen for {:.0f} s, since a node that they do not know may hold newer metadata",
      seconds_of(listening_time));
}

void StateSearch::heard_at_work(const Address& from) {
  if (!is_among(from, gone_)) return;
  at_work_ = from;
  since_at_work_ = {};
}

void StateSearch::restart() {
  heard_.clear();
  listened_ = idle_ = {};
}

void StateSearch::tick(Doubt doubt) {
  since_at_work_ += tick_interval;
  if (since_at_work_ > node_silence) at_work_.clear();
  if (doubt == Doubt::none) {
    idle_ += tick_interval;
    if (idle_ > longest_break) restart();
  } else {
    idle_ = {};
    listened_ += tick_interval;
  }
  obstacle_ = find_obstacle(doubt);
}

bool StateSearch::is_over(Doubt doubt) const {
  return doubt == Doubt::none || (listened_ >= listening_time && find_obstacle(doubt).empty());
}

std::set<Address> StateSearch::known_nodes() const {
  std::set<Address> nodes = nodes_of(register_state_, context_.file);
  for (const Address& voter : follower_.reported_voters()) nodes.insert(voter);
  return nodes;
}

std::vector<Address> StateSearch::unheard() const {
  std::vector<Address> silent;
  std::ranges::copy_if(known_nodes(), std::back_inserter(silent), [&](const Address& address) {
    return !heard_.contains(address) && !is_among(address, gone_);
  });
  return silent;
}

std::vector<Address> StateSearch::declared_gone() const {
  std::vector<Address> nodes;
  std::ranges::copy_if(known_nodes(), std::back_inserter(nodes),
                       [&](const Address& address) { return is_among(address, gone_); });
  return nodes;
}

/// An operator can name whatever is gone, so with one every node must answer. Without one, only a voter
/// that the register state does not list must, since it shows that there is a newer register state.
bool StateSearch::must_answer(const Address& address, Doubt doubt) const {
  if (std::ranges::count(register_state_.departed(), address) > 0) return false;
  if (doubt == Doubt::voters_declared_gone) return true;
  return std::ranges::count(follower_.reported_voters(), address) > 0 &&
         std::ranges::count(register_state_.nodes(), address) == 0 &&
         std::ranges::count(context_.file.keepers, address, &ClusterFile::Keeper::address) == 0;
}

std::string StateSearch::find_obstacle(Doubt doubt) const {
  if (doubt == Doubt::none) return "";
  if (!at_work_.empty()) return still_at_work(at_work_);
  const std::set<Address> voters = voters_of(register_state_);
  std::vector<Address> needed;
  std::vector<Address> stragglers;
  for (const Address& address : unheard()) {
    // A quorum allows for a silent voter, unless an operator has made it smaller.
    if (voters.contains(address)) {
      if (doubt == Doubt::voters_declared_gone) needed.push_back(address);
    } else {
      (must_answer(address, doubt) ? needed : stragglers).push_back(address);
    }
  }
  if (!needed.empty()) {
    return fmt::format(
        "no answer from {}, which may hold newer metadata. Bring them back, or, if their disks are lost for "
        "good, name them to `halo cluster recover`",
        fmt::join(needed, ", "));
  }
  if (doubt == Doubt::empty_disk && !stragglers.empty() && listened_ < straggler_patience) {
    return fmt::format(
        "a keeper's disk is empty, so up to a minute is given to {}, which may hold newer metadata",
        fmt::join(stragglers, ", "));
  }
  return listened_ >= listening_time ? "" : still_listening();
}

void StateSearch::list_departed(RegisterState& won) const {
  for (const Address& address : declared_gone()) add_departed(won, address);
}

}  // namespace halo::keeping

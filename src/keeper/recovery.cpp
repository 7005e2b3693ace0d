#include "keeper/recovery.hpp"

#include <fmt/format.h>

#include <utility>

#include "base/checksum.hpp"
#include "keeper/protocol/state_search.hpp"

namespace halo {
namespace {

/// For so long after a loss, first the leader and then a voter may still believe that the cluster works.
constexpr Duration time_to_notice = 2 * keeping::leader_silence + std::chrono::seconds(1);
/// From a new leader to a store that works.
constexpr Duration time_to_found = std::chrono::seconds(30);
/// The keepers listen anew whenever they find a newer register state, or the nodes that answer change.
constexpr Duration longest_listening = std::chrono::seconds(90);
constexpr Duration asking_period = std::chrono::milliseconds(500);

}  // namespace

Recovery::Recovery(Loop& loop, Network& network, const std::vector<Address>& contacts,
                   const std::vector<std::string>& gone, std::function<void(const std::string&)> progress,
                   KnownCluster known)
    : loop_(loop),
      network_(network),
      contacts_(contacts.begin(), contacts.end()),
      gone_(gone.begin(), gone.end()),
      progress_(std::move(progress)),
      known_(std::move(known)),
      began_at_(loop.now()),
      id_(checksum(view_of(fmt::format("{} {}", network.address(), began_at_.count()))) | 1) {
  network_.listen(Lane::keeper,
                  {lifetime_.guard([this](const Address& from, const Bytes& bytes) { heard(from, bytes); }),
                   [](const Address&) {}});
  declare();
}

void Recovery::give_up_after(Duration patience, std::function<void(bool)> failed) {
  loop_.after(patience, lifetime_.guard([this, failed = std::move(failed)] {
    lacks_only_time() ? give_up_after(asking_period, failed) : withdraw(failed);
  }));
}

/// The nodes that answer must first notice a loss, and then listen for a newer register state.
bool Recovery::lacks_only_time() const {
  const Duration now = loop_.now();
  if (now - began_at_ < time_to_notice + keeping::node_silence) return !answers_.empty();
  return listening_at_ && now - *listening_at_ <= keeping::node_silence &&
         now - began_at_ < longest_listening;
}

void Recovery::withdraw(std::function<void(bool)> failed) {
  id_ = 0;
  const Duration time_to_lapse = keeping::declaration_lasts + std::chrono::seconds(1);
  loop_.after(time_to_lapse, lifetime_.guard([this, failed = std::move(failed)] {
    if (!has_new_leader_) return failed(false);
    loop_.after(time_to_found, lifetime_.guard([failed] { failed(true); }));
  }));
}

void Recovery::declare() {
  keeping::Envelope envelope;
  envelope.set_bootstrapped(known_.bootstrapped);
  envelope.mutable_declare()->mutable_referrals()->Assign(known_.voters.begin(), known_.voters.end());
  envelope.mutable_declare()->set_id(id_);
  if (id_ != 0 && !is_held_back()) {
    envelope.mutable_declare()->mutable_gone()->Assign(gone_.begin(), gone_.end());
    for (const Address& node : stand_ins()) envelope.mutable_declare()->add_stand_ins(node);
  }
  for (const Address& contact : contacts_) {
    network_.send(contact, Lane::keeper, bytes_of(envelope.SerializeAsString()));
  }
  loop_.after(asking_period, lifetime_.guard([this] { declare(); }));
}

Recovery::State Recovery::state_in(const keeping::View& view) const {
  if (view.generation() == 0) return view.commits() ? State::follows : State::waits;
  return view.commits() && loop_.now() - began_at_ >= time_to_notice ? State::works : State::hears_leader;
}

bool Recovery::is_fresh(const Answer& answer) const {
  return loop_.now() - answer.at <= keeping::node_silence;
}

bool Recovery::is_held_back() const {
  return std::ranges::any_of(
      answers_, [this](const auto& one) { return one.second.state == State::works && is_fresh(one.second); });
}

/// Whether a node that was not named is waiting for the cluster.
bool Recovery::is_awaited() const {
  return std::ranges::any_of(answers_, [this](const auto& one) {
    const State state = one.second.state;
    return (state == State::waits || state == State::hears_leader) && is_fresh(one.second) &&
           !keeping::is_among(one.first, gone_);
  });
}

/// They are chosen here, in one place, so that all candidates need a quorum of the same nodes. A node that is
/// declared gone may be running with an empty disk, and is taken if there are too few others. A drained
/// one may be wiped at any time, and is taken only if there is no other, and the operator has said so.
std::vector<Address> Recovery::stand_ins() const {
  std::vector<Address> nodes;
  for (const auto& [address, answer] : answers_) {
    if (is_fresh(answer)) nodes.push_back(address);
  }
  const auto is_leaving = [this](const Address& node) { return answers_.at(node).is_leaving; };
  if (!seats_drained_nodes_ || !std::ranges::all_of(nodes, is_leaving)) std::erase_if(nodes, is_leaving);
  std::stable_partition(nodes.begin(), nodes.end(),
                        [&](const Address& node) { return !keeping::is_among(node, gone_); });
  nodes.resize(std::min(nodes.size(), keeping::max_voters));
  return nodes;
}

void Recovery::heard(const Address& from, ByteView message) {
  keeping::Envelope envelope;
  if (!envelope.ParseFromArray(message.data(), static_cast<int>(message.size()))) return;
  // Once one node has told of the bootstrap, a store that was formed without it is no success.
  if (known_.bootstrapped == 0) known_.bootstrapped = envelope.bootstrapped();
  if (envelope.bootstrapped() != known_.bootstrapped) return;
  const keeping::View& view = envelope.view();
  contacts_.insert(view.voters().begin(), view.voters().end());
  Answer& answer = answers_[from];
  answer.at = loop_.now();
  if (envelope.has_view()) answer.is_leaving = view.leaving();
  if (view.waiting() == keeping::still_listening()) listening_at_ = loop_.now();
  answer.was_without_leader |= envelope.has_view() && view.leader().empty();
  has_new_leader_ |= answer.was_without_leader && !view.leader().empty();
  const State state = state_in(view);
  if (std::exchange(answer.state, state) != state) answer.since = loop_.now();
  // Both obstacles below are also met for a moment while a cluster gets going.
  const bool has_lasted = loop_.now() - answer.since >= time_to_notice;
  if (state != State::works) {
    if (is_held_back()) return;
    if (stand_ins().empty() && loop_.now() - began_at_ >= time_to_notice) {
      return report(
          "only drained nodes answer. Start another node, or give --seat-drained and wipe none of them until "
          "`halo status` calls it DRAINED again");
    }
    if (state != State::hears_leader || !has_lasted) return report(view.waiting());
    return report(
        fmt::format("{} still hears the leader at {}, but commits nothing: a link may work only one way, or "
                    "disks may hang",
                    from, view.leader()));
  }
  if (keeping::is_among(from, gone_) && is_awaited())
    return has_lasted ? report(keeping::still_at_work(from)) : void();
  known_.update({.bootstrapped = known_.bootstrapped, .generation = view.generation()});
  lifetime_.cancel();
  progress_("");
}

void Recovery::report(const std::string& obstacle) {
  if (!obstacle.empty() && reported_.insert(obstacle).second) progress_(obstacle);
}

}  // namespace halo

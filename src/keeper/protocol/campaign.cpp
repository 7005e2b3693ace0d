#include "keeper/protocol/campaign.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <iterator>

namespace halo::keeping {
namespace {

constexpr Duration ballot_patience = 10s;
/// How long nodes that may know a newer record are waited for. Some are gone for good.
constexpr Duration straggler_patience = 60s;

/// The declared witnesses may have known later rounds and generations than any survivor does.
constexpr uint64_t overruling_leap = 1000;

bool is_among(const Address& address, const std::set<std::string>& gone) {
  return gone.contains(address) || gone.contains(address.substr(0, address.rfind(':')));
}

bool strike(Seats& seats, const std::set<std::string>& gone) {
  const auto kept_end = std::remove_if(seats.begin(), seats.end(),
                                       [&](const Seat& seat) { return is_among(seat.address(), gone); });
  const bool struck = kept_end != seats.end();
  seats.erase(kept_end, seats.end());
  return struck;
}

}  // namespace

Campaign::Campaign(Context& context, Witness& witness, std::set<std::string> gone, uint64_t highest_round)
    : context_(context), witness_(witness), gone_(std::move(gone)), highest_round_(highest_round) {
  adopt(witness.record());
  begin_round(std::nullopt);
}

void Campaign::begin_round(std::optional<Ballot> ballot) {
  id_ = context_.draw();
  ballot_ = std::move(ballot);
  began_at_ = context_.loop.now();
  voters_.clear();
}

void Campaign::adopt(Record record) {
  newest_ = std::move(record);
  doubts_since_.reset();
  overruled_ = strike(*newest_.mutable_witnesses(), gone_);
  overruled_ |= strike(*newest_.mutable_outgoing(), gone_);
  if (newest_.witnesses().empty()) newest_.mutable_witnesses()->Swap(newest_.mutable_outgoing());
}

void Campaign::canvass() {
  if (ballot_ && context_.since(began_at_) > ballot_patience) begin_round(std::nullopt);
  if (!ballot_) {
    std::erase_if(voters_, [&](const auto& voter) { return context_.since(voter.second.heard_at) > 2s; });
  }
  for (const Address& address : witnesses_of(newest_)) ask(address);
  for (const Address& address : stragglers()) ask(address);
}

void Campaign::ask(const Address& address) {
  if (context_.congested(address)) return;
  Canvass canvass;
  canvass.set_id(id_);
  *canvass.mutable_known() = newest_.version();
  if (ballot_) *canvass.mutable_ballot() = *ballot_;
  context_.send(address, &Envelope::mutable_canvass, std::move(canvass));
}

/// A cluster that was founded has had a generation, so a record without one is not its newest.
bool Campaign::lacks_the_record() const { return context_.founded != 0 && newest_.generation() == 0; }

Answers Campaign::answers() const {
  Answers answers;
  for (const auto& [address, voter] : voters_) {
    answers[address] = voter.answer;
    // Before the first generation there is nothing that an empty disk could have lost.
    if (newest_.generation() == 0) answers[address].blank = false;
  }
  return answers;
}

/// If the record is from an old disk, the empty one may be that of a former witness, wiped since it left.
/// Neither then knows of the present witnesses, who are to be looked for among the record's other nodes.
std::vector<Address> Campaign::stragglers() const {
  Answers with_record = answers();
  if (!is_quorum(newest_, with_record)) return {};
  std::erase_if(with_record, [](const auto& entry) { return entry.second.blank; });
  const auto has_restarted = [&](const Seat& seat) {
    const auto found = with_record.find(seat.address());
    return found != with_record.end() && found->second.incarnation != seat.incarnation();
  };
  const bool may_be_old = std::ranges::any_of(newest_.witnesses(), has_restarted) ||
                          std::ranges::any_of(newest_.outgoing(), has_restarted);
  if (!may_be_old || is_quorum(newest_, with_record)) return {};
  const std::set<Address> witnesses = witnesses_of(newest_);
  std::vector<Address> silent;
  std::ranges::copy_if(newest_.nodes(), std::back_inserter(silent), [&](const Address& address) {
    return !witnesses.contains(address) && !voters_.contains(address) && !is_among(address, gone_);
  });
  return silent;
}

bool Campaign::waits_for_stragglers() {
  if (stragglers().empty()) return false;
  if (!doubts_since_) doubts_since_ = context_.loop.now();
  return context_.since(*doubts_since_) < straggler_patience;
}

std::optional<Record> Campaign::count(const Address& from, const Vote& vote) {
  if (vote.id() != id_) return std::nullopt;
  highest_round_ = std::max(highest_round_, vote.promised().round());
  if (ballot_ && (vote.promised() != *ballot_ || context_.since(began_at_) > ballot_patience)) {
    begin_round(std::nullopt);
    return std::nullopt;
  }
  const bool is_newer = vote.record().version() > newest_.version();
  if (is_newer) {
    if (vote.current() && !witness_.blank() && witness_.accept(vote.record())) witness_.sync([] {});
    adopt(vote.record());
  }
  // A witness may have lost its promise with its disk since it voted. Quorums allow for one such loss. These
  // are the signs of another, so the earlier votes are asked for again.
  if (is_newer || (vote.blank() && blank_incarnations_.insert(vote.incarnation()).second)) {
    id_ = context_.draw();
    voters_.clear();
    canvass();
  }
  if (vote.led()) {
    voters_.erase(from);
    return std::nullopt;
  }
  voters_[from] = {{vote.incarnation(), vote.blank()}, context_.loop.now()};
  if (!is_quorum(newest_, answers())) return std::nullopt;
  if (lacks_the_record() || waits_for_stragglers()) return std::nullopt;

  if (!ballot_) {
    Ballot ballot;
    ballot.set_round(highest_round_ + (overruled_ ? overruling_leap : 1));
    ballot.set_owner(context_.seat.incarnation());
    highest_round_ = ballot.round();
    begin_round(ballot);
    canvass();
    return std::nullopt;
  }
  Record won = newest_;
  *won.mutable_version()->mutable_ballot() = *ballot_;
  won.mutable_version()->set_serial(1);
  won.mutable_version()->clear_reissue();
  if (!newest_.has_version()) won.set_lineage(context_.draw());
  if (overruled_ && won.generation() != 0) {
    won.set_generation(won.generation() + overruling_leap);
    won.clear_store_id();
    won.clear_members();
  }
  return won;
}

std::string Campaign::obstacle() const {
  const Answers heard = answers();
  std::vector<Address> silent;
  std::vector<Address> blank;
  for (const Address& address : witnesses_of(newest_)) {
    const auto found = heard.find(address);
    if (found == heard.end()) {
      silent.push_back(address);
    } else if (found->second.blank) {
      blank.push_back(address);
    }
  }
  if (lacks_the_record()) {
    return fmt::format(
        "the cluster has been used, but the nodes that answer have no record of it{}. Start the other "
        "machines. If every disk is lost, make a new cluster with `halo cluster init`",
        silent.empty() ? "" : fmt::format(", and there is no answer from {}", fmt::join(silent, ", ")));
  }
  if (newest_.witnesses().empty())
    return "every node that held the newest saved step's record is declared gone";
  if (const std::vector<Address> others = stragglers(); !others.empty()) {
    return fmt::format("a keeper's disk is empty, so up to a minute is given to {}, which may know more",
                       fmt::join(others, ", "));
  }
  if (silent.empty() && blank.size() < 2) return "the keepers are choosing a steward";
  if (newest_.generation() == 0) return fmt::format("waiting for {} to start", fmt::join(silent, ", "));

  std::vector<std::string> causes;
  if (!silent.empty()) causes.push_back(fmt::format("no answer from {}", fmt::join(silent, ", ")));
  if (!blank.empty()) causes.push_back(fmt::format("an empty disk on {}", fmt::join(blank, ", ")));
  return fmt::format(
      "too few keepers to be sure of the newest saved step: {}. Bring them back, or, if their disks are "
      "lost for good, name them to `halo cluster recover`",
      fmt::join(causes, "; "));
}

}  // namespace halo::keeping

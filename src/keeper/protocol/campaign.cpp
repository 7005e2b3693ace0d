#include "keeper/protocol/campaign.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "keeper/protocol/directory.hpp"

namespace halo::keeping {
namespace {

constexpr Duration ballot_patience = 10s;

/// The declared witnesses may have known later rounds and generations than any survivor does.
constexpr uint64_t overruling_leap = 1000;

bool strike(Seats& seats, const std::set<std::string>& gone) {
  const auto kept_end = std::remove_if(seats.begin(), seats.end(),
                                       [&](const Seat& seat) { return is_among(seat.address(), gone); });
  const bool struck = kept_end != seats.end();
  seats.erase(kept_end, seats.end());
  return struck;
}

}  // namespace

Campaign::Campaign(Context& context, Witness& witness, const Follower& follower, std::set<std::string> gone,
                   const std::vector<Address>& stand_ins, uint64_t highest_round)
    : context_(context),
      witness_(witness),
      gone_(std::move(gone)),
      stand_ins_(stand_ins),
      highest_round_(highest_round),
      search_(context, follower, newest_, gone_),
      created_at_(context.loop.now()) {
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
  search_.restart();
  overruled_ = strike(*newest_.mutable_witnesses(), gone_);
  overruled_ |= strike(*newest_.mutable_outgoing(), gone_);
  if (newest_.witnesses().empty()) newest_.mutable_witnesses()->Swap(newest_.mutable_outgoing());
  needs_stand_ins_ = lacks_the_record() || (newest_.witnesses().empty() && newest_.generation() != 0);
  if (!has_stand_ins()) return;
  overruled_ = true;
  newest_.clear_witnesses();
  newest_.clear_outgoing();
  for (const Address& address : stand_ins_) newest_.add_witnesses()->set_address(address);
}

/// The very lives that have voted are seated, so their empty disks may be given the record.
void Campaign::seat_stand_ins(Record& won) const {
  won.clear_witnesses();
  for (const Address& address : stand_ins_) {
    if (const auto voter = voters_.find(address); voter != voters_.end())
      *won.add_witnesses() = make_seat(address, voter->second.answer.incarnation);
  }
  if (!lacks_the_record()) return;
  won.set_lineage(context_.founded);
  won.set_generation(1);
}

void Campaign::tick() {
  search_.tick(doubt());
  canvass();
}

void Campaign::canvass() {
  if (ballot_ && context_.since(began_at_) > ballot_patience) begin_round(std::nullopt);
  if (!ballot_) {
    std::erase_if(voters_, [&](const auto& voter) { return context_.since(voter.second.heard_at) > 2s; });
  }
  std::set<Address> asked = witnesses_of(newest_);
  if (doubt() != Doubt::none) {
    for (const Address& address : search_.unheard()) asked.insert(address);
  }
  if (overruled_ && !ballot_) {
    for (const Address& address : search_.declared_gone()) asked.insert(address);
  }
  for (const Address& address : asked) ask(address);
}

void Campaign::ask(const Address& address) {
  if (context_.congested(address)) return;
  Canvass canvass;
  canvass.set_id(id_);
  *canvass.mutable_known() = newest_.version();
  if (ballot_) *canvass.mutable_ballot() = *ballot_;
  context_.send(address, &Envelope::mutable_canvass, std::move(canvass));
}

void Campaign::note_move(const Address& node, Address former) {
  if (former.empty()) return;
  former_addresses_[node] = former;
  const std::set<Address> witnesses = witnesses_of(newest_);
  // A witness is given time to answer from its own address, since the other disk may be only a copy.
  if (ballot_ || witnesses.contains(node) || context_.since(created_at_) < steward_silence) return;
  // Its address may have gone to another witness, which then answers for that seat and leaves its own.
  for (size_t step = 0; step < witnesses.size(); ++step) {
    if (witnesses.contains(former) && voters_.contains(former) && former_addresses_.contains(former))
      former = former_addresses_.at(former);
  }
  if (!witnesses.contains(former) || voters_.contains(former)) return;
  for (Seats* seats : {newest_.mutable_witnesses(), newest_.mutable_outgoing()}) {
    for (Seat& seat : *seats) {
      if (seat.address() == former) seat.set_address(node);
    }
  }
  add_departed(newest_, former);
}

/// A cluster that was founded has had a generation, so a record without one is not its newest.
bool Campaign::lacks_the_record() const { return context_.founded != 0 && newest_.generation() == 0; }

Answers Campaign::answers() const {
  Answers answers;
  for (const auto& [address, voter] : voters_) {
    answers[address] = voter.answer;
    // Before the first generation there is nothing that an empty disk could have lost.
    if (newest_.generation() == 0 || has_stand_ins()) answers[address].blank = false;
  }
  return answers;
}

Doubt Campaign::doubt() const {
  if (newest_.generation() == 0 && context_.founded == 0) return Doubt::none;
  if (overruled_) return Doubt::witnesses_declared_gone;
  return rests_on_empty_disk(newest_, answers()) ? Doubt::empty_disk : Doubt::none;
}

std::set<uint64_t> Campaign::cleared_empty_disks() const {
  std::set<uint64_t> incarnations;
  if (doubt() == Doubt::none) return incarnations;
  const std::set<Address> witnesses = witnesses_of(newest_);
  for (const auto& [address, answer] : answers()) {
    if (answer.blank && witnesses.contains(address)) incarnations.insert(answer.incarnation);
  }
  return incarnations;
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
    if (vote.current()) search_.heard_at_work(from);
    voters_.erase(from);
    return std::nullopt;
  }
  voters_[from] = {{vote.incarnation(), vote.blank()}, context_.loop.now()};
  search_.heard(from);
  if (!is_quorum(newest_, answers())) return std::nullopt;
  if ((lacks_the_record() && !has_stand_ins()) || !search_.is_over(doubt())) return std::nullopt;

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
  // A record without a generation holds nothing. It may be from an old disk, whose lineage has gone on since.
  if (won.generation() == 0) won.set_lineage(context_.draw());
  if (has_stand_ins()) seat_stand_ins(won);
  search_.list_departed(won);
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
  if (lacks_the_record() && !has_stand_ins()) {
    return fmt::format(
        "the cluster has been used, but the nodes that answer have no record of it{}. Start the other "
        "machines. If the record is lost, `halo cluster recover` rebuilds it from the nodes' disks. If every "
        "disk is lost, make a new cluster with `halo cluster init`",
        silent.empty() ? "" : fmt::format(", and there is no answer from {}", fmt::join(silent, ", ")));
  }
  if (newest_.witnesses().empty())
    return "every node that held the newest saved step's record is declared gone";
  if (!search_.obstacle().empty() && is_quorum(newest_, heard)) return search_.obstacle();
  if (silent.empty() && blank.size() < 2) return "the keepers are choosing a steward";
  if (newest_.generation() == 0 || has_stand_ins())
    return fmt::format("waiting for {} to start", fmt::join(silent, ", "));

  std::vector<std::string> causes;
  if (!silent.empty()) causes.push_back(fmt::format("no answer from {}", fmt::join(silent, ", ")));
  if (!blank.empty()) causes.push_back(fmt::format("an empty disk on {}", fmt::join(blank, ", ")));
  return fmt::format(
      "too few keepers to be sure of the newest saved step: {}. Bring them back, or, if their disks are "
      "lost for good, name them to `halo cluster recover`",
      fmt::join(causes, "; "));
}

}  // namespace halo::keeping

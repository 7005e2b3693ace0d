#include "keeper/protocol/campaign.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "keeper/protocol/directory.hpp"

namespace halo::keeping {
namespace {

constexpr Duration ballot_patience = 10s;

/// The declared voters may have known later rounds and generations than any survivor does.
constexpr uint64_t overruling_leap = 1000;

bool strike(VoterIds& voter_ids, const std::set<std::string>& gone) {
  const auto kept_end = std::remove_if(voter_ids.begin(), voter_ids.end(), [&](const VoterId& voter_id) {
    return is_among(voter_id.address(), gone);
  });
  const bool struck = kept_end != voter_ids.end();
  voter_ids.erase(kept_end, voter_ids.end());
  return struck;
}

}  // namespace

Campaign::Campaign(Context& context, Voter& voter, const Follower& follower, std::set<std::string> gone,
                   const std::vector<Address>& stand_ins, uint64_t highest_round)
    : context_(context),
      voter_(voter),
      gone_(std::move(gone)),
      stand_ins_(stand_ins),
      highest_round_(highest_round),
      search_(context, follower, newest_, gone_),
      created_at_(context.loop.now()) {
  adopt(voter.register_state());
  begin_round(std::nullopt);
}

void Campaign::begin_round(std::optional<Ballot> ballot) {
  id_ = context_.draw();
  ballot_ = std::move(ballot);
  began_at_ = context_.loop.now();
  respondents_.clear();
}

void Campaign::adopt(RegisterState register_state) {
  newest_ = std::move(register_state);
  search_.restart();
  overruled_ = strike(*newest_.mutable_voters(), gone_);
  overruled_ |= strike(*newest_.mutable_outgoing(), gone_);
  if (newest_.voters().empty()) newest_.mutable_voters()->Swap(newest_.mutable_outgoing());
  needs_stand_ins_ = lacks_the_register_state() || (newest_.voters().empty() && newest_.generation() != 0);
  if (!has_stand_ins()) return;
  overruled_ = true;
  newest_.clear_voters();
  newest_.clear_outgoing();
  for (const Address& address : stand_ins_) newest_.add_voters()->set_address(address);
}

/// The very lives that have voted are seated, so their empty disks may be given the register state.
void Campaign::voter_id_stand_ins(RegisterState& won) const {
  won.clear_voters();
  for (const Address& address : stand_ins_) {
    if (const auto respondent = respondents_.find(address); respondent != respondents_.end())
      *won.add_voters() = make_voter_id(address, respondent->second.answer.incarnation);
  }
  if (!lacks_the_register_state()) return;
  won.set_cluster_id(context_.bootstrapped);
  won.set_generation(1);
}

void Campaign::tick() {
  search_.tick(doubt());
  vote_request();
}

void Campaign::vote_request() {
  if (ballot_ && context_.since(began_at_) > ballot_patience) begin_round(std::nullopt);
  if (!ballot_) {
    std::erase_if(respondents_,
                  [&](const auto& respondent) { return context_.since(respondent.second.heard_at) > 2s; });
  }
  std::set<Address> asked = voters_of(newest_);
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
  VoteRequest vote_request;
  vote_request.set_id(id_);
  *vote_request.mutable_known() = newest_.version();
  if (ballot_) *vote_request.mutable_ballot() = *ballot_;
  context_.send(address, &Envelope::mutable_vote_request, std::move(vote_request));
}

void Campaign::note_move(const Address& node, Address former) {
  if (former.empty()) return;
  former_addresses_[node] = former;
  const std::set<Address> voters = voters_of(newest_);
  // A voter is given time to answer from its own address, since the other disk may be only a copy.
  if (ballot_ || voters.contains(node) || context_.since(created_at_) < leader_silence) return;
  // Its address may have gone to another voter, which then answers for that seat and leaves its own.
  for (size_t step = 0; step < voters.size(); ++step) {
    if (voters.contains(former) && respondents_.contains(former) && former_addresses_.contains(former))
      former = former_addresses_.at(former);
  }
  if (!voters.contains(former) || respondents_.contains(former)) return;
  for (VoterIds* voter_ids : {newest_.mutable_voters(), newest_.mutable_outgoing()}) {
    for (VoterId& voter_id : *voter_ids) {
      if (voter_id.address() == former) voter_id.set_address(node);
    }
  }
  add_departed(newest_, former);
}

/// A cluster that was bootstrapped has had a generation, so a register state without one is not its newest.
bool Campaign::lacks_the_register_state() const {
  return context_.bootstrapped != 0 && newest_.generation() == 0;
}

Answers Campaign::answers() const {
  Answers answers;
  for (const auto& [address, respondent] : respondents_) {
    answers[address] = respondent.answer;
    // Before the first generation there is nothing that an empty disk could have lost.
    if (newest_.generation() == 0 || has_stand_ins()) answers[address].blank = false;
  }
  return answers;
}

Doubt Campaign::doubt() const {
  if (newest_.generation() == 0 && context_.bootstrapped == 0) return Doubt::none;
  if (overruled_) return Doubt::voters_declared_gone;
  return rests_on_empty_disk(newest_, answers()) ? Doubt::empty_disk : Doubt::none;
}

std::set<uint64_t> Campaign::cleared_empty_disks() const {
  std::set<uint64_t> incarnations;
  if (doubt() == Doubt::none) return incarnations;
  const std::set<Address> voters = voters_of(newest_);
  for (const auto& [address, answer] : answers()) {
    if (answer.blank && voters.contains(address)) incarnations.insert(answer.incarnation);
  }
  return incarnations;
}

std::optional<RegisterState> Campaign::count(const Address& from, const Vote& vote) {
  if (vote.id() != id_) return std::nullopt;
  highest_round_ = std::max(highest_round_, vote.promised().round());
  if (ballot_ && (vote.promised() != *ballot_ || context_.since(began_at_) > ballot_patience)) {
    begin_round(std::nullopt);
    return std::nullopt;
  }
  const bool is_newer = vote.register_state().version() > newest_.version();
  if (is_newer) {
    if (vote.current() && !voter_.blank() && voter_.accept(vote.register_state())) voter_.sync([] {});
    adopt(vote.register_state());
  }
  // A voter may have lost its promise with its disk since it voted. Quorums allow for one such loss. These
  // are the signs of another, so the earlier votes are asked for again.
  if (is_newer || (vote.blank() && blank_incarnations_.insert(vote.incarnation()).second)) {
    id_ = context_.draw();
    respondents_.clear();
    vote_request();
  }
  if (vote.led()) {
    if (vote.current()) search_.heard_at_work(from);
    respondents_.erase(from);
    return std::nullopt;
  }
  respondents_[from] = {{vote.incarnation(), vote.blank()}, context_.loop.now()};
  search_.heard(from);
  if (!is_quorum(newest_, answers())) return std::nullopt;
  if ((lacks_the_register_state() && !has_stand_ins()) || !search_.is_over(doubt())) return std::nullopt;

  if (!ballot_) {
    Ballot ballot;
    ballot.set_round(highest_round_ + (overruled_ ? overruling_leap : 1));
    ballot.set_owner(context_.voter_id.incarnation());
    highest_round_ = ballot.round();
    begin_round(ballot);
    vote_request();
    return std::nullopt;
  }
  RegisterState won = newest_;
  *won.mutable_version()->mutable_ballot() = *ballot_;
  won.mutable_version()->set_serial(1);
  won.mutable_version()->clear_reissue();
  // A register state without a generation holds nothing. It may be from an old disk, whose cluster id has
  // gone on since.
  if (won.generation() == 0) won.set_cluster_id(context_.draw());
  if (has_stand_ins()) voter_id_stand_ins(won);
  search_.list_departed(won);
  if (overruled_ && won.generation() != 0) {
    won.set_generation(won.generation() + overruling_leap);
    won.clear_store_id();
    won.clear_members();
  }
  return won;
}

std::string Campaign::obstacle() const {
  // Such a voter does not answer even itself, and so would seem to be gone.
  if (!voter_.disk_failed()) return lacking_answers();
  return fmt::format("{} cannot write to its disk, which may be full, and no keeper answers until it can; {}",
                     context_.address(), lacking_answers());
}

std::string Campaign::lacking_answers() const {
  const Answers heard = answers();
  std::vector<Address> silent;
  std::vector<Address> blank;
  for (const Address& address : voters_of(newest_)) {
    const auto found = heard.find(address);
    if (found == heard.end()) {
      silent.push_back(address);
    } else if (found->second.blank) {
      blank.push_back(address);
    }
  }
  if (lacks_the_register_state() && !has_stand_ins()) {
    return fmt::format(
        "the cluster has been used, but the nodes that answer have no metadata of it{}. Start the other "
        "machines. If the metadata is lost, `halo cluster recover` rebuilds it from the nodes' disks. If "
        "every "
        "disk is lost, make a new cluster with `halo cluster init`",
        silent.empty() ? "" : fmt::format(", and there is no answer from {}", fmt::join(silent, ", ")));
  }
  if (newest_.voters().empty())
    return "every node that held the newest saved step's metadata is declared gone";
  if (!search_.obstacle().empty() && is_quorum(newest_, heard)) return search_.obstacle();
  if (silent.empty() && blank.size() < 2) return "the keepers are choosing a leader";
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

#include "keeper/protocol/steward.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "keeper/protocol/witness_choice.hpp"

namespace halo::keeping {

Steward::Steward(Context& context, Record won, std::set<uint64_t> cleared_empty_disks)
    : context_(context),
      record_(std::move(won)),
      peers_(context, std::move(cleared_empty_disks)),
      membership_(context, peers_, [this] { advance(); }) {
  tick();
}

void Steward::tick() {
  peers_.update(record_);
  for (const Address& address : peers_.addresses()) write(address);
  call_on_an_absent_node();
  advance();
}

/// There is no need while a keeper is up, since every node knows those.
void Steward::call_on_an_absent_node() {
  const auto is_up = [&](const ClusterFile::Keeper& keeper) { return !peers_.down(keeper.address); };
  if (std::ranges::none_of(context_.file.keepers, is_up)) directory_.call_on_an_absent_node(record_);
}

bool Steward::deposed() const {
  return outvoted_by_ != 0 || !peers_.is_trusted_quorum(record_, peers_.in_touch(record_));
}

bool Steward::needs(const Address& address) const {
  const auto runs_there = [&](const Member& member) { return member.seat().address() == address; };
  return witnesses_of(record_).contains(address) || std::ranges::any_of(record_.members(), runs_there);
}

bool Steward::relieved() const { return context_.leaving && agreed_ && !needs(context_.address()); }

void Steward::abdicate() {
  Write write;
  *write.mutable_ballot() = record_.version().ballot();
  write.set_last(true);
  for (const Address& address : peers_.addresses()) context_.send(address, &Envelope::mutable_write, write);
}

void Steward::heard(const Address& from, const Status& status) {
  if (status.promised() > record_.version().ballot()) {
    outvoted_by_ = std::max(outvoted_by_, status.promised().round());
  }
  if (peers_.heard(from, status, record_.version())) {
    record_.mutable_version()->set_reissue(record_.version().reissue() + 1);
    for (const Address& address : peers_.addresses()) write(address);
  }
  for (const Address& address : peers_.vouch(record_)) write(address);
  directory_.heard(from, status);
  advance();
}

void Steward::secure(const Address& from, Secure request) {
  constexpr size_t max_queued = 64;  // The others are sent again.
  if (queued_.size() < max_queued) queued_.push_back({from, std::move(request)});
  advance();
}

void Steward::advance() {
  if (!agreed_ && !is_quorum(record_, peers_.holding(record_.version(), call_))) return;
  agreed_ = true;
  for (const Request& request : std::exchange(writing_, {})) answer(request, true);
  if (deposed()) return;

  // Anchors go in first, so that a generation founded by the same write carries them.
  bool changed = take_requests();
  peers_.note_drained(record_);
  changed |= plan_witnesses();
  changed |= membership_.plan(record_);
  changed |= record_.version().serial() == 1;  // Followers are told nothing of a first record.
  changed |= directory_.plan(record_, changed);
  if (changed) record_.mutable_version()->set_serial(record_.version().serial() + 1);
  // A request that changes nothing needs no disk, but a fresh quorum all the same, to show that it is not
  // fenced.
  if (!changed && writing_.empty()) return;
  ++call_;
  agreed_ = false;
  for (const Address& address : peers_.addresses()) write(address);
}

bool Steward::may_grant(const Secure& request) const {
  if (request.lineage() != record_.lineage()) return false;
  if (!request.has_leaver() && request.store_id() != record_.store_id()) return false;
  switch (request.what_case()) {
    case Secure::kAnchor:
      return request.anchor().generation() == record_.generation();
    case Secure::kCheck:
      return request.check().generation() == record_.generation();
    case Secure::kLeaver:
      return !needs(request.origin()) && request.origin() != context_.address();
    default:
      return false;
  }
}

bool Steward::take_requests() {
  bool changed = false;
  for (Request& request : std::exchange(queued_, {})) {
    const Secure& body = request.body;
    if (body.has_leaver()) peers_.note_leaver(body.leaver());
    if (!may_grant(body)) {
      answer(request, false);
      continue;
    }
    if (body.has_anchor() && body.anchor() > record_.anchor()) {
      *record_.mutable_anchor() = body.anchor();
      changed = true;
    }
    changed |= body.check().with_write();
    if (body.check().discards()) changed |= membership_.found(record_);
    directory_.note_declaration(record_, body.check().declared());
    if (body.has_leaver()) changed |= directory_.note_release(record_, body.origin());
    writing_.push_back(std::move(request));
  }
  return changed;
}

bool Steward::plan_witnesses() {
  if (!record_.outgoing().empty()) {
    record_.clear_outgoing();
    spdlog::info("the anchor is kept on {}", fmt::join(witnesses_of(record_), ", "));
    return true;
  }
  Seats next = next_witnesses(record_, peers_);
  if (std::ranges::equal(next, record_.witnesses())) return false;
  *record_.mutable_outgoing() = record_.witnesses();
  *record_.mutable_witnesses() = std::move(next);
  return true;
}

void Steward::write(const Address& to) {
  if (context_.congested(to)) return;
  Write write;
  write.set_call(call_);
  *write.mutable_ballot() = record_.version().ballot();
  const Status& status = peers_.status(to);
  if (peers_.is_vouched_for(to)) write.set_fills(status.incarnation());
  const bool would_refuse = status.blank() && write.fills() == 0 && record_.generation() != 0;
  if (status.accepted() != record_.version() && !would_refuse) *write.mutable_record() = record_;
  context_.send(to, &Envelope::mutable_write, std::move(write));
}

void Steward::answer(const Request& request, bool secured) {
  Secured reply;
  reply.set_id(request.body.id());
  reply.set_origin(request.body.origin());
  reply.set_secured(secured);
  // The write that has granted the check may also have founded the next generation.
  if (secured && request.body.has_check())
    reply.set_revision(revision_in(record_, request.body.check().generation()));
  if (secured && request.body.check().with_nodes()) {
    for (const Address& node : nodes_of(record_)) reply.add_nodes(node);
    *reply.mutable_departed() = record_.departed();
    reply.set_declaration(record_.declaration());
  }
  context_.send(request.from, &Envelope::mutable_secured, std::move(reply));
}

}  // namespace halo::keeping

#include "keeper/protocol/leader.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "keeper/protocol/voter_choice.hpp"

namespace halo::keeping {

Leader::Leader(Context& context, RegisterState won, std::set<uint64_t> cleared_empty_disks)
    : context_(context),
      register_state_(std::move(won)),
      peers_(context, std::move(cleared_empty_disks)),
      etcd_members_(context, peers_, [this] { advance(); }) {
  tick();
}

void Leader::tick() {
  peers_.update(register_state_);
  for (const Address& address : peers_.addresses()) write(address);
  call_on_an_absent_node();
  advance();
}

/// There is no need while a keeper is up, since every node knows those.
void Leader::call_on_an_absent_node() {
  const auto is_up = [&](const ClusterFile::Keeper& keeper) { return !peers_.down(keeper.address); };
  if (std::ranges::none_of(context_.file.keepers, is_up)) directory_.call_on_an_absent_node(register_state_);
}

bool Leader::deposed() const {
  return outvoted_by_ != 0 || !peers_.is_trusted_quorum(register_state_, peers_.in_touch(register_state_));
}

bool Leader::needs(const Address& address) const {
  const auto runs_there = [&](const Member& member) { return member.voter_id().address() == address; };
  return voters_of(register_state_).contains(address) ||
         std::ranges::any_of(register_state_.members(), runs_there);
}

bool Leader::relieved() const { return context_.leaving && agreed_ && !needs(context_.address()); }

void Leader::abdicate() {
  Write write;
  *write.mutable_ballot() = register_state_.version().ballot();
  write.set_last(true);
  for (const Address& address : peers_.addresses()) context_.send(address, &Envelope::mutable_write, write);
}

void Leader::heard(const Address& from, const Status& status) {
  if (status.promised() > register_state_.version().ballot()) {
    outvoted_by_ = std::max(outvoted_by_, status.promised().round());
  }
  if (peers_.heard(from, status, register_state_.version())) {
    register_state_.mutable_version()->set_reissue(register_state_.version().reissue() + 1);
    for (const Address& address : peers_.addresses()) write(address);
  }
  for (const Address& address : peers_.vouch(register_state_)) write(address);
  directory_.heard(from, status);
  advance();
}

void Leader::persist(const Address& from, Persist request) {
  constexpr size_t max_queued = 64;  // The others are sent again.
  if (queued_.size() < max_queued) queued_.push_back({from, std::move(request)});
  advance();
}

void Leader::advance() {
  if (!agreed_ && !is_quorum(register_state_, peers_.holding(register_state_.version(), call_))) return;
  agreed_ = true;
  for (const Request& request : std::exchange(writing_, {})) answer(request, true);
  if (deposed()) return;

  // Committed values go in first, so that a generation bootstrapped by the same write carries them.
  bool changed = take_requests();
  peers_.note_drained(register_state_);
  changed |= plan_voters();
  changed |= etcd_members_.plan(register_state_);
  changed |=
      register_state_.version().serial() == 1;  // Followers are told nothing of a first register state.
  changed |= directory_.plan(register_state_, changed);
  if (changed) register_state_.mutable_version()->set_serial(register_state_.version().serial() + 1);
  // A request that changes nothing needs no disk, but a fresh quorum all the same, to show that it is not
  // fenced.
  if (!changed && writing_.empty()) return;
  ++call_;
  agreed_ = false;
  for (const Address& address : peers_.addresses()) write(address);
}

bool Leader::may_grant(const Persist& request) const {
  if (request.cluster_id() != register_state_.cluster_id()) return false;
  if (!request.has_draining_node() && request.store_id() != register_state_.store_id()) return false;
  switch (request.what_case()) {
    case Persist::kCommittedValue:
      return request.committed_value().generation() == register_state_.generation();
    case Persist::kCheck:
      return request.check().generation() == register_state_.generation();
    case Persist::kDrainingNode:
      return !needs(request.origin()) && request.origin() != context_.address();
    default:
      return false;
  }
}

bool Leader::take_requests() {
  bool changed = false;
  for (Request& request : std::exchange(queued_, {})) {
    const Persist& body = request.body;
    if (body.has_draining_node()) peers_.note_draining_node(body.draining_node());
    if (!may_grant(body)) {
      answer(request, false);
      continue;
    }
    if (body.has_committed_value() && body.committed_value() > register_state_.committed_value()) {
      *register_state_.mutable_committed_value() = body.committed_value();
      changed = true;
    }
    changed |= body.check().with_write();
    if (body.check().discards()) changed |= etcd_members_.found(register_state_);
    directory_.note_declaration(register_state_, body.check().declared());
    if (body.has_draining_node() && !body.returns())
      changed |= directory_.note_release(register_state_, body.origin());
    writing_.push_back(std::move(request));
  }
  return changed;
}

bool Leader::plan_voters() {
  if (!register_state_.outgoing().empty()) {
    register_state_.clear_outgoing();
    spdlog::info("the committed value is kept on {}", fmt::join(voters_of(register_state_), ", "));
    return true;
  }
  std::optional<VoterIds> next = next_voters(register_state_, peers_);
  if (!next) return false;
  *register_state_.mutable_outgoing() = register_state_.voters();
  *register_state_.mutable_voters() = std::move(*next);
  return true;
}

void Leader::write(const Address& to) {
  if (context_.congested(to)) return;
  Write write;
  write.set_call(call_);
  *write.mutable_ballot() = register_state_.version().ballot();
  const Status& status = peers_.status(to);
  if (peers_.is_vouched_for(to)) write.set_fills(status.incarnation());
  const bool would_refuse = status.blank() && write.fills() == 0 && register_state_.generation() != 0;
  if (status.accepted() != register_state_.version() && !would_refuse)
    *write.mutable_register_state() = register_state_;
  context_.send(to, &Envelope::mutable_write, std::move(write));
}

void Leader::answer(const Request& request, bool persisted) {
  Persisted reply;
  reply.set_id(request.body.id());
  reply.set_origin(request.body.origin());
  reply.set_persisted(persisted);
  // The write that has granted the check may also have bootstrapped the next generation.
  if (persisted && request.body.has_check())
    reply.set_revision(revision_in(register_state_, request.body.check().generation()));
  if (persisted && request.body.check().with_nodes()) {
    for (const Address& node : nodes_of(register_state_)) reply.add_nodes(node);
    *reply.mutable_departed() = register_state_.departed();
    reply.set_declaration(register_state_.declaration());
  }
  context_.send(request.from, &Envelope::mutable_persisted, std::move(reply));
}

}  // namespace halo::keeping

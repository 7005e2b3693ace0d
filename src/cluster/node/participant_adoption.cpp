// How a node keeps its stepper when an epoch ends, and goes on in one that adopts it. See
// coordinator/epochs/adoption.hpp.
#include "cluster/node/participant.hpp"

namespace halo {
namespace {

/// A fault that has outlasted so many adoptions, with no step made, may lie in what the steppers hold.
constexpr uint32_t most_idle_adoptions = 2;

}  // namespace

std::set<StepperId> Participant::steppers() const {
  std::set<StepperId> ids;
  for (const NodeIndex node : topology_->nodes()) ids.insert(topology_->stepper_of(node));
  return ids;
}

bool Participant::can_be_held() const {
  return is_adoptable_ && stepper_ && role_ == Role::node && !has_left() && !mistake_ && !replayed_step_ &&
         report_sender_->first_kept_step() && idle_adoptions_ < most_idle_adoptions;
}

bool Participant::can_be_adopted() const { return can_be_held() && stepper_->has_recent_frames(steppers()); }

bool Participant::hold() {
  if (!can_be_held()) return false;
  if (std::exchange(standing_, Standing::held) == Standing::held) return true;
  frames_.close();
  stepper_->hold();
  report_sender_->hold();
  return true;
}

void Participant::hold_for(wire::FaultReport::Kind kind, const std::string& text, const Address& peer) {
  hold() ? report_fault(kind, text, peer) : give_up(kind, text, peer);
}

void Participant::describe_held(wire::Heartbeat& heartbeat) const {
  if (!can_be_adopted()) return;
  wire::Held& held = *heartbeat.mutable_held();
  held.set_run(run());
  held.set_origin_epoch(origin_epoch_);
  held.set_epoch(epoch());
  held.set_plans(plans_);
  held.set_topology_version(topology_->version());
  held.set_first_kept_step(*report_sender_->first_kept_step());
  held.set_reached_step(*reached_step_);
  describe_starts(held);
  // A node that came late has heard of earlier heirs only as steppers of its topologies.
  held.set_next_heir(std::max(agenda_.next_heir(), addresses_.rbegin()->first + 1));
  held.set_seconds_since_save(seconds_of(services_.loop.now() - save_ordered_at_));
  // Plans come down the tree, so no node has one that the coordinator's children lack.
  if (topology_->parent_of(self_)) return;
  *held.mutable_agenda() = agenda_.encode();
  *held.mutable_agenda()->mutable_topology() = topology_->encode();
  held.mutable_agenda()->mutable_topology()->set_first_step(nodes_since_);
}

/// A late Begin of a deposed coordinator may have given the node plans of which this one knows nothing.
bool Participant::is_adopted_by(const wire::Begin& begin) const {
  const wire::Adoption& adoption = begin.adoption();
  return begin.has_adoption() && standing_ == Standing::held && can_be_held() && begin.run() == run() &&
         begin.origin_epoch() == origin_epoch_ && epoch() <= adoption.last_epoch() &&
         plans_ <= begin.plan().serial() && topology_->version() == adoption.agenda().topology().version() &&
         !is_heir_of_lost_node(begin);
}

void Participant::catch_up(const wire::Begin& begin) {
  wire::Plan missed = agenda_.catch_up_with(begin.adoption().agenda());
  missed.set_serial(plans_);
  adopt(missed);
  plans_ = begin.plan().serial();
  if (!fault_) adopt(begin.plan());
}

void Participant::resume(const wire::Begin& begin) try {
  const wire::Agenda& agenda = begin.adoption().agenda();
  standing_ = Standing::stepping;
  fault_.reset();
  early_plans_.clear();
  early_reports_.clear();
  ++idle_adoptions_;
  coordinator_ = begin.coordinator();
  work_.epoch = epoch_ = begin.epoch();
  if (options_.model_work) options_.model_work(work_);
  earlier_unanswered_calls_ = services_.checkpoint_store.unanswered_calls();
  link_watch_.progressed();

  topology_ = std::make_shared<const Topology>(agenda.topology());
  pass_begin_down(begin);
  frames_.begin(epoch());
  if (begin.adoption().has_replay()) survive(begin);
  for (const StepperId stepper : steppers()) frames_.set_address(stepper, addresses_.at(stepper));
  catch_up(begin);
  if (fault_) return;
  if (begin.adoption().has_replay()) host_stand_in(begin);
  stepper_->resume(epoch(), steppers(), frames_.sender());
  receive_frames();
  report_sender_->restart(epoch(), topology_, coordinator_, agenda_.saved_step());
} catch (const Corrupt& error) {
  give_up(wire::FaultReport::PASSING, error.what());
}

}  // namespace halo

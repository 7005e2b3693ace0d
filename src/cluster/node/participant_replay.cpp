// A node's part in the replay of lost regions (exchange/replay.hpp): as a survivor, as the host of a
// stand-in, or as an heir. coordinator/epochs/casting.hpp says who is which.
#include "cluster/memory.hpp"
#include "cluster/node/participant.hpp"
#include "cluster/replay_script.hpp"

namespace halo {

/// The logs for a state are of use only from a key frame on: its own, or those that follow a save.
void Participant::describe_starts(wire::Held& held) const {
  NodeStatus status;
  report_sender_->describe(status);
  held.set_agents(status.agents());
  held.set_memory_bytes(memory_bytes_);
  held.set_step_seconds(status.recent_step().compute() + status.recent_step().codec());
  held.set_reported_save(report_sender_->reported_save());
  const uint64_t first_logged = stepper_->first_logged_state(steppers());
  for (const uint64_t step : key_steps_) {
    const bool has_introductions = step == first_step_;
    if (first_logged > step + (has_introductions ? 0 : 1)) continue;
    wire::Held::Start& start = *held.add_starts();
    start.set_step(step);
    start.set_has_introductions(has_introductions);
    for (const Testimony& testimony : stepper_->testimonies(step))
      *start.add_testimonies() = message_of(testimony);
  }
}

bool Participant::is_heir_of_lost_node(const wire::Begin& begin) const {
  const wire::Topology& topology = begin.adoption().agenda().topology();
  const auto place =
      static_cast<int>(std::ranges::find(topology.replicas(), services_.name, &wire::Replica::name) -
                       topology.replicas().begin());
  return place < topology.nodes_size() &&
         std::ranges::count(begin.adoption().replay().lost(), topology.nodes(place),
                            &wire::Replay::Lost::node) != 0;
}

/// Call it once the topology is that of the replay.
void Participant::note_cast(const wire::Begin& begin) {
  replayed_step_ = begin.step();
  agenda_.note_replay(begin.adoption());
  const auto& lost_names = begin.adoption().agenda().lost_nodes();
  for (int index = 0; const wire::Replay::Lost& lost : begin.adoption().replay().lost()) {
    if (lost.node() == self_ && index < lost_names.size()) predecessor_ = lost_names[index];
    ++index;
    for (StepperId id = lost.heir(); const NodeIndex host : lost.hosts()) {
      if (!topology_->has(host)) throw Corrupt("a stand-in has no host");
      const Address& address = addresses_[++id] = topology_->replica_of(host).address;
      frames_.set_address(id, address);
    }
  }
}

void Participant::survive(const wire::Begin& begin) {
  const wire::Replay& replay = begin.adoption().replay();
  for (const wire::Replay::Lost& lost : replay.lost()) {
    if (!topology_->has(lost.node(), lost.heir())) throw Corrupt("an epoch does not list its nodes");
    addresses_[lost.heir()] = topology_->replica_of(lost.node()).address;
    stepper_->redirect(lost.node(), lost.heir(), begin.step() + (replay.has_introductions() ? 0 : 1));
  }
  // A save that has yet to begin would wait for a lost node that is silent.
  take_replicas(begin.adoption().agenda().save());
  peers_.set_members(*topology_->replicas());
  note_cast(begin);
}

/// Call it before the router is opened.
void Participant::host_stand_in(const wire::Begin& begin) {
  const auto& all = begin.adoption().replay().lost();
  const auto lost = std::ranges::find_if(
      all, [&](const wire::Replay::Lost& one) { return std::ranges::count(one.hosts(), self_) != 0; });
  if (lost == all.end()) return;
  StepperSettings settings = settings_for(begin);
  const CastPtr cast = settings.cast = cast_of(begin);
  settings.self =
      cast->stand_ins_of(lost->node()).at(std::ranges::find(lost->hosts(), self_) - lost->hosts().begin());
  settings.memory_budget -= std::min(settings.memory_budget, memory_bytes_);
  stand_in_id_ = cast->stepper_of(settings.self);
  stand_in_.emplace(
      services_.loop, workers_, model_, cast->scene(begin.step()).layout, settings,
      Stepper::Hooks{.send = frames_.sender(),
                     .failed =
                         [this](const Stepper::Failure& failure) {
                           fail_replay(failure.text.empty() ? "its stand-in lacks the memory" : failure.text);
                         },
                     .handed_over = [this] { drop_stand_in(); }});

  const wire::Agenda& agenda = begin.adoption().agenda();
  Plan plan{.through_step = agenda.through_step()};
  for (const uint64_t step : agenda.save().snapshots()) {
    if (step > begin.step()) plan.snapshots.push_back(step);
  }
  for (const wire::Plan::Moment& moment : agenda.moments()) plan.moments.push_back(moment_of(moment));
  stand_in_->follow(plan);
  fill(*stand_in_, stand_in_restoring_, begin, lost->hosts_size());
}

void Participant::drop_stand_in() {
  stand_in_restoring_.reset();
  const std::unique_lock gate(stand_in_gate_);
  stand_in_.reset();
}

void Participant::confirm_replay() {
  services_.log("has replayed steps {} to {} of a lost node in {:.1f} s, and its neighbours confirm them",
                first_step_ + 1, reached_step_.value_or(first_step_) + 1,
                seconds_of(services_.loop.now() - began_));
  is_unconfirmed_ = false;
  try {
    report_sender_->withhold(false);
  } catch (const Corrupt& error) {
    fail_replay(error.what());
  }
}

/// Whatever it was, the rollback meets it again if it is the run's own fault.
void Participant::fail_replay(const std::string& text) {
  give_up(wire::FaultReport::PASSING,
          fmt::format("the replay of a lost node failed on node {}: {}", services_.name, text));
}

}  // namespace halo

#include "cluster/node/kept_agenda.hpp"

#include "base/error.hpp"
#include "exchange/heirs.hpp"

namespace halo {

KeptAgenda::KeptAgenda(const wire::Begin& begin) : next_heir_(first_heir_id) {
  const wire::Agenda& adopted = begin.adoption().agenda();
  const auto& layouts = begin.has_adoption() ? adopted.layouts() : begin.inheritance().layouts();
  layouts_.assign(layouts.begin(), layouts.end());
  if (!layouts_.empty()) last_move_ = layouts_.back().step();
  fixed_.set_layout(begin.has_adoption() ? adopted.layout() : begin.layout());
  if (begin.has_adoption()) fixed_.set_through_step(begin.step());
  if (begin.has_records_from()) fixed_.set_records_from(begin.records_from());
  fixed_.set_segment_epoch(begin.segment_epoch());
}

void KeptAgenda::add(const wire::Plan& plan) {
  fixed_.set_through_step(std::max(fixed_.through_step(), plan.through_step()));
  if (plan.has_is_resizing()) fixed_.set_is_resizing(plan.is_resizing());
  for (const wire::Plan::LayoutChange& change : plan.layouts())
    last_move_ = layouts_.emplace_back(change).step();
  moments_.insert(moments_.end(), plan.moments().begin(), plan.moments().end());
  for (const wire::Heirs::Heir& heir : plan.heirs().all()) next_heir_ = std::max(next_heir_, heir.id() + 1);
  if (!plan.snapshots().empty()) {
    wire::Plan& order = *fixed_.mutable_save() = plan;
    order.clear_layouts();
    order.clear_moments();
    order.clear_load_reports();
    order.clear_globals();
    order.clear_heirs();
    order.clear_reports_through();
  }
  if (plan.has_segment()) {
    fixed_.set_records_from(*saved_step() + 1);
    fixed_.set_segment_epoch(plan.epoch());
  }

  announced_step_ = std::max(announced_step_, plan.announced_step());
  while (!moments_.empty() && moments_.front().step() < announced_step_) moments_.pop_front();
  while (!layouts_.empty() && layouts_.front().step() + layouts_.front().steps() <= announced_step_ + 1) {
    fixed_.set_layout(layouts_.front().layout());
    layouts_.pop_front();
  }
}

void KeptAgenda::note_replay(const wire::Adoption& adoption) {
  *fixed_.mutable_save() = adoption.agenda().save();
  *fixed_.mutable_lost_nodes() = adoption.agenda().lost_nodes();
  fixed_.set_lost_epoch(adoption.agenda().lost_epoch());
  for (const wire::Replay::Lost& lost : adoption.replay().lost())
    next_heir_ = std::max<uint32_t>(next_heir_, lost.heir() + 1 + lost.hosts_size());
}

std::optional<uint64_t> KeptAgenda::saved_step() const {
  return fixed_.save().snapshots().empty() ? std::nullopt : std::optional(fixed_.save().snapshots(0));
}

wire::Agenda KeptAgenda::encode() const {
  wire::Agenda agenda = fixed_;
  agenda.mutable_layouts()->Add(layouts_.begin(), layouts_.end());
  agenda.mutable_moments()->Add(moments_.begin(), moments_.end());
  return agenda;
}

/// No save is ordered until every node has stored its part of the last, so a node lacks one order at most.
wire::Plan KeptAgenda::catch_up_with(const wire::Agenda& furthest) const {
  const uint64_t through_step = fixed_.through_step();
  if (furthest.through_step() < through_step) throw Corrupt("an epoch does not know of a plan that was made");
  const bool lacks_order =
      !furthest.save().snapshots().empty() && furthest.save().snapshots(0) > through_step;
  wire::Plan plan = lacks_order ? furthest.save() : wire::Plan();
  plan.set_through_step(furthest.through_step());
  plan.set_is_resizing(furthest.is_resizing());
  for (const wire::Plan::LayoutChange& change : furthest.layouts()) {
    if (change.step() > last_move_) *plan.add_layouts() = change;
  }
  for (const wire::Plan::Moment& moment : furthest.moments()) {
    if (moment.step() >= through_step) *plan.add_moments() = moment;
  }
  plan.mutable_heirs();  // Those that were catching up have been dropped with their epoch.
  return plan;
}

}  // namespace halo

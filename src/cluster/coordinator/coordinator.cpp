#include "cluster/coordinator/coordinator.hpp"

namespace halo {

Coordinator::Coordinator(const Services& services, const Office& office, size_t expected_nodes)
    : services_(services),
      keeper_(office.keeper),
      registry_(
          services, office, [this] { wake(); },
          [this](const Record& record, auto done) { replicator_.replicate(record, std::move(done)); }),
      roster_(services, office.term, expected_nodes,
              {.changed = [this] { wake(); },
               .troubled = [this](const Member& member) { director_.troubled(member); },
               .listed_entries = [this](const Member& member) { note_entries(member); }}),
      custodian_(services, registry_, roster_),
      replicator_(services, roster_, custodian_, office.term.lineage(), [this] { wake(); }),
      record_repairer_(services, registry_, roster_, custodian_, replicator_),
      run_search_(services, registry_, roster_, office.keeper, [this] { wake(); }),
      repairer_(services, registry_, roster_, custodian_),
      collector_(services, registry_, roster_, replicator_),
      director_(services, registry_, roster_, custodian_, replicator_, repairer_, collector_,
                [this] { wake(); }),
      drains_(services, registry_, roster_, custodian_, replicator_, repairer_, director_.historian(),
              director_.run_job()),
      reception_(services, registry_, roster_, custodian_, replicator_, record_repairer_, run_search_,
                 collector_, director_.historian(), director_.run_job(), drains_, [this] { wake(); }),
      ticker_(services.loop, tick_period, [this] {
        roster_.tick();
        if (director_.run_job().launcher().lacks_nodes()) invite_absentees();
        wake();
      }) {}

void Coordinator::receive(const Address& from, wire::Envelope message) {
  if (message.has_heartbeat()) roster_.receive(std::move(*message.mutable_heartbeat()));
  if (message.has_report()) director_.receive(message.report());
  if (message.has_entry()) {
    record_repairer_.receive(std::move(*message.mutable_entry()));
    wake();
  }
  if (message.has_request()) {
    reception_.receive(from, std::move(*message.mutable_request()));
    wake();
  }
}

void Coordinator::broken(const Address& peer) {
  roster_.broken(peer);
  director_.broken(peer);
  reception_.broken(peer);
  collector_.broken(peer);
}

bool Coordinator::should_resign(const std::vector<Address>& complainants) {
  const Member* self = roster_.find(services_.name);
  if (registry_.superseded()) return true;
  if (director_.needs_other_coordinator())
    return successor_choice_.avoid(director_.damaging_nodes()) != SuccessorChoice::Outcome::pending;
  return hears_too_few(complainants) ||
         (self && self->leaving && roster_.others_can_lead() && director_.run_job().is_at_rest());
}

/// With no successor, the role is left to chance only if that costs a run nothing, since it cannot step
/// anyway, and a complaint shows that there is a node to be gained.
bool Coordinator::hears_too_few(const std::vector<Address>& complainants) {
  std::vector<Address> unheard = complainants;
  std::erase_if(unheard, [this](const Address& node) { return roster_.at(node) != nullptr; });
  const Launcher& launcher = director_.run_job().launcher();
  const bool is_outnumbered = unheard.size() > roster_.members().size();
  if (!is_outnumbered && !launcher.lacks_nodes() && !launcher.lacks_saved_step()) return false;
  const std::vector<Address> absentees =
      launcher.lacks_nodes() ? roster_.absentees() : std::vector<Address>();
  if (unheard.empty() && absentees.empty()) return false;
  const SuccessorChoice::Outcome outcome = successor_choice_.advance(unheard, absentees);
  if (outcome != SuccessorChoice::Outcome::none) return outcome == SuccessorChoice::Outcome::passed_on;
  if (unheard.empty()) return false;
  const bool has_no_work = roster_.members().size() < 2 || !registry_.ready() || !registry_.active_run();
  return launcher.lacks_nodes() || (is_outnumbered && has_no_work);
}

/// A node that has been in no epoch since it started knows of no others, so the keepers are asked, once.
void Coordinator::invite_absentees() {
  roster_.invite_absentees();
  if (std::exchange(has_asked_for_nodes_, true)) return;
  keeper_.list_nodes(lifetime_.guard([this](const std::optional<NodeList>& list) {
    has_asked_for_nodes_ = list.has_value();
    if (!list) return;
    for (const Address& node : list->nodes) {
      if (std::ranges::count(list->departed, node) == 0) roster_.note_earlier_node(node);
    }
  }));
}

void Coordinator::wake() {
  if (std::exchange(woken_, true)) return;
  services_.loop.after({}, lifetime_.guard([this] {
    woken_ = false;
    advance();
  }));
}

void Coordinator::note_entries(const Member& member) {
  replicator_.note(member);
  run_search_.note(member);
  if (record_repairer_.note(member)) wake();
}

void Coordinator::advance() {
  if (registry_.ready()) roster_.open(registry_.record().epoch());
  replicator_.advance();
  if (registry_.ready()) record_repairer_.advance([this] { director_.start_afresh(); });
  if (record_repairer_.is_record_current()) drains_.advance();
  reception_.advance();
  if (!record_repairer_.is_record_current()) return;
  run_search_.advance();
  director_.advance();
  collector_.keep_house();
  repairer_.advance(director_.run_job().pace_of_repairs());
}

}  // namespace halo

#include "cluster/coordinator/coordinator.hpp"

namespace halo {

Coordinator::Coordinator(const Services& services, const Leadership& leadership, size_t expected_nodes)
    : services_(services),
      keeper_(leadership.keeper),
      registry_(
          services, leadership, [this] { wake(); },
          [this](const Metadata& metadata, auto done) { replicator_.replicate(metadata, std::move(done)); }),
      membership_(services, leadership.term, expected_nodes,
                  {.changed = [this] { wake(); },
                   .faulty = [this](const Member& member) { run_scheduler_.faulty(member); },
                   .listed_metadata_files = [this](const Member& member) { note_metadata_files(member); },
                   .listed_copies = [this](const Member& member) { replica_index_.note(member); }}),
      replica_index_(services, registry_, membership_, [this] { wake(); }),
      replicator_(services, membership_, replica_index_, leadership.term.cluster_id(), [this] { wake(); }),
      metadata_repairer_(services, registry_, membership_, replica_index_, replicator_),
      run_search_(services, registry_, membership_, leadership.keeper, [this] { wake(); }),
      collector_(services, registry_, membership_, replica_index_, replicator_),
      reconciler_(services, registry_, membership_, replica_index_, collector_, [this] { wake(); }),
      run_scheduler_(services, registry_, membership_, replica_index_, replicator_, reconciler_, collector_,
                     [this] { wake(); }),
      drains_(services, registry_, membership_, replicator_, reconciler_, run_scheduler_.replay_job(),
              run_scheduler_.run_job()),
      client_service_(services, registry_, membership_, replica_index_, replicator_, metadata_repairer_,
                      run_search_, collector_, run_scheduler_.replay_job(), run_scheduler_.run_job(), drains_,
                      [this] { wake(); }),
      ticker_(services.loop, tick_period, [this] {
        membership_.tick();
        if (run_scheduler_.run_job().launcher().lacks_nodes()) invite_absentees();
        wake();
      }) {}

void Coordinator::receive(const Address& from, wire::Envelope message) {
  services_.charge(8 + message.heartbeat().inventory().copies_size(), 500ns);
  if (message.has_heartbeat()) membership_.receive(std::move(*message.mutable_heartbeat()));
  if (message.has_fetch_manifest()) replica_index_.receive(message.fetch_manifest());
  if (message.has_report()) run_scheduler_.receive(message.report());
  if (message.has_metadata_file()) {
    metadata_repairer_.receive(std::move(*message.mutable_metadata_file()));
    wake();
  }
  if (message.has_node_profile()) {
    client_service_.profiles().receive(from, message.node_profile());
    wake();
  }
  if (message.has_request()) {
    client_service_.receive(from, std::move(*message.mutable_request()));
    wake();
  }
}

void Coordinator::broken(const Address& peer) {
  membership_.broken(peer);
  run_scheduler_.broken(peer);
  client_service_.broken(peer);
  collector_.broken(peer);
}

bool Coordinator::should_resign(const std::vector<Address>& complainants) {
  const Member* self = membership_.find(services_.name);
  if (registry_.superseded()) return true;
  if (run_scheduler_.needs_other_coordinator())
    return successor_choice_.avoid(run_scheduler_.damaging_nodes()) != SuccessorChoice::Outcome::pending;
  if (run_scheduler_.run_job().is_too_slow_to_coordinate() && run_scheduler_.run_job().is_at_rest())
    return successor_choice_.avoid({services_.name}) != SuccessorChoice::Outcome::pending;
  return hears_too_few(complainants) ||
         (self && self->leaving && membership_.others_can_lead() && run_scheduler_.run_job().is_at_rest());
}

/// With no successor, the role is left to chance only if that costs a run nothing, since it cannot step
/// anyway, and a complaint shows that there is a node to be gained.
bool Coordinator::hears_too_few(const std::vector<Address>& complainants) {
  std::vector<Address> unheard = complainants;
  std::erase_if(unheard, [this](const Address& node) { return membership_.at(node) != nullptr; });
  const Launcher& launcher = run_scheduler_.run_job().launcher();
  const bool is_outnumbered = unheard.size() > membership_.members().size();
  if (!is_outnumbered && !launcher.lacks_nodes() && !launcher.lacks_saved_step()) return false;
  const std::vector<Address> absentees =
      launcher.lacks_nodes() ? membership_.absentees() : std::vector<Address>();
  if (unheard.empty() && absentees.empty()) return false;
  const SuccessorChoice::Outcome outcome = successor_choice_.advance(unheard, absentees);
  if (outcome != SuccessorChoice::Outcome::none) return outcome == SuccessorChoice::Outcome::passed_on;
  if (unheard.empty()) return false;
  const bool has_no_work = membership_.members().size() < 2 || !registry_.ready() || !registry_.active_run();
  return launcher.lacks_nodes() || (is_outnumbered && has_no_work);
}

/// A node that has been in no epoch since it started knows of no others, so the keepers are asked, once.
void Coordinator::invite_absentees() {
  membership_.invite_absentees();
  if (std::exchange(has_asked_for_nodes_, true)) return;
  keeper_.list_nodes(lifetime_.guard([this](const std::optional<NodeList>& list) {
    has_asked_for_nodes_ = list.has_value();
    if (!list) return;
    for (const Address& node : list->nodes) {
      if (std::ranges::count(list->departed, node) == 0) membership_.note_earlier_node(node);
    }
  }));
}

void Coordinator::wake() {
  if (std::exchange(woken_, true)) return;
  // A turn looks at every member, and each of their heartbeats may ask for one. So turns are spaced out.
  const size_t nodes = membership_.members().size();
  services_.loop.after(next_turn_ - services_.loop.now(), lifetime_.guard([this, nodes] {
    woken_ = false;
    next_turn_ = services_.loop.now() + static_cast<int64_t>(nodes / 100) * 500us;
    services_.charge(nodes, 300ns);
    advance();
  }));
}

void Coordinator::note_metadata_files(const Member& member) {
  replicator_.note(member);
  run_search_.note(member);
  if (metadata_repairer_.note(member)) wake();
}

void Coordinator::advance() {
  if (registry_.ready()) membership_.open(registry_.metadata().epoch());
  replica_index_.advance();
  reconciler_.survey();
  replicator_.advance();
  if (registry_.ready()) {
    const auto start_afresh = [this] { run_scheduler_.start_afresh(); };
    metadata_repairer_.advance(start_afresh);
    metadata_repairer_.rebuild(run_search_.runs_sought_in_vain(replica_index_), start_afresh);
    metadata_repairer_.note_safe_steps();
  }
  if (metadata_repairer_.is_metadata_current()) drains_.advance();
  client_service_.advance();
  if (!metadata_repairer_.is_metadata_current()) return;
  run_search_.advance();
  run_scheduler_.advance();
  collector_.keep_house();
  reconciler_.advance(run_scheduler_.run_job().pace_of_repairs());
}

}  // namespace halo

#include "cluster/coordinator/coordinator.hpp"

namespace halo {

Coordinator::Coordinator(const Services& services, const Office& office, size_t expected_nodes)
    : services_(services),
      registry_(services, office, [this] { wake(); }),
      roster_(services, office.term, expected_nodes,
              {.changed = [this] { wake(); },
               .troubled = [this](const Member& member) { director_.troubled(member); }}),
      custodian_(services, registry_, roster_),
      repairer_(services, registry_, roster_, custodian_),
      collector_(services, registry_, roster_),
      director_(services, registry_, roster_, custodian_, repairer_, collector_, [this] { wake(); }),
      reception_(services, registry_, roster_, custodian_, collector_, director_.historian(),
                 director_.run_job(), [this] { wake(); }),
      ticker_(services.loop, tick_period, [this] {
        roster_.tick();
        wake();
      }) {}

void Coordinator::receive(const Address& from, wire::Envelope message) {
  if (message.has_heartbeat()) roster_.receive(std::move(*message.mutable_heartbeat()));
  if (message.has_report()) director_.receive(message.report());
  if (message.has_request()) {
    reception_.receive(from, std::move(*message.mutable_request()));
    wake();
  }
}

void Coordinator::broken(const Address& peer) {
  roster_.broken(peer);
  director_.broken(peer);
  reception_.broken(peer);
}

bool Coordinator::should_resign(const std::vector<Address>& complainants) const {
  const auto unheard =
      std::ranges::count_if(complainants, [&](const Address& node) { return !roster_.at(node); });
  const Member* self = roster_.find(services_.name);
  const bool others_can_lead =
      std::ranges::any_of(roster_.members(), [](const auto& entry) { return !entry.second.leaving; });
  return registry_.superseded() || static_cast<size_t>(unheard) > roster_.members().size() ||
         (self && self->leaving && others_can_lead && director_.run_job().is_at_rest());
}

void Coordinator::wake() {
  if (std::exchange(woken_, true)) return;
  services_.loop.after({}, lifetime_.guard([this] {
    woken_ = false;
    advance();
  }));
}

void Coordinator::advance() {
  if (registry_.ready()) roster_.open(registry_.record().epoch());
  reception_.advance();
  if (!registry_.ready()) return;
  director_.advance();
  collector_.keep_house();
  repairer_.advance(director_.run_job().pace_of_repairs());
}

}  // namespace halo

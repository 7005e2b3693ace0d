#include "step/outbox.hpp"

#include <algorithm>

namespace halo {

Outbox::Outbox(const StepRules& rules)
    : solver_deposits(rules.threads),
      rules_(rules),
      domain_(rules.model->domain),
      agent_message_bytes_(rules.model->world.agent_message_bytes()),
      router_(rules) {}

void Outbox::begin(const Transition& transition, const Moment& moment, const SortedKinds& sorted,
                   Tally& tally) {
  transition_ = &transition;
  tally_ = &tally;
  has_far_moves_ = rules_.far_move(moment) != 0;
  router_.aim(transition, moment.step + 1, sorted);
  const Box& region = transition.region_after;
  const double margin = std::max(domain_.radius(), rules_.near_move) + 2 * domain_.slack();
  unshared_ = region;
  for (size_t axis = 0; axis < 3 && !region.empty(); ++axis) {
    if (domain_.is_open(region, axis, false)) unshared_.low[axis] += margin;
    if (domain_.is_open(region, axis, true)) unshared_.high[axis] -= margin;
  }
}

void Outbox::discard() {
  router_.discard();
  near.clear();
  far.clear();
  departures.clear();
  agent_messages_to_own.clear();
}

Shipment& Outbox::shipment_for(std::map<NodeIndex, Shipment>& shipments, NodeIndex node) {
  Shipment& shipment = shipments[node];
  shipment.migrants.resize(rules_.formats.size());
  shipment.ghosts.resize(rules_.formats.size());
  return shipment;
}

void Outbox::add_migrant(uint32_t kind, Id id, const Vec3& from, const Vec3& to, const void* record) {
  if (dry_map != nullptr) return dry_map->add_agent(kind, id, to);
  const bool is_far = goes_far(from, to);
  if (!is_far && unshared_.contains(to)) return router_.add_migrant(kind, id, to, record);

  const RowFormat& format = rules_.formats[kind];
  const Layout& layout = *transition_->after;
  std::map<NodeIndex, Shipment>& shipments = is_far ? far : near;
  const NodeIndex owner = layout.owner(to);
  if (owner == rules_.self && !is_far) {
    router_.add_migrant(kind, id, to, record);
  } else {
    format.write_migrant(shipment_for(shipments, owner).migrants[kind].extend(format.migrant_bytes), id, to,
                         record);
    if (transition_->region_before.contains(to) && owner != rules_.self)
      tally_->hand_over_bytes += format.migrant_bytes;
  }
  if (is_far && !rules_.model->world.messages.empty()) departures.push_back({id, to});

  if (!format.has_ghosts) return;
  // The new owner learns of the agent too late to pass it on, so its neighbours hear from here.
  layout.tree.for_each_near(domain_, {to, to}, domain_.radius(), [&](const BoxTree::Branch& leaf) {
    if (leaf.value == owner) return;
    const std::byte* ghost = router_.ghost_of(kind, id, to, record);
    if (leaf.value == rules_.self && !is_far) return router_.add_ghost(kind, ghost);
    shipment_for(shipments, leaf.value).ghosts[kind].append({ghost, format.ghost_bytes});
    ++tally_->ghosts_sent;
  });
}

void Outbox::add_agent_message(const AgentMessage& agent_message, ByteView fields) {
  if (dry_map != nullptr) return dry_map->add_agent_message(agent_message);
  agent_message_.clear();
  put(agent_message_, agent_message);
  agent_message_.append(fields);
  agent_message_.resize(agent_message_bytes_, std::byte{});
  ++tally_->agent_messages_sent;

  NodeIndex forwarder = rules_.self;
  if (has_far_moves_ && !transition_->region_before.contains(agent_message.place)) {
    forwarder = transition_->before->owner(agent_message.place);
    shipment_for(near, forwarder).agent_messages.append(agent_message_);
  } else if (has_far_moves_) {
    agent_messages_to_own.append(agent_message_);
  }
  if (unshared_.contains(agent_message.place)) return router_.add_agent_message(agent_message_.data());
  const Box place{agent_message.place, agent_message.place};
  transition_->after->tree.for_each_near(domain_, place, rules_.near_move, [&](const BoxTree::Branch& leaf) {
    if (leaf.value == rules_.self) return router_.add_agent_message(agent_message_.data());
    if (leaf.value != forwarder) shipment_for(near, leaf.value).agent_messages.append(agent_message_);
  });
}

void Outbox::add_deposits(uint32_t index, std::span<const VoxelDeposit> deposits) {
  const Transition::Source& source = transition_->sources[index];
  for (const VoxelDeposit& deposit : deposits) {
    router_.add_deposit(deposit, source.feeds);
    for (const uint32_t place : source.peers) {
      const Transition::Peer& peer = transition_->peers[place];
      if (!peer.extents_after.empty() &&
          peer.extents_after[rules_.grids.slot_of(deposit.grid)].find(deposit.voxel))
        shipment_for(near, peer.node).deposits.push_back(deposit);
    }
  }
}

}  // namespace halo

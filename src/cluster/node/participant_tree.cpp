// How a node enters an epoch's tree, and follows its changes.
#include "cluster/memory.hpp"
#include "cluster/node/participant.hpp"

namespace halo {
namespace {

std::shared_ptr<const Layout> parse_layout(const std::string& bytes) {
  return std::make_shared<const Layout>(Layout::parse(view_of(bytes)));
}

const std::string& last_layout_of(const wire::Agenda& agenda) {
  return agenda.layouts().empty() ? agenda.layout() : agenda.layouts().rbegin()->layout();
}

std::set<Address> addresses_in(const Topology& topology) {
  std::set<Address> addresses;
  for (const NodeIndex node : topology.nodes()) addresses.insert(topology.replica_of(node).address);
  return addresses;
}

TopologyPtr first_topology(const wire::Begin& begin, uint32_t nodes) {
  if (begin.has_adoption()) return std::make_shared<const Topology>(begin.adoption().agenda().topology());
  if (begin.has_inheritance()) return std::make_shared<const Topology>(begin.inheritance().topology());
  if (begin.plan().has_next_topology()) return std::make_shared<const Topology>(begin.plan().next_topology());
  return std::make_shared<const Topology>(begin.step(), nodes, wire::decode(begin.replicas()),
                                          begin.copies());
}

}  // namespace

void Participant::join_tree(const wire::Begin& begin) {
  if (begin.has_inheritance()) role_ = Role::heir, id_ = begin.inheritance().id();
  const std::string& layout =
      begin.has_adoption() ? last_layout_of(begin.adoption().agenda()) : begin.layout();
  layout_ = parse_layout(layout);
  change_topology(first_topology(begin, layout_->nodes));
  const std::optional<NodeIndex> self =
      is_heir() ? begin.inheritance().node() : topology_->find(services_.name);
  if (!self || !topology_->has(*self) || layout_->nodes != topology_->indices())
    throw Corrupt("an epoch does not list its nodes");
  self_ = *self;
  if (!is_heir()) id_ = topology_->stepper_of(self_);
  layout_ = parse_next_layout(layout);
  replicas_ = topology_->replicas();
  const bool comes_late = is_heir() || begin.plan().has_next_topology();
  if (comes_late) plans_ = begin.plan().serial();
  const std::set<Address> kept = comes_late ? std::set<Address>() : addresses_in(*topology_);
  frames_.disconnect_if([&](const Address& peer) { return !kept.contains(peer); });
  if (!is_heir()) pass_begin_down(begin);
}

void Participant::pass_begin_down(const wire::Begin& begin) {
  const std::vector<NodeIndex> children = topology_->children_of(self_);
  const Bytes message = children.empty() ? Bytes() : wire::seal(begin);
  for (const NodeIndex child : children)
    services_.network.send(topology_->replica_of(child).address, Lane::control, message);
}

void Participant::change_topology(TopologyPtr next) {
  for (const NodeIndex node : topology_ ? topology_->nodes() : std::vector<NodeIndex>()) {
    const Address& address = topology_->replica_of(node).address;
    // Whoever is removed has had no space since a step that all have reported, so no frame is under way. That
    // is not so for a node that an heir replaces, nor where this node is an heir and lags behind.
    if (!next->has(node) || !next->has(self_)) frames_.stop_using(address);
    if (!next->has(node, topology_->stepper_of(node))) former_peers_.emplace(next->first_step(), address);
  }
  for (const NodeIndex node : next->nodes()) {
    const StepperId stepper = next->stepper_of(node);
    frames_.set_address(stepper, addresses_[stepper] = next->replica_of(node).address);
    if (topology_ && !topology_->has(node)) forget_earlier_life(addresses_[stepper]);
  }
  note_take_overs(*next);
  topology_ = std::move(next);
  nodes_since_ = topology_->first_step();
  peers_.set_members(*topology_->replicas());
  if (report_sender_) return report_sender_->change_tree(topology_);
  if (role_ == Role::named_heir) begin_reports();
}

/// A connection to an earlier life of a newcomer or an heir would fail the first save that needs it. Call
/// this before that node begins, since it then stores and restores. One to the coordinator may be carrying a
/// manifest.
void Participant::forget_earlier_life(const Address& peer) {
  if (peer != coordinator_) services_.network.disconnect(peer, Lane::bulk);
}

void Participant::note_take_overs(const Topology& next) {
  for (const NodeIndex node : next.nodes()) {
    const StepperId stepper = next.stepper_of(node);
    if (stepper == node || (topology_ && topology_->has(node, stepper))) continue;
    take_overs_.push_back({node, stepper, topology_ ? next.first_step() : 0});
    if (topology_ && node == self_) role_ = stepper == id_ ? Role::named_heir : Role::replaced;
  }
}

void Participant::begin_reports() {
  const uint64_t first_step = is_heir() ? topology_->first_step() - 1 : first_step_;
  report_sender_.emplace(services_, model_->world,
                         ReportSender::Place{epoch(), first_step, self_, topology_, coordinator_,
                                             memory_budget(options_.memory_limit_bytes)});
  report_sender_->withhold(is_unconfirmed_);
}

std::shared_ptr<const Layout> Participant::parse_next_layout(const std::string& bytes) const {
  std::shared_ptr<const Layout> layout = parse_layout(bytes);
  const auto is_foreign = [this](const BoxTree::Branch& branch) {
    return branch.leaf() && !topology_->has(branch.value);
  };
  if (layout->nodes != topology_->indices() || std::ranges::any_of(layout->tree.branches(), is_foreign))
    throw Corrupt("a new layout is for other nodes");
  return layout;
}

std::vector<LayoutChange> Participant::parse_layout_changes(const wire::LayoutChanges& changes) const {
  std::vector<LayoutChange> parsed;
  for (const auto& change : changes)
    parsed.push_back({change.step(), change.steps(), parse_next_layout(change.layout())});
  return parsed;
}

/// Heirs' ids rise, and an heir knows no topology from after its dismissal.
bool Participant::is_taken_back_by(const wire::Begin& begin) const {
  const uint64_t known = topology_ ? topology_->version() : 0;
  if (begin.epoch() != epoch()) return false;
  if (!begin.has_inheritance()) return begin.plan().next_topology().version() > known;
  return begin.inheritance().topology().version() >= known && begin.inheritance().id() > id_;
}

}  // namespace halo

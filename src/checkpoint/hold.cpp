#include "checkpoint/hold.hpp"

namespace halo {
namespace {

using checkpoint_wire::Reply;

constexpr Duration renewal_period = std::chrono::seconds(2);
/// A machine that has just died must not hold the reader up.
constexpr size_t enough_nodes = 3;

void refuse(const Address&, const checkpoint_wire::Request&, const Bytes&, const Calls::Answer& answer) {
  answer(checkpoint_wire::reply_of(Reply::REFUSED, "does not take such requests"), {});
}

}  // namespace

Hold::Hold(Loop& loop, Network& network, const ReplicasPtr& nodes, const SaveId& save,
           std::function<void()> placed)
    : calls_(loop, network, {}, refuse), placed_(std::move(placed)) {
  request_.set_shard(shard_name(save, 0, 0));
  request_.mutable_hold();
  add(*nodes);
  if (nodes_.empty()) loop.after({}, lifetime_.guard(std::exchange(placed_, nullptr)));
}

void Hold::add(const Replicas& nodes) {
  for (const Replica& node : nodes) {
    if (const auto [known, is_new] = nodes_.insert_or_assign(node.address, node); is_new) tell(known->second);
  }
}

void Hold::tell(const Replica& node) {
  calls_.call(node, request_, {}, lifetime_.guard([this, &node](const Reply& reply, const Bytes&) {
    calls_.loop().after(renewal_period, lifetime_.guard([this, &node] { tell(node); }));
    tried_.insert(node.address);
    if (reply.status() == Reply::DONE) holding_.insert(node.name);
    if (placed_ && (holding_.size() >= enough_nodes || tried_.size() == nodes_.size()))
      std::exchange(placed_, nullptr)();
  }));
}

}  // namespace halo

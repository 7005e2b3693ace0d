#include "cluster/coordinator/epochs/relay.hpp"

namespace halo {
namespace {

constexpr Duration pause_after_failure = 2s;
constexpr Duration longest_failing = 60s;

}  // namespace

MemberSet Relay::out_of_reach(const Crew& crew) {
  const std::vector<MemberSet>& broken = links_.broken();
  MemberSet far(broken.size());
  for (const Member* member : crew.nodes) far |= broken[links_.index_of(*member)];
  for (const std::string& name : damaging_nodes_) {
    const Member* member = roster_.find(name);
    if (member && std::ranges::count(crew.nodes, member) == 0) far.set(links_.index_of(*member));
  }
  return far;
}

bool Relay::narrow(Manifest& state, const Crew& crew) {
  const MemberSet far = out_of_reach(crew);
  for (Piece& piece : state.pieces)
    std::erase_if(piece.holders, [&](const std::string& name) { return is_in(far, name); });
  return std::ranges::none_of(state.pieces, [](const Piece& piece) { return piece.holders.empty(); });
}

/// The pieces of one holder go at a time. After a failure another holder has its turn.
void Relay::copy_some(const Manifest& state, const Crew& crew) {
  if (copying_ || services_.loop.now() < not_before_) return;
  const MemberSet far = out_of_reach(crew);
  std::map<std::string, std::vector<Piece>> by_holder;
  for (const Piece& piece : state.pieces) {
    if (!std::ranges::all_of(piece.holders, [&](const std::string& name) { return is_in(far, name); }))
      continue;
    for (const std::string& name : piece.holders) by_holder[name].emplace_back(piece).holders = {name};
  }
  if (by_holder.empty()) return;
  auto& [name, pieces] = *std::next(by_holder.begin(), static_cast<ptrdiff_t>(failures_ % by_holder.size()));
  const Member& source = *roster_.find(name);
  const MemberSet unfit = far | links_.broken()[links_.index_of(source)];
  Holders places{source.as_holder()};
  places.front().leaving = true;  // so that its copy is read, and does not count
  for (const auto& [target, member] : roster_.members()) {
    if (!is_in(unfit, target)) places.emplace_back(member.as_holder()).leaving = false;
  }
  services_.log("copying {} pieces from node {}, which not all nodes can reach", pieces.size(), name);
  copying_since_ = services_.loop.now();
  copying_ = services_.vault.repair(std::move(pieces), std::make_shared<const Holders>(std::move(places)),
                                    {.copies = 1}, [this](RepairResult result) { take(std::move(result)); });
  copying_->hurry();
}

void Relay::take(RepairResult result) {
  if (result.failure.empty()) {
    custodian_.credit(result.pieces, copying_since_);
    failing_since_.reset();
  } else {
    services_.log("cannot bring a piece within reach: {}", result.failure);
    ++failures_;
    if (!failing_since_) failing_since_ = services_.loop.now();
    not_before_ = services_.loop.now() + pause_after_failure;
  }
  changed_();
  copying_.reset();
}

bool Relay::is_hopeless() const {
  return failing_since_ && services_.loop.now() - *failing_since_ > longest_failing;
}

void Relay::reset() {
  copying_.reset();
  failing_since_.reset();
}

}  // namespace halo

#include "base/checksum.hpp"
#include "reference/turn.hpp"

namespace halo {

std::vector<uint64_t> Reference::try_rule(uint32_t kind, Id id, uint64_t first, uint64_t last) && {
  const auto agent =
      static_cast<uint32_t>(std::ranges::find(kinds_[kind].ids, id) - kinds_[kind].ids.begin());
  HALO_CHECK(agent < kinds_[kind].size());
  moment_ = Feedback(model_->world, ledger_.step++, globals_).next_moment();
  sort_agent_messages();
  Turn turn(*this);  // fixes the random numbers
  std::vector<uint64_t> outcomes;
  for (ledger_.step = first + 1; ledger_.step <= last + 1; ++ledger_.step)
    outcomes.push_back(turn.try_rule(kind, agent));
  return outcomes;
}

uint64_t Reference::Turn::try_rule(uint32_t kind, uint32_t agent) {
  Population& agents = reference_.kinds_[kind];
  const Bytes before(ByteView(agents.record(agent), agents.record_bytes));
  tried_deposits_.emplace();
  try {
    run_rule(kind, agent);
  } catch (const ModelFailure&) {
    kinds_[kind].arrival[agent].reset();
  }
  if (const std::optional<Vec3> arrival = kinds_[kind].arrival[agent])
    kinds_[kind].children.add(agents.ids[agent], *arrival, agents.record(agent));
  ChunkView made{.agent_messages = sent_};
  for (const Kind& each : kinds_) made.kinds.push_back(each.children.columns());
  const uint64_t outcome = digest_of(model_.world, made).low ^ checksum(*tried_deposits_);

  std::ranges::copy(before, agents.record(agent));
  for (Kind& each : kinds_) each.children.resize(0);
  sent_.clear();
  return outcome;
}

}  // namespace halo

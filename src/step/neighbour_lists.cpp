#include "step/neighbour_lists.hpp"

#include <algorithm>
#include <bit>

namespace halo {
namespace {

constexpr size_t most_pairs_per_agent = 16;
constexpr size_t agents_sighted_at_once = 32;

}  // namespace

// Ids that the engine makes are random, so their first bits all but sort them.
void NeighbourLists::order_by_id(std::span<const Id> ids) {
  const auto by_id = [&](uint32_t a, uint32_t b) { return ids[a] < ids[b]; };
  const int shift = std::countl_zero(uint64_t{4 * ids.size() + 1});
  buckets_.assign((size_t{1} << (64 - shift)) + 4, 0);
  uint32_t fullest = 0;
  for (const Id& id : ids) fullest = std::max(fullest, ++buckets_[id.high >> shift]);
  sum_before(buckets_);
  order_.resize(ids.size());
  for (uint32_t agent = 0; agent < ids.size(); ++agent) order_[buckets_[ids[agent].high >> shift]++] = agent;
  if (fullest > 16) std::sort(order_.begin(), order_.end(), by_id);
  for (size_t next = 1; next < order_.size(); ++next) {
    for (size_t at = next; at > 0 && by_id(order_[at], order_[at - 1]); --at)
      std::swap(order_[at], order_[at - 1]);
  }
}

void NeighbourLists::keep_true_pairs(Candidates& pairs, double range) const {
  const Agents agents = agents_;
  size_t kept = 0;
  for (size_t pair = 0; pair < pairs.count; ++pair) {
    const uint32_t a = pairs.seeker[pair];
    const uint32_t b = pairs.found[pair];
    const Vec3 offset = agents.ruler.offset(agents.points[a], agents.points[b]);
    pairs.seeker[kept] = a;
    pairs.found[kept] = b;
    kept += dot(offset, offset) < range * range ? 1 : 0;
  }
  pairs.count = kept;
}

bool NeighbourLists::build(const Kernels& kernels, const CellView& view, const Seekers& members,
                           const Agents& all, double range) {
  agents_ = all;
  sighted_end_ = 0;
  const size_t agents = members.count;
  const size_t enough = most_pairs_per_agent * agents;
  seekers_.resize(enough + CellView::seekers_at_once * agents + CellView::overrun);
  found_.resize(seekers_.size());
  Candidates pairs{seekers_.data(), found_.data()};
  if (kernels.search_within(view, members, 0, enough, pairs) < agents) return false;
  keep_true_pairs(pairs, range);

  starts_.assign(agents + 4, 0);
  for (size_t pair = 0; pair < pairs.count; ++pair) {
    ++starts_[pairs.seeker[pair]];
    ++starts_[pairs.found[pair]];
  }
  order_by_id({all.ids, agents});
  ends_.resize(agents);
  uint32_t total = 0;
  for (const uint32_t agent : order_) ends_[agent] = std::exchange(total, total + starts_[agent]);

  by_id_.resize(total);
  for (size_t pair = 0; pair < pairs.count; ++pair) {
    const uint32_t a = pairs.seeker[pair];
    const uint32_t b = pairs.found[pair];
    by_id_[ends_[b]++] = {a, b};
    by_id_[ends_[a]++] = {b, a};
  }
  sum_before(starts_);
  std::copy_n(starts_.begin(), agents, ends_.begin());
  lists_.resize(total);
  for (const Entry entry : by_id_) lists_[ends_[entry.agent]++] = entry;
  return true;
}

// One loop over many lists, whose ends no branch has to predict.
void NeighbourLists::sight_from(size_t agent) {
  const Agents agents = agents_;
  sighted_begin_ = agent;
  sighted_end_ = std::min(agent + agents_sighted_at_once, agents.own);
  sightings_.resize(starts_[sighted_end_] - starts_[agent]);
  const Entry* entry = lists_.data() + starts_[agent];
  for (detail::Sighting& sighting : sightings_) {
    note(sighting, agents.ruler.offset(agents.points[entry->agent], agents.points[entry->partner]),
         entry->partner);
    ++entry;
  }
}

}  // namespace halo

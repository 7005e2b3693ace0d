#include "cluster/coordinator/epochs/clique.hpp"

namespace halo {
namespace {

/// Members that are looked at after the first answer. The search runs on the coordinator's loop.
constexpr size_t most_effort = 200'000;

}  // namespace

MemberSet best_clique(const MemberSet& candidates, const std::vector<MemberSet>& broken,
                      const std::function<Worth(const MemberSet&)>& worth_of) {
  MemberSet best, shared;
  std::optional<Worth> best_worth;
  std::vector<MemberSet> open{candidates};
  for (size_t effort = 0; !open.empty() && effort < most_effort;) {
    MemberSet set = std::move(open.back());
    open.pop_back();
    if (best_worth) effort += set.size();
    if (best_worth && worth_of(set) <= *best_worth) continue;
    size_t worst = 0, most_broken = 0;
    for (size_t member = set.find_first(); member != MemberSet::npos; member = set.find_next(member)) {
      shared = set;
      const size_t count = (shared &= broken[member]).count();
      if (count >= most_broken) std::tie(worst, most_broken) = std::pair(member, count);
    }
    if (most_broken == 0) {
      best_worth = worth_of(set);
      best = std::move(set);
    } else {
      open.push_back(set - broken[worst]);
      open.push_back(std::move(set.reset(worst)));
    }
  }
  return best;
}

}  // namespace halo

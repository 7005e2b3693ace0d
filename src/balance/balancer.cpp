#include "balance/balancer.hpp"

#include <utility>

namespace halo {

Balancer::Balancer(const Domain& domain, std::vector<Capacity> nodes, bool may_move)
    : domain_(domain), nodes_(std::move(nodes)), may_move_(may_move) {}

Advice Balancer::advise(const Layout& layout, const Survey& survey) {
  HALO_CHECK(layout.nodes == nodes_.size() && survey.loads.size() == nodes_.size());
  return {.steps_to_next_survey = may_move_ ? 20U : 100U};
}

void Balancer::handed_over(double /*seconds*/) {}

}  // namespace halo

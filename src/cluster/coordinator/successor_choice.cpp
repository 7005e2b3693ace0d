#include "cluster/coordinator/successor_choice.hpp"

namespace halo {
namespace {

constexpr size_t most_testers = 64;
constexpr Duration test_period = 60s;
/// For the successor to take the role, before anyone else can.
constexpr Duration head_start = 1s;
/// An absentee that returns may answer another node's probe before the coordinator's.
constexpr Duration time_to_rejoin = 5s;

}  // namespace

SuccessorChoice::Outcome SuccessorChoice::advance(const std::vector<Address>& complainants,
                                                  const std::vector<Address>& absentees) {
  const Duration now = services_.loop.now();
  if (nominated_at_) return await_successor();
  if (!tested_at_ || now - *tested_at_ > test_period) begin_test(complainants, absentees);
  if (std::ranges::any_of(testers_,
                          [this](const std::string& name) { return membership_.owes_link_test(name); }))
    return Outcome::pending;
  const Member* successor = best_tester();
  found_at_ = successor ? std::optional(found_at_.value_or(now)) : std::nullopt;
  if (successor == nullptr) return Outcome::none;
  if (outsiders_ != complainants_ && now - *found_at_ < time_to_rejoin) return Outcome::pending;
  return nominate(*successor, "reaches more nodes");
}

/// Chosen by chance, since some that are unfit may not be known yet.
SuccessorChoice::Outcome SuccessorChoice::avoid(const std::set<std::string>& unfit) {
  if (nominated_at_) return await_successor();
  std::vector<const Member*> fit;
  for (const auto& [name, member] : membership_.members()) {
    if (name != services_.name && !member.leaving && !unfit.contains(name)) fit.push_back(&member);
  }
  if (unfit.empty() || fit.empty()) return Outcome::none;
  return nominate(*fit[services_.random() % fit.size()], "is under no such suspicion");
}

SuccessorChoice::Outcome SuccessorChoice::nominate(const Member& successor, std::string_view merit) {
  services_.log("passes its role to node {}, which {}", successor.name(), merit);
  membership_.nominate(successor.name());
  nominated_at_ = services_.loop.now();
  return Outcome::pending;
}

SuccessorChoice::Outcome SuccessorChoice::await_successor() const {
  return services_.loop.now() - *nominated_at_ < head_start ? Outcome::pending : Outcome::passed_on;
}

void SuccessorChoice::begin_test(const std::vector<Address>& complainants,
                                 const std::vector<Address>& absentees) {
  tested_at_ = services_.loop.now();
  found_at_.reset();
  outsiders_ = complainants_ = complainants;
  for (const Address& node : absentees) {
    if (std::ranges::count(complainants, node) == 0) outsiders_.push_back(node);
  }
  membership_.set_outsiders(outsiders_);
  testers_.clear();
  for (const auto& [name, member] : membership_.members()) {
    const bool tests = name == services_.name ? outsiders_ != complainants_ : testers_.size() < most_testers;
    if (!tests) continue;
    testers_.push_back(name);
    membership_.ask_to_test_links(name);
  }
}

bool SuccessorChoice::is_unheard(const Address& outsider) const {
  if (membership_.at(outsider) != nullptr) return false;
  const Member* self = membership_.find(services_.name);
  return std::ranges::count(complainants_, outsider) != 0 ||
         (self != nullptr && std::ranges::count(self->latest.unreached(), outsider) != 0);
}

const Member* SuccessorChoice::best_tester() const {
  const Member* best = nullptr;
  auto fewest_unreached =
      std::ranges::count_if(outsiders_, [this](const Address& node) { return is_unheard(node); });
  for (const std::string& name : testers_) {
    const Member* member = name == services_.name ? nullptr : membership_.find(name);
    if (!member || member->link_test == 0 || member->leaving || member->latest.load_result().has_failure())
      continue;
    const auto& unreached = member->latest.unreached();
    if (unreached.size() >= fewest_unreached) continue;
    if (std::ranges::any_of(unreached,
                            [this](const Address& peer) { return membership_.at(peer) != nullptr; }))
      continue;
    best = member;
    fewest_unreached = unreached.size();
  }
  return best;
}

}  // namespace halo

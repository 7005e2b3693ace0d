#include "cluster/coordinator/facts/link_graph.hpp"

namespace halo {
namespace {

/// If all test, there is a connection for each pair.
constexpr size_t most_nodes_that_all_test = 64;

}  // namespace

void LinkGraph::begin_test(const std::vector<std::string>& suspects) {
  testers_.clear();
  for (const auto& [name, member] : membership_.members()) {
    if (membership_.members().size() <= most_nodes_that_all_test || std::ranges::count(suspects, name) != 0)
      ask_to_test(name);
  }
}

void LinkGraph::ask_to_test(const std::string& name) {
  if (testers_.insert(name).second) membership_.ask_to_test_links(name);
}

bool LinkGraph::is_testing() {
  const auto is_busy = [this](const std::string& name) { return membership_.owes_link_test(name); };
  if (testers_.empty() || std::ranges::any_of(testers_, is_busy)) return !testers_.empty();
  const size_t asked = testers_.size();
  for (const auto& [name, member] : membership_.members()) {
    if (broken()[index_of(member)].any()) ask_to_test(name);
  }
  if (testers_.size() == asked) testers_.clear();
  return !testers_.empty();
}

bool LinkGraph::fails_test(const std::string& one, const std::string& other) const {
  const auto misses = [](const Member& tester, const Member& peer) {
    return std::ranges::count(tester.latest.unreached(), peer.address()) != 0;
  };
  const Member *first = membership_.find(one), *second = membership_.find(other);
  return first != nullptr && second != nullptr && (misses(*first, *second) || misses(*second, *first));
}

bool LinkGraph::is_any_broken() {
  const auto reaches_all = [](const auto& entry) { return entry.second.latest.unreached().empty(); };
  if (membership_.suspects().all(Suspect::link).empty() &&
      std::ranges::all_of(membership_.members(), reaches_all))
    return false;
  return std::ranges::any_of(broken(), &MemberSet::any);
}

const std::vector<MemberSet>& LinkGraph::broken() {
  refresh();
  return broken_;
}

size_t LinkGraph::index_of(const Member& member) {
  if (membership_version_ != membership_.links_version()) refresh();
  return indices_.at(member.address());
}

void LinkGraph::refresh() {
  const Duration now = services_.loop.now();
  SuspectTable& suspects = membership_.suspects();
  std::vector<Suspect> in_term;
  for (const Suspect& link : suspects.all(Suspect::link)) {
    suspects.note_use(link, now);
    if (fails_test(link.name, link.other)) suspects.restart_term(link, now);
    if (suspects.is_sentenced(link) && membership_.find(link.name) && membership_.find(link.other))
      in_term.push_back(link);
  }
  if (membership_version_ == membership_.links_version() && in_term == in_term_) return;
  membership_version_ = membership_.links_version();
  in_term_ = std::move(in_term);

  indices_.clear();
  for (const auto& [name, member] : membership_.members())
    indices_.emplace(member.address(), indices_.size());
  broken_.assign(indices_.size(), MemberSet(indices_.size()));
  const auto add = [this](const Address& one, const Address& other) {
    if (one == other || !indices_.contains(other)) return;
    const size_t first = indices_.at(one), second = indices_.at(other);
    broken_[first].set(second);
    broken_[second].set(first);
  };
  for (const auto& [name, member] : membership_.members()) {
    for (const Address& peer : member.latest.unreached()) add(member.address(), peer);
  }
  for (const auto& [kind, one, other] : in_term_)
    add(membership_.find(one)->address(), membership_.find(other)->address());
}

}  // namespace halo

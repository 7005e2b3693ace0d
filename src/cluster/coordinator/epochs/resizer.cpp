#include "cluster/coordinator/epochs/resizer.hpp"

#include <fmt/ranges.h>

namespace halo {
namespace {

constexpr Duration worker_set_period = 1s;

}  // namespace

bool Resizer::advance(const RunMetadata& run, Epoch& epoch, Sessions& nodes) {
  if (!epoch.reached_step()) return false;
  const bool dismissed = dismiss(epoch, nodes);
  look_at_worker_set(run, epoch, nodes);
  review_departures(run, epoch, nodes);
  hand_over(run, epoch, nodes);
  retire(run, epoch);
  return admit(run, epoch, nodes) || dismissed;
}

bool Resizer::has_newcomer(const RunMetadata& run, Epoch& epoch, const Sessions& nodes) {
  look_at_worker_set(run, epoch, nodes);
  review_departures(run, epoch, nodes);
  next_look_ = std::min(next_look_, services_.loop.now() + tick_period / 4);
  return !ready_newcomers(run, nodes).empty();
}

/// An heir may have failed for a broken link. That cost nothing, but as a node it would end the epoch.
bool Resizer::may_lack_links(const std::string& newcomer, uint64_t session, const Sessions& nodes) {
  if (!departures_.has_failed_as_heir(session)) return false;
  LinkGraph& links = launcher_.links();
  if (links.is_testing()) return true;
  if (tested_sessions_.insert(session).second) {
    links.begin_test({newcomer});
    return true;
  }
  return std::ranges::any_of(nodes, [&](const auto& node) { return links.fails_test(newcomer, node.first); });
}

std::vector<std::string> Resizer::ready_newcomers(const RunMetadata& run, const Sessions& nodes) {
  std::vector<std::string> ready;
  for (const auto& [name, session] : newcomers_) {
    if (membership_.find(name)->latest.loaded_run() == run.id() && !departures_.holds_back(name) &&
        !may_lack_links(name, session, nodes))
      ready.push_back(name);
  }
  return ready;
}

/// A node begins to leave only if those that already step are enough without it.
void Resizer::look_at_worker_set(const RunMetadata& run, Epoch& epoch, const Sessions& nodes) {
  const Duration now = services_.loop.now();
  if (std::exchange(membership_version_, membership_.version()) == membership_.version() && now < next_look_)
    return;
  next_look_ = now + worker_set_period;
  if (run.definition().balance_off() && membership_.members().size() > nodes.size())
    launcher_.expect_equal_boxes(nodes);
  const WorkerSet worker_set = launcher_.worker_set(run);
  newcomers_.clear();
  const std::vector<std::string> names = epoch.roster().names();
  const std::set<std::string> stepping(names.begin(), names.end());
  leavers_ = stepping;
  for (const Member* member : worker_set.nodes) {
    leavers_.erase(member->name());
    if (worker_set.lack.empty() && !nodes.contains(member->name()))
      newcomers_[member->name()] = member->session;
  }
  spares_ = launcher_.idle_spares();
  std::erase_if(spares_,
                [&](const std::string& name) { return newcomers_.contains(name) || nodes.contains(name); });
  Sessions in_need_of_model = newcomers_;
  for (const auto& [name, member] : membership_.members()) {
    if (member.is_spare() && !member.leaving) in_need_of_model[name] = member.session;
  }
  launcher_.supply_model(run, in_need_of_model);

  const auto is_out = [&](const std::string& name) {
    return !stepping.contains(name) || leavers_.contains(name);
  };
  are_enough_ = leavers_.empty() || worker_set_without(membership_, run.definition(), is_out).lack.empty();
}

void Resizer::review_departures(const RunMetadata& run, Epoch& epoch, const Sessions& nodes) {
  std::erase_if(leavers_, [&](const std::string& name) { return !epoch.roster().topology()->find(name); });
  std::set<std::string> newcomers;
  for (const auto& [name, session] : newcomers_) newcomers.insert(name);
  if (!departures_.review(run, epoch, leavers_, are_enough_, newcomers, spares_)) return;
  // A spare that has become an heir fills the place that another was to have.
  next_look_ = {};
  look_at_worker_set(run, epoch, nodes);
}

void Resizer::hand_over(const RunMetadata& run, Epoch& epoch, Sessions& nodes) {
  const std::optional<std::vector<std::string>> names = departures_.names_with_heirs(epoch);
  if (!names) return;
  for (const std::string& name : *names) {
    if (!nodes.try_emplace(name, membership_.find(name)->session).second) continue;
    newcomers_.erase(name);
    launcher_.note_work(*membership_.find(name));
  }
  change_to(*names, run, epoch);
  next_look_ = {};
}

bool Resizer::admit(const RunMetadata& run, Epoch& epoch, Sessions& nodes) {
  const std::vector<std::string> ready = ready_newcomers(run, nodes);
  // Nodes that arrive together join together. But a later arrival does not put off those that are expected.
  epoch.expect_newcomers(!ready.empty() && (epoch.roster().expects_newcomers() || membership_.settled()));
  if (!epoch.can_add_nodes()) return false;

  std::vector<std::string> names = epoch.roster().names();
  for (const std::string& name : ready) {
    names.push_back(name);
    nodes.insert(newcomers_.extract(name));
    launcher_.note_work(*membership_.find(name));
  }
  change_to(names, run, epoch);
  services_.log("from step {}, epoch {} is on {} nodes, with {}", epoch.roster().topology()->first_step(),
                epoch.number(), names.size(), fmt::join(ready, ", "));
  return true;
}

/// The last node takes each place that falls free, so that few links of the tree change.
void Resizer::retire(const RunMetadata& run, Epoch& epoch) {
  const std::vector<std::string> vacated = epoch.vacated_nodes();
  if (vacated.empty() || !epoch.has_rows_of(vacated)) return;
  std::vector<std::string> names = epoch.roster().names();
  for (const std::string& name : vacated) {
    std::swap(*std::ranges::find(names, name), names.back());
    names.pop_back();
  }
  change_to(names, run, epoch);
  services_.log("from step {}, epoch {} is on {} nodes, without {}", epoch.roster().topology()->first_step(),
                epoch.number(), names.size(), fmt::join(vacated, ", "));
}

/// The roll call brings inventories that list the last copies which those nodes were given.
bool Resizer::dismiss(Epoch& epoch, Sessions& nodes) {
  const std::vector<std::string> departed = epoch.take_departed();
  if (departed.empty()) return false;
  for (const std::string& name : departed) nodes.erase(name);
  membership_.call_roll();
  return true;
}

void Resizer::change_to(const std::vector<std::string>& names, const RunMetadata& run, Epoch& epoch) {
  epoch.note_speeds(membership_.speeds());
  epoch.change_nodes(team_of(names, membership_, run.definition(), membership_.speeds()));
}

}  // namespace halo

#include "cluster/coordinator/suspects/suspect_table.hpp"

#include "cluster/timing.hpp"

namespace halo {
namespace {

/// To send a model again costs the run nothing. To trust anything else too soon may cost it a rollback.
constexpr Duration first_term_of(Suspect::Kind kind) { return kind == Suspect::model ? 5s : 20s; }
/// Of sound work, beyond the length of the last term.
constexpr Duration time_to_forgive = 60s;

}  // namespace

uint32_t SuspectTable::count_failure(const Suspect& suspect, Duration now) {
  Row& row = rows_[suspect];
  row.since = now;
  row.is_inherited = false;
  return ++row.failures;
}

Duration SuspectTable::sentence(const Suspect& suspect, Duration now, Duration least_term) {
  Row& row = rows_[suspect];
  if (row.is_served) row.term = std::max({first_term_of(suspect.kind), 2 * row.term, least_term});
  row = {std::max(row.failures, 1U), row.term, now, /*is_served=*/false};
  return row.term;
}

std::optional<Duration> SuspectTable::accuse(const Suspect& suspect, Duration now, Duration least_term) {
  return count_failure(suspect, now) < 2 ? std::nullopt : std::optional(sentence(suspect, now, least_term));
}

void SuspectTable::restart_term(const Suspect& suspect, Duration time) {
  if (is_sentenced(suspect)) rows_[suspect].since = std::max(rows_[suspect].since, time);
}

void SuspectTable::note_use(const Suspect& suspect, Duration now) {
  if (!term_of(suspect, now)) release(suspect, now);
}

void SuspectTable::release(const Suspect& suspect, Duration now) {
  if (!is_sentenced(suspect)) return;
  rows_[suspect].is_served = true;
  rows_[suspect].since = now;
}

void SuspectTable::note_save(Duration now, const std::function<bool(const std::string&)>& has_stepped) {
  std::erase_if(rows_, [&](const auto& entry) {
    const auto& [suspect, row] = entry;
    const Duration in_use_since = row.is_served ? row.since : row.since + row.term;
    return now - in_use_since > row.term + time_to_forgive &&
           (suspect.kind != Suspect::node || has_stepped(suspect.name));
  });
}

void SuspectTable::forget_run() {
  std::erase_if(rows_, [](const auto& entry) { return entry.first.kind != Suspect::disk; });
}

void SuspectTable::inherit(const std::string& node, const std::string& predecessor) {
  auto row = rows_.extract({Suspect::node, predecessor});
  if (!row) return;
  row.mapped().is_inherited = true;
  rows_.try_emplace({Suspect::node, node}, row.mapped());
}

void SuspectTable::disinherit(const std::string& node) {
  const auto found = rows_.find({Suspect::node, node});
  if (found != rows_.end() && found->second.is_inherited) rows_.erase(found);
}

std::optional<Duration> SuspectTable::term_of(const Suspect& suspect, Duration now) const {
  if (!is_sentenced(suspect)) return std::nullopt;
  const Row& row = rows_.at(suspect);
  return now - row.since < row.term ? std::optional(row.term) : std::nullopt;
}

bool SuspectTable::is_sentenced(const Suspect& suspect) const {
  const auto found = rows_.find(suspect);
  return found != rows_.end() && !found->second.is_served;
}

std::vector<Suspect> SuspectTable::all(Suspect::Kind kind) const {
  std::vector<Suspect> suspects;
  for (auto row = rows_.lower_bound({kind}); row != rows_.end() && row->first.kind == kind; ++row)
    suspects.push_back(row->first);
  return suspects;
}

}  // namespace halo

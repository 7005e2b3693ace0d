#include "cluster/coordinator/epochs/quarantine.hpp"

#include "cluster/timing.hpp"

namespace halo {
namespace {

constexpr Duration first_term = 20s;
/// Of sound work, beyond the length of the last term.
constexpr Duration time_to_forgive = 60s;

}  // namespace

uint32_t Quarantine::count_failure(const std::string& node, Duration now) {
  Failures& failures = failures_[node];
  failures.since = now;
  return ++failures.count;
}

Quarantine::Sentence Quarantine::sentence(const std::string& node) {
  Failures& failures = failures_.at(node);
  if (std::exchange(failures.served, false)) failures.term = std::max(first_term, 2 * failures.term);
  return {node, failures.term};
}

std::optional<Quarantine::Sentence> Quarantine::note_loss(const std::string& node, Duration now) {
  return count_failure(node, now) < 2 ? std::nullopt : std::optional(sentence(node));
}

std::optional<Quarantine::Sentence> Quarantine::note_broken_link(const std::string& accuser,
                                                                 const std::string& accused,
                                                                 const std::string& coordinator,
                                                                 Duration now) {
  if (accuser == accused) return std::nullopt;
  const uint32_t of_accuser = count_failure(accuser, now);
  const uint32_t of_accused = count_failure(accused, now);
  if (std::max(of_accuser, of_accused) < 2) return std::nullopt;
  const bool accuser_goes = accused == coordinator || (accuser != coordinator && of_accuser > of_accused);
  return sentence(accuser_goes ? accuser : accused);
}

void Quarantine::convict(const std::string& node, Duration now) {
  count_failure(node, now);
  sentence(node);
}

void Quarantine::inherit(const std::string& node, const std::string& predecessor) {
  if (auto failures = failures_.extract(predecessor)) failures_.try_emplace(node, failures.mapped());
}

void Quarantine::note_work(const std::string& node, Duration joined, Duration now) {
  const auto found = failures_.find(node);
  if (found == failures_.end() || found->second.served || term_of(node, joined, now)) return;
  found->second.served = true;
  found->second.since = now;
}

void Quarantine::note_save(const std::string& node, Duration now) {
  const auto found = failures_.find(node);
  if (found != failures_.end() && now - found->second.since > found->second.term + time_to_forgive)
    failures_.erase(found);
}

std::optional<Duration> Quarantine::term_of(const std::string& node, Duration joined, Duration now) const {
  const auto found = failures_.find(node);
  if (found == failures_.end() || found->second.served) return std::nullopt;
  const Failures& failures = found->second;
  return now - std::max(joined, failures.since) < failures.term ? std::optional(failures.term) : std::nullopt;
}

}  // namespace halo

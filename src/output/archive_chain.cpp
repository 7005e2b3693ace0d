#include "output/archive_chain.hpp"

#include <fmt/format.h>

#include <set>

#include "cluster/identity.hpp"
#include "output/archive.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

std::set<fs::path> archives_beside(const std::vector<fs::path>& paths) {
  std::set<fs::path> folders, found;
  for (const fs::path& path : paths) folders.insert(path.parent_path());
  for (const fs::path& folder : folders) {
    std::error_code unreadable;
    for (const fs::directory_entry& entry : fs::directory_iterator(folder, unreadable)) {
      if (entry.path().filename().string().starts_with("step-")) found.insert(entry.path());
    }
  }
  return found;
}

/// Those of the earlier jobs, and then the run's own.
std::vector<Upgrade> upgrades_of_chain(const RunDefinition& run) {
  const JobOrigin& chain = run.job_origin();
  std::vector<Upgrade> all(chain.upgrades().begin(), chain.upgrades().end());
  const uint64_t first_own = run.first_step() > chain.step() ? run.first_step() + 1 : 0;
  for (const Upgrade& own : run.upgrades())
    all.emplace_back(own).set_first_step(std::max(own.first_step(), first_own));
  return all;
}

std::string plugin_of_step(const RunDefinition& run, uint64_t step) {
  for (const Upgrade& upgrade : upgrades_of_chain(run)) {
    if (step < upgrade.first_step()) return upgrade.earlier_model_hash();
  }
  return run.model_hash();
}

}  // namespace

std::string identity_of(const RunDefinition& run) {
  return fmt::format("{:016x}\n", fingerprint_of(RunIdentity::of_chain(run), RunIdentity::chain()));
}

fs::path latest_beside_job(const fs::path& cluster_file) {
  return fs::canonical(cluster_file).parent_path().parent_path() / "latest";
}

void note_upgrades_of_chain(const RunDefinition& earlier, RunDefinition& run) {
  auto& noted = *run.mutable_job_origin()->mutable_upgrades();
  noted.Clear();
  for (Upgrade& upgrade : upgrades_of_chain(earlier)) {
    if (upgrade.first_step() <= run.first_step()) noted.Add(std::move(upgrade));
  }
  const std::string last_plugin = plugin_of_step(earlier, run.first_step());
  if (last_plugin == run.model_hash()) return;
  Upgrade& upgrade = *noted.Add();
  upgrade.set_first_step(run.first_step() + 1);
  upgrade.set_earlier_model_hash(last_plugin);
}

uint64_t first_step_by_other_plugins(const RunDefinition& one, const RunDefinition& other) {
  std::set<uint64_t> changes{0};
  for (const RunDefinition* run : {&one, &other}) {
    for (const Upgrade& upgrade : upgrades_of_chain(*run)) changes.insert(upgrade.first_step());
  }
  const auto first = std::ranges::find_if(
      changes, [&](uint64_t step) { return plugin_of_step(one, step) != plugin_of_step(other, step); });
  return first == changes.end() ? UINT64_MAX : *first;
}

ArchiveChain::ArchiveChain(SavedRun& run, const fs::path& likeliest)
    : run_(run), paths_{likeliest, run.definition().job_origin().continued_archive()} {
  std::erase(paths_, fs::path());
}

bool ArchiveChain::any_of(const std::function<bool(SavedRun&)>& visit) {
  constexpr size_t most_left_open = 4;
  for (size_t index = 0;; ++index) {
    if (index == paths_.size() && !std::exchange(has_neighbours_, true)) add_neighbours();
    if (index == paths_.size()) return false;
    const auto [entry, is_new] = opened_.try_emplace(paths_[index]);
    std::unique_ptr<SavedRun>& archive = entry->second;
    if (is_new) archive = open_archive_if_readable(paths_[index]);
    if (is_new && archive && !belongs(*archive)) archive.reset();
    if (archive && visit(*archive)) return true;
    if (archive && index >= most_left_open) opened_.erase(entry);
  }
}

void ArchiveChain::add_neighbours() {
  std::set<fs::path> found = archives_beside(paths_);
  for (const fs::path& path : paths_) found.erase(path);
  paths_.insert(paths_.end(), found.rbegin(), found.rend());
}

bool ArchiveChain::belongs(SavedRun& archive) const {
  const RunDefinition &own = run_.definition(), &other = archive.definition();
  if (!other.has_recording() || first_step_by_other_plugins(own, other) == 0) return false;
  RunIdentity::Parts parts = RunIdentity::chain();
  parts.insert(RunIdentity::Part::recording);
  const bool has_same_plugin = other.model_hash() == own.model_hash();
  if (!has_same_plugin) parts.erase(RunIdentity::Part::code);  // The job that changed it has settled that.
  RunIdentity theirs =
      has_same_plugin ? RunIdentity::of_chain(other) : RunIdentity::of_chain(other, archive.stored_model());
  const RunIdentity ours =
      has_same_plugin ? RunIdentity::of_chain(own) : RunIdentity::of_chain(own, run_.stored_model());
  if (compare(theirs, ours, parts).is_same()) return true;
  if (other.has_job_origin()) return false;
  // A chain that goes on from a run of no job takes that run's first state for its origin.
  theirs.import_hash = other.import_hash();
  theirs.first_step = other.first_step();
  return compare(theirs, ours, parts).is_same();
}

}  // namespace halo

#include "output/archive_chain.hpp"

#include <fmt/format.h>

#include <set>

#include "cluster/identity.hpp"
#include "model/description.hpp"
#include "model/rebuild.hpp"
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

bool goes_on_from(const RunDefinition& run, const SavedRun& archive) {
  const SavedStep& last = archive.metadata().last_saved();
  return last.step() == run.first_step() && last.digest() == run.import_hash();
}

}  // namespace

std::string identity_of(const RunDefinition& run) {
  return fmt::format("{:016x}\n", fingerprint_of(RunIdentity::of_chain(run), RunIdentity::chain()));
}

fs::path latest_beside_job(const fs::path& cluster_file) {
  return fs::canonical(cluster_file).parent_path().parent_path() / "latest";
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

/// It is, if the jobs can be traced back to the chain's first, and none has made `archive`.
bool ArchiveChain::is_known_not_to_descend_from(const SavedRun& archive) const {
  const std::set<fs::path> paths = archives_beside(paths_);
  for (RunDefinition job = run_.definition(); job.first_step() != job.job_origin().step();) {
    std::optional<RunDefinition> earlier;
    for (const fs::path& path : paths) {
      if (!path.filename().string().starts_with(fmt::format("step-{}", job.first_step()))) continue;
      const std::unique_ptr<SavedRun> link = open_archive_if_readable(path);
      if (!link || !goes_on_from(job, *link) || link->definition().first_step() >= job.first_step()) continue;
      if (link->metadata().id() == archive.metadata().id()) return false;
      earlier = link->definition();
    }
    if (!earlier) return false;
    job = *earlier;
  }
  return true;
}

bool ArchiveChain::belongs(SavedRun& archive) const {
  const RunDefinition &own = run_.definition(), &other = archive.definition();
  if (!other.has_recording()) return false;
  RunIdentity::Parts parts = RunIdentity::chain();
  parts.insert(RunIdentity::Part::recording);
  if (other.model_hash() == own.model_hash())
    return compare(RunIdentity::of_chain(other), RunIdentity::of_chain(own), parts).is_same();
  // A chain's plug-in changes only when it has to be built again for a later release.
  if (is_for_this_release(description_of_run(archive.stored_model()))) return false;
  if (goes_on_from(own, archive)) {
    parts.erase(RunIdentity::Part::code);  // The job that went on from it has settled that.
  } else if (is_known_not_to_descend_from(archive)) {
    return false;  // That release may have computed other rows from the same sources.
  }
  return compare(RunIdentity::of_chain(other, archive.stored_model()),
                 RunIdentity::of_chain(own, run_.stored_model()), parts)
      .is_same();
}

}  // namespace halo

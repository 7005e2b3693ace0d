#include "output/archive_chain.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

#include "model/description.hpp"
#include "model/rebuild.hpp"
#include "model/sources.hpp"
#include "output/archive.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

}  // namespace

std::string identity_of(const RunDefinition& run) {
  return fmt::format("model {}, seed {}, parameters {}, first state '{}' at step {}\n", run.model_hash(),
                     run.seed(), settings_of(run), run.job_origin().hash(), run.job_origin().step());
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
  std::set<fs::path> found;
  for (const fs::path& path : paths_) {
    std::error_code unreadable;
    for (const fs::directory_entry& entry : fs::directory_iterator(path.parent_path(), unreadable)) {
      if (entry.path().filename().string().starts_with("step-")) found.insert(entry.path());
    }
  }
  for (const fs::path& path : paths_) found.erase(path);
  paths_.insert(paths_.end(), found.rbegin(), found.rend());
}

bool ArchiveChain::belongs(SavedRun& archive) const {
  const RunDefinition& own = run_.definition();
  RunDefinition other = archive.definition();
  if (!other.has_recording() || other.recording().SerializeAsString() != own.recording().SerializeAsString())
    return false;
  if (other.model_hash() != own.model_hash()) {
    // A chain's plug-in changes only when it has to be built again for a later release.
    const stored::Description model = description_of_run(archive.stored_model());
    const SavedStep& last = archive.metadata().last_saved();
    const bool is_continued = last.step() == own.first_step() && last.digest() == own.import_hash();
    if (is_for_this_release(model) ||
        !(is_continued ||
          differences_between(model.source(), description_of_run(run_.stored_model()).source()).empty()))
      return false;
    other.set_model_hash(own.model_hash());
  }
  return identity_of(other) == identity_of(own);
}

}  // namespace halo

#include "output/archive_chain.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

#include "output/archive.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

}  // namespace

std::string identity_of(const RunDefinition& run) {
  return fmt::format("model {}, seed {}, parameters {}, first state '{}' at step {}\n", run.model_hash(),
                     run.seed(), settings_of(run), run.job_origin().hash(), run.job_origin().step());
}

ArchiveChain::ArchiveChain(const RunMetadata& run, const fs::path& likeliest)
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
    if (is_new && archive && !belongs(archive->metadata())) archive.reset();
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

/// The archive that the run continues has another identity if the model had to be built again.
bool ArchiveChain::belongs(const RunMetadata& archive) const {
  const RunDefinition &own = run_.definition(), &other = archive.definition();
  const bool is_continued = archive.last_saved().step() == own.first_step() &&
                            archive.last_saved().digest() == own.import_hash() &&
                            other.seed() == own.seed() && settings_of(other) == settings_of(own);
  return (is_continued || identity_of(other) == identity_of(own)) && other.has_recording() &&
         other.recording().SerializeAsString() == own.recording().SerializeAsString();
}

}  // namespace halo

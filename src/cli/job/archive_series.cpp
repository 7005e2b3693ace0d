#include "cli/job/archive_series.hpp"

#include <fmt/format.h>

#include <charconv>

#include "base/error.hpp"
#include "base/presence.hpp"
#include "platform/real/files.hpp"

namespace halo::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view step_prefix = "step-";
constexpr const char* latest_name = "latest";
constexpr const char* periodic_mark = "periodic";

std::optional<uint64_t> step_in_name(const fs::path& archive) {
  const std::string name = archive.filename();
  uint64_t step = 0;
  if (!name.starts_with(step_prefix) ||
      std::from_chars(name.data() + step_prefix.size(), name.data() + name.size(), step).ec != std::errc{})
    return std::nullopt;
  return step;
}

std::optional<uint64_t> step_of_latest(const fs::path& folder) {
  std::error_code no_link;
  return step_in_name(fs::read_symlink(folder / latest_name, no_link));
}

bool is_taken(const fs::path& name) { return fs::exists(fs::symlink_status(name)); }

/// It names its archive, so it says nothing of a copy that a user has made, or of one that was renamed.
std::string periodic_text(const fs::path& archive) {
  return fmt::format("A later archive of the same job replaces {}, unless this file is removed.\n",
                     archive.filename().string());
}

bool is_periodic(const fs::path& archive) {
  const std::optional<Bytes> mark = read_if_there(archive / periodic_mark);
  return mark && text_of(*mark) == periodic_text(archive);
}

/// A kill leaves the whole archive or nothing of it under its name.
void delete_archive(const fs::path& archive, const fs::path& drafts) {
  make_folders(drafts);
  const fs::path draft = drafts / ("old-" + archive.filename().string());
  fs::rename(archive, draft);
  fs::remove_all(draft);
}

void keep_for_good(const fs::path& archive) {
  if (fs::remove(archive / periodic_mark)) sync_path(archive);
}

}  // namespace

std::optional<fs::path> latest_archive_in(const fs::path& folder) {
  const fs::path link = folder / latest_name;
  if (!is_there(link)) return std::nullopt;
  if (!fs::is_symlink(link))
    throw BadInput(fmt::format("{} must be a link: name the archive step-N, and link to it", link.string()));
  return fs::canonical(link);
}

void settle_periodic_archives(const fs::path& folder, const fs::path& drafts) {
  const std::optional<fs::path> latest = latest_archive_in(folder);
  const uint64_t latest_step = latest ? step_in_name(*latest).value_or(0) : 0;
  for (const fs::path& archive : paths_in(folder)) {
    const std::optional<uint64_t> step = step_in_name(archive);
    if (!step || !fs::is_directory(fs::symlink_status(archive)) || !is_periodic(archive)) continue;
    *step < latest_step ? delete_archive(archive, drafts) : keep_for_good(archive);
  }
}

fs::path unused_name(const fs::path& wanted) {
  fs::path path = wanted;
  for (int number = 2; is_taken(path); ++number) path = fmt::format("{}.{}", wanted.string(), number);
  return path;
}

ArchiveSeries::ArchiveSeries(Place place, std::optional<uint64_t> start)
    : folder_(std::move(place.folder)),
      drafts_(std::move(place.drafts)),
      job_(std::move(place.job)),
      owner_(place.owner),
      latest_(start) {}

void ArchiveSeries::require_ownership() const {
  if (owner_ != nullptr) owner_->expect_in_place();
}

void ArchiveSeries::expect(const std::vector<uint64_t>& kept_steps) {
  const std::scoped_lock lock(mutex_);
  kept_.insert(kept_steps.begin(), kept_steps.end());
}

std::vector<uint64_t> ArchiveSeries::due_steps() const {
  const std::scoped_lock lock(mutex_);
  std::vector<uint64_t> steps;
  std::ranges::copy_if(kept_, std::back_inserter(steps), [&](uint64_t step) { return lacks_unlocked(step); });
  return steps;
}

bool ArchiveSeries::lacks(uint64_t step) const {
  const std::scoped_lock lock(mutex_);
  return lacks_unlocked(step);
}

bool ArchiveSeries::lacks_unlocked(uint64_t step) const {
  return step > latest_ && !archives_.contains(step) && !being_written_.contains(step);
}

std::optional<fs::path> ArchiveSeries::add(uint64_t step, const std::function<void(const fs::path&)>& write) {
  std::unique_lock lock(mutex_);
  if (!lacks_unlocked(step)) return std::nullopt;
  delete_superseded();  // Only now, so that whoever was reading it as `latest` has had time.
  being_written_.insert(step);
  const bool is_kept = kept_.contains(step);
  lock.unlock();

  const std::string name = fmt::format("{}{}", step_prefix, step);
  const fs::path draft = drafts_ / name;
  fs::path archive = folder_ / name;
  try {
    write(draft);
    if (is_taken(archive)) archive = unused_name(archive += "-" + job_);
    if (!is_kept) replace_file(draft / periodic_mark, view_of(periodic_text(archive)));
    require_ownership();
    make_folders(folder_);
    fs::rename(draft, archive);
  } catch (const std::exception&) {
    std::error_code ignored;
    fs::remove_all(draft, ignored);
    lock.lock();
    being_written_.erase(step);
    throw;
  }
  lock.lock();
  being_written_.erase(step);
  return archives_[step] = archive;
}

void ArchiveSeries::advance() {
  const std::scoped_lock lock(mutex_);
  const auto gap =
      std::ranges::find_if(kept_, [&](uint64_t step) { return step > latest_ && !archives_.contains(step); });
  const auto beyond = gap == kept_.end() ? archives_.end() : archives_.upper_bound(*gap);
  if (beyond == archives_.begin() || std::prev(beyond)->first <= latest_) return;
  const auto& [step, archive] = *std::prev(beyond);
  require_ownership();
  sync_path(folder_);
  if (step >= step_of_latest(folder_)) {
    const fs::path link = drafts_ / latest_name;
    fs::remove(link);
    fs::create_directory_symlink(archive.filename(), link);
    fs::rename(link, folder_ / latest_name);
    sync_path(folder_);
  }
  latest_ = step;
}

bool ArchiveSeries::conclude_at(uint64_t step) {
  const std::scoped_lock lock(mutex_);
  if (latest_ < step) return false;
  if (archives_.contains(step)) keep_for_good(archives_[step]);
  delete_superseded();
  return true;
}

std::optional<fs::path> ArchiveSeries::latest_unlocked() const {
  if (!latest_) return std::nullopt;
  return archives_.contains(*latest_) ? archives_.at(*latest_) : latest_archive_in(folder_);
}

std::optional<fs::path> ArchiveSeries::latest() const {
  const std::scoped_lock lock(mutex_);
  return latest_unlocked();
}

std::optional<fs::path> ArchiveSeries::keep_latest() {
  const std::scoped_lock lock(mutex_);
  std::optional<fs::path> archive = latest_unlocked();
  if (archive) keep_for_good(*archive);
  return archive;
}

std::optional<uint64_t> ArchiveSeries::latest_step() const {
  const std::scoped_lock lock(mutex_);
  return latest_;
}

void ArchiveSeries::delete_superseded() {
  std::vector<uint64_t> superseded;
  for (const auto& [step, archive] : archives_) {
    if (step != latest_ && step != archives_.rbegin()->first && !kept_.contains(step))
      superseded.push_back(step);
  }
  for (const uint64_t step : superseded) {
    const fs::path archive = archives_.extract(step).mapped();
    require_ownership();
    if (is_periodic(archive)) delete_archive(archive, drafts_);
  }
}

}  // namespace halo::cli

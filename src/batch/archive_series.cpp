#include "batch/archive_series.hpp"

#include <fmt/format.h>

#include <charconv>

#include "base/error.hpp"
#include "base/presence.hpp"
#include "host/machine.hpp"
#include "output/archive_chain.hpp"
#include "output/recorded/archived.hpp"
#include "platform/real/files.hpp"
#include "report/event_printer.hpp"

namespace halo::batch {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view step_prefix = "step-";
constexpr const char* latest_name = "latest";
constexpr const char* periodic_mark = "periodic";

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

/// Rows are also listed as lost if their archive only could not be read for a while.
bool lacks_rows_of(const fs::path& archive, const fs::path& later) {
  const auto lost_in = [](const fs::path& path) {
    const std::unique_ptr<SavedRun> opened = open_archive_if_readable(path);
    return opened ? steps_with_lost_rows(opened->metadata()) : "";
  };
  const std::string lost = lost_in(archive);
  return !lost.empty() && lost != lost_in(later);
}

/// The rule for deleting an archive: `heir`, which the caller has found sound, is a later one of the same
/// run, and lists no rows as lost that `older` has.
bool is_superseded(const fs::path& older, const fs::path& heir) {
  if (!is_periodic(older) || !has_only_own_files(older)) return false;
  const std::unique_ptr<SavedRun> before = open_archive_if_readable(older),
                                  after = open_archive_if_readable(heir);
  if (!before || !after) return false;
  const RunMetadata &old_run = before->metadata(), &new_run = after->metadata();
  const std::string lost = steps_with_lost_rows(new_run);
  return old_run.id() == new_run.id() &&
         identity_of(old_run.definition()) == identity_of(new_run.definition()) &&
         old_run.last_saved().step() < new_run.last_saved().step() &&
         (lost.empty() || lost == steps_with_lost_rows(old_run));
}

}  // namespace

std::string archive_name(uint64_t step) { return fmt::format("{}{}", step_prefix, step); }

std::optional<uint64_t> step_in_name(const fs::path& archive) {
  const std::string name = archive.filename();
  uint64_t step = 0;
  if (!name.starts_with(step_prefix) ||
      std::from_chars(name.data() + step_prefix.size(), name.data() + name.size(), step).ec != std::errc{})
    return std::nullopt;
  return step;
}

std::optional<fs::path> latest_archive_in(const fs::path& folder) {
  const fs::path link = folder / latest_name;
  if (!is_there(link)) return std::nullopt;
  if (!fs::is_symlink(link))
    throw BadInput(fmt::format("{} must be a link: name the archive step-N, and link to it", link.string()));
  return fs::canonical(link);
}

bool has_only_own_files(const fs::path& archive) {
  return std::ranges::all_of(
      fs::recursive_directory_iterator(archive), [&](const fs::directory_entry& entry) {
        const fs::path name = entry.path().lexically_relative(archive);
        return fs::is_directory(entry.symlink_status()) || name == periodic_mark || is_file_of_archive(name);
      });
}

bool has_sound_archive(const fs::path& folder, const RunDefinition& run, uint64_t step,
                       const ArchiveChecker& checker) {
  return std::ranges::any_of(paths_in(folder), [&](const fs::path& path) {
    const auto archive = step_in_name(path) == step ? open_archive_if_readable(path) : nullptr;
    return archive && archive->metadata().last_saved().step() == step &&
           identity_of(archive->definition()) == identity_of(run) &&
           step < first_step_by_other_plugins(archive->definition(), run) && checker.is_sound(path);
  });
}

void settle_periodic_archives(const fs::path& folder, const fs::path& drafts) {
  const std::optional<fs::path> latest = latest_archive_in(folder);
  SoundFiles sound_files;
  const ArchiveChecker checker{.known = &sound_files, .threads = usable_cores()};
  for (const fs::path& archive : paths_in(folder)) {
    const std::optional<uint64_t> step = step_in_name(archive);
    if (!step || !fs::is_directory(fs::symlink_status(archive)) || !is_periodic(archive)) continue;
    const bool may_go = latest && is_superseded(archive, *latest) && checker.is_sound(*latest);
    may_go ? delete_archive(archive, drafts) : keep_for_good(archive);
  }
}

fs::path unused_name(const fs::path& wanted) {
  fs::path path = wanted;
  for (int number = 2; is_taken(path); ++number) path = fmt::format("{}.{}", wanted.string(), number);
  return path;
}

ArchiveSeries::ArchiveSeries(fs::path folder, std::string job, const FolderLock* owner,
                             std::optional<uint64_t> start)
    : folder_(std::move(folder)), job_(std::move(job)), owner_(owner) {
  if (!start) return;
  if (const std::optional<fs::path> archive = latest_archive_in(folder_)) archives_[*start] = *archive;
}

void ArchiveSeries::require_ownership() const {
  if (owner_ != nullptr) owner_->expect_in_place();
}

std::optional<fs::path> ArchiveSeries::path_of(uint64_t step) const {
  const std::scoped_lock lock(mutex_);
  return archives_.contains(step) ? std::optional(archives_.at(step)) : std::nullopt;
}

fs::path ArchiveSeries::newest() const {
  const std::scoped_lock lock(mutex_);
  return archives_.empty() ? fs::path() : archives_.rbegin()->second;
}

void ArchiveSeries::forget(uint64_t step, const fs::path& archive) {
  const std::scoped_lock lock(mutex_);
  if (archives_.contains(step) && archives_[step] == archive) archives_.erase(step);
}

void ArchiveSeries::publish(uint64_t step, const fs::path& draft, bool is_periodic) {
  if (path_of(step)) return;
  fs::path archive = folder_ / archive_name(step);
  if (is_taken(archive)) archive = unused_name(archive += "-" + job_);
  if (is_periodic) replace_file(draft / periodic_mark, view_of(periodic_text(archive)));
  require_ownership();
  make_folders(folder_);
  fs::rename(draft, archive);
  std::unique_lock lock(mutex_);
  own_names_.insert(archive.filename());
  if (archives_.try_emplace(step, archive).second) return;
  lock.unlock();
  fs::rename(archive, draft);  // Another thread has archived the same step.
}

void ArchiveSeries::adopt(uint64_t step, const fs::path& archive) {
  const std::scoped_lock lock(mutex_);
  archives_[step] = archive;
}

std::optional<fs::path> ArchiveSeries::expendable(uint64_t step) const {
  std::optional<fs::path> archive = path_of(step);
  return archive && is_periodic(*archive) && has_only_own_files(*archive) ? archive : std::nullopt;
}

void ArchiveSeries::make_way(uint64_t step, const fs::path& drafts) {
  require_ownership();
  const std::optional<fs::path> archive = expendable(step);
  if (!archive) return;
  delete_archive(*archive, drafts);
  forget(step, *archive);
}

std::optional<fs::path> ArchiveSeries::check(uint64_t step, const ArchiveChecker& checker) {
  std::optional<fs::path> archive = path_of(step);
  if (!archive) return std::nullopt;
  if (checker.is_sound(*archive) && !lacks_rows_of(*archive, newest())) {
    sync_path(folder_);
    return archive;
  }
  print_warning(
      fmt::format("{} is damaged or missing, and no longer counts as an archive.", archive->string()));
  forget(step, *archive);
  return std::nullopt;
}

bool ArchiveSeries::link(std::optional<uint64_t> step, const fs::path& draft,
                         const std::function<void()>& at_last_moment) {
  const std::optional<fs::path> archive = step ? path_of(*step) : std::nullopt;
  if (step && !archive) return false;
  std::error_code no_link;
  const fs::path link = folder_ / latest_name, present = fs::read_symlink(link, no_link);
  if (const std::scoped_lock lock(mutex_); step < step_in_name(present) && !own_names_.contains(present))
    return true;
  if (archive) {
    sync_path(folder_);
    make_folders(draft.parent_path());
    fs::remove(draft);
    fs::create_directory_symlink(archive->parent_path() == folder_ ? archive->filename() : *archive, draft);
  }
  require_ownership();
  at_last_moment();
  if (archive) {
    fs::rename(draft, link);
  } else if (!fs::remove(link)) {
    return true;
  }
  sync_path(folder_);
  return true;
}

bool ArchiveSeries::keep(uint64_t step) {
  const std::optional<fs::path> archive = path_of(step);
  if (archive) keep_for_good(*archive);
  return archive.has_value();
}

bool ArchiveSeries::remove(const std::vector<uint64_t>& older, uint64_t step, const ArchiveChecker& checker,
                           const fs::path& drafts) {
  const std::optional<fs::path> heir = check(step, checker);
  if (!heir) return false;
  for (const uint64_t old_step : older) {
    const std::optional<fs::path> archive = path_of(old_step);
    if (!archive) continue;
    require_ownership();
    checker.after_each_read();
    is_superseded(*archive, *heir) ? delete_archive(*archive, drafts) : keep_for_good(*archive);
    forget(old_step, *archive);
  }
  return true;
}

}  // namespace halo::batch

#include "cli/job/left_steps.hpp"

#include <fmt/format.h>

#include <thread>

#include "base/presence.hpp"
#include "cli/job/archive_series.hpp"
#include "cli/job/interruption.hpp"
#include "cli/local/machine.hpp"
#include "cli/local/offline_copies.hpp"
#include "cluster/metadata_file.hpp"
#include "model/files.hpp"
#include "model/installation.hpp"
#include "output/archive.hpp"
#include "output/archive_chain.hpp"
#include "output/recorded/archived.hpp"
#include "platform/real/files.hpp"

namespace halo::cli {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration time_to_hand_in = 15min;

/// Returns the data folders that this process can then read.
std::vector<fs::path> gather_files(const JobFolder& job, uint64_t first_step, Allocation& allocation) {
  const fs::path scratch = string_of(read_file(job.scratch_note()));
  const JobFolder::Addresses earlier = job.read_addresses();
  if (std::ranges::any_of(allocation.machines(),
                          [&](const std::string& one) { return earlier.contains(one); })) {
    make_folders(job.handed_in());
    allocation.write_hosts(job.drafts());
    const std::vector<std::string> task = {installation().program,
                                           "job-node",
                                           job.path,
                                           "--scratch",
                                           scratch,
                                           fmt::format("--hand-in={}", first_step)};
    Inquiry inquiry(allocation.on_each_machine(job.drafts(), task, /*is_brief=*/false), time_to_hand_in);
    while (!inquiry.reply() && interruption() == Interruption::none && !allocation.is_time_to_end({}))
      std::this_thread::sleep_for(20ms);
  }
  std::vector<fs::path> folders = paths_in(job.handed_in());
  for (const fs::path& shared : std::set{scratch, job.path})
    std::ranges::copy(paths_in(job.common_data_folder(shared) / "nodes"), std::back_inserter(folders));
  return folders;
}

/// What the disks list of the runs that `next` would repeat, the furthest first.
std::vector<RunMetadata> repeated_runs(const std::vector<fs::path>& folders, const RunDefinition& next) {
  std::map<std::pair<uint64_t, uint64_t>, RunMetadata, std::greater<>> by_progress;
  for (const MetadataFile& file : metadata_files_in(folders)) {
    if (file.head().run() == forgotten_list) continue;
    const RunMetadata run = run_in(file);
    const RunDefinition& earlier = run.definition();
    if (identity_of(earlier) == identity_of(next) && earlier.first_step() <= next.first_step() &&
        canonical_bytes(earlier.recording()) == canonical_bytes(next.recording()) &&
        last_saved_step(run) > next.first_step())
      by_progress.emplace(std::pair(progress_of(run), run.id()), run);
  }
  std::vector<RunMetadata> runs;
  runs.reserve(by_progress.size());
  for (auto& [key, run] : by_progress) runs.push_back(std::move(run));
  return runs;
}

class LeftSteps {
 public:
  LeftSteps(const JobFolder& job, const FolderLock& owner, const RunDefinition& next, EventPrinter& printer)
      : job_(job),
        results_(job.path.parent_path()),
        next_(next),
        printer_(printer),
        series_(results_, job.path.filename(), &owner) {}

  /// Oldest first, so a step that cannot be read leaves `latest` before it.
  void archive_all(SavedRun run) {
    const uint64_t last = run.metadata().last_saved().step();
    uint64_t linked = next_.first_step();
    for (const SaveId& save : saves_of(run.metadata())) {
      if (save.step <= next_.first_step() || (save.step != last && !keeps(run.definition(), save.step)))
        continue;
      archive(run, run.state(save.step));
      if (save.step > next_stop_after(linked)) continue;
      series_.link(linked = save.step, job_.drafts() / "latest", [] {});
    }
  }

 private:
  /// The first later step of which this job must leave an archive.
  uint64_t next_stop_after(uint64_t step) const {
    uint64_t stop = next_.steps();
    if (next_.keep_every() != 0) stop = std::min(stop, (step / next_.keep_every() + 1) * next_.keep_every());
    for (const uint64_t kept : next_.keep_steps()) stop = kept > step ? std::min(stop, kept) : stop;
    return stop;
  }

  void archive(SavedRun& run, const Manifest& state) {
    const uint64_t step = state.id.step;
    const fs::path present = results_ / archive_name(step),
                   draft = unused_name(job_.drafts() / archive_name(step));
    if (const auto made = open_archive_if_readable(present);
        made && made->metadata().id() == run.metadata().id() && made->state_id() == state.id &&
        checker_.is_sound(present))
      return series_.adopt(step, present);
    require_all_rows(write_archive(
        run, state, draft, {series_.newest().empty() ? results_ / "latest" : series_.newest(), checker_}));
    if (!checker_.is_sound(draft)) throw std::runtime_error(draft.string() + " cannot be read back");
    series_.publish(step, draft, /*is_periodic=*/false);
    printer_.note(fmt::format("Fetched step {}, which {} had left with its nodes.", step,
                              job_.path.filename().string()));
  }

  const JobFolder& job_;
  const fs::path results_;
  const RunDefinition& next_;
  EventPrinter& printer_;
  ArchiveSeries series_;
  SoundFiles sound_files_;
  const ArchiveChecker checker_{.known = &sound_files_, .threads = usable_cores(), .after_each_read = [] {
                                  if (interruption() != Interruption::none)
                                    throw std::runtime_error("the job is ending");
                                }};
};

}  // namespace

bool fetch_left_steps(const fs::path& results, const FolderLock& owner, const RunDefinition& next,
                      Allocation& allocation, EventPrinter& printer) {
  if (next.first_step() == next.steps()) return false;
  const std::optional<fs::path> before = latest_archive_in(results);
  for (const fs::path& path : paths_in(results)) {
    const JobFolder job{path};
    std::error_code no_job;
    if (!fs::exists(job.rescue_note(), no_job) || !fs::exists(job.scratch_note(), no_job) ||
        FolderLock::is_held(path) ||
        string_of(read_if_there(job.run_note()).value_or(Bytes())) != identity_of(next))
      continue;
    const auto attempt = [&](const std::function<void()>& work) {
      try {
        work();
        return true;
      } catch (const std::runtime_error& error) {
        printer.warning(fmt::format("not all that {} has left can be fetched: {}", path.filename().string(),
                                    error.what()));
        return false;
      }
    };
    attempt([&] {
      const std::vector<fs::path> folders = gather_files(job, next.first_step() + 1, allocation);
      const std::vector<RunMetadata> runs = repeated_runs(folders, next);
      for (const RunMetadata& run : runs) {
        if (attempt([&] {
              LeftSteps(job, owner, next, printer).archive_all(SavedRun::in_folders(folders, run));
            }))
          break;
      }
      if (runs.empty() && !folders.empty()) fs::remove(job.scratch_note());  // The chain has passed that job.
    });
    fs::remove_all(job.drafts(), no_job);
  }
  return latest_archive_in(results) != before;
}

void hand_in_files(const JobFolder& job, const fs::path& data, const std::string& machine,
                   uint64_t first_step) {
  std::vector<fs::path> files = paths_in(data / metadata_files_folder);
  const auto has_later_step = [&](const job::Holding& held) { return held.step >= first_step; };
  if (std::ranges::any_of(holdings_in({data}), has_later_step)) {
    for (const std::string& name : copies_in(data)) {
      const SaveId id = id_in_name(name).value_or(SaveId());
      if (id.step >= first_step || id.is_recording || is_blob(name)) files.push_back(data / name);
    }
  }
  for (const fs::path& file : files) {
    const fs::path copy = job.handed_in() / machine / file.lexically_relative(data);
    std::error_code left_to_another_copy;
    fs::create_directories(copy.parent_path(), left_to_another_copy);
    fs::copy_file(file, copy, left_to_another_copy);
  }
}

}  // namespace halo::cli

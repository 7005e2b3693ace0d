#include "batch/job_folder.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <deque>
#include <fstream>
#include <sstream>

#include "access/offline_copies.hpp"
#include "base/presence.hpp"
#include "cluster/metadata_file.hpp"
#include "keeper/cluster_file.hpp"
#include "migrate/released_jobs.hpp"
#include "model/files.hpp"
#include "platform/real/file_lock.hpp"
#include "platform/real/file_systems.hpp"
#include "platform/real/files.hpp"

namespace halo::batch {
namespace {

bool have_equal_bytes(const std::filesystem::path& one, const std::filesystem::path& other) {
  constexpr uint64_t stretch_bytes = uint64_t{4} << 20;
  const uint64_t bytes = std::filesystem::file_size(one);
  if (bytes != std::filesystem::file_size(other)) return false;
  for (uint64_t start = 0; start < bytes; start += stretch_bytes) {
    const uint64_t count = std::min(stretch_bytes, bytes - start);
    if (text_of(read_at(one, start, count)) != text_of(read_at(other, start, count))) return false;
  }
  return true;
}

}  // namespace

void JobFolder::write_addresses(const Addresses& addresses) const {
  std::string text;
  for (const auto& [machine, address] : addresses) text += fmt::format("{} {}\n", machine, address);
  replace_file(addresses_file(), view_of(text));
}

JobFolder::Addresses JobFolder::read_addresses() const {
  std::istringstream text{std::string(text_of(read_file(addresses_file())))};
  Addresses addresses;
  for (std::string machine, address; text >> machine >> address;) addresses[machine] = address;
  return addresses;
}

std::vector<JobFolder> JobFolder::spare_folders() const {
  std::istringstream text(string_of(read_if_there(spares_note()).value_or(Bytes())));
  std::vector<JobFolder> folders;
  for (std::string place; std::getline(text, place, '\0');)
    folders.push_back({common_data_folder(place) += "-archives"});
  return folders;
}

bool JobFolder::awaits_tasks() const {
  return is_there(running_mark()) && std::ranges::any_of(read_addresses(), [&](const auto& entry) {
           return FileLock::is_held(task_lock(entry.first));
         });
}

bool JobFolder::merge_handed_in_copies(const std::function<bool()>& may_go_on) const {
  std::map<std::string, std::filesystem::path> firsts;
  bool has_made_room = false;
  for (const std::filesystem::path& machine : paths_in(handed_in())) {
    for (const std::string& name : copies_in(machine)) {
      const std::filesystem::path copy = machine / name, draft = machine / "draft-link";
      const std::filesystem::path& first = firsts.try_emplace(name, copy).first->second;
      if (!may_go_on()) return false;
      if (std::filesystem::equivalent(first, copy) || !have_equal_bytes(first, copy)) continue;
      std::filesystem::remove(draft);
      std::filesystem::create_hard_link(first, draft);
      std::filesystem::rename(draft, copy);
      has_made_room = true;
    }
  }
  return has_made_room;
}

std::filesystem::path JobFolder::data_folder(const std::filesystem::path& scratch,
                                             const std::string& machine) const {
  const std::filesystem::path common = common_data_folder(scratch), own = common.string() + "-" + machine;
  // A node that has a folder of its own keeps it.
  return is_shared(scratch) && !is_there(own) ? common : own;
}

std::filesystem::path JobFolder::common_data_folder(const std::filesystem::path& scratch) const {
  return scratch / fmt::format("halo-{:.16}", read_cluster_file(cluster_file()).identity);
}

std::map<std::string, std::filesystem::path> JobFolder::lone_data_folders() const {
  const Addresses addresses = read_addresses();
  if (addresses.size() != 1) return {};
  const std::string& machine = addresses.begin()->first;
  const std::filesystem::path data = data_folder(path, machine);
  if (data == common_data_folder(path) || !is_there(data)) return {};
  return {{machine, data}};
}

std::filesystem::path JobFolder::usable_scratch(const std::filesystem::path& scratch) const {
  return file_system_of(scratch).medium == Medium::memory ? path : scratch;
}

bool JobFolder::is_shared(const std::filesystem::path& scratch) const {
  std::error_code missing;
  const Medium medium = file_system_of(scratch).medium;
  return medium == Medium::shared ||
         (medium == Medium::disk && std::filesystem::equivalent(scratch, path, missing) &&
          read_addresses().size() > 1);
}

std::vector<RunMetadata> runs_listed_in(const std::vector<std::filesystem::path>& folders) {
  std::vector<RunMetadata> runs;
  for (const MetadataFile& file : metadata_files_in(folders)) {
    if (file.head().run() != forgotten_list) runs.push_back(run_in(file));
  }
  return runs;
}

std::vector<RunMetadata> runs_by_progress(const std::vector<std::filesystem::path>& folders) {
  std::map<std::pair<uint64_t, uint64_t>, RunMetadata, std::greater<>> by_progress;
  for (const RunMetadata& run : runs_listed_in(folders))
    by_progress.emplace(std::pair(progress_of(run), run.id()), run);
  std::vector<RunMetadata> runs;
  for (auto& [key, run] : by_progress) {
    migrate::note_first_recorded_step(*run.mutable_definition());
    runs.push_back(std::move(run));
  }
  return runs;
}

std::vector<job::Holding> holdings_in(const std::vector<std::filesystem::path>& data_folders) {
  std::vector<job::Holding> holdings;
  for (const RunMetadata& run : runs_listed_in(data_folders)) {
    if (const std::optional<uint64_t> step = last_saved_step(run))
      holdings.push_back({run.id(), run.definition().has_job_origin(), *step});
  }
  return holdings;
}

void write_holdings(const std::filesystem::path& file, const std::vector<job::Holding>& holdings) {
  std::string text;
  for (const job::Holding& held : holdings)
    text += fmt::format("{} {:d} {}\n", held.run, held.is_of_chain, held.step);
  replace_file(file, view_of(text));
}

std::optional<std::vector<job::Holding>> read_holdings(const std::filesystem::path& file) {
  const std::optional<Bytes> bytes = read_if_there(file);
  if (!bytes) return std::nullopt;
  std::istringstream text{std::string(text_of(*bytes))};
  std::vector<job::Holding> holdings;
  for (job::Holding held; text >> held.run >> held.is_of_chain >> held.step;) holdings.push_back(held);
  return holdings;
}

void write_coverage(const std::filesystem::path& file, const job::Coverage& coverage) {
  std::vector<job::Holding> rows;
  for (const auto& [key, step] : coverage) rows.push_back({key, key == job::own_series, step});
  write_holdings(file, rows);
}

std::optional<job::Coverage> read_coverage(const std::filesystem::path& file) {
  const auto rows = read_holdings(file);
  if (!rows) return std::nullopt;
  job::Coverage coverage;
  for (const job::Holding& row : *rows) coverage[row.run] = row.step;
  return coverage;
}

uint64_t bytes_in(const std::filesystem::path& folder) {
  uint64_t bytes = 0;
  std::error_code changing;
  for (std::filesystem::recursive_directory_iterator file(folder, changing), end; file != end;
       file.increment(changing)) {
    const uint64_t size = file->file_size(changing);
    bytes += changing ? 0 : size;
  }
  return bytes;
}

std::string end_of_log(const std::filesystem::path& log, size_t lines) {
  std::ifstream text(log);
  std::deque<std::string> last;
  for (std::string line; std::getline(text, line);) {
    last.push_back(line + '\n');
    if (last.size() > lines) last.pop_front();
  }
  return fmt::to_string(fmt::join(last, ""));
}

}  // namespace halo::batch

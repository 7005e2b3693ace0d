#include "cli/local/run_folder.hpp"

#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <charconv>

#include "cli/local/folder_lock.hpp"
#include "cli/reporter.hpp"
#include "keeper/keepers.hpp"
#include "model/files.hpp"
#include "output/archive.hpp"
#include "platform/real/files.hpp"

namespace halo::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::array own_names = {"run.json", "nodes", "model.so", "cluster.toml", "keys", "logs"};

bool is_there(const fs::path& path) {
  std::error_code unreadable;
  return fs::exists(path, unreadable);
}

/// Links `file` into the first of `folders`, from `start` round, that has none of that name.
/// False if all have one, and none has the same bytes: this copy may then be the only sound one.
bool rehome(const fs::path& file, const fs::path& name, std::span<const fs::path> folders, size_t start) {
  for (size_t i = 0; i < folders.size(); ++i) {
    const fs::path& folder = folders[(start + i) % folders.size()];
    const fs::path target = folder / name;
    if (fs::exists(target)) continue;
    fs::create_directories(target.parent_path());
    fs::create_hard_link(file, target);
    for (fs::path made = target; made != folder.parent_path(); made = made.parent_path()) sync_path(made);
    return true;
  }
  return std::ranges::any_of(folders, [&](const fs::path& folder) {
    return std::ranges::equal(read_file(file), read_file(folder / name));
  });
}

}  // namespace

RunFolder RunFolder::existing(const fs::path& path) {
  RunFolder folder(path.empty() ? "." : path);
  if (is_archive(folder.path_)) {
    throw BadInput(fmt::format(
        "{0} is an archive; go on from it with `halo run --from {0} --steps N --dir NEW`", path.string()));
  }
  if (!is_there(folder.definition_file()) && !is_there(folder.path_ / "nodes")) {
    throw BadInput(fmt::format("{} holds no run; give the --dir of an earlier `halo run`", path.string()));
  }
  return folder;
}

RunFolder RunFolder::unused(const fs::path& path) {
  if (path.empty()) throw BadInput("--dir must name a folder");
  if (is_there(path / "run.json")) {
    throw BadInput(fmt::format(
        "{0} already holds a run. Go on with `halo resume {0}`, or choose another --dir", path.string()));
  }
  for (const char* name : own_names) {
    if (!is_there(path / name)) continue;
    throw BadInput(fmt::format("{} would be overwritten; choose another --dir", (path / name).string()));
  }
  return RunFolder(path);
}

fs::path RunFolder::log_file(size_t node) const { return path_ / "logs" / fmt::format("node{}.log", node); }

std::vector<fs::path> RunFolder::data_folders(size_t nodes) const {
  std::error_code none_yet;
  for (const fs::path& entry : fs::directory_iterator(path_ / "nodes", none_yet)) {
    const std::string name = entry.filename();
    uint16_t index = 0;
    std::from_chars(name.data(), name.data() + name.size(), index);
    nodes = std::max(nodes, size_t{index} + 1);
  }
  std::vector<fs::path> folders(nodes);
  for (size_t node = 0; node < nodes; ++node) folders[node] = data_folder(node);
  return folders;
}

bool RunFolder::in_use() const { return FolderLock::is_held(path_); }

std::optional<RunRecord> RunFolder::record() const {
  const std::optional<Anchor> anchor = newest_anchor(data_folders());
  if (!anchor) return std::nullopt;
  const Record agreed = decode_record(anchor->value);
  const RunRecord* run = find_run(agreed);
  return run == nullptr ? std::nullopt : std::optional(*run);
}

RunStatus RunFolder::status_at_rest() const {
  const std::optional<RunRecord> run = record();
  RunStatus status = run ? status_of(*run) : RunStatus();
  if (!run) *status.mutable_definition() = read_definition().definition;
  if (status.phase() == RUN_ACTIVE) status.set_phase(RUN_STOPPED);
  return status;
}

void RunFolder::write_definition(const Submission& submission) const {
  write_file(plugin(), submission.plugin);
  write_file(definition_file(), view_of(json_of(submission.definition, /*indented=*/true)));
}

Submission RunFolder::read_definition() const {
  Submission submission{.plugin = read_file(plugin())};
  const std::string text(text_of(read_file(definition_file())));
  if (const auto status = google::protobuf::util::JsonStringToMessage(text, &submission.definition);
      !status.ok()) {
    throw BadInput(fmt::format("{} is damaged: {}", definition_file().string(), status.ToString()));
  }
  return submission;
}

void RunFolder::shrink_to(size_t nodes) const {
  const std::vector<fs::path> folders = data_folders(nodes);
  for (size_t node = nodes; node < folders.size(); ++node) {
    bool all_moved = true;
    std::error_code has_none;
    for (const fs::path& file : fs::recursive_directory_iterator(folders[node] / vault_folder, has_none)) {
      if (!fs::is_regular_file(file)) continue;
      all_moved &=
          rehome(file, file.lexically_relative(folders[node]), std::span(folders).first(nodes), node);
    }
    if (all_moved) fs::remove_all(folders[node]);
  }
}

void RunFolder::clear() const {
  std::error_code ignored;
  for (const char* name : own_names) fs::remove_all(path_ / name, ignored);
  fs::remove(path_, ignored);
}

}  // namespace halo::cli

#include "access/run_folder.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <google/protobuf/util/json_util.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <set>

#include "access/offline_copies.hpp"
#include "access/own_files.hpp"
#include "base/checksum.hpp"
#include "base/presence.hpp"
#include "base/utf8.hpp"
#include "cluster/client/model_replacer.hpp"
#include "cluster/metadata_merge.hpp"
#include "host/folder_lock.hpp"
#include "keeper/keepers.hpp"
#include "migrate/folders.hpp"
#include "migrate/released_run.hpp"
#include "model/description.hpp"
#include "model/files.hpp"
#include "output/archive.hpp"
#include "output/saved_run.hpp"
#include "output/stamp.hpp"
#include "platform/real/files.hpp"
#include "report/event_printer.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

constexpr std::array own_names = {"run.json", "nodes", "model.so", "cluster.toml", "keys", "logs"};

/// The definition has this name while the model is written. It tells that those files are not a user's.
constexpr const char* unfinished_definition = "run.json.unfinished";

/// Adds to RunDefinition::respelt, since a finished run is reused without its nodes. Each line has a run's id
/// and a name.
constexpr const char* respelt_list = "respelt-parameters";

/// Ends the names of a run's files while another run waits to be accepted in its place.
const std::string aside = ".set-aside-by-halo";

/// The number with which the text begins, or 0.
size_t number_at(const std::string& text) {
  uint16_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

void rename_durably(const fs::path& from, const fs::path& to) {
  fs::rename(from, to);
  sync_path(to.parent_path());
}

/// If `removed` is a node's folder, what a user has put in it moves to `kept`.
void remove_in_favour_of(const fs::path& kept, const fs::path& removed) {
  remove_but_for_users_files(removed);
  for (const fs::path& file : paths_in(removed)) {
    make_folders(kept);
    fs::path to = kept / file.filename();
    while (fs::exists(fs::symlink_status(to))) to += '~';
    rename_durably(file, to);
  }
  fs::remove(removed);
}

/// The steps that are kept. No command changes those.
std::string kept_text(const RunDefinition& run) {
  const std::set<uint64_t> kept(run.keep_steps().begin(), run.keep_steps().end());
  return fmt::format("{} {}", kept, run.keep_every());
}

std::string steps_text(const RunDefinition& run) {
  return fmt::format("{} {}", asked_steps_of(run), kept_text(run));
}

/// For copies of one definition, whose models are not at hand.
bool is_same_definition(const RunDefinition& one, const RunDefinition& other) {
  return compare(RunIdentity({}, one), RunIdentity({}, other)).is_same() &&
         kept_text(one) == kept_text(other);
}

}  // namespace

RunFolder RunFolder::existing(const fs::path& path) {
  RunFolder folder(path.empty() ? "." : path);
  refuse_later_format(folder.path_);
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
  if (holds_run(path))
    throw BadInput(fmt::format("{} already holds a run; choose another --dir", path.string()));
  if (is_archive(path)) throw BadInput(fmt::format("{} is an archive; choose another --dir", path.string()));
  const bool was_begun = is_there(path / unfinished_definition);
  for (const std::string_view name : own_names) {
    if (!is_there(path / name) || (was_begun && name == "model.so")) continue;
    throw BadInput(fmt::format("{} would be overwritten; choose another --dir", (path / name).string()));
  }
  return RunFolder(path);
}

bool RunFolder::holds_run(const fs::path& path) { return !path.empty() && is_there(path / "run.json"); }

fs::path RunFolder::log_file(size_t node) const { return path_ / "logs" / fmt::format("node{}.log", node); }

std::vector<fs::path> RunFolder::data_folders(size_t nodes) const {
  if (nodes == 0 && !is_there(definition_file()) && own_files(aside).empty()) {
    std::vector<fs::path> named = paths_in(path_ / "nodes");  // as in a cluster's --data on shared storage
    std::erase_if(named, [](const fs::path& metadata_file) { return !fs::is_directory(metadata_file); });
    return named;
  }
  for (const fs::path& metadata_file : paths_in(path_ / "nodes")) {
    const size_t index = number_at(metadata_file.filename());
    if (metadata_file == data_folder(index) && !holds_only_users_files(metadata_file))
      nodes = std::max(nodes, index + 1);
  }
  std::vector<fs::path> folders(nodes);
  for (size_t node = 0; node < nodes; ++node) folders[node] = data_folder(node);
  return folders;
}

bool RunFolder::in_use() const { return FolderLock::is_held(path_); }

bool RunFolder::needs_migration() const {
  const auto is_old = [](const fs::path& node) {
    return migrate::is_data_folder(node) && !has_present_stamp(node);
  };
  return !has_present_stamp(path_) || std::ranges::any_of(data_folders(), is_old);
}

std::optional<RunMetadata> RunFolder::metadata() const {
  std::optional<migrate::ConvertedMetadata> converted;
  if (needs_migration()) converted.emplace(data_folders());
  const std::vector<fs::path> folders = converted ? converted->folders() : data_folders();
  const std::vector<MetadataFile> metadata_files = metadata_files_in(folders);
  const std::optional<CommittedValue> committed_value =
      newest_committed_value(folders, !metadata_files.empty());
  Metadata agreed = decode_metadata(committed_value ? committed_value->value : "");
  std::mt19937_64 names_of_timelines(agreed.version());  // This metadata is never committed.
  merge_metadata_files(
      agreed, metadata_files, [](const SaveId&) { return StateOnNodes{.is_whole = true}; },
      names_of_timelines);
  const RunMetadata* run = find_run(agreed);
  if (run == nullptr) return std::nullopt;
  require_one_run(agreed);
  RunMetadata noted = *run;
  std::ifstream list(path_ / respelt_list);
  uint64_t id = 0;
  for (std::string name; list >> id >> std::ws && std::getline(list, name);) {
    if (id == noted.id()) note_respelt(to_utf8(name), *noted.mutable_definition());
  }
  return noted;
}

void RunFolder::note_spelling(const RunMetadata& run, const RunDefinition& wanted) const {
  for (const std::string& name : respelt_by(run.definition(), wanted)) {
    if (!(std::ofstream(path_ / respelt_list, std::ios::app)
          << fmt::format("{} {}\n", run.id(), name) << std::flush)) {
      throw std::runtime_error(fmt::format(
          "cannot note in {} that only one of the commands for its run has set '{}'. Set it in any "
          "branch into a model with another default.",
          path_.string(), name));
    }
    sync_path(path_ / respelt_list);
    sync_path(path_);
  }
}

// The metadata may have the same run twice, if it was begun again while the nodes' folders were away.
void RunFolder::require_one_run(const Metadata& metadata) const {
  const RunDefinition& latest = find_run(metadata)->definition();
  const auto is_another = [&](const RunMetadata& run) {
    const bool goes_further = last_saved_step(run) > asked_steps_of(latest) && &run != find_run(metadata);
    return goes_further || run.definition().model_hash() != latest.model_hash() ||
           !is_same_definition(run.definition(), latest);
  };
  RunDefinition written;
  const bool is_written = is_there(definition_file()) &&
                          google::protobuf::util::JsonStringToMessage(definition_text(), &written).ok();
  if (std::ranges::none_of(metadata.runs(), is_another) &&
      (!is_written || is_same_definition(written, latest)))
    return;
  throw BadInput(
      fmt::format("{} holds files of different runs, as after copying one run's folder over another's: copy "
                  "it to a new folder",
                  path_.string()));
}

// Only a run that was in the metadata can have had an epoch.
void RunFolder::refuse_if_saved_without_metadata() const {
  for (const fs::path& folder : data_folders()) {
    for (const std::string& name : copies_in(folder)) {
      if (id_in_name(name)->epoch == 0) continue;
      throw BadInput(fmt::format(
          "{} holds saved steps, but no metadata that lists them: put back the folders nodes/*/keeper or "
          "nodes/*/entries, or start anew with `halo run --overwrite`",
          path_.string()));
    }
  }
}

RunStatus RunFolder::status_at_rest() const {
  const std::optional<RunMetadata> run = metadata();
  RunStatus status = run ? status_of(*run) : RunStatus();
  if (!run) *status.mutable_definition() = read_definition().definition;
  if (status.phase() == RUN_ACTIVE) status.set_phase(RUN_STOPPED);
  return status;
}

void RunFolder::change(const FolderLock& lock, const std::function<void(const RunFolder&)>& change) const {
  const std::string pinned = lock.pinned();
  const auto plain_text = [&](const std::exception& error) {
    lock.expect_in_place();
    std::string text = error.what();
    if (const size_t at = text.find(pinned); at != std::string::npos) text.replace(at, pinned.size(), path_);
    return text;
  };
  try {
    change(RunFolder(pinned));
  } catch (const BadInput& error) {
    throw BadInput(plain_text(error));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(plain_text(error));
  }
}

void RunFolder::write_definition(const Submission& submission) const {
  RunDefinition definition = submission.definition;
  note_model(submission.plugin, definition);
  replace_file(path_ / unfinished_definition, view_of(json_of(definition, /*indented=*/true)));
  replace_file(plugin(), submission.plugin);
  rename_durably(path_ / unfinished_definition, definition_file());
  write_stamp(path_);
}

std::string RunFolder::definition_text() const {
  return migrate::convert_definition(string_of(read_file(definition_file())));
}

Submission RunFolder::read_definition() const {
  Submission submission{.plugin = read_file(plugin())};
  if (const auto status =
          google::protobuf::util::JsonStringToMessage(definition_text(), &submission.definition);
      !status.ok()) {
    throw BadInput(fmt::format("{} is damaged: {}", definition_file().string(), status.ToString()));
  }
  if (submission.definition.engine_version().empty()) {
    throw BadInput(fmt::format("halo has not written {}, so the folder holds no run; choose another folder",
                               definition_file().string()));
  }
  return submission;
}

std::string RunFolder::advice() const {
  if (in_use()) return fmt::format("It is going on: `halo watch {}` follows it.", path_.string());
  const RunStatus run = status_at_rest();
  if (run.phase() == RUN_FAILED) return fmt::format("It has failed: {}.", run.reason());
  if (run.phase() == RUN_DONE)
    return fmt::format("It is done: `halo resume {} --steps N` takes it further.", path_.string());
  return fmt::format("`halo resume {}` goes on with it.", path_.string());
}

Likeness RunFolder::likeness_to(const Submission& wanted) const {
  const Submission written = read_definition();
  RunIdentity held(written.plugin, written.definition);
  if (const auto run = metadata(); run && run->definition().model_hash() != held.plugin_hash) {
    held.plugin_hash =
        run->definition().model_hash();  // model.so is not the run's, and neither are its sources
    held.source.Clear();
  }
  return compare(held, RunIdentity(wanted.plugin, wanted.definition));
}

// The metadata has the last step, since `halo resume` may have changed that.
bool RunFolder::holds_same(const Submission& wanted) const {
  if (!likeness_to(wanted).is_same()) return false;
  const RunDefinition held = status_at_rest().definition();
  return steps_text(held) == steps_text(wanted.definition) && !held.has_passed_ending();
}

void RunFolder::refuse(const Submission& wanted) const {
  const Likeness likeness = likeness_to(wanted);
  std::string state = fmt::format(", with {}.", likeness.text());
  if (likeness.is_same())
    state = (holds_same(wanted) ? ". " : ", with another last step or other steps to keep. ") + advice();
  throw BadInput(
      fmt::format("{} already holds a run{} To start anew, choose another --dir, or give --overwrite.",
                  path_.string(), state));
}

fs::path RunFolder::named_after(const Submission& wanted, const fs::path& parent) {
  const RunDefinition& run = wanted.definition;
  const std::string identity =
      fmt::format("{} {}", fingerprint_of(RunIdentity(wanted.plugin, run)), steps_text(run));
  const std::string suffix = fmt::format("-{:08x}", checksum(view_of(identity)) >> 32);
  std::string name = run.model_name() + suffix;
  if (!is_there(parent / name)) {  // The model's file may have had another name.
    for (const fs::path& path : paths_in(parent)) {
      if (path.native().ends_with(suffix) && holds_run(path)) name = path.filename();
    }
  }
  for (size_t number = 1;; ++number) {
    fs::path path = parent / (number == 1 ? name : fmt::format("{}-{}", name, number));
    settle(path);
    if (!holds_run(path) || RunFolder(path).holds_same(wanted)) return path;
  }
}

void RunFolder::restore_model() const {
  const std::optional<RunMetadata> run = metadata();
  if (!run || !is_there(plugin())) return;
  const Shard blob = parse_shard(view_of(run->model()));
  Bytes content = read_file(plugin());
  if (content.size() > max_blob_bytes || blob_name({run->id()}, content) != blob.name) return;
  auto [metadata_file, file] = to_stored_plain(std::move(content), everywhere);
  const ShardIndex index{{metadata_file}};
  file.append(index.serialise());
  const auto has_it = [&, &file = file](const fs::path& folder) {
    return is_there(folder / blob.name) && std::ranges::equal(read_file(folder / blob.name), file);
  };
  const std::vector<fs::path> folders = data_folders();
  if (index.index_checksum() != blob.index_checksum || std::ranges::any_of(folders, has_it)) return;
  for (const fs::path& folder : folders) replace_file(folder / blob.name, file, only_owner);
}

void RunFolder::shrink_to(size_t nodes) const {
  const std::vector<fs::path> folders = data_folders(nodes);
  if (const std::optional<RunMetadata> run = folders.size() > nodes ? metadata() : std::nullopt) {
    for (const Shard& file : files_of(*run, all_saves_of(*run), folders)) mend(file, folders);
  }
  for (size_t node = nodes; node < folders.size(); ++node) {
    bool all_moved = true;
    for (const std::string& name : copies_in(folders[node]))
      all_moved &= rehome(folders[node] / name, name, std::span(folders).first(nodes), node);
    for (const MetadataFile& metadata_file : metadata_files_in(std::span(folders).subspan(node, 1))) {
      const auto is_as_new = [&](const MetadataFile& own) {
        return own.head().run() == metadata_file.head().run() && covers(own.head(), metadata_file.head());
      };
      if (std::ranges::none_of(metadata_files_in(std::span(folders).first(nodes)), is_as_new))
        replace_file(folders[0] / metadata_file_path(metadata_file.head().run()),
                     encode_metadata_file(metadata_file), only_owner);
    }
    if (all_moved) remove_but_for_users_files(folders[node]);
  }
}

void RunFolder::complete_copies(size_t nodes) const {
  const std::optional<RunMetadata> run = nodes > 1 ? metadata() : std::nullopt;
  if (!run) return;
  const size_t wanted = redundancy_of(run->definition(), nodes).copies;
  std::vector<fs::path> folders = data_folders(nodes);
  for (const Shard& shard : files_of(*run, saves_of(*run), folders)) {
    std::rotate(folders.begin(), folders.begin() + 1, folders.end());  // so that the copies spread
    try {
      std::vector<fs::path> held, lacking;
      for (const fs::path& folder : folders)
        (is_there(folder / shard.name) ? held : lacking).push_back(folder / shard.name);
      if (held.size() > 1 && held.size() < wanted) mend(shard, folders);  // or a damaged copy might spread
      for (size_t made = 0; !held.empty() && made < lacking.size() && held.size() + made < wanted; ++made)
        replace_file(lacking[made], read_file(held.front()), only_owner);
    } catch (const std::runtime_error&) {
      return;  // The nodes will try again, and say what is wrong.
    }
  }
}

void RunFolder::expect_local_run() const {
  if (!is_there(definition_file())) {
    throw BadInput(
        fmt::format("{0} has no run.json, so it may be a cluster's, and is left as it is: go on with `halo "
                    "resume --cluster "
                    "FILE`, or with `halo run --from {0} --steps N --dir NEW`",
                    path_.string()));
  }
  expect_local_cluster(cluster_file());
}

std::vector<fs::path> RunFolder::own_files(const std::string& suffix) const {
  std::vector<fs::path> files;
  const auto add_if = [&](const fs::path& found, const fs::path& own) {
    if (found == own.string() + suffix) files.push_back(own);
  };
  for (const fs::path& own :
       {definition_file(), plugin(), path_ / stamp_name, path_ / abandoned_mark, path_ / respelt_list}) {
    if (is_there(own.string() + suffix)) files.push_back(own);
  }
  for (const fs::path& found : paths_in(path_ / "nodes")) {
    if (!fs::is_regular_file(found)) add_if(found, data_folder(number_at(found.filename())));
  }
  for (const fs::path& found : paths_in(path_ / "logs")) {
    const std::string name = found.filename();
    if (name.starts_with("node")) add_if(found, log_file(number_at(name.substr(4))));
  }
  return files;
}

// run.json goes before the nodes' files, so that what an interruption leaves is not taken for a run.
void RunFolder::remove_files() const {
  const std::vector<fs::path> files = own_files();
  remove_local_cluster(cluster_file());
  for (const fs::path& file : files) remove_but_for_users_files(file);
  // These stay if the user has put files in them, or made them links.
  for (const char* name : {"nodes", "logs"}) rmdir((path_ / name).c_str());
}

void RunFolder::clear(const FolderLock& lock) const {
  change(lock, &RunFolder::remove_files);
  lock.remove_folder_if_empty();
}

// run.json is set aside last, put back first, and deleted last. So while it is aside, all files that have
// their plain names are the new run's.
void RunFolder::set_aside() const {
  std::vector<fs::path> files = own_files();
  remove_local_cluster(cluster_file());
  std::ranges::reverse(files);
  for (const fs::path& file : files) rename_durably(file, file.string() + aside);
}

void RunFolder::remove_what_is_aside() const {
  std::vector<fs::path> files = own_files(aside);
  std::ranges::reverse(files);
  for (const fs::path& file : files) {
    remove_in_favour_of(file, file.string() + aside);
    sync_path(file.parent_path());
  }
}

bool RunFolder::settle(const fs::path& path) {
  if (path.empty() || RunFolder(path).own_files(aside).empty()) return false;
  return RunFolder(path).settle(FolderLock(path));
}

bool RunFolder::settle(const FolderLock& lock) const {
  bool puts_back = false;
  change(lock, [&](const RunFolder& locked) {
    const std::vector<fs::path> files = locked.own_files(aside);
    if (files.empty()) return;
    const bool all_are_aside = files.front() == locked.definition_file();
    puts_back = !all_are_aside || !locked.metadata();
    if (!puts_back) return locked.remove_what_is_aside();
    if (all_are_aside) locked.remove_files();
    for (const fs::path& file : files) {
      if (all_are_aside) remove_in_favour_of(file.string() + aside, file);
      rename_durably(file.string() + aside, file);
    }
  });
  return puts_back;
}

}  // namespace halo

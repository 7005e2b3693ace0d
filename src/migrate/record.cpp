#include "migrate/record.hpp"

#include "base/checksum.hpp"
#include "base/presence.hpp"
#include "cluster/branch.hpp"
#include "cluster/entry.hpp"
#include "cluster/id_set.hpp"
#include "cluster/node_table.hpp"
#include "keeper/protocol/record.hpp"
#include "migrate/record_releases.pb.h"
#include "platform/real/files.hpp"
#include "space/layout.hpp"

namespace halo::migrate {
namespace {

/// The first byte of a record's value, and of an entry's run, in all three releases.
constexpr char released_format = 1;
/// 02fc94b and 1c83617 had no branches. A run of theirs counts the version of its record on this one.
constexpr uint64_t unbranched = 0;
/// On which a converted record counts the changes that its runs' entries lack. Real branches are odd.
constexpr uint64_t conversion_branch = 2;
constexpr uint64_t ids_per_submission = 1'000'000;

bool is_released(const std::string& value) { return !value.empty() && value[0] == released_format; }

template <class Message>
Message parse(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    throw Corrupt("the cluster's record is damaged");
  return message;
}

/// The list's `retired` are what folder_key_under gives. Different lists get versions that do not cover each
/// other, so that they are merged.
NodeTable convert_drains(const released::DrainList& drains) {
  NodeTable rows, table;
  const auto add = [&](uint64_t key, uint64_t name_key) {
    NodeTable::Row& row = *rows.add_rows();
    row.set_folder(key);
    row.set_name(static_cast<uint32_t>(name_key));
    row.set_state(NodeTable::RETIRED);
  };
  for (const uint64_t key : drains.retired()) add(key, key);
  for (const released::DrainList::Unmarked& drain : drains.open()) {
    add(folder_key(drain.folder_id(), drain.name()), folder_key(0, drain.name()));
    rows.mutable_rows()->rbegin()->set_serial(1);
  }
  (*rows.mutable_changes())[checksum(view_of(drains.SerializeAsString()))] = 1;
  merge(table, rows);
  return table;
}

bool gives_each_node_one_box(const Ownership& ownership) {
  try {
    Layout::parse(view_of(ownership.layout())).regions();
    return true;
  } catch (const Corrupt&) {
    return false;
  }
}

/// A run alone cannot tell whether it is the latest, so it is marked as one that may be.
void convert_run(RunRecord& run, const AmendRun& amend) {
  *run.mutable_latest_at() = run.versions();
  // No node may step the plug-in of an earlier release.
  if (run.phase() == RUN_ACTIVE) {
    run.set_phase(RUN_STOPPED);
    run.set_reason("halo was upgraded; `halo resume` builds the model again and goes on");
    run.set_stepping(false);
  }
  // 02fc94b could give a node several. The next epoch is then laid out afresh.
  if (!gives_each_node_one_box(run.ownership())) run.clear_ownership();
  amend(run);
  run.DiscardUnknownFields();
}

/// Gives a record of 02fc94b or 1c83617 what branches have brought.
void add_versions(Record& record, const released::Record& old) {
  for (const uint64_t id : old.lately_forgotten()) insert(*record.mutable_forgotten(), id);
  uint64_t activation = 0;
  for (RunRecord& run : *record.mutable_runs()) {
    (*run.mutable_versions()->mutable_changes())[unbranched] = record.version();
    run.set_activation(++activation);
    if (run.stepping()) run.add_open_epochs(record.epoch());
  }
}

/// Those releases listed only their last 32 forgotten runs, and a node that was off may have files of others.
/// Nothing tells these from runs that a stale record has lost, so they are neither waited for nor deleted.
void give_up_unlisted_ids(Record& record, const released::Record& old) {
  if (old.submissions() == 0) return;
  IdSet ids;
  ids.add_ranges()->set_first(ids_per_submission);
  ids.mutable_ranges(0)->set_last((old.submissions() + 1) * ids_per_submission - 1);
  for (const RunRecord& run : record.runs()) erase(ids, run.id());
  insert(*record.mutable_lost_runs(), ids);
}

struct Converted {
  Record record;
  std::vector<Entry> entries;  ///< if its release kept none; that of the forgotten runs is last
};

std::vector<Entry> entries_of(const Record& record, uint64_t lineage) {
  std::vector<Entry> entries;
  for (const RunRecord& run : record.runs()) entries.push_back(entry_of_run(record, run, lineage));
  if (record.has_forgotten()) entries.push_back(entry_of_forgotten(record, lineage));
  return entries;
}

Converted convert(const std::string& value, uint64_t lineage, const AmendRun& amend) {
  const std::string plain = decompress_record(value);
  const auto old = parse<released::Record>(plain);
  Converted converted{parse<Record>(plain), {}};
  Record& record = converted.record;
  const bool had_entries = record.branch() != 0;
  if (!had_entries) add_versions(record, old);
  give_up_unlisted_ids(record, old);
  if (old.has_drains()) *record.mutable_nodes() = convert_drains(old.drains());
  for (RunRecord& run : *record.mutable_runs()) convert_run(run, amend);
  record.DiscardUnknownFields();
  if (!had_entries) converted.entries = entries_of(record, lineage);

  const bool knows_latest = !old.runs().empty() && old.runs().rbegin()->rival() == 0;
  for (RunRecord& run : *record.mutable_runs()) {
    if (knows_latest && &run != &*record.runs().rbegin()) run.clear_latest_at();
    (*run.mutable_versions()->mutable_changes())[conversion_branch] = 1;
  }
  return converted;
}

/// The folders of local runs, and those of 02fc94b, had lineage 0.
uint64_t convert_lineage(uint64_t lineage) { return std::max(lineage, keeping::local_lineage); }

/// ae355da made entries from any witness's record of an earlier release, and then ignored those of runs that
/// the newer record of that release had forgotten.
bool was_ignored(const EntryHead& head, const released::EntryHead& list) {
  const auto& changes = head.versions().changes();
  return changes.size() == 1 && changes.contains(unbranched) &&
         changes.at(unbranched) < list.earlier_version() && !contains(list.earlier_runs(), head.run());
}

class NodeConversion {
 public:
  NodeConversion(const NodeRecords& node, const AmendRun& amend) : node_(node), amend_(amend) {}

  /// The lists of forgotten runs come after the runs' entries, which depend on them, and the keeper's state
  /// comes last, since entries are made from it.
  std::vector<FileChange> changes() && {
    const std::optional<keeping::Saved> state = convert_state();
    const std::optional<released::EntryHead> list = released_list();
    for (const auto& [path, bytes] : node_.files) {
      if (run_of_entry_path(path).value_or(forgotten_list) != forgotten_list)
        convert_entry(path, list.value_or(released::EntryHead()));
    }
    // With a list, either ae355da has made these entries already, or an earlier attempt has.
    if (!list) add_made_entries();
    for (const auto& [path, bytes] : node_.files) {
      if (run_of_entry_path(path) == forgotten_list) convert_entry(path, {});
    }
    convert_hints();
    if (state) replace(keeping::saved_path, keeping::encode_saved(*state));
    return std::move(changes_);
  }

 private:
  void replace(const std::string& path, Bytes content) {
    if (!node_.files.contains(path) || !std::ranges::equal(node_.files.at(path), content))
      changes_.push_back({path, std::move(content)});
  }

  /// The bytes of the message in a file with a checksum. Nothing if it is missing or damaged.
  std::optional<std::string_view> message_in(const std::string& path) const {
    const auto file = node_.files.find(path);
    const std::optional<ByteView> body =
        file == node_.files.end() ? std::nullopt : checked_body(file->second);
    return body ? std::optional(text_of(*body)) : std::nullopt;
  }

  std::optional<keeping::Saved> convert_state() {
    const std::optional<std::string_view> message = message_in(keeping::saved_path);
    if (!message) return std::nullopt;
    auto state = parse<keeping::Saved>(*message);
    if (!state.record().has_version()) return std::nullopt;
    keeping::Record& kept = *state.mutable_record();
    kept.set_lineage(convert_lineage(kept.lineage()));
    if (is_released(kept.anchor().value())) {
      Converted converted = convert(kept.anchor().value(), kept.lineage(), amend_);
      kept.mutable_anchor()->set_value(encode_record(converted.record));
      made_entries_ = std::move(converted.entries);
    } else if (kept.has_anchor()) {
      kept.mutable_anchor()->set_value(convert_record(kept.anchor().value(), amend_));
    }
    if (kept.has_carried()) kept.mutable_carried()->set_value(convert_record(kept.carried().value(), amend_));
    return state;
  }

  std::optional<released::EntryHead> released_list() const {
    const std::optional<std::string_view> message = message_in(entry_path(forgotten_list));
    return message ? std::optional(parse<released::Entry>(*message).head()) : std::nullopt;
  }

  void convert_entry(const std::string& path, const released::EntryHead& list) {
    const std::optional<std::string_view> message = message_in(path);
    if (!message) return;
    auto entry = parse<Entry>(*message);
    entry.set_lineage(convert_lineage(entry.lineage()));
    if (const auto old = parse<released::Entry>(*message); old.head().has_drains())
      put_nodes(entry, convert_drains(old.head().drains()));
    if (is_released(entry.run()) && was_ignored(entry.head(), list))
      return changes_.push_back({path, std::nullopt});
    if (!entry.run().empty()) {
      auto run = parse<RunRecord>(decompress_record(entry.run()));
      is_released(entry.run()) ? convert_run(run, amend_) : amend_(run);
      entry.set_run(compress_record(canonical_bytes(run)));
    }
    entry.DiscardUnknownFields();
    replace(path, encode_entry(entry));
  }

  /// A node deletes a forgotten run's files, but a former witness keeps the record that lists the run.
  void add_made_entries() {
    for (const Entry& entry : made_entries_) {
      const uint64_t run = entry.head().run();
      if ((run == forgotten_list || node_.stored_runs.contains(run)) && !message_in(entry_path(run)))
        replace(entry_path(run), encode_entry(entry));
    }
  }

  /// Before ae355da the file had no checksum.
  void convert_hints() {
    const auto file = node_.files.find(keeping::hints_path);
    keeping::Hints hints;
    if (file == node_.files.end() || !hints.ParseFromString(string_of(file->second)) || hints.checksum() != 0)
      return;
    hints.set_checksum(keeping::checksum_of(hints));
    replace(keeping::hints_path, bytes_of(hints.SerializeAsString()));
  }

  const NodeRecords& node_;
  const AmendRun& amend_;
  std::vector<Entry> made_entries_;
  std::vector<FileChange> changes_;
};

}  // namespace

NodeRecords read_node_records(const std::filesystem::path& data_folder) {
  const auto inside = [&](const std::filesystem::path& file) {
    return file.lexically_relative(data_folder).string();
  };
  std::vector<std::string> paths{keeping::saved_path, keeping::hints_path};
  for (const std::filesystem::path& file : paths_in(data_folder / entries_folder)) {
    if (run_of_entry_path(inside(file))) paths.push_back(inside(file));
  }
  NodeRecords node;
  for (const std::string& path : paths) {
    if (std::optional<Bytes> bytes = read_if_there(data_folder / path)) node.files[path] = std::move(*bytes);
  }
  for (const std::filesystem::path& run : paths_in(data_folder / vault_folder)) {
    if (!std::filesystem::is_directory(run)) continue;
    for (const std::filesystem::path& file : paths_in(run)) {
      if (const std::optional<SaveId> id = id_in_name(inside(file))) node.stored_runs.insert(id->run);
    }
  }
  return node;
}

std::string convert_record(const std::string& value, const AmendRun& amend) {
  if (value.empty()) return value;
  if (is_released(value)) return encode_record(convert(value, keeping::local_lineage, amend).record);
  Record record = decode_record(value);
  for (RunRecord& run : *record.mutable_runs()) amend(run);
  return encode_record(record);
}

std::vector<FileChange> convert_node_records(const NodeRecords& node, const AmendRun& amend) {
  return NodeConversion(node, amend).changes();
}

void convert_node_records(const std::filesystem::path& data_folder, const AmendRun& amend) {
  for (const auto& [path, content] : convert_node_records(read_node_records(data_folder), amend)) {
    const std::filesystem::path file = data_folder / path;
    make_folders(file.parent_path());
    content ? replace_file(file, *content, only_owner) : void(std::filesystem::remove(file));
    if (!content) sync_path(file.parent_path());
  }
}

}  // namespace halo::migrate

#include "cluster/entry.hpp"

#include <fmt/format.h>

#include <charconv>

#include "base/checksum.hpp"
#include "cluster/branch.hpp"
#include "cluster/id_set.hpp"

namespace halo {

std::string entry_path(uint64_t run) { return fmt::format("{}/{:016x}", entries_folder, run); }

std::optional<uint64_t> run_of_entry_path(std::string_view path) {
  while (path.ends_with(beside_suffix)) path.remove_suffix(beside_suffix.size());
  const std::string_view name = path.substr(path.rfind('/') + 1);
  uint64_t run = 0;
  std::from_chars(name.data(), name.data() + name.size(), run, 16);
  return entry_path(run) == path ? std::optional(run) : std::nullopt;
}

uint64_t progress_of(const RunRecord& run) { return run.has_last_saved() ? run.last_saved().step() + 1 : 0; }

Entry entry_of_run(const Record& record, const RunRecord& run, uint64_t lineage) {
  Entry entry;
  entry.mutable_head()->set_run(run.id());
  *entry.mutable_head()->mutable_versions() = run.versions();
  entry.mutable_head()->set_progress(progress_of(run));
  entry.set_lineage(lineage);
  entry.set_epoch(record.epoch());
  entry.set_run(compress_record(canonical_bytes(run)));
  return entry;
}

void put_nodes(Entry& list, const NodeTable& nodes) {
  *list.mutable_nodes() = nodes;
  *list.mutable_head()->mutable_versions()->mutable_changes() = nodes.changes();
}

Entry entry_of_forgotten(const Record& record, uint64_t lineage) {
  Entry entry;
  *entry.mutable_head()->mutable_forgotten() = record.forgotten();
  if (record.has_nodes()) put_nodes(entry, record.nodes());
  entry.set_lineage(lineage);
  return entry;
}

RunRecord run_in(const Entry& entry) {
  RunRecord run;
  if (!run.ParseFromString(expand_record(entry.run())) || run.id() != entry.head().run() ||
      entry.head().has_forgotten() || entry.has_nodes() || !covers(run.versions(), entry.head().versions()))
    throw Corrupt("a run's entry is damaged");
  RunFiles::of(run);
  for (const std::string& spare : run.spare_saves()) Manifest::parse(view_of(spare));
  return run;
}

bool covers(const EntryHead& head, const EntryHead& other) {
  return covers(head.versions(), other.versions()) && contains(head.forgotten(), other.forgotten());
}

Bytes encode_entry(const Entry& entry) { return with_checksum(view_of(canonical_bytes(entry))); }

Entry decode_entry(ByteView bytes) {
  const std::optional<ByteView> body = checked_body(bytes);
  Entry entry;
  if (!body || !entry.ParseFromArray(body->data(), static_cast<int>(body->size())))
    throw Corrupt("a run's entry is damaged");
  return entry;
}

}  // namespace halo

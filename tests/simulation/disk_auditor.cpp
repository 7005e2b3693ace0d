#include "disk_auditor.hpp"

namespace halo::simulation {

DiskAuditor::DiskAuditor(sim::World& world, const Scenario& scenario, Findings& findings)
    : world_(world), scenario_(scenario), findings_(findings) {}

void DiskAuditor::audit_founding(uint64_t generation, const Anchor& carried) {
  const bool is_newest =
      std::tie(carried.generation, carried.revision) >= std::tie(newest_generation_, newest_revision_);
  findings_.expect(is_newest || generation <= newest_generation_, "generation {} has lost a secured record",
                   generation);
  audit(carried);
}

void DiskAuditor::audit(const Anchor& anchor) {
  if (anchor.value.empty()) return;
  if (std::tie(anchor.generation, anchor.revision) <= std::tie(newest_generation_, newest_revision_)) return;
  newest_generation_ = anchor.generation;
  newest_revision_ = anchor.revision;
  const Record record = decode_record(anchor.value);
  findings_.expect(record.version() > newest_version_,
                   "version {} of the record took the place of version {}", record.version(),
                   newest_version_);
  newest_version_ = record.version();
  if (record.runs().empty()) return;
  const size_t chapters = files_.chapters.size();
  files_ = RunFiles::of(*find_run(record));
  if (run_ != find_run(record)->id()) saved_steps_.clear();
  run_ = find_run(record)->id();
  if (files_.chapters.size() > chapters) findings_.count("the history gains a chapter");
  for (const Manifest& save : files_.saves) saved_steps_.insert(save.id.step);

  std::map<std::string, std::vector<uint64_t>> sizes_on_disks;
  for (sim::Machine& machine : world_.machines()) {
    for (const auto& [path, bytes] : machine.drive().durable()) sizes_on_disks[path].push_back(bytes->size());
  }
  const size_t wanted = wanted_copies();
  for (const Piece* piece : files_.pieces()) {
    const size_t copies = std::ranges::count(sizes_on_disks[piece->name], piece->bytes);
    findings_.expect(copies + destroyed_copies_[piece->name] >= wanted,
                     "{} is agreed on, but is durable on {} of {} machines", piece->name, copies, wanted);
  }
}

std::string DiskAuditor::untidiness() const {
  RunFiles files = files_;
  std::set<std::string> needed;
  for (const Piece* piece : files.pieces()) {
    needed.insert(piece->name);
    const size_t copies = std::ranges::count_if(
        world_.machines(), [&](sim::Machine& machine) { return has_sound_copy(machine, piece->name); });
    if (copies < wanted_copies()) return fmt::format("{} has {} sound copies", piece->name, copies);
  }
  for (sim::Machine& machine : world_.machines()) {
    for (const Disk::Entry& file : machine.drive().list(std::string(vault_folder))) {
      const std::optional<SaveId> id = id_in_name(file.path);
      if (needed.contains(file.path) || (id && id->epoch == 0)) continue;
      return fmt::format("{} still has {}", machine.address(), file.path);
    }
  }
  return "";
}

std::vector<Piece> DiskAuditor::needed_pieces() const {
  std::vector<Piece> pieces = files_.saves.empty() ? std::vector<Piece>() : files_.saves.back().pieces;
  pieces.insert(pieces.end(), files_.chapters.begin(), files_.chapters.end());
  return pieces;
}

bool DiskAuditor::has_sound_copy(sim::Machine& machine, const std::string& path) const {
  const std::shared_ptr<const Bytes> bytes = machine.drive().durable(path);
  // A file that was damaged when half written stays so as it grows.
  const auto begins_with = [&](const auto& damaged) {
    return std::ranges::mismatch(damaged.second, *bytes).in1 == damaged.second.end();
  };
  const auto [first, last] = damaged_beginnings_.equal_range(path);
  return bytes && !damaged_.contains(bytes) && std::none_of(first, last, begins_with);
}

bool DiskAuditor::can_spare(sim::Machine& machine, const std::string& path) const {
  return std::ranges::all_of(machine.drive().durable(), [&](const auto& file) {
    const std::string& name = file.first;
    const std::optional<SaveId> id = id_in_name(name);
    if (!id || (!path.empty() && name != path)) return true;
    const bool recomputable = id->epoch != 0;  // all but the model and an import
    if (scenario_.loses_saves && recomputable) return true;
    return std::ranges::any_of(world_.machines(), [&](sim::Machine& other) {
      if (&other == &machine || !has_sound_copy(other, name)) return false;
      // A copy that is being made is synced once before it is whole.
      const std::shared_ptr<const Bytes> copy = other.drive().durable(name);
      return copy->size() >= file.second->size() && !doubted_.contains(copy);
    });
  });
}

void DiskAuditor::note_loss(sim::Machine& machine, const sim::Drive::Image& image) {
  for (const auto& [path, bytes] : machine.drive().durable()) {
    const auto kept = image.find(path);
    if (kept == image.end() || kept->second != bytes) ++destroyed_copies_[path];
  }
}

void DiskAuditor::note_doubt(sim::Machine& machine, const std::string& path) {
  const std::shared_ptr<const Bytes> bytes = machine.drive().durable(path);
  if (bytes && doubted_.insert(bytes).second) ++destroyed_copies_[path];
}

void DiskAuditor::note_damage(sim::Machine& machine, const std::string& path) {
  damaged_.insert(machine.drive().durable(path));
  if (const Bytes* written = machine.drive().find(path)) damaged_beginnings_.emplace(path, *written);
  ++destroyed_copies_[path];
}

}  // namespace halo::simulation

#include "cluster/coordinator/epochs/launcher.hpp"

#include <fmt/ranges.h>

#include "cluster/memory.hpp"

namespace halo {
namespace {

constexpr Duration time_for_holders = 30s;
constexpr Duration time_for_disks = 5min;
/// Only a new epoch deletes what a failed save left behind, so full disks are tried again now and then.
constexpr Duration time_between_tries_of_full_disks = 100s;
constexpr Duration time_for_old_coordinator = 1s;
constexpr Duration longest_back_off = 8s;
constexpr size_t most_nodes_named = 4;

std::string words_for_loss(std::vector<std::string> lost) {
  if (lost.size() == 1) return fmt::format("node {} was lost", lost.front());
  if (lost.size() > most_nodes_named) return fmt::format("{} nodes were lost", lost.size());
  return fmt::format("nodes {} were lost", fmt::join(lost, ", "));
}

uint64_t usable_disk_bytes(const Member& member) {
  const uint64_t free_bytes = member.status().free_disk_bytes();
  return free_bytes - std::min(free_bytes, VaultSettings().reserve_bytes);
}

}  // namespace

std::vector<std::string> lost_of(const Enrolments& nodes, const Roster& roster) {
  std::vector<std::string> lost;
  for (const auto& [name, enrolment] : nodes) {
    const Member* member = roster.find(name);
    if (!member || member->enrolment != enrolment) lost.push_back(name);
  }
  return lost;
}

void begin_epoch(Record& record, const Enrolments& nodes) {
  record.set_epoch(record.epoch() + 1);
  record.clear_members();
  for (const auto& [name, enrolment] : nodes) record.add_members(name);
}

wire::Trouble passing_trouble(const std::string& text) {
  wire::Trouble trouble;
  trouble.set_text(text);
  return trouble;
}

wire::Trouble broken_link_to(const Address& peer) {
  wire::Trouble trouble = passing_trouble(fmt::format("the link from the coordinator to {} broke", peer));
  trouble.set_kind(wire::Trouble::BROKEN_LINK);
  trouble.set_peer(peer);
  return trouble;
}

Launcher::Launcher(const Services& services, const Registry& registry, Roster& roster, Custodian& custodian,
                   Probation& probation, std::function<void()> changed)
    : services_(services),
      registry_(registry),
      roster_(roster),
      custodian_(custodian),
      changed_(std::move(changed)),
      chooser_(services, roster, probation) {}

void Launcher::note_fault(Enrolments nodes, const std::string& reporter, const wire::Trouble& trouble) {
  fault_ = {std::move(nodes), reporter, trouble};
}

/// A full disk may be emptied, so this gives up only after a while.
void Launcher::note_failed_save(uint64_t bytes) {
  const Duration now = services_.loop.now();
  if (!unsaved_since_) unsaved_since_ = now;
  try_full_disks_at_ = now + time_between_tries_of_full_disks;
  uint64_t free_bytes = 0;
  for (const auto& [name, member] : roster_.members()) free_bytes += usable_disk_bytes(member);
  if (free_bytes >= bytes || now - *unsaved_since_ < time_for_disks) return;
  disks_too_small_ = fmt::format(
      "the cluster's disks are too small: a save needs about {:.1f} MiB beside those that are "
      "kept, and {:.1f} MiB can be used; add machines or make room, then resume",
      mebibytes(bytes), mebibytes(free_bytes));
}

bool Launcher::note_shortage(const RunDefinition& definition, const std::string& text) {
  shortage_ = text;
  return chooser_.note_shortage(definition);
}

void Launcher::note_progress(const Enrolments& nodes) {
  for (const auto& [name, enrolment] : nodes) chooser_.probation().note_save(name, services_.loop.now());
  unsaved_since_.reset();
  try_full_disks_at_ = {};
  disks_too_small_.clear();
  unexplained_faults_ = 0;
  missing_since_.reset();
}

void Launcher::forget_run() {
  note_progress({});
  chooser_.forget_run();
  fault_.reset();
  shortage_.clear();
}

Launcher::Verdict Launcher::consider(const RunRecord& run, const StoredState* waypoint, bool orderly) {
  Verdict verdict;
  verdict.fatal = disks_too_small_;
  if (!verdict.fatal.empty() || !roster_.roll_answered()) return verdict;
  if (fault_) judge(*std::exchange(fault_, std::nullopt));
  if (!gathered(run, verdict)) return verdict;
  Source source = choose_source(custodian_, run, waypoint);
  verdict.done = last_saved_step(run) == run.definition().steps() &&
                 source.step == run.definition().steps() && source.manifest && source.manifest->id.epoch != 0;
  if (run.definition().balance_off())
    chooser_.expect_equal_boxes(source.is_waypoint ? waypoint->ownership : run.ownership());
  const Crew chosen = crew(run.definition());
  verdict.waiting = chosen.lack.empty() ? source.lack : chosen.lack;
  if (verdict.done || !verdict.waiting.empty()) return verdict;
  if (!has_room(chosen, verdict) || !has_model(run, verdict) || !may_fall_back(run, source, verdict))
    return verdict;

  const bool hands_on = orderly && (source.is_waypoint || !waypoint);
  if (verdict.rollback.empty() && run.stepping() && !hands_on) {
    verdict.rollback = cause_.empty() ? "the coordinator was lost" : cause_;
  }
  Launch launch = prepare_launch(*services_.models.model(), run, chosen, std::move(source), waypoint);
  if (!launch.lack.empty() && chooser_.leaves_any_out()) {
    chooser_.take_everyone();
    return consider(run, waypoint, orderly);
  }
  if (!launch.lack.empty()) {
    verdict.fatal = shortage_;
    if (run.stepping()) verdict.waiting = "waiting for machines: " + launch.lack;
    if (!run.stepping()) verdict.fatal = "the cluster is too small: " + launch.lack;
    return verdict;
  }
  for (const Member* member : chosen.nodes) verdict.nodes[member->name()] = member->enrolment;
  verdict.launch = std::move(launch);
  has_launched_ = true;
  shortage_.clear();
  chooser_.note_launch(chosen);
  return verdict;
}

void Launcher::judge(const Fault& fault) {
  const std::vector<std::string> lost = lost_of(fault.nodes, roster_);
  const wire::Trouble& trouble = fault.trouble;
  cause_ = lost.empty() || trouble.kind() == wire::Trouble::CRASH ? trouble.text() : words_for_loss(lost);
  const Duration now = services_.loop.now();
  Probation& probation = chooser_.probation();
  for (const std::string& node : lost) set_aside(probation.note_loss(node, now), lost.size() == 1);
  if (!lost.empty()) return;
  if (const Member* accused = roster_.at(trouble.peer())) {
    const bool certainly = trouble.kind() == wire::Trouble::UNREACHABLE;
    set_aside(probation.note_broken_link(fault.reporter, accused->name(), certainly, services_.name, now),
              true);
  }
  if (++unexplained_faults_ > 2) {
    not_before_ = now + std::min<Duration>(tick_period * (1 << std::min(unexplained_faults_ - 2, 8u)),
                                           longest_back_off);
  }
}

void Launcher::set_aside(const std::optional<Probation::Sentence>& sentence, bool tell_clients) {
  if (!sentence) return;
  const std::string text =
      fmt::format("node {} is set aside for {:.0f} s", sentence->node, seconds_of(sentence->term));
  services_.log("{}", text);
  if (tell_clients) cause_ += ", so " + text;
}

bool Launcher::gathered(const RunRecord& run, Verdict& verdict) {
  if (services_.loop.now() < not_before_) {
    verdict.waiting = "about to try again: " + cause_;
    return false;
  }
  const size_t wanted = run.definition().wait_for_nodes();
  if (!run.stepping() && !run.has_last_saved() && wanted != 0) {
    if (roster_.members().size() >= wanted) return true;
    verdict.waiting = fmt::format("waiting for {} nodes", wanted);
    return false;
  }
  if (!run.stepping()) return roster_.settled();
  if (has_launched_ || roster_.settled()) return true;
  // This coordinator is new. If just one node is absent, it is most likely the old one.
  const auto absent = std::ranges::count_if(registry_.record().members(),
                                            [&](const auto& name) { return !roster_.find(name); });
  return absent == 0 || (absent == 1 && roster_.since_last_arrival() > time_for_old_coordinator);
}

bool Launcher::has_room(const Crew& chosen, Verdict& verdict) const {
  if (services_.loop.now() >= try_full_disks_at_) return true;
  const auto roomy = [](const Member* member) { return usable_disk_bytes(*member) != 0; };
  if (std::ranges::count_if(chosen.nodes, roomy) >= chosen.redundancy.copies) return true;
  verdict.waiting = fmt::format("waiting for room on {} disks: {}", chosen.redundancy.copies, cause_);
  return false;
}

bool Launcher::has_model(const RunRecord& run, Verdict& verdict) {
  if (fetched_model_ && fetched_model_->first == run.id()) {
    try {
      services_.models.load(run.id(), text_of(fetched_model_->second), run.definition());
    } catch (const std::exception& error) {
      verdict.fatal = fmt::format("node {} cannot load the model: {}", services_.name, error.what());
    }
  }
  fetched_model_.reset();
  if (services_.models.run() == run.id()) return true;
  if (fetching_model_ || !verdict.fatal.empty()) return false;
  Piece blob = parse_piece(view_of(run.model()));
  if (!custodian_.locate(blob)) {
    verdict.waiting =
        "waiting for the machines that hold the model, or for `halo submit` to be given it again";
    return false;
  }
  fetching_model_ =
      services_.vault.fetch_blob(std::move(blob), custodian_.holders(),
                                 [this, id = run.id()](const RestoreResult& result, Bytes plugin) {
                                   if (result.failure.empty()) {
                                     fetched_model_.emplace(id, std::move(plugin));
                                     changed_();
                                   }
                                   fetching_model_.reset();
                                 });
  return false;
}

bool Launcher::may_fall_back(const RunRecord& run, const Source& source, Verdict& verdict) {
  const std::optional<uint64_t> saved_step = last_saved_step(run);
  if (!saved_step || source.step >= *saved_step) {
    missing_since_.reset();
    return true;
  }
  const Duration now = services_.loop.now();
  if (!missing_since_) missing_since_ = now;
  const bool all_writers_here =
      std::ranges::all_of(run.ownership().nodes(), [&](const auto& name) { return roster_.find(name); });
  const std::string loss = fmt::format("part of saved step {} is on no machine that is here", *saved_step);
  if (!all_writers_here && now - *missing_since_ < time_for_holders) {
    verdict.waiting =
        fmt::format("{}: waiting up to {:.0f} s before recomputing it", loss, seconds_of(time_for_holders));
    return false;
  }
  verdict.rollback = loss + ", and is being recomputed";
  return true;
}

}  // namespace halo

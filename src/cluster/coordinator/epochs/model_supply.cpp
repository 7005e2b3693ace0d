#include "cluster/coordinator/epochs/model_supply.hpp"

#include "cluster/metadata_file.hpp"
#include "cluster/upgrades.hpp"

namespace halo {
namespace {

constexpr Duration time_for_a_trial = 5s;
/// For the nodes that hear no coordinator to find this one.
constexpr Duration time_for_others_to_join = 15s;
/// For which this node may fail to fetch the model, before another is to try.
constexpr Duration time_to_fetch = 30s;
constexpr uint64_t most_sent_plugin_bytes = uint64_t{2} << 20;
/// Each may carry the plug-in.
constexpr ptrdiff_t most_trials_under_way = 32;

bool can_load(const Member& member, uint64_t run) {
  const wire::LoadResult& result = member.latest.load_result();
  return member.latest.loaded_run() == run || (result.run() == run && !result.has_failure());
}

}  // namespace

std::string load_failure(const Member& member, uint64_t run) {
  const wire::LoadResult& result = member.latest.load_result();
  return result.run() == run && result.has_failure() ? "cannot load the model: " + result.failure() : "";
}

bool ModelSupply::load(const RunMetadata& run, std::string& waiting, std::string& fatal) {
  ModelCache& models = services_.models;
  needs_other_coordinator_ = false;
  if (models.choose(run.id())) {
    fetched_run_ = 0;
    fetched_plugin_ = {};
    return true;
  }
  if (fetched_run_ != run.id() || fetched_blob_ != run.model()) {
    fetch(run, waiting);
    return false;
  }
  if (loading_run_ != run.id() && (!has_failed_ || !models.result().has_failure())) begin_load(run);
  if (loading_run_ == run.id()) return false;

  if (awaits_upgrade(run.definition())) {
    waiting = words_for_awaited_upgrade(run);
    return false;
  }
  send_trials(run, fetched_plugin_, /*also_to_untried=*/true);
  bool all_have_failed = membership_.settled() && membership_.since_last_arrival() > time_for_others_to_join;
  for (const auto& [name, member] : membership_.members()) {
    needs_other_coordinator_ |= name != services_.name && !member.leaving && can_load(member, run.id());
    all_have_failed &= has_answered(member) && !can_load(member, run.id());
  }
  const std::string text =
      fmt::format("node {} cannot load the model: {}", services_.name, models.result().failure());
  waiting = "waiting for machines: " + text;
  // The machines that were stepping the run may come back, unless it has only this one.
  const bool has_stepped = run.stepping() || progress_of(run) > run.definition().first_step() + 1;
  if (all_have_failed && (!has_stepped || run.definition().share_machines())) fatal = text;
  return false;
}

void ModelSupply::begin_load(const RunMetadata& run) {
  loading_.cancel();
  loading_run_ = run.id();
  SideLoop& loop = services_.remote_store->side_loop();
  const auto loaded = loop.from_main(loading_.guard([this](bool has_failed) {
    if (std::exchange(loading_run_, 0) == fetched_run_) has_failed_ = has_failed;
    changed_();
  }));
  loop.on_main([&models = services_.models, id = run.id(), plugin = fetched_plugin_,
                definition = run.definition(), loaded] {
    models.load(id, plugin, definition, [loaded = loaded](const ModelPtr& model) mutable { loaded(!model); });
  });
}

void ModelSupply::fetch(const RunMetadata& run, std::string& waiting) {
  if (failing_since_ && services_.loop.now() - *failing_since_ > time_to_fetch) {
    waiting = fmt::format("node {} cannot fetch the model: {}", services_.name, fetch_failure_);
    needs_other_coordinator_ = membership_.others_can_lead();
  }
  if (fetching_) return;
  Shard blob = parse_shard(view_of(run.model()));
  if (!replica_index_.locate(blob)) {
    failing_since_.reset();
    needs_other_coordinator_ = false;
    waiting = awaiting_model;
    return;
  }
  fetching_ = services_.order(
      &CheckpointStore::fetch_blob,
      [this, id = run.id(), listing = run.model()](const RestoreResult& result, const Bytes& plugin) {
        fetch_failure_ = result.failure;
        if (!failing_since_) failing_since_ = services_.loop.now();
        if (result.failure.empty()) {
          failing_since_.reset();
          if (std::exchange(fetched_blob_, listing) != listing) trials_.clear();
          fetched_run_ = id;
          fetched_plugin_ = string_of(plugin);
          has_failed_ = false;
          changed_();
        }
        fetching_.reset();
      },
      blob, replica_index_.replicas_of(blob));
}

std::optional<wire::StoredPlugin> ModelSupply::stored_plugin_of(const RunMetadata& run) const {
  Shard blob = parse_shard(view_of(run.model()));
  if (blob.bytes <= most_sent_plugin_bytes || !replica_index_.locate(blob)) return std::nullopt;
  wire::StoredPlugin stored;
  stored.set_blob(string_of(serialise(blob)));
  *stored.mutable_replicas() = wire::encode(*replica_index_.replicas_of(blob));
  return stored;
}

void ModelSupply::retry_members(const RunMetadata& run) {
  if (services_.models.run() == run.id())
    send_trials(run, *services_.models.plugin_of(run.id()), /*also_to_untried=*/false);
}

/// No epoch begins with a model that the coordinator cannot load, so the others meet it only in trials.
bool ModelSupply::awaits_retries(const RunMetadata& run) const {
  return std::ranges::any_of(membership_.members(), [&](const auto& entry) {
    const auto& [name, member] = entry;
    if (load_failure(member, run.id()).empty()) return false;
    if (member.latest.load_result().trial() == 0 && name != services_.name) return false;
    const auto trial = trials_.find(name);
    return trial == trials_.end() || (trial->second.is_first && !has_answered(member) &&
                                      services_.loop.now() < trial->second.sent + time_for_a_trial);
  });
}

void ModelSupply::supply(const RunMetadata& run, const std::vector<const Member*>& members) {
  if (services_.models.run() != run.id() || members.empty()) return;
  ptrdiff_t under_way = trials_under_way();
  for (const Member* member : members) {
    if (under_way < most_trials_under_way && member->latest.loaded_run() != run.id())
      under_way += send_trial(run, *services_.models.plugin_of(run.id()), *member, /*keep=*/true) ? 1 : 0;
  }
}

void ModelSupply::send_trials(const RunMetadata& run, const std::string& plugin, bool also_to_untried) {
  ptrdiff_t under_way = trials_under_way();
  for (const auto& [name, member] : membership_.members()) {
    if (under_way >= most_trials_under_way) return;
    if (also_to_untried ? can_load(member, run.id()) : load_failure(member, run.id()).empty()) continue;
    under_way += send_trial(run, plugin, member, /*keep=*/false) ? 1 : 0;
  }
}

bool ModelSupply::send_trial(const RunMetadata& run, const std::string& plugin, const Member& member,
                             bool keep) {
  const Duration now = services_.loop.now();
  Trial& trial = trials_[member.name()];
  SuspectTable& suspects = membership_.suspects();
  const Suspect model{Suspect::model, member.name(), std::to_string(run.id())};
  if (trial.session != member.session || (keep && !trial.keep)) suspects.acquit(model);
  suspects.note_use(model, now);
  if (suspects.is_sentenced(model)) return false;
  suspects.sentence(model, now);
  trial = {member.session, static_cast<uint64_t>(now.count()), now, keep, trial.session != member.session};
  wire::LoadTrial message;
  message.set_serial(trial.serial);
  message.set_run(run.id());
  *message.mutable_definition() = run.definition();
  const std::optional<wire::StoredPlugin> stored = stored_plugin_of(run);
  stored ? message.mutable_stored_plugin()->CopyFrom(*stored) : message.set_plugin(plugin);
  message.set_keep(keep);
  wire::send(services_.network, member.address(), std::move(message));
  return true;
}

ptrdiff_t ModelSupply::trials_under_way() const {
  return std::ranges::count_if(trials_, [now = services_.loop.now(), this](const auto& entry) {
    const Member* member = membership_.find(entry.first);
    return member != nullptr && !has_answered(*member) && now < entry.second.sent + time_for_a_trial;
  });
}

bool ModelSupply::has_answered(const Member& member) const {
  const auto trial = trials_.find(member.name());
  return trial != trials_.end() && trial->second.serial == member.latest.load_result().trial();
}

void ModelSupply::forget_run() {
  fetched_run_ = 0;
  fetched_plugin_ = {};
  needs_other_coordinator_ = false;
  failing_since_.reset();
  trials_.clear();
}

}  // namespace halo

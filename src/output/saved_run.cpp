#include "output/saved_run.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <map>
#include <set>

#include "checkpoint/fetch.hpp"
#include "cluster/upgrades.hpp"
#include "model/description.hpp"
#include "model/files.hpp"
#include "model/schema.hpp"
#include "output/folder_stores.hpp"
#include "platform/real/real_shared_files.hpp"
#include "recording/options.hpp"

namespace halo {
namespace {

[[noreturn]] void throw_other_history() {
  throw std::runtime_error("the run's history has been repaired while it was read: try again");
}

/// Adds to each of `shards` the replicas that `located` has for it.
void add_replicas(std::span<Shard> shards, std::span<const Shard> located) {
  std::map<std::string_view, const Shard*> listed;
  for (const Shard& shard : located) listed[shard.name] = &shard;
  for (Shard& shard : shards) {
    const auto same = listed.find(shard.name);
    if (same == listed.end() || same->second->index_checksum != shard.index_checksum) continue;
    for (const std::string& replica : same->second->replicas) {
      if (std::ranges::count(shard.replicas, replica) == 0) shard.replicas.push_back(replica);
    }
  }
}

bool has_all_shards(const Manifest& state) {
  return std::ranges::none_of(state.shards, [](const Shard& shard) { return shard.replicas.empty(); });
}

void locate_in(FolderStores& stores, const RunMetadata& run, StoredManifest& stored) {
  Manifest state = Manifest::parse(view_of(stored.manifest()));
  const bool is_transient = transient_files_of(run).contains(state.id);
  for (Shard& shard : state.shards) stores.locate(shard, /*pin=*/is_transient);
  stored.set_manifest(string_of(state.serialise()));
}

std::optional<StoredManifest> read_manifest(FolderStores& stores, SavedRun& run, const SaveId& state) {
  // Several imports may have one id. And what the metadata names can be read although no index is sound.
  std::vector<Shard> blobs =
      state.epoch == 0 && !state.is_recording ? std::vector<Shard>() : stores.manifests_of(state);
  for (const std::string& named : {run.metadata().imported().manifest(), run.metadata().last_manifest()}) {
    if (named.empty() || id_in_name(parse_shard(view_of(named)).name) != state) continue;
    blobs.insert(blobs.begin(), parse_shard(view_of(named)));
  }
  for (Shard& blob : blobs) {
    StoredManifest stored;
    stores.locate(blob, /*pin=*/transient_files_of(run.metadata()).contains(state));
    try {
      if (!stored.ParseFromString(string_of(run.blob(blob)))) continue;
    } catch (const std::runtime_error&) {
      continue;
    }
    stored.set_blob(string_of(serialise(blob)));
    locate_in(stores, run.metadata(), stored);
    return stored;
  }
  return std::nullopt;
}

}  // namespace

SavedRun::SavedRun(Access access, RunMetadata metadata)
    : access_(std::move(access)), metadata_(std::move(metadata)) {
  for (const StoredManifest& attached : metadata_.manifests()) {
    // A cluster is asked again for such a state when it is needed, and then recomputes it.
    if (const Manifest& state = add_state(attached).manifest; access_.is_on_cluster && !has_all_shards(state))
      states_.erase(SaveId(state.id));
  }
  RunFiles files = RunFiles::of(metadata_);
  files_ = {.model = std::move(files.model), .log_segments = std::move(files.log_segments)};
}

SavedRun SavedRun::in_folders(const std::vector<std::filesystem::path>& folders, RunMetadata metadata) {
  const auto stores = std::make_shared<FolderStores>(folders);
  for (StoredManifest& attached : *metadata.mutable_manifests()) locate_in(*stores, metadata, attached);
  const auto find = [&stores = *stores](SavedRun& run, const SaveId& state) {
    return read_manifest(stores, run, state);
  };
  SavedRun run(
      {stores, &stores->loop(), &stores->client(), stores->replicas(), /*is_on_cluster=*/false, find},
      std::move(metadata));
  for (Shard* blob : run.files_.shards()) stores->locate(*blob, /*pin=*/false);
  const auto is_whole = [&](const SaveId& save) {
    try {
      return has_all_shards(run.listing(save).manifest);
    } catch (const LostManifest&) {
      return false;
    }
  };
  std::vector<SaveId> saves = saves_of(run.metadata_);
  if (!saves.empty()) is_whole(saves.back());  // Opens its files, before the run can delete them.
  if (const std::optional<SaveId> segment = last_segment_of(run.metadata_)) is_whole(*segment);
  // No coordinator is there to put a spare in the place of a save that is not whole.
  for (const SaveId& spare : spares_of(run.metadata_)) {
    const auto save = std::ranges::find(saves, spare.step, &SaveId::step);
    if (save != saves.end() && !is_whole(*save) && is_whole(spare)) *save = spare;
  }
  set_saves(run.metadata_, saves);
  return run;
}

const Bytes& SavedRun::stored_model() {
  if (stored_model_.empty()) stored_model_ = blob(files_.model);
  return stored_model_;
}

void SavedRun::amend(Bytes model) {
  stored_model_ = std::move(model);
  model_.reset();
  is_amended_ = true;
}

void SavedRun::give_salt(uint64_t salt, uint64_t first_step) {
  metadata_.mutable_definition()->set_salt(salt);
  metadata_.mutable_definition()->set_first_salted_step(first_step);
  is_amended_ = true;
}

const ModelPtr& SavedRun::model() {
  stored_model();
  if (!model_) {
    const stored::Description description = description_of_run(stored_model());
    time_axis_ = TimeAxis(description);
    model_ = model_to_read(description.schema());
  }
  return model_;
}

const TimeAxis& SavedRun::time_axis() {
  model();
  return time_axis_;
}

/// The model whose chunks that state or recorded segment has.
ModelPtr SavedRun::model_of(const SaveId& state) {
  return state.is_recording ? plan_recording(model()->world, definition().recording())->model : model();
}

SavedRun::State& SavedRun::add_state(const StoredManifest& stored) {
  State state{Manifest::parse(view_of(stored.manifest())), stored.ownership()};
  if (!stored.blob().empty()) state.blobs.push_back(parse_shard(view_of(stored.blob())));
  const SaveId id = state.manifest.id;
  return states_.try_emplace(id, std::move(state)).first->second;
}

const SavedRun::State& SavedRun::listing(const SaveId& state) {
  if (!states_.contains(state) && access_.find_manifest) {
    if (const std::optional<StoredManifest> stored = access_.find_manifest(*this, state)) add_state(*stored);
  }
  if (states_.contains(state)) return states_.at(state);
  throw LostManifest(fmt::format("no copy of the manifest of {}step {} ({}*.manifest) can be read{}",
                                 state.is_recording ? "what was recorded around " : "", state.step,
                                 name_prefix(state), state.epoch == 0 ? "" : remedy_));
}

std::vector<SaveId> SavedRun::state_ids() const {
  std::vector<SaveId> ids = saves_of(metadata_);
  const std::optional<SaveId> import = import_of(metadata_);
  if (import && (ids.empty() || ids.front().step != import->step)) ids.insert(ids.begin(), *import);
  return ids;
}

std::vector<const Manifest*> SavedRun::states() {
  std::vector<const Manifest*> states;
  for (const SaveId& id : state_ids()) states.push_back(&listing(id).manifest);
  return states;
}

SaveId SavedRun::state_id(std::optional<uint64_t> step) const {
  const std::vector<SaveId> held = state_ids();
  if (held.empty()) throw BadInput("the run has saved no step yet");
  if (!step) return held.back();
  std::vector<uint64_t> steps;
  for (const SaveId& state : held) {
    if (state.step == *step) return state;
    steps.push_back(state.step);
  }
  throw BadInput(fmt::format("step {} is not held; choose from {}, or run with --keep {}", *step,
                             fmt::join(steps, ", "), *step));
}

Bytes SavedRun::blob(const Shard& shard) {
  std::optional<Bytes> content;
  const CheckpointStore::JobPtr job =
      access_.checkpoint_store->fetch_blob(shard, access_.replicas, [&](RestoreResult result, Bytes bytes) {
        if (!result.failure.empty() && std::filesystem::is_regular_file(spare_model_)) {
          bytes = read_file(spare_model_);
          if (blob_name({metadata_.id()}, bytes) == shard.name) result.failure.clear();
        }
        take(result);
        content = std::move(bytes);
        access_.loop->stop();
      });
  follow_copies(*job);
  while (!content) access_.loop->run();
  return std::move(*content);
}

std::shared_ptr<SavedRun> SavedRun::reopen_without(std::span<const Shard> log_segments) const {
  if (!reopen_ || log_segments.empty()) return nullptr;
  std::shared_ptr<SavedRun> later = reopen_();
  std::set<std::string> listed;
  for (const Shard& log_segment : later->files_.log_segments) listed.insert(log_segment.name);
  const auto is_listed = [&](const Shard& log_segment) { return listed.contains(log_segment.name); };
  return std::ranges::all_of(log_segments, is_listed) ? nullptr : later;
}

RunEvents SavedRun::read_log_segment(const Shard& shard) {
  const Bytes bytes = blob(shard);
  RunEvents log_segment;
  if (!log_segment.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    throw Corrupt(shard.name + " is not a part of a run's history");
  return log_segment;
}

void SavedRun::for_each_event(const std::function<void(const RunEvent&)>& visit, uint64_t through_step) {
  const auto tell = [&](const RunEvent& event) {
    const auto lowered =
        std::ranges::find(metadata_.lowered_claims(), event.saved().step(), &SavedStep::step);
    if (!event.has_saved() || lowered == metadata_.lowered_claims().end()) return visit(event);
    RunEvent as_told = event;
    copy_claim(*lowered, *as_told.mutable_saved());
    visit(as_told);
  };
  std::shared_ptr<SavedRun> later;
  RunEvents content;
  uint64_t content_end = 0, told = forgone_events_;  // numbers of events
  for (const History::LogSegment& wanted : metadata_.history().log_segments()) {
    if (wanted.end() <= forgone_events_) continue;
    while (content_end < wanted.end()) {
      SavedRun& source = later ? *later : *this;
      const auto& listed = source.metadata_.history().log_segments();
      const auto log_segment = std::ranges::lower_bound(listed, wanted.end(), {}, &History::LogSegment::end);
      if (log_segment == listed.end()) throw_other_history();
      const Shard shard = source.files_.log_segments[log_segment - listed.begin()];
      const size_t faults = faults_.size();
      try {
        content = source.read_log_segment(shard);
        content_end = log_segment->end();
      } catch (const std::runtime_error& error) {
        later = reopen_without({&shard, 1});
        if (!later) {
          throw std::runtime_error(
              fmt::format("{}; it is a part of the history, which `halo resume` recomputes", error.what()));
        }
        faults_.resize(faults);
      }
    }
    const auto entry = [&](uint64_t number) -> const RunEvent& {
      if (content_end - number > static_cast<uint64_t>(content.events_size())) throw_other_history();
      return content.events(content.events_size() - static_cast<int>(content_end - number));
    };
    if (later && entry(wanted.end() - 1).saved().step() != wanted.latest_step()) throw_other_history();
    for (; told < wanted.end(); ++told) tell(entry(told));
    // A log segment that has only recoveries has step 0 too.
    if (wanted.latest_step() >= std::max<uint64_t>(through_step, 1)) return;
  }
  std::ranges::for_each(metadata_.history().recent(), tell);
}

std::optional<uint64_t> SavedRun::forgo_lost_history(uint64_t through_step) {
  std::optional<uint64_t> last_lost;
  uint64_t last_step = definition().first_step();  // of the log segments so far
  for (size_t index = 0; const History::LogSegment& listed : metadata_.history().log_segments()) {
    if (last_step >= through_step || !is_of_earlier_release(definition(), last_step + 1)) break;
    last_step = std::max(last_step, listed.latest_step());
    const Shard& shard = files_.log_segments[index++];
    const size_t faults = faults_.size();
    try {
      read_log_segment(shard);
    } catch (const std::runtime_error&) {
      if (!reopen_without({&shard, 1}))
        forgone_events_ = listed.end(), last_lost = std::min(last_step, through_step);
    }
    faults_.resize(faults);
  }
  if (!last_lost) return std::nullopt;
  // A series may begin late, but has no gap.
  stored::Description description = description_of_run(stored_model());
  description.clear_past();
  if (description.caution().empty())
    description.set_caution(fmt::format("the run's observables up to step {} have been lost", *last_lost));
  amend(with_description(stored_model(), description));
  return last_lost;
}

void SavedRun::for_each_saved_step(const std::function<void(const SavedStep&)>& visit,
                                   uint64_t through_step) {
  for_each_event(
      [&](const RunEvent& event) {
        if (event.has_saved()) visit(event.saved());
      },
      through_step);
}

CheckResult SavedRun::verify(const std::vector<Shard>& shards, CheckOf copies) {
  const ModelPtr digested =
      shards.empty() || is_blob(shards[0].name) ? nullptr : model_of(*id_in_name(shards[0].name));
  std::optional<CheckResult> check;
  const auto checked = [&](CheckResult result) {
    check = std::move(result);
    access_.loop->stop();
  };
  const auto order =
      copies == CheckOf::any_copy ? &CheckpointStore::verify_any_copy : &CheckpointStore::verify;
  const CheckpointStore::JobPtr job =
      (access_.checkpoint_store->*order)(shards, digested, access_.replicas, checked);
  while (!check) access_.loop->run();
  faults_.insert(faults_.end(), check->faults.begin(), check->faults.end());
  return std::move(*check);
}

void SavedRun::follow_copies(CheckpointStore::Operation& fetch) {
  if (!access_.is_on_cluster) return;
  dynamic_cast<Fetch&>(fetch).set_relocate([this](std::span<Shard> shards, ReplicasPtr& replicas) {
    learn_replicas(shards);
    replicas = access_.replicas;
  });
}

/// Forgets no replica, since one that is away may return.
void SavedRun::add_nodes(Replicas nodes) {
  std::set<std::string> names;
  for (const Replica& node : nodes) names.insert(node.name);
  std::ranges::copy_if(replicas(), std::back_inserter(nodes),
                       [&](const Replica& node) { return !names.contains(node.name); });
  access_.replicas = std::make_shared<const Replicas>(std::move(nodes));
}

/// `shards` are of one state, or are blobs.
void SavedRun::learn_replicas(std::span<Shard> shards) try {
  if (!reopen_ || shards.empty()) return;
  const std::shared_ptr<SavedRun> later = reopen_();
  const auto learn = [&](std::span<Shard> own, std::span<const Shard> located) {
    add_replicas(own, located);
    add_replicas(shards, located);
  };
  learn({&files_.model, 1}, {&later->files_.model, 1});
  learn(files_.log_segments, later->files_.log_segments);
  if (const SaveId id = id_in_name(shards[0].name).value();
      !is_blob(shards[0].name) && states_.contains(id)) {
    learn(states_.at(id).manifest.shards, later->listing(id).manifest.shards);
    if (!std::ranges::binary_search(later->state_ids(), id)) holder_ = later;
  }
  add_nodes(later->replicas());
} catch (const std::runtime_error&) {
  return;  // The reader's own failure says more.
}

void SavedRun::take(const RestoreResult& result) {
  faults_.insert(faults_.end(), result.faults.begin(), result.faults.end());
  if (!result.failure.empty()) throw std::runtime_error(result.failure);
}

std::string SavedRun::remedy_for(std::span<const Shard> shards) const {
  return !shards.empty() && id_in_name(shards[0].name) != import_of(metadata_) ? remedy_ : "";
}

void SavedRun::copy_to_drafts(const Manifest& state, const std::function<std::string(size_t)>& new_draft,
                              const Conversion& conversion) {
  RealSharedFiles files(*access_.loop);
  TransferOrder order{.source = {.state = state, .model = model_of(state.id), .is_on_nodes = true},
                      .are_nodes_folders = !is_on_cluster(),
                      .new_draft = new_draft,
                      .own_files = &files,
                      .conversion = conversion};
  while (true) {
    order.nodes = access_.replicas;
    std::optional<TransferResult> result;
    CheckpointStore::JobPtr job = access_.checkpoint_store->transfer(order, [&](TransferResult given) {
      result = std::move(given);
      access_.loop->stop();
    });
    while (!result) access_.loop->run();
    job.reset();
    faults_.insert(faults_.end(), result->faults.begin(), result->faults.end());
    if (result->failure.empty()) return;
    if (!result->is_source_at_fault) throw std::runtime_error(result->failure);
    // The copies may have moved.
    const std::vector<Shard> before = order.source.state.shards;
    if (access_.is_on_cluster) learn_replicas(order.source.state.shards);
    if (order.source.state.shards == before) throw Corrupt(result->failure + remedy_for(state.shards));
    order.copied = std::move(result->copied);
  }
}

TransferSource SavedRun::source_of(const std::shared_ptr<SavedRun>& run, const Manifest& state) {
  TransferSource source{.state = state, .model = run->model()};
  for (const Shard& shard : state.shards) {
    if (run->is_on_cluster()) break;
    std::error_code unknown;
    const std::string folder = shard.replicas.empty() ? "" : shard.replicas.front();
    source.files.push_back(std::filesystem::canonical(folder, unknown) / shard.name);
  }
  source.open = [run](const Shard& shard) {
    struct Reading {
      Reading(std::shared_ptr<SavedRun> from, const Shard& shard)
          : run(std::move(from)), entries(*run, shard) {}
      std::shared_ptr<SavedRun> run;
      EntryStream entries;
    };
    return [reading = std::make_shared<Reading>(run, shard)] { return reading->entries.next_item(); };
  };
  return source;
}

EntryStream::EntryStream(SavedRun& run, const Shard& shard) : DeliveryStream(run) {
  job_ = run.access_.checkpoint_store->read_entries(shard, run.access_.replicas, deliverer(),
                                                    ender({&shard, 1}));
  run.follow_copies(*job_);
}

ChunkStream::ChunkStream(SavedRun& run, std::vector<Shard> shards, std::vector<Box> region,
                         std::function<Thinning()> thinning)
    : DeliveryStream(run) {
  const auto done = ender(shards);
  const ModelPtr model = thinning ? run.model() : nullptr;
  job_ = run.access_.checkpoint_store->restore(
      {std::move(shards), std::move(region), run.access_.replicas, deliverer(), std::move(thinning), model},
      done);
  run.follow_copies(*job_);
}

}  // namespace halo

#include "output/saved_run.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <map>
#include <set>

#include "checkpoint/fetch.hpp"
#include "model/description.hpp"
#include "model/files.hpp"
#include "model/schema.hpp"
#include "output/folder_stores.hpp"
#include "platform/real/real_shared_files.hpp"

namespace halo {
namespace {

[[noreturn]] void throw_other_history() {
  throw std::runtime_error("the run's history has been repaired while it was read: try again");
}

/// Adds to each of `shards` the replicas that `files` has for it. Returns whether any was new.
bool add_replicas(const std::vector<Shard*>& shards, RunFiles& files) {
  std::map<std::string_view, const Shard*> listed;
  for (const Shard* shard : files.shards()) listed[shard->name] = shard;
  bool has_added = false;
  for (Shard* shard : shards) {
    const auto same = listed.find(shard->name);
    if (same == listed.end() || same->second->index_checksum != shard->index_checksum) continue;
    for (const std::string& replica : same->second->replicas) {
      if (std::ranges::count(shard->replicas, replica) != 0) continue;
      shard->replicas.push_back(replica);
      has_added = true;
    }
  }
  return has_added;
}

}  // namespace

SavedRun::SavedRun(Access access, RunMetadata metadata)
    : access_(std::move(access)), metadata_(std::move(metadata)), files_(RunFiles::of(metadata_)) {}

SavedRun SavedRun::in_folders(const std::vector<std::filesystem::path>& folders, RunMetadata metadata) {
  const auto stores = std::make_shared<FolderStores>(folders);
  SavedRun run({stores, &stores->loop(), &stores->client(), stores->replicas()}, std::move(metadata));
  for (Shard* shard : run.files_.shards()) {
    const bool latest = !run.files_.saves.empty() && id_in_name(shard->name) == run.files_.saves.back().id;
    stores->locate(*shard, latest);
  }
  // No coordinator is there to put a spare in the place of a save that is not whole.
  const auto is_whole = [](const Manifest& save) {
    return std::ranges::none_of(save.shards, [](const Shard& shard) { return shard.replicas.empty(); });
  };
  for (const std::string& listing : run.metadata_.spare_saves()) {
    Manifest spare = Manifest::parse(view_of(listing));
    for (Manifest& save : run.files_.saves) {
      if (save.id.step != spare.id.step || is_whole(save)) continue;
      for (Shard& shard : spare.shards) stores->locate(shard, /*pin=*/&save == &run.files_.saves.back());
      if (is_whole(spare)) save = spare;
    }
  }
  return run;
}

const Bytes& SavedRun::stored_model() {
  if (stored_model_.empty()) stored_model_ = blob(files_.model);
  return stored_model_;
}

void SavedRun::amend(Bytes model, std::optional<uint64_t> salt) {
  stored_model_ = std::move(model);
  model_.reset();
  if (salt) metadata_.mutable_definition()->set_salt(*salt);
  is_amended_ = true;
}

const ModelPtr& SavedRun::model() {
  stored_model();
  if (!model_) model_ = model_to_read(description_of_run(stored_model()).schema());
  return model_;
}

std::vector<const Manifest*> SavedRun::states() const {
  std::vector<const Manifest*> states;
  if (files_.imported) states.push_back(&*files_.imported);
  for (const Manifest& save : files_.saves) {
    if (!states.empty() && states.back()->id.step == save.id.step) states.pop_back();
    states.push_back(&save);
  }
  return states;
}

const Manifest& SavedRun::state(std::optional<uint64_t> step) const {
  const std::vector<const Manifest*> held = states();
  if (held.empty()) throw BadInput("the run has saved no step yet");
  if (!step) return *held.back();
  std::vector<uint64_t> steps;
  for (const Manifest* state : held) {
    if (state->id.step == *step) return *state;
    steps.push_back(state->id.step);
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

void SavedRun::for_each_event(const std::function<void(const RunEvent&)>& visit) {
  std::shared_ptr<SavedRun> later;
  RunEvents content;
  uint64_t content_end = 0, told = 0;  // numbers of events
  for (const History::LogSegment& wanted : metadata_.history().log_segments()) {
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
    for (; told < wanted.end(); ++told) visit(entry(told));
  }
  std::ranges::for_each(metadata_.history().recent(), visit);
}

void SavedRun::for_each_saved_step(const std::function<void(const SavedStep&)>& visit) {
  for_each_event([&](const RunEvent& event) {
    if (event.has_saved()) visit(event.saved());
  });
}

CheckResult SavedRun::verify(const std::vector<Shard>& shards) {
  const ModelPtr digested = shards.empty() || is_blob(shards[0].name) ? nullptr : model();
  std::optional<CheckResult> check;
  const CheckpointStore::JobPtr job =
      access_.checkpoint_store->verify(shards, digested, access_.replicas, [&](CheckResult result) {
        check = std::move(result);
        access_.loop->stop();
      });
  while (!check) access_.loop->run();
  faults_.insert(faults_.end(), check->faults.begin(), check->faults.end());
  return std::move(*check);
}

void SavedRun::follow_copies(CheckpointStore::Operation& fetch) {
  if (!access_.is_on_cluster) return;
  dynamic_cast<Fetch&>(fetch).set_relocate([this](std::span<Shard> shards, ReplicasPtr& replicas) {
    learn_replicas();
    std::vector<Shard*> wanted;
    for (Shard& shard : shards) wanted.push_back(&shard);
    add_replicas(wanted, files_);
    replicas = access_.replicas;
  });
}

/// Forgets no replica, since one that is away may return.
void SavedRun::learn_replicas() {
  std::shared_ptr<SavedRun> later;
  try {
    if (reopen_) later = reopen_();
  } catch (const std::runtime_error&) {
    return;  // The reader's own failure says more.
  }
  if (!later) return;
  Replicas all = later->replicas();
  for (const Replica& replica : replicas()) {
    if (find_replica(all, replica.name) == nullptr) all.push_back(replica);
  }
  access_.replicas = std::make_shared<const Replicas>(std::move(all));
  add_replicas(files_.shards(), later->files_);
}

void SavedRun::take(const RestoreResult& result) {
  faults_.insert(faults_.end(), result.faults.begin(), result.faults.end());
  if (!result.failure.empty()) throw std::runtime_error(result.failure);
}

std::string SavedRun::remedy_for(std::span<const Shard> shards) const {
  const auto has_them = [&](const Manifest& save) { return save.id == id_in_name(shards[0].name); };
  return !shards.empty() && std::ranges::any_of(files_.saves, has_them) ? remedy_ : "";
}

void SavedRun::copy_to_drafts(const Manifest& state, const std::function<std::string(size_t)>& new_draft,
                              const Conversion& conversion) {
  RealSharedFiles files(*access_.loop);
  TransferOrder order{.source = {.state = state, .model = model(), .is_on_nodes = true},
                      .are_nodes_folders = !is_on_cluster(),
                      .new_draft = new_draft,
                      .own_files = &files,
                      .conversion = conversion};
  std::vector<Shard*> shards;
  for (Shard& shard : order.source.state.shards) shards.push_back(&shard);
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
    if (access_.is_on_cluster) learn_replicas();
    if (!add_replicas(shards, files_)) throw Corrupt(result->failure + remedy_for(state.shards));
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

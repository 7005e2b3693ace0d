#include "cluster/coordinator/upkeep/metadata_repairer.hpp"

#include "cluster/coordinator/history/run_sketch.hpp"
#include "cluster/metadata_merge.hpp"

namespace halo {
namespace {

/// A node that restarts again and again keeps the membership from settling.
constexpr Duration longest_gathering = 10s;
constexpr Duration time_to_answer = 2s;

uint64_t size_of(const IdSet& set) {
  uint64_t size = 0;
  for (const IdSet::Range& range : set.ranges()) size += range.last() - range.first() + 1;
  return size;
}

/// A metadata file that descends from another has more.
uint64_t changes_in(const MetadataFileHead& head) {
  return halo::changes_in(head.versions()) + size_of(head.forgotten());
}

}  // namespace

MetadataRepairer::MetadataRepairer(const Services& services, Registry& registry, const Membership& membership,
                                   ReplicaIndex& replica_index, MetadataFileReplicator& replicator)
    : services_(services),
      registry_(registry),
      membership_(membership),
      replica_index_(replica_index),
      replicator_(replicator) {}

bool MetadataRepairer::is_wanted(const MetadataFileHead& head) const {
  const auto [first, last] = refused_.equal_range(head.run());
  return replicator_.is_news(head) &&
         std::none_of(first, last, [&](const auto& refused) { return covers(refused.second, head); });
}

bool MetadataRepairer::note(const Member& member) {
  const auto is_wanted_item = [this](const wire::MetadataFileList::Item& item) {
    return is_wanted(item.head());
  };
  return std::ranges::any_of(member.metadata_files.items(), is_wanted_item) &&
         informed_.insert(member.name()).second;
}

void MetadataRepairer::receive(MetadataFile metadata_file) {
  const uint64_t run = metadata_file.head().run();
  if (asked_at_.erase(run) == 0 || (run == forgotten_list && replicator_.take_old_rows(metadata_file)))
    return;
  try {
    if (run != forgotten_list) run_in(metadata_file);
    fetched_[run] = std::move(metadata_file);
  } catch (const Corrupt& error) {
    refuse(metadata_file, error.what());
  }
}

/// Metadata that may be stale is not used until the nodes that are running have had their say.
bool MetadataRepairer::has_gathered() {
  if (!first_look_) first_look_ = services_.loop.now();
  if (services_.loop.now() - *first_look_ > longest_gathering || membership_.settled()) return true;
  if (registry_.may_be_stale()) return false;
  return registry_.metadata().version() != 0 || membership_.find(services_.name) != nullptr;
}

void MetadataRepairer::advance(const std::function<void()>& before_commit) {
  if (!gathered_) gathered_ = has_gathered();
  if (!gathered_ || !registry_.idle()) return;
  if (!refused_.empty() && registry_.metadata().runs_size() < runs_at_refusal_) {
    refused_.clear();
    for (const auto& [name, member] : membership_.members()) note(member);
  }
  const std::map<uint64_t, Offer> offers = best_offers();
  if (offers.empty() || !fetch(offers) || !replica_index_.is_complete()) return;
  std::vector<MetadataFile> metadata_files;
  metadata_files.reserve(offers.size());
  for (const auto& [run, offer] : offers) metadata_files.push_back(std::move(fetched_.at(run)));
  fetched_.clear();
  before_commit();
  commit(std::move(metadata_files));
}

/// The run's latest, or an empty text if members have none. Nothing until it has been read. A node stops
/// listing a copy that it cannot read.
std::optional<std::string> MetadataRepairer::read_sketch(uint64_t run) {
  const std::vector<StoredSketch> stored = replica_index_.sketches_of(run);
  if (stored.empty()) return "";
  const Shard& blob = stored.front().blob;
  SketchReading& reading = sketches_[run];
  if (reading.name != blob.name) reading = {.name = blob.name};
  if (reading.content || reading.job || services_.loop.now() < reading.not_before) return reading.content;
  const auto fetched = [this, &reading](const RestoreResult& result, const Bytes& content) {
    if (result.failure.empty()) reading.content = string_of(content);
    reading.not_before = services_.loop.now() + time_to_answer;
    reading.job.reset();
  };
  reading.job =
      services_.order(&CheckpointStore::fetch_blob, fetched, blob, replica_index_.replicas_of(blob));
  return std::nullopt;
}

void MetadataRepairer::rebuild(const std::set<uint64_t>& runs, const std::function<void()>& before_commit) {
  if (!is_metadata_current() || !registry_.idle() || !replica_index_.is_complete()) return;
  std::vector<MetadataFile> metadata_files;
  std::erase_if(sketches_, [&](const auto& entry) { return !runs.contains(entry.first); });
  for (const uint64_t run : runs) {
    const std::optional<std::string> of_blob = refused_.contains(run) ? std::nullopt : read_sketch(run);
    if (!of_blob) continue;
    Sketches found{{run}, "", *of_blob};
    std::vector<SaveId> states = replica_index_.stored_states(run);
    for (; !states.empty() && !replica_index_.awaits_listing(states.back()); states.pop_back()) {
      const ListingPtr listing = replica_index_.listing(states.back());
      if (!listing || listing->sketch.empty()) continue;
      found = {states.back(), listing->sketch, *of_blob};
      break;
    }
    if (found.of_manifest.empty() && (!states.empty() || found.of_blob.empty())) continue;
    try {
      metadata_files.push_back(metadata_file_from(found, services_.random()));
      services_.log("run {} has no metadata file, so one is made from its other files", run);
    } catch (const Corrupt& error) {
      MetadataFile damaged;
      damaged.mutable_head()->set_run(run);
      refuse(damaged, error.what());
    }
  }
  if (metadata_files.empty()) return;
  before_commit();
  commit(std::move(metadata_files));
}

void MetadataRepairer::note_safe_steps() {
  if (!is_metadata_current() || !registry_.idle()) return;
  const auto has_become_safe = [this](const RunMetadata& run) {
    return run.awaits_disks() && replicator_.copies_to_tell(run);
  };
  if (std::ranges::none_of(registry_.metadata().runs(), has_become_safe)) return;
  registry_.change([&](Metadata& metadata) {
    for (RunMetadata& run : *metadata.mutable_runs()) {
      if (!has_become_safe(run)) continue;
      const CopyCount count = replicator_.copies_to_tell(run).value();
      run.clear_awaits_disks();
      run.clear_last_told();
      SavedStep& saved = *run.mutable_last_saved();
      if (count.durable_places >= std::min(told_places(saved), 2U)) continue;
      // The step before stays, if this one no longer counts as safe enough to supersede it.
      if (const std::optional<SaveId> previous = previous_save_of(run)) {
        std::vector<SaveId> saves = saves_of(run);
        saves.insert(saves.end() - 1, *previous);
        set_saves(run, saves);
        run.clear_previous_save();
        (*run.mutable_safer_steps())[previous->step] = told_places(saved);
      }
      const bool is_partly_shared = count.medium() == Medium::shared &&
                                    !replica_index_.count(last_save_of(run).value()).is_on_shared_storage;
      saved.set_copies(std::min(saved.copies(), count.told_copies()));
      saved.set_machines(std::min(saved.copies(), count.places()));
      saved.set_storage(is_partly_shared ? STORAGE_DISK : static_cast<Storage>(count.medium()));
      SavedStep& lowered = *run.add_lowered_claims();
      lowered.set_step(saved.step());
      copy_claim(saved, lowered);
    }
  });
}

/// One for each run. If others do not descend from it or lead to it, they have their turn in a further
/// commit.
std::map<uint64_t, MetadataRepairer::Offer> MetadataRepairer::best_offers() {
  std::map<uint64_t, Offer> offers;
  for (const std::string& name : std::exchange(informed_, {})) {
    const Member* member = membership_.find(name);
    if (member == nullptr || !note(*member)) continue;
    for (const wire::MetadataFileList::Item& item : member->metadata_files.items()) {
      if (!is_wanted(item.head())) continue;
      Offer& best = offers[item.head().run()];
      if (best.head == nullptr || changes_in(item.head()) > changes_in(*best.head))
        best = {member, &item.head()};
    }
  }
  return offers;
}

/// Returns whether all have come.
bool MetadataRepairer::fetch(const std::map<uint64_t, Offer>& offers) {
  const Duration now = services_.loop.now();
  bool complete = true;
  for (const auto& [run, offer] : offers) {
    if (fetched_.contains(run) && covers(fetched_.at(run).head(), *offer.head)) continue;
    complete = false;
    if (asked_at_.contains(run) && now - asked_at_.at(run) < time_to_answer) continue;
    asked_at_[run] = now;
    wire::FetchMetadataFile request;
    request.set_run(run);
    wire::send(services_.network, offer.member->address(), std::move(request));
  }
  return complete;
}

void MetadataRepairer::commit(std::vector<MetadataFile> metadata_files) {
  const auto find = [this](const SaveId& state) {
    return StateOnNodes{replica_index_.is_whole(state), replica_index_.digest_of(state)};
  };
  const auto merge = [&](Metadata& metadata) {
    merge_metadata_files(metadata, metadata_files, find, services_.random);
  };
  while (!metadata_files.empty() && !registry_.grow(merge, [this] { committing_ = false; })) {
    const auto largest = std::ranges::max_element(metadata_files, {},
                                                  [](const MetadataFile& one) { return one.run().size(); });
    refuse(*largest, "the metadata has no room for it: forget other runs");
    metadata_files.erase(largest);
  }
  committing_ = !metadata_files.empty();
  for (const MetadataFile& metadata_file : metadata_files) {
    metadata_file.head().run() == forgotten_list
        ? services_.log("the metadata is repaired from a list of forgotten runs and drained nodes")
        : services_.log("the metadata is repaired from a metadata file of run {}",
                        metadata_file.head().run());
  }
}

/// The nodes keep the metadata file and the run's files.
void MetadataRepairer::refuse(const MetadataFile& metadata_file, std::string_view why) {
  spdlog::error("{}: cannot take in a metadata file of run {}: {}", services_.name,
                metadata_file.head().run(), why);
  refused_.emplace(metadata_file.head().run(), metadata_file.head());
  runs_at_refusal_ = registry_.metadata().runs_size();
}

}  // namespace halo

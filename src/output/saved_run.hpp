// A run's saved steps, wherever they are: on a cluster, in data folders or in an archive.
// Every call waits for its answer, and throws std::runtime_error if no copy can give it.
#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "checkpoint/transfer/order.hpp"
#include "cluster/metadata.hpp"
#include "output/tables/labels.hpp"
#include "platform/real/real_loop.hpp"

namespace halo {

/// No copy of a state's manifest can be read, and so nothing of that state can.
struct LostManifest : std::runtime_error {
  using std::runtime_error::runtime_error;
};

class SavedRun {
 public:
  /// How the shards are reached.
  struct Access {
    std::shared_ptr<void> owner;  ///< keeps the next two alive
    RealLoop* loop = nullptr;
    CheckpointStore* checkpoint_store = nullptr;
    ReplicasPtr replicas;
    bool is_on_cluster = false;  ///< otherwise each replica is a folder of this machine, named by its path
    /// Gives a manifest that is not attached to the metadata, with its replicas. Nothing if it is lost.
    std::function<std::optional<StoredManifest>(SavedRun&, const SaveId&)> find_manifest;
  };

  /// The metadata's shards must list their replicas.
  SavedRun(Access access, RunMetadata metadata);
  /// Looks for each shard in every folder. The last saved step stays readable while the run goes on.
  static SavedRun in_folders(const std::vector<std::filesystem::path>& folders, RunMetadata metadata);

  const RunMetadata& metadata() const { return metadata_; }
  const RunDefinition& definition() const { return metadata_.definition(); }
  /// The model and the history.
  const RunFiles& files() const { return files_; }
  const Replicas& replicas() const { return *access_.replicas; }

  /// A plug-in that is read if no copy of the run's own can be, provided that it has the same hash.
  void set_spare_model(std::filesystem::path plugin) { spare_model_ = std::move(plugin); }
  /// How to open the same run as it is by then. A run that goes on merges short log segments of its history,
  /// and deletes them. They are then read from the log segment that has replaced them. Likewise a shard is
  /// read from the nodes to which its copies have moved.
  void set_reopen(std::function<std::shared_ptr<SavedRun>()> reopen) { reopen_ = std::move(reopen); }
  /// What to tell a user, after a failure to read a save.
  void set_remedy(std::string remedy) { remedy_ = std::move(remedy); }
  const std::string& remedy() const { return remedy_; }
  /// The run as it is now. Null if there is no way to tell.
  std::shared_ptr<SavedRun> reopen() const { return reopen_ ? reopen_() : nullptr; }
  /// The run as it was reopened when its copies were found to have moved, or null. Later reads begin there,
  /// since each would otherwise wait out the node that is gone.
  const std::shared_ptr<SavedRun>& after_moves() const { return after_moves_; }
  void set_after_moves(std::shared_ptr<SavedRun> later) { after_moves_ = std::move(later); }
  /// The run as it is now, if it no longer lists one of `log_segments`. Otherwise null.
  std::shared_ptr<SavedRun> reopen_without(std::span<const Shard> log_segments) const;
  /// The plug-in with its description: see model/description.hpp.
  const Bytes& stored_model();
  /// For a migration: from now on this object, and nothing that is stored, has that model, or that salt.
  void amend(Bytes model);
  void give_salt(uint64_t salt, uint64_t first_step);
  bool is_amended() const { return is_amended_; }
  /// From the stored schema, so no code is loaded: see model_to_read.
  const ModelPtr& model();
  const TimeAxis& time_axis();
  /// The states that are held, by rising step: an imported one, and the saves.
  std::vector<SaveId> state_ids() const;
  /// Reads the manifests of them all.
  std::vector<const Manifest*> states();
  /// The last one unless a step is given. Throws BadInput, listing those that are held.
  SaveId state_id(std::optional<uint64_t> step = {}) const;
  const Manifest& state(std::optional<uint64_t> step = {}) { return listing(state_id(step)).manifest; }

  struct State {
    Manifest manifest;
    Ownership ownership;
    std::vector<Shard> blobs;  ///< the one that holds those two, unless the metadata does
  };
  /// Is read at the first call, and then stays where it is. Throws LostManifest.
  const State& listing(const SaveId& state);
  /// Adds nodes from which shards can be read.
  void add_nodes(Replicas nodes);

  Bytes blob(const Shard& shard);
  /// The whole history, in order. It reads no log segment after one that reaches `through_step`.
  void for_each_event(const std::function<void(const RunEvent&)>& visit, uint64_t through_step = UINT64_MAX);
  /// If a part of the history up to that step is lost, and an earlier release computed it, this object does
  /// without all observables up to the end of that part. Returns the last of their steps.
  std::optional<uint64_t> forgo_lost_history(uint64_t through_step);
  /// Calls `visit` for every step that was ever announced as saved, in order.
  void for_each_saved_step(const std::function<void(const SavedStep&)>& visit,
                           uint64_t through_step = UINT64_MAX);
  /// Has the copies read. The shards are of one state, or all blobs.
  CheckResult verify(const std::vector<Shard>& shards, CheckOf copies = CheckOf::every_copy);

  /// Has each shard of the state copied to a draft, by the nodes if they see it: see TransferOrder.
  /// Throws Corrupt if the state cannot be read, or has another digest.
  void copy_to_drafts(const Manifest& state, const std::function<std::string(size_t shard)>& new_draft,
                      const Conversion& conversion);
  /// The state, for a cluster to copy. It keeps `run` open.
  static TransferSource source_of(const std::shared_ptr<SavedRun>& run, const Manifest& state);

  /// So many threads check and decompress what is read. It is one at first.
  void use_threads(size_t threads) const { access_.loop->widen_background(threads); }
  bool is_on_cluster() const { return access_.is_on_cluster; }

  /// The copies that reading has had to pass over.
  const std::vector<CopyFault>& faults() const { return faults_; }

 private:
  template <class Item>
  friend class DeliveryStream;
  friend class ChunkStream;
  friend class EntryStream;
  ModelPtr model_of(const SaveId& state);
  void follow_copies(CheckpointStore::Operation& fetch);
  void learn_replicas(std::span<Shard> shards);
  State& add_state(const StoredManifest& stored);
  void take(const RestoreResult& result);
  std::string remedy_for(std::span<const Shard> shards) const;
  RunEvents read_log_segment(const Shard& shard);

  Access access_;
  RunMetadata metadata_;
  RunFiles files_;
  std::map<SaveId, State> states_;
  std::shared_ptr<SavedRun> holder_;  ///< holds a save that the run has passed, on the nodes that it has now
  Bytes stored_model_;
  bool is_amended_ = false;
  uint64_t forgone_events_ = 0;  ///< so many, at the history's start, are not told
  ModelPtr model_;
  TimeAxis time_axis_;  ///< read with model_
  std::filesystem::path spare_model_;
  std::function<std::shared_ptr<SavedRun>()> reopen_;
  std::shared_ptr<SavedRun> after_moves_;
  std::string remedy_;
  std::vector<CopyFault> faults_;
};

/// Lets a caller wait for each item that an operation of the checkpoint store delivers.
template <class Item>
class DeliveryStream {
 public:
  DeliveryStream(const DeliveryStream&) = delete;

  /// Nothing at the end.
  std::optional<Item> next_item() {
    while (arrived_.empty() && !result_) run_.access_.loop->run();
    if (arrived_.empty()) {
      run_.take(*result_);
      result_->faults.clear();
      return std::nullopt;
    }
    auto [item, freed] = std::move(arrived_.front());
    arrived_.pop_front();
    freed();
    return std::move(item);
  }

 protected:
  explicit DeliveryStream(SavedRun& run) : run_(run) {}

  auto deliverer() {
    return [this](Item item, std::function<void()> freed) {
      arrived_.emplace_back(std::move(item), std::move(freed));
      run_.access_.loop->stop();
    };
  }
  auto ender(std::span<const Shard> shards) {
    return [this, remedy = run_.remedy_for(shards)](RestoreResult result) {
      if (!result.failure.empty()) result.failure += remedy;
      result_ = std::move(result);
      run_.access_.loop->stop();
    };
  }

  CheckpointStore::JobPtr job_;

 private:
  SavedRun& run_;
  std::deque<std::pair<Item, std::function<void()>>> arrived_;
  std::optional<RestoreResult> result_;
};

/// One shard's entries, in order and as they are stored.
class EntryStream : public DeliveryStream<StoredEntry> {
 public:
  EntryStream(SavedRun& run, const Shard& shard);
};

/// The chunks of some shards, in no set order. It reads only a little ahead.
class ChunkStream : private DeliveryStream<Bytes> {
 public:
  /// Leaves out chunks that do not touch `region`. The others may hold things outside it.
  /// `thinning` is as in RestoreOrder.
  ChunkStream(SavedRun& run, std::vector<Shard> shards, std::vector<Box> region = {everywhere},
              std::function<Thinning()> thinning = {});

  /// No bytes at the end.
  Bytes next() { return next_item().value_or(Bytes()); }
};

}  // namespace halo

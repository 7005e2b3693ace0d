// Keeps saved steps and blobs on the disks of several nodes, and brings them back.
//
// Every node runs one checkpoint store, which carries out its own node's orders, and has a server/ that
// answers other stores. A client runs one with no disk. The checkpoint store agrees on nothing: it reports
// who has synced what, and the cluster decides what counts as saved.
//   save      Deals a node's chunks to a few shards as they come, and streams each to this node and to other
//             replicas (save.hpp). A replica is listed only after it has synced the whole shard. If one
//             fails, another copies the shard from one that did not.
//   restore   Reads the index of each shard that touches the region, then the chunks that do, each
//             from whichever copy is sound. No chunk is delivered twice.
//   repair    Has new replicas copy the shards that have too few copies.
// Unasked, it reads its own copies to find damage (server/scrubber.hpp). Every order is answered on the loop,
// never from inside the call, and a silent replica delays it by twice CheckpointSettings::patience at most,
// and its time_to_return. Callbacks may give new orders, drop jobs or destroy the checkpoint store.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "agents/thinning.hpp"
#include "checkpoint/manifest.hpp"
#include "checkpoint/placement.hpp"
#include "checkpoint/server/disk_health.hpp"
#include "checkpoint/shard_format.hpp"
#include "checkpoint/transfer/chunk_converter.hpp"
#include "platform/disk.hpp"
#include "platform/loop.hpp"
#include "platform/network.hpp"
#include "platform/shared_files.hpp"

namespace halo {

struct CheckpointSettings {
  std::string name;  ///< this node's Replica::name; empty in a client
  /// A replica that answers nothing for this long is passed over.
  Duration patience = std::chrono::seconds(8);
  /// Reading waits this long for a replica that it cannot do without. A node does not, since it can start
  /// anew.
  Duration time_to_return{};
  /// A save or a repair that is not hurried is paced, so that steps go on beside it. It goes at the gentle
  /// pace, or faster if a save is due sooner, but never beyond the limit. A limit of 0 turns pacing off.
  double gentle_bytes_per_second = 10e6;
  double bytes_per_second = std::numeric_limits<double>::infinity();
  /// Idle copies are read at this pace, to find damage, with a rest after each pass over them all.
  double scrub_bytes_per_second = 4e6;
  Duration scrub_rest = std::chrono::seconds(20);
  /// Shards are refused that would leave less than this on the disk, which the agreed store needs too.
  uint64_t reserve_bytes = uint64_t{128} << 20;
  /// Of one write or read; a multiple of 4,096. The allocator would map a larger buffer anew each time.
  size_t slice_bytes = size_t{240} << 10;
  size_t window_slices = 16;  ///< on their way to one replica; reading has six times as many on their way
  uint64_t shard_bytes = uint64_t{32} << 20;  ///< a node's part is not cut into shards smaller than this
  /// Without these, this node leaves archives to its clients. They must outlive the store.
  SharedFiles* shared_files = nullptr;
  MakeConverter make_converter;  ///< likewise for exports
};

/// Whether a disk has lately refused a shard. That is remembered for a minute.
enum class DiskRefusal : uint8_t {
  none,
  some,
  over_quota,  ///< it had no room, although it said that it had
};

/// One copy that is not as it should be.
struct CopyFault {
  enum class Kind : uint8_t {
    damaged,
    missing,
    silent,  ///< its replica is not listed or did not answer: the copy may well be sound
  };
  std::string shard;
  std::string replica;
  Kind kind = Kind::damaged;

  std::string text() const;
};

/// So many replicas share the work of bringing a lost node's part back: journal/placement-of-copies.md.
constexpr uint32_t most_shards_of_part = 4;

struct SaveOrder {
  SaveId id;
  uint32_t part = 0;  ///< differs between all who save under this id, such as a node's index
  ModelPtr model;
  std::vector<Bytes> chunks;  ///< only for CheckpointStore::save; may be none
  ReplicasPtr replicas;
  Redundancy redundancy;
  double seconds = 0;  ///< that it may take; 0 for as little as the limit on the pace allows
  size_t threads = 1;  ///< of this node
  uint32_t most_shards = most_shards_of_part;
  /// For an import: how many shards its earlier parts have. Its shards then go round the nodes.
  std::optional<size_t> first_shard;
  /// The replicas to take first, in place of this node: a list for each shard. There are then as many shards
  /// as lists, if the chunks suffice.
  std::vector<std::vector<std::string>> beside;
  std::string blob_name;  ///< only if there is no model

  // Only for CheckpointStore::begin_save.
  uint64_t plain_bytes = 0;            ///< about what all chunks will come to, uncompressed
  uint64_t memory_bytes = UINT64_MAX;  ///< once so many are held, chunks are freed without waiting for more
};

struct SaveResult {
  /// Empty if every shard is synced as the redundancy asks. Otherwise why not, for the operator.
  std::string failure;
  Manifest part;
};

struct RestoreOrder {
  std::vector<Shard> shards;
  std::vector<Box> region;
  ReplicasPtr replicas;
  /// Gets, once, each chunk that touches the region. It may still hold things outside the region.
  /// Reading stops while a few are not yet `freed`. This fits Stepper::load.
  std::function<void(Bytes chunk, std::function<void()> freed)> deliver;
  /// If given, replicas send only this of each chunk. It is asked for anew with each request, so it may
  /// shrink as chunks arrive. A replica that has neither loaded the model nor been sent its schema sends all.
  std::function<Thinning()> thinning;
  ModelPtr model;  ///< if given, replicas are sent its schema
};

struct RestoreResult {
  /// Empty if all was delivered and freed. Otherwise names a shard that no replica could give.
  std::string failure;
  /// With a failure: every copy of that shard was found damaged or missing, so waiting cannot help.
  bool lost = false;
  std::vector<CopyFault> faults;  ///< met on the way, also if another copy served
  uint64_t own_bytes = 0;         ///< that came from this node's disk
  uint64_t fetched_bytes = 0;     ///< that came from other nodes
};

struct TransferOrder;
struct TransferResult;

struct RepairResult {
  std::string failure;        ///< empty if all shards now have the redundancy
  std::vector<Shard> shards;  ///< as ordered, with new replicas added; see CheckpointStore::repair
};

enum class CheckOf : uint8_t { every_copy, any_copy };

struct CheckResult {
  std::vector<CopyFault> faults;
  std::vector<std::string> unreadable;  ///< shards that not even all their copies together could give
  uint64_t agents = 0;
  Digest digest;  ///< recomputed from the copies
};

/// What a run still needs, as its coordinator knew at one moment. The order deletes only what was begun
/// before that moment, so it does no harm however late it comes.
struct KeepOrder {
  /// Spared: other runs, later epochs, later steps of this epoch, and all of epoch 0.
  SaveId moment;
  std::set<SaveId> saves;
  std::set<std::string> blobs;  ///< by name
  /// Of the rest, only files that this names as superseded or abandoned are deleted.
  std::function<bool(const SaveId&)> is_obsolete = [](const SaveId&) { return true; };
  std::set<std::string> replaced;  ///< files that go all the same
};

/// The requests and replies that a checkpoint store has received and could not read. Callers notice only a
/// silence.
struct DamagedMessages {
  uint64_t count = 0;
  std::vector<Address> latest_senders;  ///< of the last few, the latest first
};

struct PlacedHold {
  SaveId save;
  Address reader;
  bool is_broken = false;  ///< its connection, so that it will soon lapse
};

class CheckpointStore {
 public:
  /// An order under way. Dropping it cancels the order, and nothing of it is called afterwards.
  /// It must not outlive its checkpoint store.
  struct Operation {
    virtual ~Operation() = default;
    /// Ends the pacing, for when no step would be slowed or steps are waiting.
    virtual void hurry() {}
  };
  using JobPtr = std::unique_ptr<Operation>;
  /// A save whose chunks are still coming.
  struct Saving : Operation {
    /// `freed` is called once the chunk's memory is, and may be empty.
    virtual void add(CompressedChunk chunk, std::function<void()> freed) = 0;
    /// Copies that are yet to be made follow the replicas, redundancy, places and pace of this order.
    virtual void place_as(const SaveOrder& order) = 0;
    virtual void finish() = 0;
    /// False while it only waits for more chunks.
    virtual bool is_busy() const = 0;
  };
  template <class Result>
  using Done = std::function<void(Result)>;

  /// Listens on Lane::bulk. `disk` is null in a client.
  CheckpointStore(Loop& loop, Network& network, Disk* disk, CheckpointSettings settings);
  ~CheckpointStore();

  /// Lets this checkpoint store clip, thin and digest the run's chunks for others. Without, it sends them
  /// whole.
  void set_model(uint64_t run, ModelPtr model);

  [[nodiscard]] std::unique_ptr<Saving> begin_save(SaveOrder order, Done<SaveResult> done);
  /// Saves the order's chunks. A client imports a first state with this, in as many parts as it likes.
  [[nodiscard]] JobPtr save(SaveOrder order, Done<SaveResult> done);
  [[nodiscard]] JobPtr restore(RestoreOrder order, Done<RestoreResult> done);
  /// Gives one shard's entries in order, as they are stored. Reading stops while a few are not yet `freed`.
  [[nodiscard]] JobPtr read_entries(const Shard& shard, ReplicasPtr replicas,
                                    std::function<void(StoredEntry, std::function<void()> freed)> deliver,
                                    Done<RestoreResult> done);
  /// Has the nodes copy a saved step's shards as they are, to or from files: see transfer/order.hpp.
  [[nodiscard]] JobPtr transfer(TransferOrder order, Done<TransferResult> done);

  /// Stores at most max_blob_bytes, unpaced. The result has one shard, named by the content.
  /// `id` tells only when the blob was made, for KeepOrder. A blob of epoch 0 is not compressed, so that
  /// whoever has the content can make the very same file, with any version of the compressor.
  [[nodiscard]] JobPtr store_blob(const SaveId& id, Bytes content, ReplicasPtr replicas,
                                  Redundancy redundancy, Done<SaveResult> done);
  /// The same for the manifest of the state `id`. It goes `beside` the state's first shard, to those
  /// replicas.
  [[nodiscard]] JobPtr store_manifest(const SaveId& id, Bytes content, std::vector<std::string> beside,
                                      ReplicasPtr replicas, Redundancy redundancy, Done<SaveResult> done);
  /// The same for a sketch of the run, which goes to all of `replicas` that take it.
  [[nodiscard]] JobPtr store_sketch(uint64_t run, uint64_t changes, Bytes content, ReplicasPtr replicas,
                                    Done<SaveResult> done);
  /// The content is there unless the result has a failure.
  [[nodiscard]] JobPtr fetch_blob(Shard blob, ReplicasPtr replicas,
                                  std::function<void(RestoreResult, Bytes content)> done);

  /// Copies shards from replica to replica until each has the redundancy. Any checkpoint store can lead this,
  /// and no data passes through it. A shard that reaches it no longer lists replicas that are leaving or
  /// gone.
  [[nodiscard]] JobPtr repair(std::vector<Shard> shards, ReplicasPtr replicas, Redundancy redundancy,
                              Done<RepairResult> done);

  /// Has `target` fetch a copy from `sources`, or put one together if all of theirs are damaged. Gives the
  /// reason why it has not, or an empty text.
  [[nodiscard]] JobPtr copy(const Shard& shard, const Replicas& sources, const Replica& target, bool hurried,
                            Done<std::string> done);

  /// Has `target` delete its copy, but only if it finds those of all `others` sound: see server/copier.hpp.
  /// Gives the reason why it has not, or an empty text.
  [[nodiscard]] JobPtr delete_surplus(const Shard& shard, const Replicas& others, const Replica& target,
                                      Done<std::string> done);

  /// Has every byte of every copy read, and the digest recomputed. `model` is null for blobs.
  [[nodiscard]] JobPtr verify(std::vector<Shard> shards, ModelPtr model, ReplicasPtr replicas,
                              Done<CheckResult> done);
  /// The same for one sound copy of each shard, so no node is waited for while another has one.
  [[nodiscard]] JobPtr verify_any_copy(std::vector<Shard> shards, ModelPtr model, ReplicasPtr replicas,
                                       Done<CheckResult> done);

  /// The whole shards on this node's disk, synced, with this node as their only replica.
  /// A copy that could not be read is left out until it has been written again, or read in full.
  void inventory(Done<std::vector<Shard>> done);
  /// The same without waiting for the disk: the last inventory, and all changes made here since.
  std::vector<Shard> held() const;
  bool holds(const std::string& name) const;
  /// The names of the copies that are left out because they could not be read.
  std::vector<std::string> unreadable() const;
  /// Why the disk may have sound copies that are left out, or "".
  std::string doubt() const;
  /// Whether an inventory has long been waiting for a disk that ends no operation. Meanwhile this checkpoint
  /// store holds nothing and refuses every request at once, so that copies are made elsewhere.
  bool disk_hangs() const;
  /// How long that wait has lasted: see HangWatch.
  int disk_silent_seconds() const;
  DiskRefusal disk_refusal() const;
  DiskHealth disk_health() const;
  /// How many of its requests to replicas have been given up, for silence or a broken connection.
  uint64_t unanswered_calls() const;
  const DamagedMessages& damaged_messages() const;

  /// Each Hold that a reader has placed here.
  std::vector<PlacedHold> placed_holds() const;
  /// The runs of those whose readers are still connected, each with its Hold's `reader`.
  std::set<std::pair<uint64_t, uint64_t>> runs_being_read() const;
  /// Deletes from this node's disk what the run no longer needs, and no reader holds.
  void keep_only(const KeepOrder& order, std::function<void()> done);
  /// Deletes all of the runs that are `unwanted` from this node's disk, or later if they are being read.
  void forget(const std::function<bool(uint64_t run)>& unwanted, std::function<void()> done);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace halo

// The coordinator's hold on the metadata.
//
// A change is one compare-and-swap in the store, conditional on this coordinator's term and on the last
// change. It is then persisted by the keepers, and then the nodes sync the metadata files of the runs that it
// changed. Only after all three does `metadata` show it. So whatever is told to a client or a node outlives
// the store, and what was committed but never persisted was told to no one.
//
// If the coordinator wins the role again, in this store or a new one, and the metadata there is still its
// own, then no other coordinator has acted meanwhile: each begins by persisting a change. So it can simply go
// on.
#pragma once

#include <functional>
#include <optional>

#include "cluster/coordinator/facts/metadata_log.hpp"
#include "cluster/services.hpp"
#include "cluster/wire.hpp"
#include "keeper/keeper.hpp"

namespace halo {

inline const std::string coordinator_key = "coordinator";

/// What winning an election gives.
struct Leadership {
  Store& store;
  Keeper& keeper;
  wire::Term term;
  std::string carried;  ///< the metadata, if this generation's store has none yet
};

class Registry {
 public:
  using Edit = std::function<void(Metadata&)>;
  /// Is given each version of the metadata once it is persisted, and calls `done` when the nodes have its
  /// metadata files.
  using Replicate = std::function<void(const Metadata& metadata, std::function<void()> done)>;

  /// Reads the metadata and persists it. `changed` is called when it becomes idle or confirms a ticket.
  Registry(
      const Services& services, Leadership leadership, std::function<void()> changed,
      Replicate replicate = [](const Metadata&, const std::function<void()>& done) { done(); });

  bool ready() const { return ready_; }
  bool idle() const { return ready_ && !change_; }
  /// The store has said that the term is over. Changes and tickets wait for `move_to`.
  bool deposed() const { return deposed_; }
  /// Another coordinator has changed the metadata, it cannot be read or written, or the change that is under
  /// way may not be made in the new store. They wait for ever.
  bool superseded() const { return superseded_; }

  /// Whether the metadata that this coordinator found was carried over by the keepers, with no epoch since.
  bool may_be_stale() const { return may_be_stale_; }

  /// The store is about to be destroyed. They wait for `move_to`.
  void leave_store();
  void move_to(Leadership leadership);

  uint64_t generation() const { return leadership_->term.generation(); }
  const Metadata& metadata() const { return metadata_; }
  /// The latest run, if it is active.
  const RunMetadata* active_run() const;

  /// A coordinator that was paused or cut off may have a successor, and then its metadata is old. This asks
  /// the store and the keepers, and returns a ticket that is `confirmed` if there was none at the time of
  /// the call. Only when ready.
  uint64_t confirm_leadership();
  bool confirmed(uint64_t ticket) const { return ticket <= looks_ended_; }

  /// Only when idle. Tries until it succeeds or is deposed. No metadata is committed that could not be read
  /// back: the registry counts as superseded instead.
  void change(const Edit& edit, std::function<void()> done = {});
  /// The same, but does nothing and returns false if the metadata could not be read back, or would be larger
  /// than max_metadata_bytes and `spare_bytes` together.
  bool grow(const Edit& edit, std::function<void()> done = {}, size_t spare_bytes = 0);

 private:
  struct Change {
    Metadata metadata;
    std::function<void()> done;
    std::string plain;  ///< the metadata's canonical bytes
    std::string value;  ///< those, compressed
    Store::Transaction transaction;
  };

  Change prepare(const Edit& edit, std::function<void()> done) const;
  void begin(Change change);
  void read();
  void go_on_from(Metadata found);
  void note_refusal();
  void commit();
  void find_out();
  bool take_log(const Store::Listing& listing);
  void give_up(const Corrupt& error);
  CommittedValue committed_value() const;
  void persist();
  void note_unpersisted();
  void show_change();
  void look_at_leadership();
  void retry(void (Registry::*attempt)());

  const Services& services_;
  std::optional<Leadership> leadership_;
  bool has_read_ = false;    ///< the metadata, in this leadership
  uint64_t generation_ = 0;  ///< of the store in which the metadata was last read
  bool superseded_ = false;
  std::function<void()> changed_;
  Replicate replicate_;
  bool may_be_stale_ = false;
  Metadata metadata_;
  MetadataLog log_;
  std::optional<Change> change_;
  std::optional<Duration> unpersisted_since_;
  bool ready_ = false;
  bool deposed_ = false;
  uint64_t looks_wanted_ = 0;
  uint64_t looks_ended_ = 0;
  Lifetime attempts_;  ///< at the present commit
  Lifetime lifetime_;
};

/// The latest run, for an edit.
inline RunMetadata& latest_run(Metadata& metadata) { return *metadata.mutable_runs()->rbegin(); }

}  // namespace halo

// The coordinator's hold on the record.
//
// A change is one compare-and-swap in the store, conditional on this coordinator's term and on the last
// change. It is then secured by the keepers, and then the nodes sync the entries of the runs that it changed.
// Only after all three does `record` show it. So whatever is told to a client or a node outlives the store,
// and what was committed but never secured was told to no one.
//
// If the coordinator wins the role again, in this store or a new one, and the record there is still its own,
// then no other coordinator has acted meanwhile: each begins by securing a change. So it can simply go on.
#pragma once

#include <functional>
#include <optional>

#include "cluster/coordinator/facts/record_log.hpp"
#include "cluster/services.hpp"
#include "cluster/wire.hpp"
#include "keeper/keeper.hpp"

namespace halo {

inline const std::string coordinator_key = "coordinator";

/// What winning an election gives.
struct Office {
  Store& store;
  Keeper& keeper;
  wire::Term term;
  std::string carried;  ///< the record, if this generation's store has none yet
};

class Registry {
 public:
  using Edit = std::function<void(Record&)>;
  /// Is given each record once it is secured, and calls `done` when the nodes have its entries.
  using Replicate = std::function<void(const Record& record, std::function<void()> done)>;

  /// Reads the record and secures it. `changed` is called when it becomes idle or confirms a ticket.
  Registry(
      const Services& services, Office office, std::function<void()> changed,
      Replicate replicate = [](const Record&, const std::function<void()>& done) { done(); });

  bool ready() const { return ready_; }
  bool idle() const { return ready_ && !change_; }
  /// The store has said that the term is over. Changes and tickets wait for `move_to`.
  bool deposed() const { return deposed_; }
  /// Another coordinator has changed the record, it cannot be read or written, or the change that is under
  /// way may not be made in the new store. They wait for ever.
  bool superseded() const { return superseded_; }

  /// Whether the record that this coordinator found was carried over by the keepers, with no epoch since.
  bool may_be_stale() const { return may_be_stale_; }

  /// The store is about to be destroyed. They wait for `move_to`.
  void leave_store();
  void move_to(Office office);

  uint64_t generation() const { return office_->term.generation(); }
  const Record& record() const { return record_; }
  /// The latest run, if it is active.
  const RunRecord* active_run() const;

  /// A coordinator that was paused or cut off may have a successor, and then its record is old. This asks
  /// the store and the keepers, and returns a ticket that is `confirmed` if there was none at the time of
  /// the call. Only when ready.
  uint64_t confirm_office();
  bool confirmed(uint64_t ticket) const { return ticket <= looks_ended_; }

  /// Only when idle. Tries until it succeeds or is deposed. No record is committed that could not be read
  /// back: the registry counts as superseded instead.
  void change(const Edit& edit, std::function<void()> done = {});
  /// The same, but does nothing and returns false if the record could not be read back, or would be too
  /// large.
  bool grow(const Edit& edit, std::function<void()> done = {});

 private:
  struct Change {
    Record record;
    std::function<void()> done;
    std::string plain;  ///< the record's canonical bytes
    std::string value;  ///< those, compressed
    Store::Transaction transaction;
  };

  Change prepare(const Edit& edit, std::function<void()> done) const;
  void begin(Change change);
  void read();
  void go_on_from(Record found);
  void note_refusal();
  void commit();
  void find_out();
  bool take_log(const Store::Listing& listing);
  void give_up(const Corrupt& error);
  Anchor anchor() const;
  void secure();
  void note_unsecured();
  void show_change();
  void look_at_office();
  void retry(void (Registry::*attempt)());

  const Services& services_;
  std::optional<Office> office_;
  bool has_read_ = false;    ///< the record, in this office
  uint64_t generation_ = 0;  ///< of the store in which the record was last read
  bool superseded_ = false;
  std::function<void()> changed_;
  Replicate replicate_;
  bool may_be_stale_ = false;
  Record record_;
  RecordLog log_;
  std::optional<Change> change_;
  std::optional<Duration> unsecured_since_;  ///< while the keepers have answered all else
  bool ready_ = false;
  bool deposed_ = false;
  uint64_t looks_wanted_ = 0;
  uint64_t looks_ended_ = 0;
  Lifetime lifetime_;
};

/// The latest run, for an edit.
inline RunRecord& latest_run(Record& record) { return *record.mutable_runs()->rbegin(); }

}  // namespace halo

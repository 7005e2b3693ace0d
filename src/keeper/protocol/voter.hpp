// A node's promise and its copy of the register state, in memory and on its disk: an acceptor, as in Paxos.
#pragma once

#include <functional>
#include <vector>

#include "keeper/protocol/context.hpp"
#include "platform/hang_watch.hpp"

namespace halo::keeping {

class Voter {
 public:
  explicit Voter(Context& context);

  /// Reads the disk, where damage counts as emptiness. `done` is told why, if the node cannot take part.
  /// A file that cannot be read is tried again, and `done` is called after each try.
  void load(std::function<void(const std::string& refusal)> done);

  /// Until one is accepted, this is the register state of a new cluster: the file's keepers, and nothing
  /// else.
  const RegisterState& register_state() const { return saved_.register_state(); }
  const Ballot& promised() const { return saved_.promised(); }
  const Version& synced() const { return synced_; }
  bool blank() const { return !register_state().has_version(); }
  bool disk_failed() const;
  /// As Keeper::heard_of_silent_disk. The voter then tries the disk itself, and stays if that works.
  void note_silence_elsewhere(int seconds);

  /// False if a higher ballot has been promised.
  bool promise(const Ballot& ballot);
  /// True if `register_state` is newer than the one held, and no higher ballot has been promised.
  bool accept(const RegisterState& register_state);

  /// The cluster was bootstrapped in `cluster_id`, of which this node did not know. A register state of
  /// another cluster id holds nothing that was confirmed, and is dropped. The node then has a new
  /// incarnation, and this returns true.
  bool commit_to(uint64_t cluster_id);

  /// Calls `done` once all that has been promised and accepted is durable; never if the disk fails.
  void sync(Loop::Task done);

 private:
  void clear_register_state();
  void note_address();
  Bytes encoded() const;
  void write();
  void probe_disk();
  void probe_disk_later();

  Context& context_;
  HangWatch hang_watch_{context_.loop};
  Saved saved_;
  Version synced_;
  bool dirty_ = false;
  bool writing_ = false;
  bool probing_ = false;
  bool disk_failed_ = false;
  int silent_seconds_elsewhere_ = 0;
  std::vector<Loop::Task> waiting_;
  Lifetime lifetime_;
};

}  // namespace halo::keeping

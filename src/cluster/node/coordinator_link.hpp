// A node's tie to its coordinator: sends heartbeats that list its shards and metadata files, and obeys the
// answers.
#pragma once

#include <functional>
#include <optional>

#include "cluster/node/metadata_file_store.hpp"
#include "cluster/node/model_copy.hpp"
#include "cluster/services.hpp"
#include "cluster/timing.hpp"
#include "cluster/wire.hpp"

namespace halo {

class CoordinatorLink {
 public:
  struct Hooks {
    /// Fills in what the node is and does.
    std::function<void(wire::Heartbeat&)> describe;
    /// Called before the heartbeat reply is answered.
    std::function<void(const wire::HeartbeatReply&)> heard;
    /// Called again and again while the coordinator is silent.
    std::function<void()> unheard;
  };

  CoordinatorLink(const Services& services, const MetadataFileStore& metadata_files, Hooks hooks);

  void follow(const wire::Term& term, const Address& coordinator);
  /// Follows a coordinator that has called, if this node hears none and that is later than its last. The
  /// store could have given the same news, in an answer that was slow to arrive.
  void consider_invitation(const wire::Term& term, const Address& coordinator);
  /// Follows no one, until told to again.
  void leave();
  /// Empty if none is being heard.
  Address coordinator() const;
  wire::Term term() const { return tie_ ? tie_->term : wire::Term(); }
  size_t nodes() const { return tie_ ? tie_->nodes : 0; }

  /// Sends a heartbeat without waiting for its time.
  void beat();
  void receive(const wire::HeartbeatReply& heartbeat_reply);
  void broken(const Address& peer);

 private:
  void tick();
  void take_inventory();
  void add_inventory(wire::Heartbeat& heartbeat);
  void note_broken_holds();
  void scan_disk();
  void tidy(const wire::Housekeeping& housekeeping);
  bool knows_better(const wire::Housekeeping::Keep& keep, uint64_t timeline) const;
  bool in_touch() const;

  struct Tie {
    wire::Term term;
    Address coordinator;
    uint64_t roll_call = 0;
    uint64_t inventory = 0;       ///< the version that the coordinator has
    uint64_t metadata_files = 0;  ///< the same for the list of metadata files
    uint64_t agenda = 0;          ///< the epoch of the one that it has
    uint64_t housekeeping = 0;
    size_t nodes = 0;
    std::optional<Duration> heard;
    std::string refusal;
    bool padded = false;  ///< the last heartbeat reply was
  };

  const Services& services_;
  const MetadataFileStore& metadata_files_;
  Hooks hooks_;
  std::optional<Tie> tie_;
  std::optional<wire::Term> last_term_;  ///< that this process has followed
  Duration sent_{};

  struct Change {
    uint64_t version = 0;  ///< of the inventory
    std::optional<Shard> held;
  };
  wire::Heartbeat::Inventory inventory_;   ///< without the copies
  std::map<std::string, Change> changes_;  ///< the last of each file
  uint64_t unlisted_through_ = 0;          ///< removals up to this version are no longer among those
  uint64_t latest_epoch_held_ = 0;
  google::protobuf::RepeatedPtrField<wire::Hold> told_holds_;
  bool disk_hung_ = false;
  bool scanned_ = false;
  ModelCopy model_copy_{services_};

  Ticker ticker_;
  Lifetime lifetime_;
};

}  // namespace halo

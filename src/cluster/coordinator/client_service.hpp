// Answers clients.
//
// A request asks for a state of affairs, and is answered once the persisted metadata shows it. Until then it
// is held, and looked at again after every change. So a client may repeat it to any coordinator.
// One that somebody else may undo meanwhile, such as a stop, comes with an order: see cluster/orders.hpp.
#pragma once

#include <list>

#include "cluster/coordinator/admission.hpp"
#include "cluster/coordinator/drains.hpp"
#include "cluster/coordinator/facts/seat_watch.hpp"
#include "cluster/coordinator/history/history_reader.hpp"
#include "cluster/coordinator/jobs/run_job.hpp"
#include "cluster/coordinator/profile_gatherer.hpp"
#include "cluster/coordinator/upkeep/metadata_repairer.hpp"
#include "cluster/coordinator/upkeep/run_search.hpp"

namespace halo {

/// A commit that the voters cannot sync would silence the cluster, so none is begun.
inline constexpr const char* awaiting_room_on_voters =
    "the nodes' disks are too full to note any change: free a few megabytes on them";

class ClientService {
 public:
  ClientService(const Services& services, Registry& registry, Membership& membership,
                ReplicaIndex& replica_index, const MetadataFileReplicator& replicator,
                const MetadataRepairer& metadata_repairer, RunSearch& run_search, GarbageCollector& collector,
                ReplayJob& replay_job, RunJob& run_job, Drains& drains, std::function<void()> changed);

  void receive(const Address& client, wire::Request request);
  void broken(const Address& peer);
  /// Call it after every change, and at every tick.
  void advance();
  ProfileGatherer& profiles() { return profiles_; }

 private:
  struct Held {
    Address client;
    wire::Request request;
    Duration since{};
    std::optional<uint64_t> ticket;                      ///< see Registry::confirm_leadership
    std::shared_ptr<std::optional<bool>> is_whole = {};  ///< see RunSearch::ask_if_whole
    bool has_begun = false;                              ///< a drain, whose client has not been told so yet
  };
  using Outcome = wire::Response::Outcome;

  bool may_answer(Held& held);
  std::string why_stale(const Held& held);
  void describe_metadata(const wire::Request& request, wire::Response& response) const;
  Outcome attempt(Held& held, wire::Response& response);
  Outcome attempt_on_run(Held& held, const RunMetadata& run, wire::Response& response);
  Outcome attempt_on_unknown_run(Held& held, wire::Response& response);
  Outcome confirm_submission(const RunMetadata& run, wire::Response& response);
  Outcome watch(const Held& held, const RunMetadata& run, wire::Response& response);
  Outcome obey(Held& held, const RunMetadata& run, wire::Response& response);
  Outcome stop(const wire::Request& request, const RunMetadata& run, wire::Response& response);
  Outcome resume(Held& held, const RunMetadata& run, wire::Response& response);
  Outcome bring_forward(Held& held, const RunMetadata& run, wire::Response& response);
  Outcome stay_latest(Held& held, const RunMetadata& run, wire::Response& response);
  Outcome replace_model(const wire::Request::ReplaceModel& request, const RunMetadata& run,
                        wire::Response& response);
  Outcome forget(const RunMetadata& run, wire::Response& response);
  Outcome catalogue(const Held& held, const RunMetadata& run, wire::Response& response);

  Outcome confirm_phase(const RunMetadata& run, wire::Response& response);
  std::string why_not_forgotten(uint64_t run);
  bool awaits_members() const;
  std::optional<bool> is_whole(Held& held, bool departed_too);
  bool are_voters_full(bool may_use_reserves = false) const;
  bool may_tell_last_step(const RunMetadata& run) const;
  Outcome await_metadata_file(const RunMetadata& run, wire::Response& response);
  static Outcome await_work(wire::Response& response);
  Outcome tell(const RunMetadata& run, wire::Response& response);
  Outcome tell_of_cluster(wire::Response& response);
  bool awaits_shared_folders(const RunMetadata& run, bool with_copies);
  CopyCount least_copies(const RunMetadata& run);
  std::string irreplaceable_loss(const RunMetadata& run);
  RunStatus live_status(const RunMetadata& committed);

  const Services& services_;
  Registry& registry_;
  Membership& membership_;
  ReplicaIndex& replica_index_;
  const MetadataFileReplicator& replicator_;
  const MetadataRepairer& metadata_repairer_;
  RunSearch& run_search_;
  GarbageCollector& collector_;
  struct Wait {
    Duration since{}, asked_at{};
  };
  std::map<uint64_t, Wait> waits_for_unseen_readers_;  ///< of the commands that would forget a run, by run
  ReplayJob& replay_job_;
  RunJob& run_job_;
  Drains& drains_;
  Admission admission_;
  HistoryReader history_reader_;
  SeatWatch seat_watch_;
  ProfileGatherer profiles_{services_, membership_};
  std::list<Held> held_;
  const uint64_t issuer_ = services_.random() | 1;  ///< of tickets
};

}  // namespace halo

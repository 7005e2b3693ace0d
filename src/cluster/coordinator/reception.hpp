// Answers clients.
//
// A request asks for a state of affairs, and is answered once the secured record shows it. Until then it
// is held, and looked at again after every change. So a client may repeat it to any coordinator.
// One that somebody else may undo meanwhile, such as a stop, comes with an order: see cluster/orders.hpp.
#pragma once

#include <list>

#include "cluster/coordinator/admission.hpp"
#include "cluster/coordinator/drains.hpp"
#include "cluster/coordinator/history/chronicle.hpp"
#include "cluster/coordinator/jobs/run_job.hpp"
#include "cluster/coordinator/upkeep/record_repairer.hpp"
#include "cluster/coordinator/upkeep/run_search.hpp"

namespace halo {

class Reception {
 public:
  Reception(const Services& services, Registry& registry, Roster& roster, Custodian& custodian,
            const EntryReplicator& replicator, const RecordRepairer& record_repairer, RunSearch& run_search,
            GarbageCollector& collector, Historian& historian, RunJob& run_job, Drains& drains,
            std::function<void()> changed);

  void receive(const Address& client, wire::Request request);
  void broken(const Address& peer);
  /// Call it after every change, and at every tick.
  void advance();

 private:
  struct Held {
    Address client;
    wire::Request request;
    Duration since{};
    std::optional<uint64_t> ticket;                      ///< see Registry::confirm_office
    std::shared_ptr<std::optional<bool>> is_whole = {};  ///< see RunSearch::ask_if_whole
    bool has_begun = false;                              ///< a drain, whose client has not been told so yet
  };
  using Outcome = wire::Response::Outcome;

  bool may_answer(Held& held);
  std::string why_stale(const Held& held);
  void describe_record(const wire::Request& request, wire::Response& response) const;
  Outcome attempt(Held& held, wire::Response& response);
  Outcome attempt_on_run(Held& held, const RunRecord& run, wire::Response& response);
  Outcome attempt_on_unknown_run(const wire::Request& request, wire::Response& response);
  Outcome confirm_submission(const RunRecord& run, wire::Response& response);
  Outcome watch(const Held& held, const RunRecord& run, wire::Response& response);
  Outcome obey(Held& held, const RunRecord& run, wire::Response& response);
  Outcome stop(const wire::Request& request, const RunRecord& run, wire::Response& response);
  Outcome resume(Held& held, const RunRecord& run, wire::Response& response);
  Outcome bring_forward(Held& held, const RunRecord& run, wire::Response& response);
  Outcome stay_latest(Held& held, const RunRecord& run, wire::Response& response);
  Outcome replace_model(const wire::Request::ReplaceModel& request, const RunRecord& run,
                        wire::Response& response);
  Outcome forget(const RunRecord& run, wire::Response& response);
  Outcome catalogue(const Address& client, const RunRecord& run, wire::Response& response);

  Outcome confirm_phase(const RunRecord& run, wire::Response& response);
  bool are_witnesses_full() const;
  bool may_tell_last_step(const RunRecord& run) const;
  Outcome await_entry(const RunRecord& run, wire::Response& response);
  Outcome tell(const RunRecord& run, wire::Response& response);
  Outcome tell_of_cluster(wire::Response& response);
  RunStatus live_status(const RunRecord& committed);

  const Services& services_;
  Registry& registry_;
  Roster& roster_;
  Custodian& custodian_;
  const EntryReplicator& replicator_;
  const RecordRepairer& record_repairer_;
  RunSearch& run_search_;
  GarbageCollector& collector_;
  Historian& historian_;
  RunJob& run_job_;
  Drains& drains_;
  Admission admission_;
  Chronicle chronicle_;
  std::list<Held> held_;
  const uint64_t issuer_ = services_.random() | 1;  ///< of tickets
};

}  // namespace halo

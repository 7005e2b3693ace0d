#include "cluster/coordinator/client_service.hpp"

#include "base/utf8.hpp"
#include "cluster/coordinator/suspects/disputes.hpp"
#include "cluster/id_set.hpp"
#include "cluster/latest_runs.hpp"
#include "cluster/orders.hpp"
#include "cluster/owners.hpp"
#include "cluster/run_ids.hpp"
#include "cluster/timeline.hpp"

namespace halo {
namespace {

using wire::Request;
using wire::Response;

constexpr Duration progress_period = 200ms;
constexpr Duration time_to_prove_leadership = 3s;
constexpr int most_named_runs = 4;

Response::Outcome hold_out(const ReplayJob::Prospect& prospect, Response& response) {
  response.set_is_at_work(prospect.is_under_way);
  return say(response, prospect.hopeless ? Response::REFUSED : Response::NOT_YET, prospect.text);
}

/// A run at rest that the request would delete or take further, and that the client's job has yet to archive.
const RunMetadata* unarchived_run(const Request& request, const Metadata& metadata) {
  if (!request.has_archived()) return nullptr;
  const Request::Archived& archived = request.archived();
  for (const RunMetadata& run : metadata.runs()) {
    const bool is_at_stake =
        request.has_submit()
            ? request.submit().forget_earlier_runs() && request.submit().run().id() != run.id()
            : (request.has_forget() || request.has_resume()) && request.run() == run.id();
    const std::optional<uint64_t> step = last_saved_step(run);
    if (!is_at_stake || run.phase() == RUN_ACTIVE || !step) continue;
    if (archived.by_run().contains(run.id()) && archived.by_run().at(run.id()) >= *step) continue;
    if (!run.definition().has_job_origin() || !archived.has_of_chain() || archived.of_chain() < *step)
      return &run;
  }
  return nullptr;
}

/// The coordinator decides this, and not the client. A colleague's run may begin and end while a submission
/// with --forget-earlier waits for nodes or stores its files, and a client's earlier look would have missed
/// it.
bool refuses_for_owners(const Request& request, const Metadata& metadata, Response& response) {
  const std::optional<wire::Question> question = question_for(request, metadata);
  if (!question) return false;
  response.set_text(refusal_for(*question));
  // A submission that has an id may have used up its import, so the client cannot repeat it.
  const bool has_id = request.has_submit() || (request.has_prepare() && request.run() != 0);
  if (!has_id) *response.mutable_question() = *question;
  return true;
}

}  // namespace

ClientService::ClientService(const Services& services, Registry& registry, Membership& membership,
                             ReplicaIndex& replica_index, const MetadataFileReplicator& replicator,
                             const MetadataRepairer& metadata_repairer, RunSearch& run_search,
                             GarbageCollector& collector, ReplayJob& replay_job, RunJob& run_job,
                             Drains& drains, std::function<void()> changed)
    : services_(services),
      registry_(registry),
      membership_(membership),
      replica_index_(replica_index),
      replicator_(replicator),
      metadata_repairer_(metadata_repairer),
      run_search_(run_search),
      collector_(collector),
      replay_job_(replay_job),
      run_job_(run_job),
      drains_(drains),
      admission_(services, registry, membership, replica_index),
      history_reader_(services, replica_index, std::move(changed)) {}

void ClientService::receive(const Address& client, Request request) {
  held_.push_back({client, std::move(request), services_.loop.now()});
}

/// A client that lives asks again. The request of one that has given up must not overtake its user's next.
void ClientService::broken(const Address& peer) {
  admission_.broken(peer);
  held_.remove_if([&](const Held& held) { return held.client == peer; });
}

void ClientService::advance() {
  seat_watch_.advance(membership_, services_.known.voters, services_.loop.now());
  held_.remove_if([&](Held& held) {
    const Duration waited = services_.loop.now() - held.since;
    Response response;
    if (may_answer(held)) {
      try {
        response.set_outcome(attempt(held, response));
      } catch (const Corrupt& error) {
        response.set_outcome(say(response, Response::BAD_INPUT, error.what()));
      }
      // The client is to know the step of its stop, or the folder that it drains, at once.
      const bool is_urgent =
          (held.request.has_stop() && !held.request.stop().has_step() && response.has_step()) ||
          (!held.request.has_folder_key() && response.has_folder_key());
      if (response.outcome() == Response::NOT_YET && waited < longest_hold && !is_urgent) return false;
    } else {
      if (waited < time_to_prove_leadership) return false;
      response.set_outcome(Response::ELSEWHERE);
      if (held.ticket) {
        response.mutable_ticket()->set_issuer(issuer_);
        response.mutable_ticket()->set_number(*held.ticket);
      }
    }
    if (response.text().empty() && !services_.store_fault.empty()) {
      // This node may be the one that is cut off. A client believes such a text only if all nodes have one.
      if (response.outcome() == Response::NOT_YET) response.set_outcome(Response::ELSEWHERE);
      if (response.outcome() == Response::ELSEWHERE) response.set_text(services_.store_fault);
    }
    response.set_text(to_utf8(response.text()));
    response.set_id(held.request.id());
    describe_metadata(held.request, response);
    services_.answer(held.client, std::move(response));
    return true;
  });
  if (metadata_repairer_.is_metadata_current()) admission_.advance(run_search_);
}

/// A watch that goes on from an earlier answer needs no read-index check: old metadata only makes it late. If
/// that answer was from a later version or generation, either this coordinator is deposed or the metadata has
/// been stale.
bool ClientService::may_answer(Held& held) {
  if (!registry_.ready()) return false;
  const uint64_t known = held.request.metadata_version();
  const bool goes_on = held.request.watch().has_cursor_progress() && known != 0 &&
                       known <= registry_.metadata().version() &&
                       held.request.generation() <= registry_.generation();
  if (goes_on) return true;
  // The client may have met a later generation since that proof began, and RunSearch must not hear of it
  // then.
  const bool brings_proof =
      held.request.ticket().issuer() == issuer_ && held.request.generation() <= registry_.generation();
  if (!held.ticket && brings_proof) held.ticket = held.request.ticket().number();
  if (!held.ticket) held.ticket = registry_.confirm_leadership();
  return registry_.confirmed(*held.ticket);
}

/// Empty if the request may be answered. Without a read-index check the metadata may be old, and lack any
/// run.
std::string ClientService::why_stale(const Held& held) {
  if (!held.ticket) return "";
  run_search_.hear(held.request);
  const uint64_t run = held.request.run();
  const bool settles_one = held.request.has_forget() &&
                           (run_search_.seeks(run) || contains(registry_.metadata().forgotten(), run));
  return settles_one ? "" : run_search_.obstacle();
}

/// What the client is to tell other coordinators: see RunSearch. States go only with a command's result and
/// a watch's events, so that a client syncs its file only for what it tells its user.
void ClientService::describe_metadata(const Request& request, Response& response) const {
  if (!registry_.ready()) return;
  response.set_generation(registry_.generation());
  const bool is_result = response.has_run_status() || response.has_cluster_status() ||
                         response.has_run_metadata() || !response.events().empty();
  const auto& runs = registry_.metadata().runs();
  for (int index = std::max(0, runs.size() - most_named_runs); index < runs.size(); ++index) {
    const RunMetadata& run = runs[index];
    const bool is_durable = replicator_.is_durable(run);
    if (is_durable) response.add_known_runs(run.id());
    if (!is_result || !replicator_.may_tell_of(run)) continue;
    ToldState& told = *response.add_states();
    told.set_run(run.id());
    told.set_progress(is_durable ? progress_of(run) : progress_of(replicator_.without_undurable_step(run)));
    if (replicator_.is_synced(run.id())) *told.mutable_order() = latest_order(run);
    // The metadata may have lost its count, and a client ignores a step that comes with a lower one.
    for (const ToldState& known : request.states()) {
      if (known.run() == run.id()) told.set_losses(known.losses());
    }
    for (const MissingState& missing : registry_.metadata().missing_states()) {
      const ToldState& lost = missing.told();
      if (!missing.is_lost() || lost.run() != run.id()) continue;
      if (!lost.has_order()) {
        told.set_losses(std::max(told.losses(), lost.losses() + 1));
      } else if (!has_obeyed(run, lost.order())) {
        response.add_lost_orders(lost.order().id());
      }
    }
  }
}

Response::Outcome ClientService::attempt(Held& held, Response& response) {
  const Request& request = held.request;
  response.set_metadata_version(registry_.metadata().version());
  if (!metadata_repairer_.is_metadata_current()) return Response::NOT_YET;
  if (const std::string why = why_stale(held); !why.empty()) return say(response, Response::NOT_YET, why);
  if (const RunMetadata* run = unarchived_run(request, registry_.metadata()))
    return say(response, Response::NOT_YET, fmt::format("the job has yet to archive run {}", run->id()));
  const std::vector<uint64_t> latest = latest_runs(registry_.metadata());
  switch (request.what_case()) {
    case Request::kPrepare: {
      const RunMetadata* same = admission_.find_same(request.prepare());
      if ((request.run() == 0 || same) && admission_.ask_for_model(request.prepare(), response))
        return Response::GRANTED;
      if (same) {
        const auto asked = admission_.ask_for_import(*same, request.run(), request.prepare(), response);
        return asked ? *asked : confirm_submission(*same, response);
      }
      if (request.run() == 0 && latest.size() > 1 && latest.back() == request.prepare().origin())
        return say(response, Response::BAD_INPUT, ask_which_run(latest));
      if (refuses_for_owners(request, registry_.metadata(), response)) return Response::BAD_INPUT;
      if (are_voters_full()) return say(response, Response::NOT_YET, awaiting_room_on_voters);
      return admission_.prepare(held.client, request.run(), request.prepare(), response);
    }
    case Request::kSubmit:
      if (const RunMetadata* same = admission_.find_same(request.submit().run().fingerprint())) {
        const auto replacing = admission_.replace_import(*same, request.submit().run(), response);
        return replacing ? *replacing : confirm_submission(*same, response);
      }
      if (refuses_for_owners(request, registry_.metadata(), response)) return Response::BAD_INPUT;
      if (request.submit().forget_earlier_runs()) {
        if (const std::string why = why_not_forgotten(0); !why.empty())
          return say(response, Response::NOT_YET, why);
      }
      return admission_.submit(held.client, request.submit(), response);
    case Request::kStatus:
      return seat_watch_.waits(services_.loop.now()) ? await_work(response) : tell_of_cluster(response);
    case Request::kProfile:
      return profiles_.attempt(request.profile(), registry_.active_run() != nullptr, response);
    case Request::kDrain: {
      const Outcome outcome = drains_.drain(request, response);
      if (outcome == Response::GRANTED) return tell_of_cluster(response);
      held.has_begun |= outcome == Response::NOT_YET && !response.text().empty();
      if (outcome != Response::BAD_INPUT || !held.has_begun) return outcome;
      return say(response, Response::NOT_YET,
                 fmt::format("node {} has gone during its drain", request.drain()));
    }
    default:
      break;
  }
  if (request.run() == 0 && latest.size() > 1)
    return say(response, Response::BAD_INPUT, ask_which_run(latest));
  if (const RunMetadata* run = find_run(registry_.metadata(), request.run())) {
    held.request.set_run(run->id());
    response.set_run(run->id());
    if (refuses_for_owners(request, registry_.metadata(), response)) return Response::BAD_INPUT;
    return attempt_on_run(held, *run, response);
  }
  return attempt_on_unknown_run(held, response);
}

Response::Outcome ClientService::attempt_on_unknown_run(Held& held, Response& response) {
  const Request& request = held.request;
  const uint64_t id = request.run();
  if (id == 0) return say(response, Response::BAD_INPUT, "the cluster has no run");
  const bool forgotten = contains(registry_.metadata().forgotten(), id);
  if (request.has_forget() && forgotten) {
    if (replicator_.is_synced(forgotten_list)) return tell_of_cluster(response);
    const bool lacks_disks = membership_.room().disks < std::min(membership_.room().machines, 2U);
    return say(response, Response::NOT_YET, lacks_disks && membership_.settled() ? awaiting_disks : "");
  }
  // Lost metadata may leave files of which there is no metadata file. Only an operator can name those.
  const bool is_lost = contains(registry_.metadata().lost_runs(), id) && !forgotten;
  if (request.has_forget() && (is_lost || run_search_.seeks(id) || collector_.unknown_runs().contains(id) ||
                               contains(registry_.metadata().inherited_uploads(), id))) {
    // Whoever names a run that is known to have been confirmed knows what is given up.
    if (!is_lost && !registry_.metadata().missing_runs().contains(id)) {
      const std::optional<bool> has_all_nodes = is_whole(held, /*departed_too=*/false);
      if (!has_all_nodes) return Response::NOT_YET;
      if (!*has_all_nodes) {
        return say(response, Response::NOT_YET,
                   fmt::format("a machine that is away may have confirmed run {}: bring all back, or name "
                               "those that are gone for good to `halo cluster recover`",
                               id));
      }
    }
    if (registry_.idle()) registry_.change([&](Metadata& metadata) { forget_run(metadata, id); });
    return Response::NOT_YET;
  }
  if (request.watch().has_cursor_progress() && !forgotten && !is_lost) {
    return say(response, Response::NOT_YET,
               fmt::format("the metadata has lost run {}: waiting for a machine that holds it", id));
  }
  return say(
      response, Response::BAD_INPUT,
      fmt::format("the cluster has no run {}{}", id,
                  is_lost ? ": it was lost with the machines that held it, and returns if they do" : ""));
}

Response::Outcome ClientService::confirm_submission(const RunMetadata& run, Response& response) {
  const bool may_tell = replicator_.is_durable(run) &&
                        !run_job_.reconciler().sketches().awaits_first(run.id()) &&
                        replicator_.guards_submitted_files(run, /*absent_too=*/true) &&
                        replicator_.has_submission_on_disks(run);
  return may_tell ? tell(run, response) : await_metadata_file(run, response);
}

Response::Outcome ClientService::confirm_phase(const RunMetadata& run, Response& response) {
  // A run must not be said to have stopped at the step before its last.
  const bool may_tell =
      replicator_.is_synced(run.id()) && (run.phase() == RUN_ACTIVE || may_tell_last_step(run));
  return may_tell ? tell(run, response) : await_metadata_file(run, response);
}

bool ClientService::may_tell_last_step(const RunMetadata& run) const {
  return replicator_.may_tell_of(run) &&
         progress_of(replicator_.without_undurable_step(run)) == progress_of(run);
}

Response::Outcome ClientService::await_metadata_file(const RunMetadata& run, Response& response) {
  if (!membership_.settled()) return Response::NOT_YET;
  if (run.phase() == RUN_ACTIVE && !run_job_.waiting().empty())
    return say(response, Response::NOT_YET, run_job_.waiting());
  const CopyCount room = membership_.room();
  const bool lacks_disks = room.disks < std::min(room.machines, disks_needed(run));
  return say(response, Response::NOT_YET, lacks_disks ? awaiting_disks : awaiting_metadata_file);
}

Response::Outcome ClientService::attempt_on_run(Held& held, const RunMetadata& run, Response& response) {
  switch (held.request.what_case()) {
    case Request::kWatch:
      return watch(held, run, response);
    case Request::kNewOrder:
      *response.mutable_order() = new_order(run, services_.random());
      return Response::GRANTED;
    case Request::kStop:
    case Request::kResume:
    case Request::kMakeLatest:
      return obey(held, run, response);
    case Request::kForget:
      return forget(run, response);
    case Request::kReplaceModel:
      return replace_model(held.request.replace_model(), run, response);
    case Request::kCatalogue:
      if (!replicator_.may_tell_of(run)) return await_metadata_file(run, response);
      if (held.request.catalogue().with_history()) {
        if (const auto prospect = replay_job_.ask_for_all(run, /*with_saves=*/false))
          return hold_out(*prospect, response);
      }
      return catalogue(held, replicator_.without_undurable_step(run), response);
    default:
      return say(response, Response::BAD_INPUT, "the request is of a kind that this version does not know");
  }
}

Response::Outcome ClientService::watch(const Held& held, const RunMetadata& run, Response& response) {
  const Request::Watch& watch = held.request.watch();
  response.set_is_at_work(run.phase() == RUN_ACTIVE);
  if (!replicator_.is_durable(run)) return await_metadata_file(run, response);
  if (run.phase() != RUN_ACTIVE && watch.cursor_progress() > progress_of(run)) {
    return say(response, Response::NOT_YET,
               fmt::format("the metadata has lost saved step {}: waiting for a machine that holds it",
                           watch.cursor_progress() - 1));
  }
  HistoryReader::Reading reading = history_reader_.read(run, watch, response);
  // An active run would have to give way, so a client that only looks does without what is lost.
  while (reading.lost_log_segment && held.request.only_looks() && registry_.active_run()) {
    Request::Watch later = watch;
    later.set_from_step(run.history().log_segments(*reading.lost_log_segment).latest_step() + 1);
    reading = history_reader_.read(run, later, response);
  }
  if (reading.lost_log_segment)
    return hold_out(replay_job_.ask_for(run, *reading.lost_log_segment), response);
  response.set_is_at_work(run.phase() == RUN_ACTIVE || !reading.done);
  if (!reading.done) return Response::NOT_YET;
  if (run.phase() != RUN_ACTIVE) return reading.has_all ? tell(run, response) : Response::GRANTED;
  response.set_text(run_job_.reason());
  if (run_job_.step()) response.set_step(*run_job_.step());
  const bool moved =
      response.has_step() && (!watch.has_known_step() || response.step() != watch.known_step());
  const bool news = response.next_event() != watch.next_event() || !watch.has_cursor_progress() ||
                    !response.events().empty() ||
                    (moved && services_.loop.now() - held.since >= progress_period);
  return news ? Response::GRANTED : Response::NOT_YET;
}

/// For what ends by itself, such as a new coordinator's reading of every manifest.
Response::Outcome ClientService::await_work(Response& response) {
  response.set_is_at_work(true);
  return Response::NOT_YET;
}

Response::Outcome ClientService::tell(const RunMetadata& run, Response& response) {
  if (!replicator_.may_tell_of(run)) return await_metadata_file(run, response);
  if (!replica_index_.is_complete()) return await_work(response);
  *response.mutable_run_status() = live_status(run);
  if (const RunMetadata* latest = find_run(registry_.metadata()); latest != &run)
    response.mutable_run_status()->set_latest_run(latest->id());
  return Response::GRANTED;
}

/// The copies that a draining member already had count, since it is not retired until they have been moved.
CopyCount ClientService::least_copies(const RunMetadata& run) {
  RunFiles files = RunFiles::of(run);
  CopyCount least{UINT32_MAX, UINT32_MAX};
  for (const Shard* blob : files.shards())
    least = least_of(least, count_of(replica_index_.holders_of(*blob), /*with_draining=*/true));
  if (run.has_imported()) least = least_of(least, replica_index_.count(*import_of(run)));
  for (const SaveId& save : saves_of(run)) least = least_of(least, replica_index_.count(save));
  for (const RecordedSegment& segment : segments_in(run.recording(), run.id(), 0, progress_of(run)))
    least = least_of(least, replica_index_.count(segment.id));
  return least;
}

/// Words for the operator if no member has the run's model, or some file of its imported state.
std::string ClientService::irreplaceable_loss(const RunMetadata& run) {
  if (!membership_.settled()) return "";
  if (replica_index_.holders_of(parse_shard(view_of(run.model()))).empty()) {
    return "no machine that is here has the run's model, without which it cannot be restored or read: bring "
           "one back, or give `halo submit` the same model again";
  }
  const auto is_whole = std::bind_front(&ReplicaIndex::is_whole, &replica_index_);
  if (!run.has_imported() || is_whole(*import_of(run))) return "";
  if (needs_previous_save(run, is_whole) && is_whole(*previous_save_of(run))) {
    return "parts of the imported state and of the last saved step are on no machine that is here: that step "
           "is recomputed from the one before it, once no other run is active";
  }
  const std::string advice =
      "part of the imported state is on no machine that is here, so nothing can be recomputed from it: "
      "bring a machine back, or give the same `halo submit` again, which stores it anew";
  // The run began from this cluster's latest, which is no longer its origin.
  if (run.origin() == 0 || find_run(registry_.metadata(), run.origin()) == nullptr) return advice;
  return fmt::format("{} if you add --from-run {} --from-step {}", advice, run.origin(),
                     run.definition().first_step());
}

RunStatus ClientService::live_status(const RunMetadata& committed) {
  const RunMetadata run = replicator_.without_undurable_step(committed);
  RunStatus status = status_of(run);
  const CopyCount count = least_copies(run);
  status.set_copies(count.told_copies());
  status.set_machines(count.places());
  status.set_storage(static_cast<Storage>(count.medium()));
  if (count.copies == 0) {
    for (const std::string& loss : replay_job_.lasting_losses(run)) status.add_losses(loss);
    if (replay_job_.is_mending(run)) status.set_is_being_mended(true);
    status.set_warning(irreplaceable_loss(run));
    if (status.warning().empty() && !status.losses().empty()) status.set_warning(status.losses(0));
  }
  if (status.warning().empty() && membership_.settled() && !replicator_.is_durable(committed))
    status.set_warning(awaiting_metadata_file);
  if (status.warning().empty()) status.set_warning(warning_of_disputes(run));
  // To clients, the latest run is not done or stopped until its last step is durable.
  const bool hides_end = committed.phase() != run.phase() ||
                         (run.phase() == RUN_STOPPED && progress_of(committed) != progress_of(run));
  if (hides_end && &committed == find_run(registry_.metadata())) status.set_phase(RUN_ACTIVE);
  if (run.phase() != RUN_ACTIVE) return status;
  status.set_epoch(registry_.metadata().epoch());
  status.set_reason(run_job_.reason());
  status.set_step(run_job_.step().value_or(status.step()));
  return status;
}

Response::Outcome ClientService::tell_of_cluster(Response& response) {
  for (const RunMetadata& run : registry_.metadata().runs()) {
    if (replicator_.may_tell_of(run)) continue;
    if (!membership_.settled()) return Response::NOT_YET;
    return say(response, Response::NOT_YET, fmt::format("run {}: {}", run.id(), awaiting_metadata_file));
  }
  if (!replica_index_.is_complete()) return await_work(response);
  ClusterStatus& cluster = *response.mutable_cluster_status();
  cluster.set_coordinator(services_.name);
  for (const RunMetadata& run : registry_.metadata().runs()) *cluster.add_runs() = live_status(run);
  for (const uint64_t id : latest_runs(registry_.metadata())) cluster.add_latest_runs(id);
  for (const auto& [name, member] : membership_.members()) {
    NodeStatus& node = *cluster.add_nodes() = member.status();
    node.set_reason(run_job_.why_left_out(name));
    if (!node.reason().empty() && node.state() == NodeStatus::IDLE) node.set_state(NodeStatus::SET_ASIDE);
    if (member.leaving)
      node.set_state(drains_.shows_as_drained(member) ? NodeStatus::DRAINED : NodeStatus::DRAINING);
  }
  return Response::GRANTED;
}

}  // namespace halo

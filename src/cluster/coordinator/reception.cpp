#include "cluster/coordinator/reception.hpp"

#include <set>

namespace halo {
namespace {

using wire::Request;
using wire::Response;

constexpr Duration progress_period = 200ms;
constexpr Duration time_to_prove_office = 3s;

Response::Outcome hold_out(const Historian::Prospect& prospect, Response& response) {
  return say(response, prospect.hopeless ? Response::REFUSED : Response::NOT_YET, prospect.text);
}

/// The record needs two nodes, and two machines if it has had them.
bool can_keep_record_without(const Roster& roster, const Member& leaver) {
  size_t nodes = 0;
  std::set<std::string> machines;
  for (const auto& [name, member] : roster.members()) {
    if (member.leaving || &member == &leaver) continue;
    ++nodes;
    machines.insert(member.status().machine());
  }
  return nodes >= 2 && (machines.size() >= 2 || machines.contains(leaver.status().machine()));
}

}  // namespace

Reception::Reception(const Services& services, Registry& registry, Roster& roster, Custodian& custodian,
                     GarbageCollector& collector, Historian& historian, RunJob& run_job,
                     std::function<void()> changed)
    : services_(services),
      registry_(registry),
      roster_(roster),
      custodian_(custodian),
      collector_(collector),
      historian_(historian),
      run_job_(run_job),
      admission_(services, registry, roster, custodian),
      chronicle_(services, custodian, std::move(changed)) {}

void Reception::receive(const Address& client, Request request) {
  held_.push_back({client, std::move(request), services_.loop.now()});
}

void Reception::advance() {
  held_.remove_if([&](Held& held) {
    const Duration waited = services_.loop.now() - held.since;
    Response response;
    if (may_answer(held)) {
      try {
        response.set_outcome(attempt(held, response));
      } catch (const Corrupt& error) {
        response.set_outcome(say(response, Response::BAD_INPUT, error.what()));
      }
      if (response.outcome() == Response::NOT_YET && waited < longest_hold) return false;
    } else {
      if (waited < time_to_prove_office) return false;
      response.set_outcome(Response::ELSEWHERE);
    }
    if (response.text().empty()) response.set_text(services_.store_trouble);
    response.set_id(held.request.id());
    services_.answer(held.client, std::move(response));
    return true;
  });
  admission_.advance();
}

/// A watch that goes on from an earlier answer needs no proof of office: an old record only makes it late.
bool Reception::may_answer(Held& held) {
  if (!registry_.ready()) return false;
  if (held.request.has_pin() || (held.request.has_watch() && held.request.record_version() != 0)) return true;
  if (!held.ticket) held.ticket = registry_.confirm_office();
  return registry_.confirmed(*held.ticket);
}

Response::Outcome Reception::attempt(Held& held, Response& response) {
  const Request& request = held.request;
  response.set_record_version(registry_.record().version());
  if (registry_.record().version() < request.record_version()) return Response::ELSEWHERE;
  switch (request.what_case()) {
    case Request::kPrepare:
      if (request.run() == 0 && admission_.ask_for_model(request.prepare(), response))
        return Response::GRANTED;
      if (const RunRecord* same = admission_.find_same(request.prepare().fingerprint()))
        return tell(*same, response);
      return admission_.prepare(held.client, request.run(), request.prepare(), response);
    case Request::kSubmit:
      if (const RunRecord* same = admission_.find_same(request.submit().run().fingerprint()))
        return tell(*same, response);
      return admission_.submit(held.client, request.submit(), response);
    case Request::kStatus:
      return tell_of_cluster(response);
    case Request::kDrain:
      return drain(request.drain(), response);
    case Request::kPin:
      for (const wire::SaveId& save : request.pin().saves()) collector_.pin(wire::decode(save));
      return Response::GRANTED;
    default:
      break;
  }
  if (const RunRecord* run = find_run(registry_.record(), request.run())) {
    held.request.set_run(run->id());
    response.set_run(run->id());
    return attempt_on_run(held, *run, response);
  }
  const bool forgotten = std::ranges::count(registry_.record().forgotten(), request.run()) > 0;
  if (request.has_forget() && forgotten) return tell_of_cluster(response);
  return say(response, Response::BAD_INPUT,
             request.run() == 0 ? "the cluster has no run"
                                : fmt::format("the cluster has no run {}", request.run()));
}

Response::Outcome Reception::attempt_on_run(Held& held, const RunRecord& run, Response& response) {
  switch (held.request.what_case()) {
    case Request::kWatch:
      return watch(held, run, response);
    case Request::kStop:
      if (run.phase() != RUN_ACTIVE) return tell(run, response);
      run_job_.request_stop(held.request.stop().at_once());
      return Response::NOT_YET;
    case Request::kResume:
      return resume(held, run, response);
    case Request::kForget:
      return forget(run, response);
    case Request::kCatalogue:
      if (held.request.catalogue().with_history()) {
        if (const auto prospect = historian_.ask_for_all(run, /*with_saves=*/false))
          return hold_out(*prospect, response);
      }
      return catalogue(run, response);
    default:
      return say(response, Response::BAD_INPUT, "the request is of a kind that this version does not know");
  }
}

Response::Outcome Reception::watch(const Held& held, const RunRecord& run, Response& response) {
  const Request::Watch& watch = held.request.watch();
  const Chronicle::Reading reading = chronicle_.read(run, watch, response);
  if (reading.lost_chapter) return hold_out(historian_.ask_for(run, *reading.lost_chapter), response);
  if (!reading.done) return Response::NOT_YET;
  const bool has_all = response.next_announcement() >= announcements_in(run.history());
  if (run.phase() != RUN_ACTIVE) return has_all ? tell(run, response) : Response::GRANTED;
  response.set_text(run_job_.waiting());
  if (run_job_.step()) response.set_step(*run_job_.step());
  const bool moved =
      response.has_step() && (!watch.has_known_step() || response.step() != watch.known_step());
  const bool news = response.next_announcement() != watch.next_announcement() ||
                    (moved && services_.loop.now() - held.since >= progress_period);
  return news ? Response::GRANTED : Response::NOT_YET;
}

Response::Outcome Reception::resume(Held& held, const RunRecord& run, Response& response) {
  if (!registry_.idle()) return Response::NOT_YET;
  const uint64_t steps =
      held.request.resume().steps() != 0 ? held.request.resume().steps() : run.definition().steps();
  if (held.acted || (run.phase() == RUN_ACTIVE && steps == run.definition().steps()))
    return tell(run, response);
  if (const RunRecord* active = registry_.active_run(); active && active != &run)
    return refuse_for(*active, response);
  const uint64_t reached = last_saved_step(run).value_or(run.definition().first_step());
  if (steps < reached) {
    return say(
        response, Response::BAD_INPUT,
        fmt::format("the run is already at step {}: give a total of at least that many steps", reached));
  }
  held.acted = true;
  registry_.change([&](Record& record) {
    record.mutable_runs()->erase(std::ranges::find(record.runs(), run.id(), &RunRecord::id));
    RunRecord& resumed = *record.add_runs() = run;
    resumed.mutable_definition()->set_steps(steps);
    resumed.set_phase(RUN_ACTIVE);
    resumed.clear_reason();
  });
  return Response::NOT_YET;
}

Response::Outcome Reception::forget(const RunRecord& run, Response& response) {
  if (run.phase() == RUN_ACTIVE) return refuse_for(run, response);
  if (registry_.idle()) registry_.change([&](Record& record) { remove_run(record, run.id()); });
  return Response::NOT_YET;
}

Response::Outcome Reception::drain(const std::string& node, Response& response) {
  if (!roster_.settled()) return Response::NOT_YET;
  const Member* member = roster_.find(node) ? roster_.find(node) : roster_.at(node);
  if (!member) return say(response, Response::BAD_INPUT, fmt::format("no node {} is in the cluster", node));
  // A change that is under way may list pieces that count on the node.
  if (registry_.idle() && is_drained(*member)) return tell_of_cluster(response);
  if (!member->leaving) {
    for (const RunRecord& run : registry_.record().runs()) {
      const auto is_it = [&](const std::string& name) { return name == member->name(); };
      if (std::ranges::count(choose_crew(roster_, run.definition(), is_it).nodes, member) == 0) continue;
      return say(response, Response::REFUSED,
                 fmt::format("without node {} too few machines would be left for the copies of run {}", node,
                             run.id()));
    }
    if (!can_keep_record_without(roster_, *member)) {
      return say(response, Response::REFUSED,
                 fmt::format("without node {} too few machines would be left for the record of runs", node));
    }
    roster_.ask_to_leave(member->name());
  }
  return say(response, Response::NOT_YET,
             fmt::format("moving the work and the copies of node {}{}", node,
                         member->latest.released() ? "" : ", and its part in keeping the record of runs"));
}

/// Until a roll call is answered, the inventories may lack the copies of the last save.
bool Reception::is_drained(const Member& member) {
  return roster_.roll_answered() && member.leaving && member.latest.released() &&
         member.name() != services_.name && !run_job_.needs(member.name()) && !historian_.has_work() &&
         custodian_.can_spare(member.name());
}

Response::Outcome Reception::catalogue(const RunRecord& run, Response& response) {
  RunFiles files = custodian_.files_of(run);
  const bool whole =
      std::ranges::none_of(files.pieces(), [](const Piece* piece) { return piece->holders.empty(); });
  if (!whole && !(roster_.settled() && roster_.roll_answered())) return Response::NOT_YET;
  for (const Manifest& save : files.saves) collector_.pin(save.id);
  // A drained node may have been switched off, and then stays a member for some seconds.
  for (const auto& [name, member] : roster_.members()) {
    if (!member.leaving || !custodian_.can_spare(name)) continue;
    for (Piece* piece : files.pieces()) std::erase(piece->holders, name);
  }
  files.write_to(*response.mutable_run_record() = run);
  *response.mutable_holders() = wire::encode(*custodian_.holders());
  // To a reader, a copy on a node that is being drained is as good as any.
  for (wire::Holder& holder : *response.mutable_holders()) holder.clear_leaving();
  return Response::GRANTED;
}

Response::Outcome Reception::tell(const RunRecord& run, Response& response) {
  *response.mutable_run_status() = live_status(run);
  return Response::GRANTED;
}

RunStatus Reception::live_status(const RunRecord& run) {
  RunStatus status = status_of(run);
  const CopyCount count = custodian_.count(run);
  status.set_copies(count.copies);
  status.set_machines(count.machines);
  if (count.copies == 0) status.set_warning(custodian_.irreplaceable_loss(run));
  if (run.phase() != RUN_ACTIVE) return status;
  status.set_epoch(registry_.record().epoch());
  status.set_reason(run_job_.waiting());
  status.set_step(run_job_.step().value_or(status.step()));
  return status;
}

Response::Outcome Reception::tell_of_cluster(Response& response) {
  ClusterStatus& cluster = *response.mutable_cluster_status();
  cluster.set_coordinator(services_.name);
  for (const RunRecord& run : registry_.record().runs()) *cluster.add_runs() = live_status(run);
  for (const auto& [name, member] : roster_.members()) {
    NodeStatus& node = *cluster.add_nodes() = member.status();
    node.set_reason(run_job_.why_left_out(name));
    if (!node.reason().empty() && node.state() == NodeStatus::IDLE) node.set_state(NodeStatus::SET_ASIDE);
    if (member.leaving) node.set_state(is_drained(member) ? NodeStatus::DRAINED : NodeStatus::DRAINING);
  }
  return Response::GRANTED;
}

}  // namespace halo

// The requests that change a run: stop, resume, forget, make it the latest, and replace its model.
#include "cluster/coordinator/client_service.hpp"
#include "cluster/identity.hpp"
#include "cluster/latest_runs.hpp"
#include "cluster/orders.hpp"
#include "cluster/run_ids.hpp"
#include "cluster/timeline.hpp"
#include "cluster/upgrades.hpp"

namespace halo {
namespace {

using wire::Request;
using wire::Response;

/// A request that was made before the model ended the run, and comes late or again, does not undo that.
uint64_t last_step_after(const Request::Resume& resume, const RunDefinition& run) {
  const bool has_missed_ending =
      run.has_asked_steps() && resume.steps() > run.steps() && resume.past_ending() != run.steps();
  return resume.steps() == 0 || has_missed_ending ? run.steps() : resume.steps();
}

Response::Outcome refuse_stop_of(const RunMetadata& failed, Response& response) {
  return say(response, Response::REFUSED, "the run has failed before it could stop: " + failed.reason());
}

}  // namespace

Response::Outcome ClientService::obey(Held& held, const RunMetadata& run, Response& response) {
  const Request& request = held.request;
  if (!request.has_order()) return say(response, Response::BAD_INPUT, "the request has no order");
  if (has_obeyed(run, request.order())) {
    if (request.has_stop() && !request.stop().at_once() && run.phase() == RUN_FAILED)
      return refuse_stop_of(run, response);
    return confirm_phase(run, response);
  }
  if (is_too_old(run, request.order())) {
    return say(response, Response::REFUSED,
               fmt::format("this command was out of touch while run {} was given many others, and may or may "
                           "not have taken effect: see `halo status`",
                           run.id()));
  }
  if (request.has_make_latest()) return bring_forward(held, run, response);
  return request.has_stop() ? stop(request, run, response) : resume(held, run, response);
}

Response::Outcome ClientService::replace_model(const Request::ReplaceModel& request, const RunMetadata& run,
                                               Response& response) {
  if (parse_shard(view_of(run.model())).name != request.replaced() || run.model() == request.model())
    return confirm_phase(run, response);
  try {
    if (id_in_name(parse_shard(view_of(request.model())).name) != SaveId{run.id()})
      throw Corrupt("it is of another run");
  } catch (const Corrupt& error) {
    return say(response, Response::BAD_INPUT, fmt::format("the model is refused: {}", error.what()));
  }
  if (!registry_.idle()) return Response::NOT_YET;
  registry_.change([&, id = run.id()](Metadata& metadata) {
    RunMetadata& changed = *std::ranges::find(*metadata.mutable_runs(), id, &RunMetadata::id);
    note_upgrade(changed, request.release());
    changed.set_model(request.model());
    changed.mutable_definition()->set_model_hash(fit_for_metadata(request.model_hash()));
    changed.mutable_definition()->set_compiler(fit_for_metadata(request.compiler()));
    if (!request.has_salt() || changed.definition().has_salt()) return;
    changed.mutable_definition()->set_salt(request.salt());
    changed.mutable_definition()->set_first_salted_step(request.first_salted_step());
  });
  return Response::NOT_YET;
}

Response::Outcome ClientService::stop(const Request& request, const RunMetadata& run, Response& response) {
  // An earlier coordinator may have taken this stop, and named its step.
  if (run.phase() == RUN_FAILED && !request.stop().at_once() && request.stop().has_step())
    return refuse_stop_of(run, response);
  if (run.phase() != RUN_ACTIVE) return confirm_phase(run, response);
  if (const auto step = run_job_.request_stop(request.order().id(), request.stop())) response.set_step(*step);
  if (!request.stop().at_once() && !run_job_.waiting().empty()) {
    return say(
        response, Response::NOT_YET,
        fmt::format("the run has yet to save its last steps, which `halo stop --now` would give up: {}",
                    run_job_.waiting()));
  }
  response.set_is_at_work(true);
  return Response::NOT_YET;
}

Response::Outcome ClientService::resume(Held& held, const RunMetadata& run, Response& response) {
  const Request& request = held.request;
  if (!registry_.idle()) return Response::NOT_YET;
  const uint64_t steps = last_step_after(request.resume(), run.definition());
  if (run.phase() == RUN_ACTIVE && steps == run.definition().steps())
    return bring_forward(held, run, response);
  if (const RunMetadata* active = registry_.active_run(); active && active != &run)
    return refuse_for(*active, response);
  const uint64_t reached = last_saved_step(run).value_or(run.definition().first_step());
  if (steps < reached) {
    if (!may_tell_last_step(run)) return await_metadata_file(run, response);
    return say(
        response, Response::BAD_INPUT,
        fmt::format("the run is already at step {}: give a total of at least that many steps", reached));
  }
  if (are_voters_full()) return say(response, Response::NOT_YET, awaiting_room_on_voters);
  const auto activate = [&](Metadata& metadata) {
    const bool is_extended = steps != run.definition().steps();
    activate_run(metadata, run, registry_.generation());
    note_order(latest_run(metadata), request.order().id());
    RunDefinition& definition = *latest_run(metadata).mutable_definition();
    if (is_extended && definition.has_asked_steps()) definition.set_passed_ending(definition.steps());
    if (is_extended) definition.clear_asked_steps();
    definition.set_steps(steps);
  };
  // The client may just have had the nodes read their copies.
  if (steps == last_saved_step(run)) membership_.call_roll();
  run_job_.drop_stops();
  return commit_if_it_fits(registry_, activate, response);
}

/// Commits even if the run is the latest already, since the other side of a split may have taken a run.
Response::Outcome ClientService::bring_forward(Held& held, const RunMetadata& run, Response& response) {
  const Request& request = held.request;
  if (!registry_.idle()) return Response::NOT_YET;
  // A commit that the keepers cannot sync would keep users from their results too.
  if (are_voters_full()) return stay_latest(held, run, response);
  const RunMetadata* active = registry_.active_run();
  if (request.has_resume()) run_job_.drop_stops();
  registry_.change([&](Metadata& metadata) {
    // An active run must stay the metadata's last, and whoever began it may still mean it.
    if (active == nullptr || active == &run) make_latest(metadata, run, registry_.generation());
    RunMetadata& edited = *std::ranges::find(*metadata.mutable_runs(), run.id(), &RunMetadata::id);
    if (&edited != &latest_run(metadata)) mark_as_latest(metadata, edited);
    note_order(edited, request.order().id());
    for (const std::string& name : request.make_latest().respelt())
      note_respelt(fit_for_metadata(name), *edited.mutable_definition());
  });
  return Response::NOT_YET;
}

/// Nothing until the keepers have answered.
std::optional<bool> ClientService::is_whole(Held& held, bool departed_too) {
  if (!membership_.settled()) return std::nullopt;
  if (!held.is_whole) {
    held.is_whole = std::make_shared<std::optional<bool>>();
    run_search_.ask_if_whole(departed_too, [answer = held.is_whole](bool is_so) { *answer = is_so; });
  }
  return *held.is_whole;
}

/// In place of `bring_forward`, while nothing can be committed.
Response::Outcome ClientService::stay_latest(Held& held, const RunMetadata& run, Response& response) {
  const std::optional<bool> has_all_nodes = is_whole(held, /*departed_too=*/true);
  if (!has_all_nodes) return Response::NOT_YET;
  if (*has_all_nodes && latest_runs(registry_.metadata()) == std::vector{run.id()})
    return tell(run, response);
  return say(response, Response::REFUSED,
             fmt::format("the disks are too full to note that run {0} is the latest: make room on them, or "
                         "give --run {0} to the commands that follow",
                         run.id()));
}

/// Whether so many have no room for a commit that the others are no majority. Their reserves are for a commit
/// that makes room, and for one that meets disks which have only just filled.
bool ClientService::are_voters_full(bool may_use_reserves) const {
  // A voter's file holds the metadata twice, and the run's metadata file is written beside it.
  const uint64_t commit_bytes = 3 * std::min(registry_.metadata().ByteSizeLong(), max_stored_metadata_bytes);
  const std::vector<Address>& voters = services_.known.voters;
  const size_t full = std::ranges::count_if(voters, [&](const Address& voter) {
    const Member* member = membership_.at(voter);
    return member != nullptr && member->status().free_disk_bytes() < commit_bytes &&
           !(may_use_reserves && member->latest.keeper_has_reserve());
  });
  return full != 0 && 2 * full >= voters.size();
}

/// Empty unless a client is reading that run, or any if it is 0. The `asker` itself does not count.
/// A client that hands its run in has read all that it needs, so no submission waits for it.
std::string ClientService::why_not_forgotten(uint64_t run) {
  std::set<uint64_t> submitters;
  for (const Held& held : held_) {
    if (run == 0 && held.request.submit().reader() != 0) submitters.insert(held.request.submit().reader());
  }
  const auto is_meant = [&](uint64_t read) {
    return (run == 0 || read == run) && find_run(registry_.metadata(), read) != nullptr;
  };
  for (const auto& [name, member] : membership_.members()) {
    for (const wire::Heartbeat::Reading& reading : member.latest.readings()) {
      const uint64_t read = reading.run();
      if (submitters.contains(reading.reader())) continue;
      if (is_meant(read))
        return fmt::format("run {} is being read, as by `halo archive`, and is forgotten when that has ended",
                           read);
    }
  }
  // Such a reader may have ended, and nothing will ever tell. So each command gives its user time to wake it.
  constexpr Duration time_to_wake = 90s, time_between_commands = 10s;
  const Duration now = services_.loop.now();
  std::erase_if(waits_for_unseen_readers_,
                [&](const auto& entry) { return now - entry.second.asked_at > time_between_commands; });
  std::string why;
  for (const uint64_t read : collector_.runs_with_unseen_readers()) {
    if (!is_meant(read)) continue;
    Wait& wait = waits_for_unseen_readers_.try_emplace(read, Wait{.since = now}).first->second;
    wait.asked_at = now;
    if (now - wait.since >= time_to_wake) continue;
    why = fmt::format(
        "run {} was being read when the nodes restarted: if that command is paused, wake it or end this one "
        "within {:.0f} s",
        read, seconds_of(time_to_wake));
  }
  return why;
}

Response::Outcome ClientService::forget(const RunMetadata& run, Response& response) {
  if (run.phase() == RUN_ACTIVE) return refuse_for(run, response);
  if (are_voters_full(/*may_use_reserves=*/true))
    return say(response, Response::NOT_YET, awaiting_room_on_voters);
  if (const std::string why = why_not_forgotten(run.id()); !why.empty())
    return say(response, Response::NOT_YET, why);
  if (registry_.idle()) registry_.change([&](Metadata& metadata) { forget_run(metadata, run.id()); });
  return Response::NOT_YET;
}

}  // namespace halo

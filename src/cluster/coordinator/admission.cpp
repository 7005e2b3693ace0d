#include "cluster/coordinator/admission.hpp"

#include "cluster/coordinator/epochs/launch.hpp"
#include "cluster/id_set.hpp"
#include "cluster/record_room.hpp"
#include "cluster/run_ids.hpp"

namespace halo {
namespace {

using wire::Request;
using wire::Response;

/// A client says nothing while it reads its input, or is paused.
constexpr Duration longest_silence_of_client = 5min;
constexpr Duration time_to_connect_again = 15s;

/// For an id of which this branch makes no run.
Response::Outcome turn_away(const Record& record, uint64_t id, Response& response) {
  if (contains(record.forgotten(), id))
    return say(response, Response::REFUSED, fmt::format("run {} has been forgotten meanwhile", id));
  if (!contains(record.abandoned_uploads(), id)) {
    response.set_needs_new_id(true);
    return Response::GRANTED;
  }
  return say(response, Response::REFUSED,
             "another run was submitted meanwhile, or this client was out of touch for too long, and the "
             "files that it had stored are deleted: submit again");
}

/// Of several, which a repair may have left, the latest.
const RunRecord* made_by(const Record& record, uint64_t command) {
  const auto found =
      std::ranges::find(record.runs().rbegin(), record.runs().rend(), command, &RunRecord::command);
  return command == 0 || found == record.runs().rend() ? nullptr : &*found;
}

/// If so, the run has the same states from whichever step of the origin it starts.
bool continues(const RunRecord& run, const RunRecord& origin) {
  const RunDefinition &later = run.definition(), &earlier = origin.definition();
  return run.origin() == origin.id() && later.model_hash() == earlier.model_hash() &&
         later.seed() == earlier.seed() && settings_of(later) == settings_of(earlier) &&
         !earlier.has_passed_ending();
}

/// A repeat must make no second run, and whoever means the new state must not be given the old run.
Response::Outcome refuse_repeat(const RunRecord& made, Response& response) {
  return say(
      response, Response::BAD_INPUT,
      fmt::format("the same command has made run {0}, but --from named another state then: follow that "
                  "run with `halo watch --run {0}`, or give another --name for a new run",
                  made.id()));
}

/// With the redundancy that the run's model and import must have before it is admitted.
Crew places_for_files(const Roster& roster, const Custodian& custodian, const RunDefinition& run) {
  Crew crew = choose_crew(roster, run);
  if (!run.import_hash().empty()) crew.redundancy = irreplaceable(crew.redundancy, custodian.room().machines);
  return crew;
}

Response::Outcome offer_places(const Crew& crew, uint64_t run, Response& response) {
  response.set_run(run);
  *response.mutable_holders() = wire::encode(*crew.holders);
  response.set_copies(crew.redundancy.copies);
  return Response::GRANTED;
}

}  // namespace

Response::Outcome say(Response& response, Response::Outcome outcome, std::string text) {
  response.set_text(std::move(text));
  return outcome;
}

Response::Outcome activate_if_it_fits(Registry& registry, Custodian& custodian, size_t nodes,
                                      const Registry::Edit& activate, Response& response) {
  for (const bool makes_room : {false, true}) {
    const auto edit = [&](Record& record) {
      if (makes_room) drop_previous_saves(record, custodian.runs_with_spare_saves());
      activate(record);
      latest_run(record).set_most_nodes(most_nodes_for_last_run(record));
    };
    Record trial = registry.record();
    edit(trial);
    if (latest_run(trial).most_nodes() >= nodes && registry.grow(edit)) return Response::NOT_YET;
  }
  return say(response, Response::REFUSED,
             "the cluster's record has no room for the run: forget earlier runs, or keep fewer steps");
}

Response::Outcome refuse_for(const RunRecord& active, Response& response) {
  return say(response, Response::REFUSED,
             fmt::format("the cluster is busy with run {}: wait for it, or stop it", active.id()));
}

Admission::Admission(const Services& services, Registry& registry, Roster& roster, Custodian& custodian)
    : services_(services), registry_(registry), roster_(roster), custodian_(custodian) {}

const RunRecord* Admission::find_same(uint64_t fingerprint) const {
  const auto& runs = registry_.record().runs();
  // A repaired record may have two: one that had been lost, and one that was submitted in its place.
  const auto found = std::ranges::find(runs.rbegin(), runs.rend(), fingerprint, &RunRecord::fingerprint);
  return found == runs.rend() ? nullptr : &*found;
}

const RunRecord* Admission::find_same(const Request::Prepare& request) const {
  const RunRecord* origin = request.origin() == 0 ? nullptr : find_run(registry_.record(), request.origin());
  const RunRecord* made = made_by(registry_.record(), request.command());
  return origin && made && (made == origin || continues(*made, *origin)) ? made
                                                                         : find_same(request.fingerprint());
}

bool Admission::ask_for_model(const Request::Prepare& request, Response& response) {
  for (const RunRecord& run : registry_.record().runs()) {
    if (run.definition().model_hash() != request.definition().model_hash() ||
        settings_of(run.definition()) != settings_of(request.definition()) ||
        std::ranges::count(request.supplied(), run.id()) != 0)
      continue;
    Piece model = parse_piece(view_of(run.model()));
    if (custodian_.locate(model)) continue;
    const Crew crew = choose_crew(roster_, run.definition());
    if (!crew.lack.empty()) continue;
    offer_places(crew, run.id(), response);
    response.set_lacks_model(true);
    return true;
  }
  return false;
}

Response::Outcome Admission::prepare(const Address& client, uint64_t id, const Request::Prepare& request,
                                     Response& response) {
  if (const RunRecord* active = registry_.active_run()) return refuse_for(*active, response);
  if (const RunRecord* made = made_by(registry_.record(), request.command()))
    return refuse_repeat(*made, response);
  if (id != 0 && !renew(client, id)) return turn_away(registry_.record(), id, response);
  const size_t wanted = request.definition().wait_for_nodes();
  if (roster_.members().size() < wanted) {
    return say(response, Response::NOT_YET,
               fmt::format("waiting for {} nodes, of which {} are there", wanted, roster_.members().size()));
  }
  if (wanted == 0 && !roster_.settled()) {
    response.set_is_at_work(true);  // The gathering of the nodes ends by itself, within a minute.
    return Response::NOT_YET;
  }
  const Crew crew = places_for_files(roster_, custodian_, request.definition());
  if (!crew.lack.empty()) return say(response, Response::NOT_YET, crew.lack);
  if (std::string excess = excess_of_kept_saves(request.definition(), crew.nodes.size()); !excess.empty())
    return say(response, Response::BAD_INPUT, std::move(excess));
  const std::optional<uint64_t> own_id = id != 0 ? id : reserve(client, request.withdrawn());
  return own_id ? offer_places(crew, *own_id, response) : Response::NOT_YET;
}

/// An id is told once, when it is secured. If that answer is lost, the client gets another id.
std::optional<uint64_t> Admission::reserve(const Address& client, uint64_t withdrawn) {
  for (auto& [id, upload] : uploads_) {
    if (!upload.untold || upload.client != client || !renew(client, id)) continue;
    upload.untold = false;
    return id;
  }
  if (!registry_.idle()) return std::nullopt;
  const auto id = std::make_shared<uint64_t>();
  const auto edit = [&](Record& record) {
    if (withdrawn != 0) withdraw_upload(record, withdrawn);
    *id = reserve_run_id(record, services_.random());
  };
  registry_.change(edit, [this, id, client] {
    uploads_[*id] = {.client = client, .heard = services_.loop.now(), .untold = true};
  });
  return std::nullopt;
}

Admission::Upload* Admission::renew(const Address& client, uint64_t id) {
  if (!is_own_upload(registry_.record(), id)) return nullptr;
  Upload& upload = uploads_[id];
  upload.client = client;
  upload.heard = services_.loop.now();
  upload.hung_up = false;
  return &upload;
}

std::optional<Response::Outcome> Admission::check_files(RunRecord& run, const Crew& crew,
                                                        Response& response) {
  if (rolls_called_.insert(run.id()).second) roster_.call_roll();
  if (!roster_.roll_answered() || !registry_.idle()) return Response::NOT_YET;
  if (!crew.lack.empty()) return say(response, Response::NOT_YET, crew.lack);

  RunFiles files = custodian_.files_of(run);
  std::vector<Piece> pieces;
  for (const Piece* piece : files.pieces()) pieces.push_back(*piece);
  const bool has_copies = count_copies(pieces, *crew.holders).meets(crew.redundancy);
  if (!has_copies && !roster_.settled()) return Response::NOT_YET;
  rolls_called_.erase(run.id());
  if (!has_copies) {
    files.write_to(*response.mutable_run_record() = run);
    return offer_places(crew, run.id(), response);
  }
  for (Piece* piece : files.pieces()) piece->holders.clear();
  files.write_to(run);
  return std::nullopt;
}

bool Admission::has_lost_import(const RunRecord& run) {
  std::optional<Manifest> imported = RunFiles::of(run).imported;
  return imported && !custodian_.locate(*imported);
}

std::optional<Response::Outcome> Admission::ask_for_import(const RunRecord& run, uint64_t id,
                                                           const Request::Prepare& request,
                                                           Response& response) {
  if (run.fingerprint() != request.fingerprint() || (id != 0 && id != run.id()) || !has_lost_import(run))
    return std::nullopt;
  if (id == 0 && !(roster_.settled() && roster_.roll_answered())) return Response::NOT_YET;
  const Crew crew = places_for_files(roster_, custodian_, run.definition());
  if (!crew.lack.empty()) return std::nullopt;
  // The source may give its parcels in another order now, so the new pieces take none of the old names.
  constexpr uint32_t least_part = 1 << 30;
  response.set_first_part(least_part + services_.random() % least_part);
  return offer_places(crew, run.id(), response);
}

std::optional<Response::Outcome> Admission::replace_import(const RunRecord& run, RunRecord offered,
                                                           Response& response) {
  if (offered.id() != run.id() || offered.imported().empty() || !has_lost_import(run)) return std::nullopt;
  const Manifest lost = *RunFiles::of(run).imported, anew = *RunFiles::of(offered).imported;
  if (std::ranges::equal(lost.pieces, anew.pieces, {}, &Piece::name, &Piece::name)) return std::nullopt;
  if (anew.id != lost.id || anew.agents != lost.agents || anew.digest != lost.digest) {
    return say(response, Response::BAD_INPUT,
               fmt::format("run {} has lost its imported state, and this one differs from it: give another "
                           "--name for a new run",
                           run.id()));
  }
  const Crew crew = places_for_files(roster_, custodian_, run.definition());
  if (const std::optional<Outcome> outcome = check_files(offered, crew, response)) return outcome;
  const auto replace = [&](Record& record) {
    std::ranges::find(*record.mutable_runs(), offered.id(), &RunRecord::id)->set_imported(offered.imported());
  };
  if (registry_.grow(replace)) return Response::NOT_YET;
  return say(response, Response::REFUSED,
             "the cluster's record has no room for the import: forget other runs");
}

Response::Outcome Admission::submit(const Address& client, const Request::Submit& request,
                                    Response& response) {
  if (const RunRecord* active = registry_.active_run()) return refuse_for(*active, response);
  RunRecord run = request.run();
  if (!renew(client, run.id())) return turn_away(registry_.record(), run.id(), response);
  if (const RunRecord* made = made_by(registry_.record(), run.command()))
    return refuse_repeat(*made, response);
  const Crew crew = places_for_files(roster_, custodian_, run.definition());
  if (const std::optional<Outcome> outcome = check_files(run, crew, response)) return *outcome;
  const auto admit = [&](Record& record) {
    while (request.forget_earlier_runs() && !record.runs().empty()) forget_run(record, record.runs(0).id());
    activate_run(record, run, registry_.generation());
    while (!record.uploads().empty()) abandon_upload(record, record.uploads(0));
  };
  return activate_if_it_fits(registry_, custodian_, crew.nodes.size(), admit, response);
}

void Admission::broken(const Address& peer) {
  for (auto& [id, upload] : uploads_) upload.hung_up |= upload.client == peer;
}

void Admission::advance() {
  if (!registry_.idle()) return;
  const Duration now = services_.loop.now();
  const auto& listed = registry_.record().uploads();
  std::erase_if(uploads_, [&](const auto& entry) { return std::ranges::count(listed, entry.first) == 0; });
  for (const uint64_t id : listed) {
    const Upload& upload = uploads_.try_emplace(id, Upload{.heard = now}).first->second;
    if (now - upload.heard < (upload.hung_up ? time_to_connect_again : longest_silence_of_client)) continue;
    services_.log("the client that was storing the files of run {} has gone", id);
    return registry_.change([&](Record& record) { abandon_upload(record, id); });
  }
}

}  // namespace halo

#include "cluster/coordinator/admission.hpp"

#include "cluster/coordinator/epochs/launch.hpp"
#include "cluster/id_set.hpp"
#include "cluster/metadata_room.hpp"
#include "cluster/run_ids.hpp"

namespace halo {
namespace {

using wire::Request;
using wire::Response;

/// A client says nothing while it reads its input, or is paused.
constexpr Duration longest_silence_of_client = 5min;
constexpr Duration time_to_connect_again = 15s;

/// For an id of which this timeline makes no run.
Response::Outcome turn_away(const Metadata& metadata, uint64_t id, Response& response) {
  if (contains(metadata.forgotten(), id))
    return say(response, Response::REFUSED, fmt::format("run {} has been forgotten meanwhile", id));
  if (!contains(metadata.abandoned_uploads(), id)) {
    response.set_needs_new_id(true);
    return Response::GRANTED;
  }
  return say(response, Response::REFUSED,
             "another run was submitted meanwhile, or this client was out of touch for too long, and the "
             "files that it had stored are deleted: submit again");
}

/// Of several, which a repair may have left, the latest.
const RunMetadata* made_by(const Metadata& metadata, uint64_t command) {
  const auto found =
      std::ranges::find(metadata.runs().rbegin(), metadata.runs().rend(), command, &RunMetadata::command);
  return command == 0 || found == metadata.runs().rend() ? nullptr : &*found;
}

/// If so, the run has the same states from whichever step of the origin it starts.
bool continues(const RunMetadata& run, const RunMetadata& origin) {
  const RunDefinition &later = run.definition(), &earlier = origin.definition();
  return run.origin() == origin.id() && later.model_hash() == earlier.model_hash() &&
         later.seed() == earlier.seed() && settings_of(later) == settings_of(earlier) &&
         !earlier.has_passed_ending();
}

/// A repeat must make no second run, and whoever means the new state must not be given the old run.
Response::Outcome refuse_repeat(const RunMetadata& made, Response& response) {
  return say(
      response, Response::BAD_INPUT,
      fmt::format("the same command has made run {0}, but --from named another state then: follow that "
                  "run with `halo watch --run {0}`, or give another --name for a new run",
                  made.id()));
}

/// With the redundancy that the run's model and import must have before it is admitted.
WorkerSet places_for_files(const Membership& membership, const ReplicaIndex& replica_index,
                           const RunDefinition& run) {
  WorkerSet worker_set = choose_worker_set(membership, run);
  if (!run.import_hash().empty())
    worker_set.redundancy = irreplaceable(worker_set.redundancy, replica_index.room().machines);
  return worker_set;
}

Response::Outcome offer_places(const WorkerSet& worker_set, uint64_t run, Response& response) {
  response.set_run(run);
  *response.mutable_replicas() = wire::encode(*worker_set.replicas);
  response.set_copies(worker_set.redundancy.copies);
  return Response::GRANTED;
}

}  // namespace

Response::Outcome say(Response& response, Response::Outcome outcome, std::string text) {
  response.set_text(std::move(text));
  return outcome;
}

Response::Outcome activate_if_it_fits(Registry& registry, ReplicaIndex& replica_index, size_t nodes,
                                      const Registry::Edit& activate, Response& response) {
  for (const bool makes_room : {false, true}) {
    const auto edit = [&](Metadata& metadata) {
      if (makes_room) drop_previous_saves(metadata, replica_index.runs_with_spare_saves());
      activate(metadata);
      latest_run(metadata).set_most_nodes(most_nodes_for_last_run(metadata));
    };
    Metadata trial = registry.metadata();
    edit(trial);
    if (latest_run(trial).most_nodes() >= nodes && registry.grow(edit)) return Response::NOT_YET;
  }
  return say(response, Response::REFUSED,
             "the cluster's metadata has no room for the run: forget earlier runs, or keep fewer steps");
}

Response::Outcome refuse_for(const RunMetadata& active, Response& response) {
  return say(response, Response::REFUSED,
             fmt::format("the cluster is busy with run {}: wait for it, or stop it", active.id()));
}

Admission::Admission(const Services& services, Registry& registry, Membership& membership,
                     ReplicaIndex& replica_index)
    : services_(services), registry_(registry), membership_(membership), replica_index_(replica_index) {}

const RunMetadata* Admission::find_same(uint64_t fingerprint) const {
  const auto& runs = registry_.metadata().runs();
  // Repaired metadata may have two: one that had been lost, and one that was submitted in its place.
  const auto found = std::ranges::find(runs.rbegin(), runs.rend(), fingerprint, &RunMetadata::fingerprint);
  return found == runs.rend() ? nullptr : &*found;
}

const RunMetadata* Admission::find_same(const Request::Prepare& request) const {
  const RunMetadata* origin =
      request.origin() == 0 ? nullptr : find_run(registry_.metadata(), request.origin());
  const RunMetadata* made = made_by(registry_.metadata(), request.command());
  return origin && made && (made == origin || continues(*made, *origin)) ? made
                                                                         : find_same(request.fingerprint());
}

bool Admission::ask_for_model(const Request::Prepare& request, Response& response) {
  for (const RunMetadata& run : registry_.metadata().runs()) {
    if (run.definition().model_hash() != request.definition().model_hash() ||
        settings_of(run.definition()) != settings_of(request.definition()) ||
        std::ranges::count(request.supplied(), run.id()) != 0)
      continue;
    Shard model = parse_shard(view_of(run.model()));
    if (replica_index_.locate(model)) continue;
    const WorkerSet worker_set = choose_worker_set(membership_, run.definition());
    if (!worker_set.lack.empty()) continue;
    offer_places(worker_set, run.id(), response);
    response.set_lacks_model(true);
    return true;
  }
  return false;
}

Response::Outcome Admission::prepare(const Address& client, uint64_t id, const Request::Prepare& request,
                                     Response& response) {
  if (const RunMetadata* active = registry_.active_run()) return refuse_for(*active, response);
  if (const RunMetadata* made = made_by(registry_.metadata(), request.command()))
    return refuse_repeat(*made, response);
  if (id != 0 && !renew(client, id)) return turn_away(registry_.metadata(), id, response);
  const size_t wanted = request.definition().wait_for_nodes();
  if (membership_.members().size() < wanted) {
    return say(
        response, Response::NOT_YET,
        fmt::format("waiting for {} nodes, of which {} are there", wanted, membership_.members().size()));
  }
  if (wanted == 0 && !membership_.settled()) {
    response.set_is_at_work(true);  // The gathering of the nodes ends by itself, within a minute.
    return Response::NOT_YET;
  }
  const WorkerSet worker_set = places_for_files(membership_, replica_index_, request.definition());
  if (!worker_set.lack.empty()) return say(response, Response::NOT_YET, worker_set.lack);
  if (std::string excess = excess_of_kept_saves(request.definition(), worker_set.nodes.size());
      !excess.empty())
    return say(response, Response::BAD_INPUT, std::move(excess));
  const std::optional<uint64_t> own_id = id != 0 ? id : reserve(client, request.withdrawn());
  return own_id ? offer_places(worker_set, *own_id, response) : Response::NOT_YET;
}

/// An id is told once, when it is persisted. If that answer is lost, the client gets another id.
std::optional<uint64_t> Admission::reserve(const Address& client, uint64_t withdrawn) {
  for (auto& [id, upload] : uploads_) {
    if (!upload.untold || upload.client != client || !renew(client, id)) continue;
    upload.untold = false;
    return id;
  }
  if (!registry_.idle()) return std::nullopt;
  const auto id = std::make_shared<uint64_t>();
  const auto edit = [&](Metadata& metadata) {
    if (withdrawn != 0) withdraw_upload(metadata, withdrawn);
    *id = reserve_run_id(metadata, services_.random());
  };
  registry_.change(edit, [this, id, client] {
    uploads_[*id] = {.client = client, .heard = services_.loop.now(), .untold = true};
  });
  return std::nullopt;
}

Admission::Upload* Admission::renew(const Address& client, uint64_t id) {
  if (!is_own_upload(registry_.metadata(), id)) return nullptr;
  Upload& upload = uploads_[id];
  upload.client = client;
  upload.heard = services_.loop.now();
  upload.hung_up = false;
  return &upload;
}

std::optional<Response::Outcome> Admission::check_files(RunMetadata& run, const WorkerSet& worker_set,
                                                        Response& response) {
  if (rolls_called_.insert(run.id()).second) membership_.call_roll();
  if (!membership_.roll_answered() || !registry_.idle()) return Response::NOT_YET;
  if (!worker_set.lack.empty()) return say(response, Response::NOT_YET, worker_set.lack);

  RunFiles files = replica_index_.files_of(run);
  std::vector<Shard> shards;
  for (const Shard* shard : files.shards()) shards.push_back(*shard);
  const bool has_copies = count_copies(shards, *worker_set.replicas).meets(worker_set.redundancy);
  if (!has_copies && !membership_.settled()) return Response::NOT_YET;
  rolls_called_.erase(run.id());
  if (!has_copies) {
    files.write_to(*response.mutable_run_metadata() = run);
    return offer_places(worker_set, run.id(), response);
  }
  for (Shard* shard : files.shards()) shard->replicas.clear();
  files.write_to(run);
  return std::nullopt;
}

bool Admission::has_lost_import(const RunMetadata& run) {
  std::optional<Manifest> imported = RunFiles::of(run).imported;
  return imported && !replica_index_.locate(*imported);
}

std::optional<Response::Outcome> Admission::ask_for_import(const RunMetadata& run, uint64_t id,
                                                           const Request::Prepare& request,
                                                           Response& response) {
  if (run.fingerprint() != request.fingerprint() || (id != 0 && id != run.id()) || !has_lost_import(run))
    return std::nullopt;
  if (id == 0 && !(membership_.settled() && membership_.roll_answered())) return Response::NOT_YET;
  const WorkerSet worker_set = places_for_files(membership_, replica_index_, run.definition());
  if (!worker_set.lack.empty()) return std::nullopt;
  // The source may give its chunks in another order now, so the new shards take none of the old names.
  constexpr uint32_t least_part = 1 << 30;
  response.set_first_part(least_part + services_.random() % least_part);
  return offer_places(worker_set, run.id(), response);
}

std::optional<Response::Outcome> Admission::replace_import(const RunMetadata& run, RunMetadata offered,
                                                           Response& response) {
  if (offered.id() != run.id() || offered.imported().empty() || !has_lost_import(run)) return std::nullopt;
  const Manifest lost = *RunFiles::of(run).imported, anew = *RunFiles::of(offered).imported;
  if (std::ranges::equal(lost.shards, anew.shards, {}, &Shard::name, &Shard::name)) return std::nullopt;
  if (anew.id != lost.id || anew.agents != lost.agents || anew.digest != lost.digest) {
    return say(response, Response::BAD_INPUT,
               fmt::format("run {} has lost its imported state, and this one differs from it: give another "
                           "--name for a new run",
                           run.id()));
  }
  const WorkerSet worker_set = places_for_files(membership_, replica_index_, run.definition());
  if (const std::optional<Outcome> outcome = check_files(offered, worker_set, response)) return outcome;
  const auto replace = [&](Metadata& metadata) {
    std::ranges::find(*metadata.mutable_runs(), offered.id(), &RunMetadata::id)
        ->set_imported(offered.imported());
  };
  if (registry_.grow(replace)) return Response::NOT_YET;
  return say(response, Response::REFUSED,
             "the cluster's metadata has no room for the import: forget other runs");
}

Response::Outcome Admission::submit(const Address& client, const Request::Submit& request,
                                    Response& response) {
  if (const RunMetadata* active = registry_.active_run()) return refuse_for(*active, response);
  RunMetadata run = request.run();
  if (!renew(client, run.id())) return turn_away(registry_.metadata(), run.id(), response);
  if (const RunMetadata* made = made_by(registry_.metadata(), run.command()))
    return refuse_repeat(*made, response);
  const WorkerSet worker_set = places_for_files(membership_, replica_index_, run.definition());
  if (const std::optional<Outcome> outcome = check_files(run, worker_set, response)) return *outcome;
  const auto admit = [&](Metadata& metadata) {
    while (request.forget_earlier_runs() && !metadata.runs().empty())
      forget_run(metadata, metadata.runs(0).id());
    activate_run(metadata, run, registry_.generation());
    while (!metadata.uploads().empty()) abandon_upload(metadata, metadata.uploads(0));
  };
  return activate_if_it_fits(registry_, replica_index_, worker_set.nodes.size(), admit, response);
}

void Admission::broken(const Address& peer) {
  for (auto& [id, upload] : uploads_) upload.hung_up |= upload.client == peer;
}

void Admission::advance() {
  if (!registry_.idle()) return;
  const Duration now = services_.loop.now();
  const auto& listed = registry_.metadata().uploads();
  std::erase_if(uploads_, [&](const auto& entry) { return std::ranges::count(listed, entry.first) == 0; });
  for (const uint64_t id : listed) {
    const Upload& upload = uploads_.try_emplace(id, Upload{.heard = now}).first->second;
    if (now - upload.heard < (upload.hung_up ? time_to_connect_again : longest_silence_of_client)) continue;
    services_.log("the client that was storing the files of run {} has gone", id);
    return registry_.change([&](Metadata& metadata) { abandon_upload(metadata, id); });
  }
}

}  // namespace halo

#include "cluster/coordinator/admission.hpp"

#include "cluster/coordinator/epochs/launch.hpp"
#include "cluster/id_set.hpp"
#include "cluster/run_ids.hpp"

namespace halo {
namespace {

using wire::Request;
using wire::Response;

/// A client says nothing while it reads its input, or is paused.
constexpr Duration longest_silence_of_client = 5min;
constexpr Duration time_to_connect_again = 15s;
constexpr Duration interrupted_uploads_period = 5s;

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

/// A repeat must make no second run, and whoever means the new state must not be given the old run.
Response::Outcome refuse_repeat(const RunMetadata& made, Response& response) {
  return say(
      response, Response::BAD_INPUT,
      fmt::format("the same command has made run {0}, but --from named another state then: follow that "
                  "run with `halo watch --run {0}`, or give another --name for a new run",
                  made.id()));
}

/// With the redundancy that the run's model and import must have before it is admitted.
WorkerSet places_for_files(const Membership& membership, const RunDefinition& run) {
  WorkerSet worker_set = choose_worker_set(membership, run);
  if (!run.import_hash().empty())
    worker_set.redundancy = irreplaceable(worker_set.redundancy, membership.room().machines);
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

Response::Outcome commit_if_it_fits(Registry& registry, const Registry::Edit& edit, Response& response) {
  if (registry.grow(edit)) return Response::NOT_YET;
  return say(response, Response::REFUSED,
             "the cluster's metadata has no room for the run: forget earlier runs");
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
  const bool is_repeat =
      origin && made && (made == origin || (made->origin() == origin->id() && request.continues_origin()));
  return is_repeat ? made : find_same(request.fingerprint());
}

bool Admission::ask_for_model(const Request::Prepare& request, Response& response) {
  for (const RunMetadata& run : registry_.metadata().runs()) {
    // Another run can be given its model only byte for byte.
    const bool is_same = run.fingerprint() == request.fingerprint();
    const bool may_have_same_blob = run.definition().model_hash() == request.definition().model_hash() &&
                                    settings_of(run.definition()) == settings_of(request.definition());
    if (!(is_same || may_have_same_blob) || std::ranges::count(request.supplied(), run.id()) != 0) continue;
    Shard model = parse_shard(view_of(run.model()));
    if (replica_index_.locate(model)) continue;
    const WorkerSet worker_set = choose_worker_set(membership_, run.definition());
    if (!worker_set.lack.empty()) continue;
    offer_places(worker_set, run.id(), response);
    response.set_lacks_model(true);
    if (is_same) response.set_lost_model(model.name);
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
  if (membership_.room().copies < wanted) {
    return say(response, Response::NOT_YET,
               fmt::format("waiting for {} nodes, of which {} are there", wanted, membership_.room().copies));
  }
  if (wanted == 0 && !membership_.settled()) {
    response.set_is_at_work(true);  // The gathering of the nodes ends by itself, within a minute.
    return Response::NOT_YET;
  }
  const WorkerSet worker_set = places_for_files(membership_, request.definition());
  if (!worker_set.lack.empty()) return say(response, Response::NOT_YET, worker_set.lack);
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

  Shard model = parse_shard(view_of(run.model()));
  const auto has_enough = [&](const Shard& file) {
    return count_of(replica_index_.holders_of(file)).meets(worker_set.redundancy);
  };
  bool has_copies = has_enough(model);
  ListingPtr import;
  if (run.has_imported()) {
    const Shard blob = parse_shard(view_of(run.imported().manifest()));
    if (id_in_name(blob.name) != import_of(run)) throw Corrupt("the import's manifest is of another run");
    if (replica_index_.awaits_listing(blob)) return Response::NOT_YET;
    import = replica_index_.listing(blob);
    has_copies &= import && has_enough(blob) && std::ranges::all_of(import->manifest.shards, has_enough);
  }
  if (!has_copies && !membership_.settled()) return Response::NOT_YET;
  rolls_called_.erase(run.id());
  has_copies ? model.replicas.clear() : void(replica_index_.locate(model));
  run.set_model(string_of(serialise(model)));
  run.clear_manifests();
  if (has_copies) return std::nullopt;
  if (import) *run.add_manifests() = replica_index_.for_reader(*import);
  *response.mutable_run_metadata() = run;
  return offer_places(worker_set, run.id(), response);
}

bool Admission::has_lost_import(const RunMetadata& run) {
  return run.has_imported() && !replica_index_.is_whole(*import_of(run));
}

std::optional<Response::Outcome> Admission::ask_for_import(const RunMetadata& run, uint64_t id,
                                                           const Request::Prepare& request,
                                                           Response& response) {
  if (run.fingerprint() != request.fingerprint() || (id != 0 && id != run.id()) || !has_lost_import(run))
    return std::nullopt;
  if (id == 0 && !(membership_.settled() && membership_.roll_answered() && replica_index_.is_complete()))
    return Response::NOT_YET;
  const WorkerSet worker_set = places_for_files(membership_, run.definition());
  if (!worker_set.lack.empty()) return std::nullopt;
  // The source may give its chunks in another order now, so the new shards take none of the old names.
  constexpr uint32_t least_part = 1 << 30;
  response.set_first_part(least_part + services_.random() % least_part);
  return offer_places(worker_set, run.id(), response);
}

std::optional<Response::Outcome> Admission::replace_import(const RunMetadata& run, RunMetadata offered,
                                                           Response& response) {
  const ListedImport &lost = run.imported(), &anew = offered.imported();
  if (offered.id() != run.id() || !offered.has_imported() || anew.manifest() == lost.manifest() ||
      !has_lost_import(run))
    return std::nullopt;
  if (anew.step() != lost.step() || anew.agents() != lost.agents() || anew.digest() != lost.digest()) {
    return say(response, Response::BAD_INPUT,
               fmt::format("run {} has lost its imported state, and this one differs from it: give another "
                           "--name for a new run",
                           run.id()));
  }
  const WorkerSet worker_set = places_for_files(membership_, run.definition());
  if (const std::optional<Outcome> outcome = check_files(offered, worker_set, response)) return outcome;
  const auto replace = [&](Metadata& metadata) {
    *std::ranges::find(*metadata.mutable_runs(), offered.id(), &RunMetadata::id)->mutable_imported() = anew;
  };
  return commit_if_it_fits(registry_, replace, response);
}

Response::Outcome Admission::submit(const Address& client, const Request::Submit& request,
                                    Response& response) {
  if (const RunMetadata* active = registry_.active_run()) return refuse_for(*active, response);
  RunMetadata run = request.run();
  if (!renew(client, run.id())) return turn_away(registry_.metadata(), run.id(), response);
  if (const RunMetadata* made = made_by(registry_.metadata(), run.command()))
    return refuse_repeat(*made, response);
  const WorkerSet worker_set = places_for_files(membership_, run.definition());
  if (const std::optional<Outcome> outcome = check_files(run, worker_set, response)) return *outcome;
  const auto admit = [&](Metadata& metadata) {
    while (request.forget_earlier_runs() && !metadata.runs().empty())
      forget_run(metadata, metadata.runs(0).id());
    activate_run(metadata, run, registry_.generation());
    while (!metadata.uploads().empty()) abandon_upload(metadata, metadata.uploads(0));
  };
  return commit_if_it_fits(registry_, admit, response);
}

void Admission::broken(const Address& peer) {
  for (auto& [id, upload] : uploads_) upload.hung_up |= upload.client == peer;
}

/// A client stores the manifest of an import last, and then hands the run in. So if every machine that the
/// cluster has had is here, and none has that manifest or the run's metadata file, no timeline has the run.
/// See journal/bugs/n1-interrupted-uploads-stay.md.
void Admission::free_interrupted_uploads(RunSearch& run_search) {
  const Metadata& known = registry_.metadata();
  const bool has_every_node = std::exchange(has_every_node_, false);
  const Duration now = services_.loop.now();
  if (known.interrupted_uploads().ranges().empty() || (!has_every_node && now < next_look_at_uploads_))
    return;
  next_look_at_uploads_ = now + interrupted_uploads_period;
  const auto may_hide_files = [](const Site* site) { return site->hides_copies || site->last_resort; };
  if (!membership_.settled() || std::ranges::any_of(membership_.sites(), may_hide_files)) return;
  for (const auto& [id, has_ended] : replica_index_.stored_runs()) {
    if (has_ended || !contains(known.interrupted_uploads(), id) || is_known(known, id) ||
        run_search.seeks(id) || contains(known.lost_runs(), id))
      continue;
    if (!has_every_node)
      return run_search.ask_if_whole(/*departed_too=*/true,
                                     [this](bool is_whole) { has_every_node_ = is_whole; });
    services_.log("the upload of run {} was cut short, and its files are deleted", id);
    return registry_.change([id = id](Metadata& metadata) { withdraw_upload(metadata, id); });
  }
}

void Admission::advance(RunSearch& run_search) {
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
  free_interrupted_uploads(run_search);
}

}  // namespace halo

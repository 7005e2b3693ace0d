// Tells a reader where the files of a run are.
#include "cluster/coordinator/client_service.hpp"
#include "cluster/coordinator/facts/spare_saves.hpp"

namespace halo {
namespace {

using wire::Response;

/// A catalogue has the manifests of as many earlier states as so many shards allow.
constexpr size_t most_unasked_shards = 256;
constexpr Duration time_for_voters_to_rejoin = 15s;

}  // namespace

/// On shared storage, the files of a node that has gone are not lost, though no member lists them yet.
bool ClientService::awaits_shared_folders(const RunMetadata& run, bool with_copies) {
  const CopyCount room = membership_.room();
  if (!room.is_on_shared_storage) return false;
  const uint32_t wanted = with_copies ? redundancy_of(run.definition(), room.copies).copies : 1;
  return least_copies(run).copies < wanted &&
         !(membership_.settled() && run_job_.reconciler().has_tried_all_copies(run.id()));
}

/// A voter that was dropped, and has kept its seat, is most likely about to join again.
bool ClientService::awaits_members() const {
  const auto is_absent = [this](const Address& voter) { return membership_.at(voter) == nullptr; };
  return !membership_.settled() || !membership_.roll_answered() ||
         (membership_.since_last_drop() < time_for_voters_to_rejoin &&
          std::ranges::any_of(services_.known.voters, is_absent));
}

Response::Outcome ClientService::catalogue(const Held& held, const RunMetadata& run, Response& response) {
  if (!replica_index_.is_complete()) return await_work(response);
  RunMetadata listed = run;
  settle_spares(listed, replica_index_, membership_.room());  // The reconciler may have yet to commit that.
  if (least_copies(listed).copies == 0 && awaits_members()) return Response::NOT_YET;
  if (awaits_shared_folders(listed, held.request.catalogue().with_copies())) {
    response.set_is_at_work(true);
    return say(response, Response::NOT_YET,
               "taking the run's files from the folders of nodes that have gone");
  }

  std::vector<SaveId> states = saves_of(listed);
  if (listed.has_imported()) states.insert(states.begin(), *import_of(listed));
  if (held.request.catalogue().has_state()) {
    states = {wire::decode(held.request.catalogue().state())};
    if (!held.request.only_looks() && !replica_index_.is_whole(states[0])) replay_job_.ask_for(states[0]);
  }
  std::vector<ListingPtr> listings;
  for (size_t shards = 0; !states.empty(); states.pop_back()) {
    const bool is_first = shards == 0;
    shards += 1 + replica_index_.shards_of(states.back());
    if (!is_first && shards > most_unasked_shards) break;
    if (replica_index_.awaits_listing(states.back())) return await_work(response);
    if (ListingPtr listing = replica_index_.listing(states.back())) listings.push_back(std::move(listing));
  }

  // A drained node may have been switched off, and then stays a member for some seconds.
  std::set<std::string> drained;
  for (const auto& [name, member] : membership_.members()) {
    if (drains_.has_stand_ins(member)) drained.insert(name);
  }
  for (const ListingPtr& listing : listings) {
    if (!listing->manifest.id.is_recording) collector_.pin(held.client, listing->manifest.id);
    *listed.add_manifests() = replica_index_.for_reader(*listing, drained);
  }
  if (const auto segment = last_segment_of(run); segment && !held.request.catalogue().has_state())
    collector_.pin(held.client, *segment);
  const auto fill_in = [&](std::string& listing) {
    Shard blob = parse_shard(view_of(listing));
    replica_index_.locate(blob, drained);
    listing = string_of(serialise(blob));
  };
  fill_in(*listed.mutable_model());
  for (auto& log_segment : *listed.mutable_history()->mutable_log_segments())
    fill_in(*log_segment.mutable_blob());
  *response.mutable_run_metadata() = std::move(listed);
  *response.mutable_replicas() = wire::encode(*membership_.replicas());
  // To a reader, a copy on a node that is being drained is as good as any.
  for (wire::Replica& replica : *response.mutable_replicas()) replica.clear_leaving();
  return Response::GRANTED;
}

}  // namespace halo

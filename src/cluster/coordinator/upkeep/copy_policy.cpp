#include "cluster/coordinator/upkeep/copy_policy.hpp"

#include "base/checksum.hpp"
#include "cluster/coordinator/facts/disk_room.hpp"
#include "cluster/upgrades.hpp"

namespace halo {
namespace {

Holders staying(Holders holders) {
  holders.erase(std::remove_if(holders.begin(), holders.end(), std::mem_fn(&Site::leaving)), holders.end());
  return holders;
}

bool is_among(const Holders& holders, const Site* site) {
  return std::find(holders.begin(), holders.end(), site) != holders.end();
}

bool is_fatal_pair(const Holders& holders, const SiteChoices& around) {
  return holders.size() == 2 &&
         std::ranges::binary_search(around.fatal_pairs,
                                    std::pair(holders[0]->machine_key, holders[1]->machine_key));
}

/// How many further copies Lack::spread could ask for. All `holders` are staying.
size_t weaknesses(const Want& want, std::string_view name, const Holders& holders,
                  const SiteChoices& around) {
  const auto missing = [&](uint32_t copies, const Holders& counted) {
    return std::max(std::min(copies, want.places), want.copies_among(counted)) - want.copies_among(counted);
  };
  size_t count = 0;
  if (is_blob(name) && !(is_manifest(name) && want.share_machines))
    count += missing(want.copies + 1, holders);
  if (is_manifest(name)) {
    for (const Site* site : staying(around.of_first_shard)) count += is_among(holders, site) ? 0 : 1;
  }
  if (want.id.epoch == 0) {
    Holders guarded;
    std::remove_copy_if(holders.begin(), holders.end(), std::back_inserter(guarded),
                        std::mem_fn(&Site::lacks_metadata));
    count += missing(2, guarded);
  }
  if (holders.size() < 2 || is_manifest(name)) return count;
  const std::string& rack = holders[0]->rack;
  if (!rack.empty() && around.racks.size() > around.racks.count(rack) &&
      std::all_of(holders.begin(), holders.end(), [&](const Site* site) { return site->rack == rack; }))
    ++count;
  const bool gives_way = want.worth == Want::Worth::optional || want.id < want.apart_from;
  return count + (gives_way && is_fatal_pair(holders, around) ? 1 : 0);
}

}  // namespace

std::vector<Want> wanted(const Metadata& metadata, const std::set<SaveId>& in_use, const CopyCount& room,
                         const std::function<bool(const SaveId&)>& is_whole) {
  using enum Want::Worth;
  std::vector<Want> wants;
  for (auto run = metadata.runs().rbegin(); run != metadata.runs().rend(); ++run) {
    const Redundancy usual = redundancy_of(run->definition(), room.copies);
    const uint32_t places = usual.share_machines ? room.copies : room.machines;
    std::set<SaveId> listed, passing;
    if (run->phase() == RUN_ACTIVE) passing = transient_files_of(*run);
    if (run->phase() == RUN_ACTIVE && run->has_previous_save()) passing.insert(*previous_save_of(*run));
    const auto add = [&](const SaveId& id, Want::Worth worth, std::optional<SaveId> apart_from = {}) {
      if (worth == kept && is_of_earlier_release(run->definition(), id.step == UINT64_MAX ? 0 : id.step))
        worth = irreplaceable;
      const uint32_t copies =
          worth == irreplaceable ? halo::irreplaceable(usual, places).copies : usual.copies;
      if (room.machines < machines_for_other_pairs) apart_from.reset();
      if (listed.insert(id).second)
        wants.push_back({id,
                         {},
                         worth,
                         copies,
                         std::min(places, copies + 1),
                         usual.share_machines,
                         apart_from,
                         room.safety({copies}),
                         std::min(room.disks, usual.disks()),
                         passing.contains(id)});
    };
    RunFiles files = RunFiles::of(*run);
    add({run->id(), UINT64_MAX}, kept);
    for (Shard* blob : files.shards()) wants.back().blobs.push_back(std::move(*blob));
    if (run->has_imported()) add(*import_of(*run), irreplaceable);

    const std::vector<SaveId> saves = saves_of(*run);
    const std::optional<SaveId> last = last_save_of(*run), previous = previous_save_of(*run);
    const bool follows_kept_step = !previous && saves.size() >= 2;
    if (last) add(*last, kept, follows_kept_step ? saves.end()[-2] : previous);
    if (follows_kept_step) add(saves.end()[-2], kept, last);
    for (const SaveId& save : saves) add(save, kept);
    for (const SaveId& segment : segments_of(*run)) add(segment, kept);
    for (const SaveId& spare : spares_of(*run)) {
      const auto save = std::ranges::find(saves, spare.step, &SaveId::step);
      if (save != saves.end() && !is_whole(*save)) add(spare, kept);
    }
    // A part of an optional save is of no use.
    if (needs_previous_save(*run, is_whole)) add(*previous, kept);
    if (previous && is_whole(*previous)) add(*previous, optional, last);
    for (const SaveId& save : in_use) {
      if (save.run == run->id() && is_whole(save)) add(save, optional, last);
    }
  }
  return wants;
}

void SiteChoices::add_fatal_pair(const Holders& holders) {
  const Holders pair = staying(holders);
  if (pair.size() != 2) return;
  fatal_pairs.emplace_back(pair[0]->machine_key, pair[1]->machine_key);
  fatal_pairs.emplace_back(pair[1]->machine_key, pair[0]->machine_key);
}

Lack lack_of(const Want& want, const LocatedFile& file, const SiteChoices& around) {
  const CopyCount count = count_of(file.holders);
  if (count.meets({std::min(want.copies, want.places), want.share_machines}) &&
      want.has_durable_places(count))
    return weaknesses(want, file.tail, staying(file.holders), around) == 0 ? Lack::none : Lack::spread;
  if (want.worth == Want::Worth::optional) return Lack::spread;
  if (file.holders.size() > 1) return Lack::copies;
  return want.worth == Want::Worth::irreplaceable ? Lack::last_irreplaceable_copy : Lack::last_copy;
}

const Site* surplus_holder(const Want& want, const LocatedFile& file, const SiteChoices& around) {
  if (want.is_passing || file.holders.size() <= want.copies) return nullptr;
  // Every node that steps a run keeps its model: see node/model_copy.hpp.
  if (!want.blobs.empty() && file.tail == want.blobs.front().name) return nullptr;
  const auto spans_racks = [](const Holders& sites) {
    return std::any_of(sites.begin(), sites.end(),
                       [&](const Site* site) { return site->rack != sites[0]->rack; });
  };
  // Those outlive all machines, so no disk stands in for them.
  const auto shared_copies = [&](const Holders& sites) {
    const auto is_shared = [](const Site* site) { return site->medium == Medium::shared; };
    return std::min<size_t>(std::count_if(sites.begin(), sites.end(), is_shared), want.copies);
  };
  // A copy goes first from a disk that is in doubt, then from memory, and then from the fullest disk.
  const auto worth = [](const Site* site) {
    return std::tuple(!site->last_resort, site->medium != Medium::memory, site->free_bytes, site->name_key);
  };
  const Holders holders = staying(file.holders);
  const Site* least = nullptr;
  for (const Site* site : holders) {
    LocatedFile rest{file.prefix, file.tail};
    std::remove_copy(holders.begin(), holders.end(), std::back_inserter(rest.holders), site);
    const bool is_needed = want.copies_among(rest.holders) < want.copies ||
                           lack_of(want, rest, around) != Lack::none || is_fatal_pair(rest.holders, around) ||
                           spans_racks(rest.holders) != spans_racks(holders) ||
                           shared_copies(rest.holders) < shared_copies(holders);
    if (!is_needed && (least == nullptr || worth(site) < worth(least))) least = site;
  }
  return least;
}

const Site* place(const Want& want, const LocatedFile& file, const SiteChoices& around,
                  std::span<const Site* const> sites, const std::set<std::string>& refused,
                  const std::set<std::string>& lost) {
  Holders holders = staying(file.holders);
  const std::vector<const Replica*> present(holders.begin(), holders.end());
  const bool lacks_copies =
      want.copies_among(holders) < want.copies || !want.has_durable_places(count_of(holders));
  const bool is_required =
      lacks_copies && (want.worth != Want::Worth::optional || holders.size() < file.holders.size());
  const uint64_t bytes = file.bytes + (is_required || is_blob(file.tail) ? 0 : around.ample_bytes);
  const size_t before = weaknesses(want, file.tail, holders, around);
  const uint64_t lot = checksum(view_of(is_manifest(file.tail) ? around.first_shard.name : file.name()));

  BestPlaces best(present, want.redundancy(), bytes);
  holders.push_back(nullptr);
  for (const Site* site : sites) {
    if (!best.could_take(*site) || refused.contains(site->name)) continue;
    holders.back() = site;
    const size_t after = weaknesses(want, file.tail, holders, around);
    // Only a node on shared storage can take a lost file from the folders there.
    const bool is_unfit =
        lost.contains(site->name) || (file.holders.empty() && site->medium != Medium::shared);
    if (lacks_copies ? fills_lack(*site, present, want.redundancy()) : after < before)
      best.offer(*site, {is_unfit, 2 * after + (is_fatal_pair(holders, around) ? 1 : 0)});
  }
  if (best.places().empty()) return nullptr;
  // Spreads the files evenly over equally good sites, as rendezvous hashing does.
  const auto site_of = [](const Replica* place) { return static_cast<const Site*>(place); };
  return site_of(std::ranges::min(best.places(), {}, [&](const Replica* place) {
    return (lot ^ site_of(place)->name_key) * 0x9e3779b97f4a7c15;
  }));
}

}  // namespace halo

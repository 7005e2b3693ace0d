// How the reconciler gives up what is no longer needed.
#include "cluster/coordinator/facts/spare_saves.hpp"
#include "cluster/coordinator/upkeep/reconciler.hpp"

namespace halo {
namespace {

/// A node that has only just come back may go again.
constexpr Duration time_to_trust_a_holder = 30s;
constexpr Duration time_to_list_a_deletion = 10s;
constexpr Duration pause_after_refused_deletion = 60s;

}  // namespace

void Reconciler::settle_metadata() {
  const auto settle = [this](RunMetadata& run) {
    const std::optional<Shard> import = index_.stand_in_for_import(run);
    if (import) run.mutable_imported()->set_manifest(string_of(serialise(*import)));
    return settle_spares(run, index_, membership_.room()) || import;
  };
  std::set<uint64_t> making_room;
  bool has_spares_to_settle = false;
  for (const RunMetadata& run : registry_.metadata().runs()) {
    if (lacks_room_ && run.has_previous_save() && last_save_of(run) && index_.is_whole(*last_save_of(run)))
      making_room.insert(run.id());
    if (!has_spares(run) && !index_.stand_in_for_import(run)) continue;
    RunMetadata settled = run;
    has_spares_to_settle |= settle(settled);
  }
  if (std::exchange(lacks_room_, false)) collector_.end_unseen_holds();
  if (making_room.size() > 1 && registry_.active_run()) making_room.erase(registry_.active_run()->id());
  if (!making_room.empty())
    services_.log("{} runs give up the save before their last, to make room for copies", making_room.size());
  if (making_room.empty() && !has_spares_to_settle) return;
  registry_.change([&](Metadata& metadata) {
    drop_previous_saves(metadata, making_room);
    std::ranges::for_each(*metadata.mutable_runs(), settle);
  });
}

/// Readers and drains count on the copies that they have been told of, and so does the save that this one is
/// to share no pair with.
bool Reconciler::may_delete(const Want& want, const LocatedFile& file, const Site& surplus) const {
  const auto is_steady = [&](const Site* site) {
    return services_.loop.now() - membership_.find(site->name)->joined >= time_to_trust_a_holder &&
           (site == &surplus || site->leaving || !site->last_resort ||
            membership_.find(site->name)->latest.disk_refuses());
  };
  return std::all_of(file.holders.begin(), file.holders.end(), is_steady) &&
         std::ranges::none_of(leaving_, &Member::is_draining) && !collector_.has_readers(want.id.run) &&
         std::ranges::none_of(under_way_,
                              [&](const auto& entry) { return entry.second.want == want.apart_from; });
}

void Reconciler::start_deletion(Survey& survey, const LocatedFile& file, const SiteChoices& around) {
  const std::string name = file.name();
  const Site* surplus = surplus_holder(survey.want, file, around);
  if (surplus == nullptr || !may_delete(survey.want, file, *surplus)) return end(name, survey);
  Replicas others;
  for (const Site* site : file.holders) {
    if (site != surplus && !site->leaving) others.push_back(*site);
  }
  const auto ended = [this, &survey, name](const std::string& refusal) {
    const Duration now = services_.loop.now();
    changed_();
    if (refusal.empty()) return void(under_way_.at(name).deleted_at = now);
    survey.attempts[name] = {.not_before = now + pause_after_refused_deletion, .lack = Lack::surplus};
    end(name, survey);
  };
  const Shard shard{name, file.bytes, file.index_checksum, everywhere, {surplus->name}};
  if (index_.surplus_copies.empty()) services_.log("deleting surplus copies, such as one of {}", name);
  index_.surplus_copies[name] = surplus->name;
  under_way_[name] = {
      survey.want.id, Lack::surplus,
      services_.order(&CheckpointStore::delete_surplus, ended, shard, std::move(others), *surplus),
      std::nullopt, shard};
}

void Reconciler::end_deletions() {
  std::erase_if(index_.surplus_copies, [this](const auto& copy) {
    const auto work = under_way_.find(copy.first);
    if (work == under_way_.end()) return true;
    if (!work->second.deleted_at) return false;
    const Holders holders = index_.holders_of(work->second.shard);
    if (std::any_of(holders.begin(), holders.end(),
                    [&](const Site* site) { return site->name == copy.second; }) &&
        services_.loop.now() < *work->second.deleted_at + time_to_list_a_deletion)
      return false;
    end(copy.first, surveys_.at(work->second.want));
    return true;
  });
}

}  // namespace halo

#include "cluster/coordinator/upkeep/reconciler.hpp"

#include "checkpoint/any_manifest.hpp"
#include "cluster/metadata_file.hpp"

namespace halo {
namespace {

constexpr Duration look_at_copies_period = 2s;
constexpr Duration pause_after_failed_copy = 5s;
/// For a salvage, and for a copy that nothing requires.
constexpr Duration long_pause = 60s;
constexpr size_t refusals_before_a_pause = 4;
/// Of each urgency. Each copy under way takes memory on its new replica, and they may all have the same one.
constexpr size_t most_tasks = 64;

bool cannot_read(const Member& member, const std::string& name) {
  return std::ranges::count(member.inventory.unreadable(), name) > 0;
}

std::vector<const Replica*> staying_of(const Holders& holders) {
  std::vector<const Replica*> staying(holders.begin(), holders.end());
  std::erase_if(staying, std::mem_fn(&Replica::leaving));
  return staying;
}

/// Whether no disk would take a further copy, and some only for lack of room.
bool lacks_only_room(const Want& want, uint64_t bytes, const Holders& holders, const Membership& membership) {
  const std::vector<const Replica*> present = staying_of(holders);
  bool is_any_full = false;
  for (const Site* site : membership.sites()) {
    if (site->leaving || !fills_lack(*site, present, want.redundancy())) continue;
    const bool is_full = site->is_over_quota || site->free_bytes < CheckpointSettings().reserve_bytes + bytes;
    if (!is_full && !membership.find(site->name)->latest.disk_refuses()) return false;
    is_any_full |= is_full;
  }
  return is_any_full;
}

}  // namespace

Reconciler::Reconciler(const Services& services, Registry& registry, const Membership& membership,
                       ReplicaIndex& index, GarbageCollector& collector, std::function<void()> changed)
    : services_(services),
      registry_(registry),
      membership_(membership),
      index_(index),
      collector_(collector),
      changed_(std::move(changed)) {}

std::array<uint64_t, 4> Reconciler::versions() const {
  return {index_.version(), registry_.metadata().version(), membership_.version(),
          circumstances_ + collector_.readers_version()};
}

void Reconciler::survey() {
  const Duration now = services_.loop.now();
  if (now >= next_look_ || members_version_ != membership_.version()) note_members();
  if (now >= next_look_ && membership_.settled()) {
    next_look_ = now + look_at_copies_period;
    is_looking_ = true;
    surveyed_.reset();
  }
  if ((!is_looking_ && urgent_.empty() && leaving_.empty()) || surveyed_ == versions() ||
      !index_.is_complete())
    return;

  list_wants();
  size_t files = 0;
  for (const SaveId& id : order_) {
    Survey& survey = surveys_.at(id);
    const Want& want = survey.want;
    const std::array present{want.blobs.empty() ? index_.version_of(id) : index_.version_of_blobs(),
                             want.apart_from ? index_.version_of(*want.apart_from) : 0, circumstances_};
    if (survey.versions == present && now < survey.stale_at) continue;
    if (files >= files_in_a_turn) return changed_();
    survey.versions = present;
    files += examine(survey);
  }
  ties_.clear();
  for (const auto& [id, survey] : surveys_) {
    for (const auto& [name, ties] : survey.ties) {
      Ties& all = ties_[name];
      all = {false,
             all.needs_copies || ties.needs_copies,
             all.needs_reading || ties.needs_reading,
             std::max(all.unreadable, ties.unreadable),
             std::max(all.failure, ties.failure),
             std::max(all.run_with_lost_file, ties.run_with_lost_file),
             all.has_last_copy || ties.has_last_copy,
             all.is_needed_disk || ties.is_needed_disk};
    }
  }
  surveyed_ = versions();
}

void Reconciler::note_members() {
  leaving_.clear();
  std::map<uint64_t, Reading> readings;
  for (const auto& [name, member] : membership_.members()) {
    if (!member.leaving) continue;
    leaving_.push_back(&member);
    readings.insert(readings_.extract(member.session));
  }
  readings_ = std::move(readings);

  // A disk is to keep room for twice its share of two saves.
  const RunMetadata* latest = find_run(registry_.metadata());
  const uint64_t save_bytes = latest && last_save_of(*latest) ? index_.bytes_of(*last_save_of(*latest)) : 0;
  SiteChoices cluster{CheckpointSettings().reserve_bytes +
                      8 * save_bytes / std::max<size_t>(membership_.members().size(), 4)};
  for (const Site* site : membership_.sites()) {
    if (cluster.racks.size() < 2 && !site->rack.empty() && !site->leaving && !site->last_resort &&
        site->free_bytes > cluster.ample_bytes)
      cluster.racks.insert(site->rack);
  }
  if (cluster.racks != cluster_.racks) ++circumstances_;
  cluster_ = std::move(cluster);

  // A member that has come may take what no other would.
  if (std::exchange(members_version_, membership_.version()) == membership_.version()) return;
  for (auto& [id, survey] : surveys_) {
    for (auto& [name, attempts] : survey.attempts) attempts.not_before = survey.stale_at = {};
  }
}

void Reconciler::list_wants() {
  std::set<SaveId> in_use = collector_.being_read();
  if (uncommitted_) in_use.insert(*uncommitted_);
  std::map<SaveId, Survey> earlier = std::exchange(surveys_, {});
  order_.clear();
  // A run whose next save keeps failing passes nothing, and its surplus copies may be what is in the way.
  const RunMetadata* active = registry_.active_run();
  const auto refuses = [](const auto& entry) { return entry.second.latest.disk_refuses(); };
  const bool is_stuck = active != nullptr && rollbacks_in_a_row(active->history()) >= 2 &&
                        std::ranges::any_of(membership_.members(), refuses);
  for (Want& want : wanted(registry_.metadata(), in_use, membership_.room(),
                           std::bind_front(&ReplicaIndex::is_whole, &index_))) {
    if (want.id == uncommitted_ && uncommitted_lacks_disks_) want.worth = Want::Worth::kept;
    if (is_stuck) want.is_passing = false;
    order_.push_back(want.id);
    surveys_.insert(earlier.extract(want.id));
    Survey& survey = surveys_[want.id];
    if (survey.want != want) survey.versions.reset();
    survey.want = std::move(want);
  }
  std::erase_if(under_way_, [this](const auto& entry) { return !surveys_.contains(entry.second.want); });
}

SiteChoices Reconciler::choices_for(const Want& want) {
  SiteChoices around = cluster_;
  around.first_shard = index_.first_shard_of(want.id);
  around.of_first_shard = index_.holders_of(around.first_shard);
  if (want.apart_from)
    index_.for_each_file(*want.apart_from,
                         [&](const LocatedFile& file) { around.add_fatal_pair(file.holders); });
  std::ranges::sort(around.fatal_pairs);
  return around;
}

/// Returns how many files it has looked at.
size_t Reconciler::examine(Survey& survey) {
  survey.tasks.clear();
  survey.ties.clear();
  survey.has_untried_copies = false;
  survey.stale_at = Duration::max();
  const SiteChoices around = choices_for(survey.want);
  size_t files = around.fatal_pairs.size() / 2;
  const auto visit = [&](const LocatedFile& file) {
    files += 1 + file.holders.size() / 4;
    examine(survey, file, around);
  };
  if (survey.want.blobs.empty()) index_.for_each_file(survey.want.id, visit);
  for (const Shard& blob : survey.want.blobs)
    visit({"", blob.name, blob.bytes, blob.index_checksum, index_.holders_of(blob)});
  services_.charge(files, 300ns);
  return files;
}

void Reconciler::examine(Survey& survey, const LocatedFile& file, const SiteChoices& around) {
  std::optional<Task> task;
  if (!file.holders.empty()) {
    if (const Lack lack = lack_of(survey.want, file, around); lack != Lack::none)
      task = {Task::Kind::copy, lack, file.shard()};
  } else if (std::vector<std::string> sources = membership_.salvage_sources(file.name()); !sources.empty()) {
    task = {Task::Kind::salvage, Lack::last_copy, file.shard()};
    task->shard.replicas = std::move(sources);
  }
  const auto attempts = task ? survey.attempts.find(task->shard.name) : survey.attempts.end();
  const bool has_failed = attempts != survey.attempts.end() && !attempts->second.failure.empty();
  survey.has_untried_copies |= task && task->lack != Lack::spread && !has_failed;
  for (const Member* member : leaving_) tie(survey, file, *member, task && !has_failed);
  if (task) return add(survey, std::move(*task));
  const Site* surplus = surplus_holder(survey.want, file, around);
  if (surplus == nullptr) return;
  if (may_delete(survey.want, file, *surplus))
    return add(survey, {Task::Kind::deletion, Lack::surplus, file.shard()});
  survey.stale_at = std::min(survey.stale_at, services_.loop.now() + pause_after_failed_copy);
}

void Reconciler::add(Survey& survey, Task task) const {
  if (under_way_.contains(task.shard.name)) return;
  const auto attempts = survey.attempts.find(task.shard.name);
  if (attempts != survey.attempts.end()) {
    const Attempts& made = attempts->second;
    const Duration due = task.kind == Task::Kind::read ? made.not_read_before
                         : made.lack <= task.lack      ? made.not_before
                                                       : Duration();
    if (services_.loop.now() < due) return void(survey.stale_at = std::min(survey.stale_at, due));
  }
  const auto place = std::ranges::upper_bound(survey.tasks, task.lack, {}, &Task::lack);
  survey.tasks.insert(place, std::move(task));
  if (survey.tasks.size() > most_tasks) survey.tasks.pop_back();
}

/// A file that has no readable copy anywhere is given up, if it can be recomputed.
void Reconciler::tie(Survey& survey, const LocatedFile& file, const Member& member, bool is_being_tried) {
  const Want& want = survey.want;
  const Site* own = membership_.site(member.site);
  const bool holds = std::count(file.holders.begin(), file.holders.end(), own) != 0;
  const bool is_unreadable = !member.inventory.unreadable().empty() && cannot_read(member, file.name());
  if (!holds && !is_unreadable && !own->hides_copies) return;
  if (is_being_tried && (holds || is_unreadable)) survey.ties[own->name].needs_copies = true;
  if (want.worth == Want::Worth::optional) return;

  Ties& ties = survey.ties[own->name];
  const std::string name = file.name();
  if (file.holders.empty()) {
    const RunMetadata& run = *find_run(registry_.metadata(), want.id.run);
    const bool is_model = !want.blobs.empty() && want.blobs.front().name == name;
    if (is_unreadable && (is_model || (run.has_imported() && !index_.is_whole(*import_of(run)))))
      ties.unreadable = name;
    if (is_unreadable) survey.stale_at = {};  // The import may come or go.
    ties.run_with_lost_file = run.id();
    ties.needs_copies |= own->hides_copies || !ties.unreadable.empty();
    return;
  }
  // Shared storage may take the place of any number of disks, as it may in a cluster that never had them.
  const CopyCount elsewhere = count_of(file.holders);
  const bool has_all_places = want.has_durable_places(elsewhere);
  // The extra copy of an import may be in memory.
  const auto has_usual_places = [&] {
    const RunMetadata* run = find_run(registry_.metadata(), want.id.run);
    if (run == nullptr) return false;
    if (elsewhere.is_on_shared_storage) return elsewhere.disks >= disks_needed(*run);
    return elsewhere.meets(want.redundancy()) &&
           elsewhere.durable_places >= redundancy_of(run->definition(), want.copies).copies;
  };
  const bool is_needed_place = holds && fills_lack(*own, staying_of(file.holders), want.redundancy()) &&
                               !(has_all_places && has_usual_places());
  const bool lacks_copies = want.copies_among(file.holders) < want.copies;
  if (lacks_copies || is_needed_place) {
    const bool lacks_disks = has_all_places && elsewhere.meets(want.redundancy());
    if (lacks_disks)
      ties.failure = "too few of the other nodes have a disk, and a power cut would empty their memory";
    ties.has_last_copy |= want.copies_among(file.holders) == 0;
    if (survey.attempts.contains(name))
      ties.failure = std::max(ties.failure, survey.attempts.at(name).failure);
    if (lacks_copies || !lacks_disks) return void(ties.needs_copies = true);
    ties.is_needed_disk = true;
  }
  const auto reading = readings_.find(member.session);
  if (reading == readings_.end() || !reading->second.wants.contains(want.id)) return;
  Holders read;
  Task task{Task::Kind::read, Lack::spread, {name, file.bytes, file.index_checksum, everywhere}};
  for (const Site* site : file.holders) {
    if (site->leaving) continue;
    reading->second.read_on[name].contains(site->name) ? read.push_back(site)
                                                       : task.shard.replicas.push_back(site->name);
  }
  if (want.copies_among(read) >= want.copies) return;
  ties.needs_reading = true;
  task.shard.replicas.resize(std::min<size_t>(task.shard.replicas.size(), 2 * want.copies));
  add(survey, std::move(task));
}

Reconciler::Ties Reconciler::ties_of(const Member& member) const {
  Ties ties = ties_.contains(member.name()) ? ties_.at(member.name()) : Ties();
  ties.is_known = surveyed_ == versions();
  ties.needs_reading |= !readings_.contains(member.session);
  return ties;
}

void Reconciler::read_stand_ins(const Member& member) {
  if (readings_.contains(member.session)) return;
  readings_[member.session].wants = {order_.begin(), order_.end()};
  ++circumstances_;
  changed_();
}

std::optional<CopyCount> Reconciler::insist_on_files(const RunMetadata& run, uint64_t step) {
  RunFiles files = RunFiles::of(run);
  const Redundancy wanted = redundancy_of(run.definition(), membership_.room().copies);
  CopyCount least{UINT32_MAX, UINT32_MAX};
  const uint32_t disks = disks_needed(run);
  std::set<SaveId> urgent;
  const auto count = [&](const SaveId& want, const Holders& holders) {
    const CopyCount copies = count_of(holders);
    least = least_of(least, copies);
    if (!copies.meets(wanted) || copies.disks < disks) urgent.insert(want);
  };
  // History and rows with no copy are recomputed. The model is stored again by the nodes, which have it
  // loaded.
  for (const Shard* blob : files.shards()) {
    const Holders holders = index_.holders_of(*blob);
    if (!holders.empty() || blob == &files.model) count({run.id(), UINT64_MAX}, holders);
  }
  for (const RecordedSegment& segment : segments_in(run.recording(), run.id(), progress_of(run), step + 1)) {
    if (index_.is_whole(segment.id))
      index_.for_each_file(segment.id, [&](const LocatedFile& file) { count(segment.id, file.holders); });
  }
  if (std::exchange(urgent_, urgent) != urgent && !urgent.empty()) changed_();
  return urgent.empty() ? std::optional(least) : std::nullopt;
}

void Reconciler::insist_on_disks(const SaveId& save) {
  const bool is_news = !std::exchange(uncommitted_lacks_disks_, true) || uncommitted_ != save;
  uncommitted_ = save;
  if (!is_news) return;
  next_look_ = {};
  changed_();
}

bool Reconciler::insist_on_save(const SaveId& save) {
  if (std::exchange(uncommitted_lacks_disks_, false)) uncommitted_.reset();
  if (leaving_.empty()) return true;
  if (std::exchange(uncommitted_, save) != save) {
    surveyed_.reset();
    changed_();
  }
  if (surveyed_ != versions() || (surveys_.contains(save) && !surveys_.at(save).ties.empty())) return false;
  uncommitted_.reset();
  return true;
}

bool Reconciler::has_tried_all_copies(uint64_t run) {
  if (surveyed_ == versions() && std::ranges::none_of(surveys_, [&](const auto& entry) {
        return entry.first.run == run && entry.second.has_untried_copies;
      }))
    return true;
  if (!std::exchange(is_looking_, true) && surveyed_ != versions()) changed_();
  return false;
}

void Reconciler::advance(Pace pace) {
  sketches_.advance();
  const auto has_deadline = [](const Member* member) { return member->last_call.has_value(); };
  const bool hurries = pace == Pace::hurried || std::ranges::any_of(leaving_, has_deadline);
  const auto may_run = [&](Lack lack) { return pace != Pace::only_lacking || lack <= Lack::copies; };
  end_deletions();
  std::map<Lack, size_t> running;
  for (auto entry = under_way_.begin(); entry != under_way_.end();) {
    const auto& [name, work] = *entry++;
    if (work.deleted_at) continue;
    ++running[work.lack];
    if (hurries) work.job->hurry();
    if (!may_run(work.lack)) end(name, surveys_.at(work.want));
  }
  if (pace != Pace::only_lacking && registry_.idle() && is_looking_ && index_.is_complete())
    settle_metadata();
  if ((!is_looking_ && urgent_.empty() && leaving_.empty()) || !membership_.roll_answered()) return;

  // A task holds up those that are less urgent, and so does not share a link with them.
  Lack most_urgent = running.empty() ? Lack::none : running.begin()->first;
  for (const auto& [id, survey] : surveys_) {
    if (!survey.tasks.empty()) most_urgent = std::min(most_urgent, survey.tasks.front().lack);
  }
  if (most_urgent == Lack::none && surveyed_ == versions()) is_looking_ = false;
  const size_t nodes = membership_.members().size();
  size_t effort = 0;
  for (const SaveId& id : order_) {
    Survey& survey = surveys_.at(id);
    const bool is_insisted = id == uncommitted_ || urgent_.contains(id);
    const auto is_due = [&](Lack lack) {
      return may_run(lack) &&
             running[lack] < (is_insisted ? 2 : 1) * std::clamp<size_t>(nodes, 4, most_tasks) &&
             (is_insisted || (lack == most_urgent && membership_.settled()));
    };
    std::optional<SiteChoices> around;
    while (!survey.tasks.empty() && is_due(survey.tasks.front().lack)) {
      if ((effort += nodes) > 2 * files_in_a_turn + nodes) return changed_();
      if (!around) around = choices_for(survey.want);
      const Task task = std::move(survey.tasks.front());
      survey.tasks.erase(survey.tasks.begin());
      start(survey, task, *around, hurries || task.lack <= Lack::last_copy);
      running[task.lack] += under_way_.count(task.shard.name);
    }
  }
}

void Reconciler::start(Survey& survey, const Task& task, const SiteChoices& around, bool hurries) {
  const std::string& name = task.shard.name;
  if (under_way_.contains(name)) return;
  if (task.kind == Task::Kind::read) return read(survey, task);
  const LocatedFile file{"", name, task.shard.bytes, task.shard.index_checksum,
                         index_.holders_of(task.shard)};
  if (task.kind == Task::Kind::deletion) return start_deletion(survey, file, around);
  const bool is_salvage = task.kind == Task::Kind::salvage;
  if (file.holders.empty() != is_salvage || (!is_salvage && lack_of(survey.want, file, around) == Lack::none))
    return end(name, survey);
  Attempts& attempts = survey.attempts[name];
  const Site* target =
      place(survey.want, file, around, membership_.sites(), attempts.refused, attempts.given);
  if (target == nullptr) {
    attempts.refused.clear();
    return fail(survey, task);
  }

  Replicas sources;
  for (const std::string& source : is_salvage ? task.shard.replicas : file.shard().replicas) {
    if (const Member* member = membership_.find(source)) sources.push_back(member->as_replica());
  }
  if (under_way_.empty() && task.lack != Lack::spread)
    services_.log("{} shards that lack copies, such as {}", is_salvage ? "salvaging" : "copying", name);
  const auto ended = [=, this, &survey, &attempts, target = target->name,
                      ordered = services_.loop.now()](const std::string& refusal) {
    if (refusal.empty()) {
      Shard made{name, task.shard.bytes, task.shard.index_checksum, everywhere, {target}};
      index_.failed_salvages.erase(name);
      attempts = {.given = attempts.given};
      attempts.given.insert(target);
      if (is_any_manifest(name)) {  // The target's next inventory tells what it has found.
        attempts.not_before = services_.loop.now() + pause_after_failed_copy;
        attempts.lack = task.lack;
      } else {
        index_.credit({&made, 1}, ordered);
      }
      return end(name, survey);
    }
    attempts.reason = refusal;
    attempts.refused.insert(target);
    attempts.refused.size() % refusals_before_a_pause == 0 ? fail(survey, task) : end(name, survey);
  };
  under_way_[name] = {
      survey.want.id, task.lack,
      services_.order(&CheckpointStore::copy, ended, task.shard, std::move(sources), *target, hurries)};
}

/// A replica that fails to read its copy stops listing it, and another is then made.
void Reconciler::read(Survey& survey, const Task& task) {
  std::vector<uint64_t> sessions;
  for (const auto& [session, reading] : readings_) sessions.push_back(session);
  const auto ended = [this, &survey, shard = task.shard, sessions](const CheckResult& result) {
    std::set<std::string> sound(shard.replicas.begin(), shard.replicas.end());
    for (const CopyFault& fault : result.faults) {
      if (fault.kind == CopyFault::Kind::damaged) services_.log("{}", fault.text());
      sound.erase(fault.replica);
      survey.attempts[shard.name].not_read_before = services_.loop.now() + look_at_copies_period;
    }
    for (const uint64_t session : sessions) {
      if (readings_.contains(session))
        readings_.at(session).read_on[shard.name].insert(sound.begin(), sound.end());
    }
    end(shard.name, survey);
  };
  under_way_[task.shard.name] = {survey.want.id, task.lack,
                                 services_.order(&CheckpointStore::verify, ended, std::vector{task.shard},
                                                 nullptr, index_.replicas_of(task.shard))};
}

void Reconciler::fail(Survey& survey, const Task& task) {
  const Want& want = survey.want;
  Attempts& attempts = survey.attempts[task.shard.name];
  const bool is_required = task.kind == Task::Kind::copy && task.lack != Lack::spread;
  const std::string failure = fmt::format(
      "cannot keep {} on {} {}: {}", task.shard.name, want.copies, want.share_machines ? "nodes" : "machines",
      attempts.reason.empty() ? "too few are there with room on their disks"
                              : std::exchange(attempts.reason, {}));
  if (std::exchange(attempts.failure, failure).empty() && task.lack != Lack::spread)
    services_.log("cannot make all copies: {}", failure);
  attempts.lack = task.lack;
  if (task.kind == Task::Kind::salvage) index_.failed_salvages.insert(task.shard.name);
  attempts.not_before = services_.loop.now() + (is_required ? pause_after_failed_copy : long_pause);
  lacks_room_ |=
      is_required && lacks_only_room(want, task.shard.bytes, index_.holders_of(task.shard), membership_);
  end(task.shard.name, survey);
}

/// Destroys the file's operation last, since `name` and the caller may belong to that.
void Reconciler::end(const std::string& name, Survey& survey) {
  survey.versions.reset();
  surveyed_.reset();
  changed_();
  if (const auto work = under_way_.find(name); work != under_way_.end()) under_way_.erase(work);
}

}  // namespace halo

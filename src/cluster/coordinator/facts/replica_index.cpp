#include "cluster/coordinator/facts/replica_index.hpp"

#include "checkpoint/any_manifest.hpp"

namespace halo {
namespace {

constexpr Duration credit_time = 8s;
constexpr Duration pause_after_failed_reading = 2s;
constexpr Duration time_to_send_manifest = 4s;
/// Manifests stay in memory, beside the index, up to so many shards in all.
constexpr size_t most_cached_shards = 300'000;

std::string_view tail_of(std::string_view name) {
  return name.substr(name.find('-', name.find('-') + 1) + 1);
}

/// Null if there is no such file.
auto* find_file(auto& files, const Shard& shard) {
  const auto [first, last] = files.by_tail.equal_range(tail_of(shard.name));
  const auto found = std::find_if(
      first, last, [&](const auto& file) { return file.second->index_checksum == shard.index_checksum; });
  return found == last ? nullptr : found->second;
}

/// Null if the content is not a manifest of the state that the blob is named for.
ListingPtr parse_listing(Shard blob, ByteView content) try {
  if (manifest_name(*id_in_name(blob.name), content) != blob.name) return nullptr;
  StoredManifest stored;
  if (!stored.ParseFromArray(content.data(), static_cast<int>(content.size()))) return nullptr;
  Listing listing{Manifest::parse(view_of(stored.manifest())), stored.ownership(), std::move(blob),
                  stored.run()};
  if (listing.manifest.id != id_in_name(listing.blob.name)) return nullptr;
  return std::make_shared<const Listing>(std::move(listing));
} catch (const Corrupt&) {
  return nullptr;
}

}  // namespace

Shard LocatedFile::shard() const {
  Shard shard{name(), bytes, index_checksum, everywhere};
  for (const Site* holder : holders) shard.replicas.push_back(holder->name);
  return shard;
}

CopyCount count_of(const Holders& holders, bool with_draining) {
  CopyCounter counter;
  for (const Site* site : holders) {
    if (!site->leaving || (with_draining && site->is_draining)) counter.add(site->machine_key, *site);
  }
  return counter.count();
}

ReplicaIndex::ReplicaIndex(const Services& services, const Registry& registry, const Membership& membership,
                           std::function<void()> changed)
    : services_(services), registry_(registry), membership_(membership), changed_(std::move(changed)) {}

ReplicaIndex::File& ReplicaIndex::Files::add(std::string_view tail) {
  auto& [name, file] = emplace_back();
  name = tail;
  by_tail.emplace(name, &file);
  return file;
}

void ReplicaIndex::Files::get_rid_of_unknown() {
  Files known;
  for (const auto& [tail, file] : *this) {
    if (file.is_listed || !file.copies.empty()) known.add(tail) = file;
  }
  swap(known);
  by_tail.swap(known.by_tail);
}

ReplicaIndex::File& ReplicaIndex::file_of(const SaveId& id, const Shard& shard) {
  Files& files = is_blob(shard.name) ? groups_[id].blobs : groups_[id].shards;
  if (File* known = find_file(files, shard)) return *known;
  File& file = files.add(tail_of(shard.name));
  file.bytes = shard.bytes;
  file.index_checksum = shard.index_checksum;
  return file;
}

void ReplicaIndex::mark_changed(const SaveId& id, std::string_view name) {
  groups_[id].changed = ++changes_;
  if (is_blob(name) && !is_manifest(name)) blobs_changed_ = changes_;
}

void ReplicaIndex::note(const Member& member) {
  const auto remove = [&](const std::string& name) {
    const std::optional<SaveId> id = id_in_name(name);
    if (!id) return id;
    mark_changed(*id, name);
    Files& files = is_blob(name) ? groups_[*id].blobs : groups_[*id].shards;
    for (auto [file, last] = files.by_tail.equal_range(tail_of(name)); file != last; ++file) {
      auto& copies = file->second->copies;
      const auto own =
          std::find_if(copies.begin(), copies.end(), [&](Copy copy) { return copy.site == member.site; });
      if (own != copies.end()) copies.erase(own);
    }
    return id;
  };
  std::ranges::for_each(member.inventory.removed(), remove);
  for (const wire::Heartbeat::Copy& copy : member.inventory.copies()) {
    if (const std::optional<SaveId> id = remove(copy.name()))
      file_of(*id, {copy.name(), copy.bytes(), copy.index_checksum()}).copies.push_back({member.site, false});
  }
}

void ReplicaIndex::credit(std::span<Shard> shards, Duration ordered) {
  for (Shard& shard : shards) {
    const SaveId id = id_in_name(shard.name).value();
    mark_changed(id, shard.name);
    credited_until_[id] = services_.loop.now() + credit_time;
    auto& copies = file_of(id, shard).copies;
    for (const std::string& name : std::exchange(shard.replicas, {})) {
      const Member* member = membership_.find(name);
      if (member && member->joined <= ordered &&
          std::none_of(copies.begin(), copies.end(), [&](Copy copy) { return copy.site == member->site; }))
        copies.push_back({member->site, true});
    }
  }
}

void ReplicaIndex::free_in_background() {
  const auto groups = std::make_shared<decltype(groups_)>(std::exchange(groups_, {}));
  const auto readings = std::make_shared<decltype(readings_)>(std::exchange(readings_, {}));
  services_.loop.background(
      [groups, readings] {
        groups->clear();
        readings->clear();
      },
      [] {});
}

void ReplicaIndex::forget_credits() { end_credits(Duration::max()); }

void ReplicaIndex::end_credits(Duration until) {
  std::erase_if(credited_until_, [&](const auto& credit) {
    if (credit.second > until) return false;
    for (Files* files : {&groups_[credit.first].shards, &groups_[credit.first].blobs}) {
      for (auto& [tail, file] : *files) {
        const auto end = std::remove_if(file.copies.begin(), file.copies.end(),
                                        [](Copy copy) { return copy.is_credited; });
        if (end != file.copies.end()) mark_changed(credit.first, tail);
        file.copies.erase(end, file.copies.end());
      }
    }
    return true;
  });
}

void ReplicaIndex::advance() {
  const Duration now = services_.loop.now();
  end_credits(now);
  const auto moment = [&] {
    return std::tuple(version(), registry_.metadata().version(), now / pause_after_failed_reading);
  };
  if (is_complete_ && completed_at_ == moment()) return;
  constexpr size_t most_readings = 16;
  size_t files = 0, awaited = 0;
  auto group = groups_.end();
  while (group != groups_.begin() && files < files_in_a_turn && awaited < most_readings) {
    const SaveId id = (--group)->first;
    if (group->second.counted != group->second.changed + membership_.sites_version())
      files += group->second.shards.size();
    // A run's import may be replaced, which no inventory shows.
    if (!summary_of(id).is_whole || id.epoch == 0) {
      const std::optional<Shard> blob = manifest_of(id);
      if (blob && blob->name != group->second.manifest.name && read(*blob)) ++awaited;
    }
    if (!group->second.summary.has_shards && group->second.blobs.empty()) group = groups_.erase(group);
  }
  is_complete_ = group == groups_.begin() && awaited == 0;
  completed_at_ = moment();
  if (group != groups_.begin() && awaited < most_readings) changed_();
}

uint64_t ReplicaIndex::version_of(const SaveId& state) const {
  const auto group = groups_.find(state);
  return group == groups_.end() ? version() : group->second.changed + membership_.sites_version();
}

/// No two saves have one id, so any manifest that is named for a save will do.
std::optional<Shard> ReplicaIndex::manifest_of(const SaveId& state) const {
  const auto group = groups_.find(state);
  if (state.epoch != 0 && group != groups_.end()) {
    if (!holders_of(group->second.manifest).empty()) return group->second.manifest;
    for (const auto& [tail, file] : group->second.blobs) {
      if (is_manifest(tail) && !holders_of(file).empty())
        return Shard{name_prefix(state) + tail, file.bytes, file.index_checksum, everywhere};
    }
    if (!group->second.manifest.name.empty()) return group->second.manifest;
  }
  const RunMetadata* run = find_run(registry_.metadata(), state.run);
  if (run == nullptr) return std::nullopt;
  const std::string& named = state.epoch == 0 ? run->imported().manifest() : run->last_manifest();
  const Shard blob = named.empty() ? Shard() : parse_shard(view_of(named));
  return id_in_name(blob.name) == state ? std::optional(blob) : std::nullopt;
}

/// Begins to read the blob, unless it is in memory. Returns whether it is worth waiting for.
bool ReplicaIndex::read(const Shard& blob) {
  const Holders holders = holders_of(blob);
  if (holders.empty()) return false;
  Reading& reading = readings_[blob.name];
  if (reading.listing) return false;
  const Duration now = services_.loop.now();
  if (reading.asked && membership_.at(*reading.asked) == nullptr) reading = {.used = reading.used};
  if (now >= reading.next_request) {
    if (reading.asked) ++reading.failures;
    reading.asked = holders[reading.failures % holders.size()]->address;
    reading.next_request = now + time_to_send_manifest;
    wire::FetchManifest request;
    request.set_blob(string_of(serialise(blob)));
    wire::send(services_.network, *reading.asked, std::move(request));
  }
  return reading.failures < 2 * holders.size();
}

void ReplicaIndex::receive(const wire::FetchManifest& answer) {
  const Shard blob = parse_shard(view_of(answer.blob()));
  const auto parsed = std::make_shared<ListingPtr>();
  const auto ended = [this, parsed, name = blob.name] {
    trim_readings();
    Reading& reading = readings_[name];
    if (*parsed) reading.listing = *parsed;
    reading.asked.reset();
    reading.next_request = services_.loop.now() + (++reading.failures > 3 ? pause_after_failed_reading : 0s);
    mark_changed(*id_in_name(name), name);
    summary_of(*id_in_name(name));
    changed_();
  };
  const auto parse = [=, content = answer.content()] { *parsed = parse_listing(blob, view_of(content)); };
  // A run may have thousands of small ones, each of which takes less time than a hand-over to another thread.
  if (constexpr size_t small_bytes = 2048; answer.content().size() <= small_bytes) {
    parse();
    return ended();
  }
  readings_[blob.name].next_request =
      Duration::max();  // To ask again would only lengthen that thread's queue.
  services_.loop.background(parse, lifetime_.guard(ended));
}

/// Those that nobody has asked for go first.
void ReplicaIndex::trim_readings() {
  std::erase_if(readings_, [this](const auto& entry) { return !groups_.contains(*id_in_name(entry.first)); });
  std::vector<decltype(readings_)::iterator> cached;
  for (auto entry = readings_.begin(); entry != readings_.end(); ++entry) {
    if (entry->second.listing) cached.push_back(entry);
  }
  std::ranges::stable_sort(cached, std::greater(), [](const auto& entry) { return entry->second.used; });
  for (size_t shards = 0; const auto& entry : cached) {
    const bool is_surplus =
        shards > most_cached_shards && entry->second.used + credit_time < services_.loop.now();
    shards += entry->second.listing->manifest.shards.size() + 1000;
    if (is_surplus) readings_.erase(entry);
  }
}

void ReplicaIndex::remember(Listing listing) {
  trim_readings();
  const auto shared = std::make_shared<const Listing>(std::move(listing));
  readings_[shared->blob.name] = {.listing = shared, .used = services_.loop.now()};
  mark_changed(shared->manifest.id, shared->blob.name);
}

ListingPtr ReplicaIndex::listing(const Shard& blob) {
  read(blob);
  const auto reading = readings_.find(blob.name);
  if (reading == readings_.end()) return nullptr;
  reading->second.used = services_.loop.now();
  return reading->second.listing;
}

ListingPtr ReplicaIndex::listing(const SaveId& state) {
  const std::optional<Shard> blob = manifest_of(state);
  return blob ? listing(*blob) : nullptr;
}

bool ReplicaIndex::awaits_listing(const Shard& blob) { return !listing(blob) && read(blob); }

bool ReplicaIndex::awaits_listing(const SaveId& state) {
  const std::optional<Shard> blob = manifest_of(state);
  return blob && awaits_listing(*blob);
}

std::string ReplicaIndex::digest_of(const SaveId& state) const {
  return groups_.contains(state) ? groups_.at(state).digest : "";
}

const ReplicaIndex::Summary& ReplicaIndex::summary_of(const SaveId& state) {
  static const Summary of_nothing;
  const auto found = groups_.find(state);
  if (found == groups_.end()) return of_nothing;
  Group& group = found->second;
  if (group.counted == version_of(state) && state.epoch != 0) return group.summary;
  if (const std::optional<Shard> blob = manifest_of(state); blob && blob->name != group.manifest.name) {
    const auto reading = readings_.find(blob->name);
    if (reading != readings_.end() && reading->second.listing) {
      apply(group, *reading->second.listing);
    } else if (state.epoch == 0 && !group.manifest.name.empty()) {
      apply(group, {});
    }
  }
  if (std::exchange(group.counted, version_of(state)) != version_of(state)) recount(group);
  return group.summary;
}

void ReplicaIndex::apply(Group& group, const Listing& listing) {
  const Manifest& manifest = listing.manifest;
  for (auto& [tail, file] : group.shards) file.is_listed = false;
  for (const Shard& shard : manifest.shards) file_of(manifest.id, shard).is_listed = true;
  group.manifest = listing.blob;
  group.first_shard = manifest.shards.empty() ? Shard() : manifest.shards.front();
  group.digest = manifest.digest.hex();
  group.changed = ++changes_;
}

/// Also forgets the copies of members that have gone, and the unlisted files that then have none.
void ReplicaIndex::recount(Group& group) const {
  services_.charge(group.shards.size(), 200ns);
  const Holders of_manifest = holders_of(group.manifest);
  Summary& summary = group.summary = {count_of(of_manifest, /*with_draining=*/true), 0, !of_manifest.empty()};
  for (Files* files : {&group.shards, &group.blobs}) {
    bool has_unknown = false;
    for (auto& [tail, file] : *files) {
      const auto has_gone = [this](Copy copy) { return membership_.site(copy.site) == nullptr; };
      file.copies.erase(std::remove_if(file.copies.begin(), file.copies.end(), has_gone), file.copies.end());
      summary.has_shards |= files == &group.shards && !file.copies.empty();
      summary.has_unlisted_shards |= files == &group.shards && !file.copies.empty() && !file.is_listed;
      if (file.is_listed) {
        summary.least = least_of(summary.least, count_of(holders_of(file), /*with_draining=*/true));
        summary.bytes += file.bytes;
        summary.is_whole &= !file.copies.empty();
      }
      has_unknown |= !file.is_listed && file.copies.empty();
    }
    if (has_unknown) files->get_rid_of_unknown();
  }
}

std::vector<SaveId> ReplicaIndex::stored_states(uint64_t run) const {
  std::vector<SaveId> states;
  for (auto group = groups_.lower_bound({run}); group != groups_.end() && group->first.run == run; ++group) {
    if (group->second.summary.has_shards && !group->first.is_recording) states.push_back(group->first);
  }
  return states;
}

std::vector<std::string> ReplicaIndex::stray_shards_of(uint64_t run) const {
  std::vector<std::string> names;
  for (auto entry = groups_.lower_bound({run}); entry != groups_.end() && entry->first.run == run; ++entry) {
    const auto& [id, group] = *entry;
    if (id.epoch == 0 || !group.summary.is_whole || !group.summary.has_unlisted_shards) continue;
    for (const auto& [tail, file] : group.shards) {
      if (!file.is_listed && group.shards.by_tail.count(tail) == 1) names.push_back(name_prefix(id) + tail);
    }
  }
  return names;
}

std::map<uint64_t, bool> ReplicaIndex::stored_runs() const {
  std::map<uint64_t, bool> runs;
  for (auto entry = groups_.begin(); entry != groups_.end();) {
    const auto& [id, group] = *entry;
    const bool has_ended = id.epoch != 0 || std::ranges::any_of(group.blobs, [](const auto& file) {
                             return is_manifest(file.first) || is_sketch(file.first);
                           });
    runs[id.run] = has_ended;
    // The run's further states, which may be thousands, tell no more.
    entry = has_ended ? groups_.upper_bound({id.run, UINT64_MAX, UINT64_MAX, true}) : std::next(entry);
  }
  return runs;
}

void ReplicaIndex::for_each_file(const SaveId& state, const std::function<void(const LocatedFile&)>& visit) {
  summary_of(state);
  const auto group = groups_.find(state);
  const bool is_listed = group != groups_.end() && !group->second.manifest.name.empty();
  const std::optional<Shard> blob = manifest_of(state);
  if (blob) visit({"", blob->name, blob->bytes, blob->index_checksum, holders_of(*blob)});
  if (!is_listed) visit({.tail = blob || state.epoch == 0 ? "" : any_manifest_of(state)});
  if (group == groups_.end()) return;
  const std::string prefix = name_prefix(state);
  for (const auto& [tail, file] : group->second.shards) {
    if (file.is_listed || !is_listed)
      visit({prefix, tail, file.bytes, file.index_checksum, holders_of(file)});
  }
}

bool ReplicaIndex::may_be_salvaged(const std::string& lost_file) const {
  return !membership_.salvage_sources(lost_file).empty() && !failed_salvages.contains(lost_file);
}

bool ReplicaIndex::may_be_salvaged(const SaveId& state) {
  bool may_be = false;
  for_each_file(state, [&](const LocatedFile& file) {
    may_be |= file.holders.empty() && may_be_salvaged(file.name());
  });
  return may_be;
}

Holders ReplicaIndex::holders_of(const File& file) const {
  Holders holders;
  for (const Copy copy : file.copies) {
    if (const Site* site = membership_.site(copy.site)) holders.push_back(site);
  }
  return holders;
}

Holders ReplicaIndex::holders_of(const Shard& shard) const {
  const std::optional<SaveId> id = id_in_name(shard.name);
  const auto group = id ? groups_.find(*id) : groups_.end();
  if (group == groups_.end()) return {};
  const File* file = find_file(is_blob(shard.name) ? group->second.blobs : group->second.shards, shard);
  return file == nullptr ? Holders() : holders_of(*file);
}

ReplicasPtr ReplicaIndex::replicas_of(const Shard& shard) const {
  auto replicas = std::make_shared<Replicas>();
  for (const Site* holder : holders_of(shard)) replicas->push_back(*holder);
  return replicas;
}

bool ReplicaIndex::locate(Shard& shard, const std::set<std::string>& left_out) const {
  shard.replicas.clear();
  const auto surplus = surplus_copies.find(shard.name);
  const Holders holders = holders_of(shard);
  for (const Site* holder : holders) {
    if (surplus != surplus_copies.end() && surplus->second == holder->name && holders.size() > 1) continue;
    if (!left_out.contains(holder->name)) shard.replicas.push_back(holder->name);
  }
  std::ranges::sort(shard.replicas);
  return !shard.replicas.empty();
}

bool ReplicaIndex::locate(Manifest& manifest) const {
  bool whole = true;
  for (Shard& shard : manifest.shards) whole &= locate(shard);
  return whole;
}

StoredManifest ReplicaIndex::for_reader(const Listing& listing, const std::set<std::string>& left_out) const {
  Manifest manifest = listing.manifest;
  Shard blob = listing.blob;
  for (Shard& shard : manifest.shards) locate(shard, left_out);
  locate(blob, left_out);
  StoredManifest stored;
  stored.set_manifest(string_of(manifest.serialise()));
  stored.set_blob(string_of(serialise(blob)));
  *stored.mutable_ownership() = listing.ownership;
  return stored;
}

std::map<const Site*, uint64_t> ReplicaIndex::credited_bytes(const SaveId& state) const {
  std::map<const Site*, uint64_t> bytes;
  if (!groups_.contains(state)) return bytes;
  for (const auto& [tail, file] : groups_.at(state).shards) {
    for (const Copy copy : file.copies) {
      if (copy.is_credited) bytes[membership_.site(copy.site)] += file.bytes;
    }
  }
  return bytes;
}

}  // namespace halo

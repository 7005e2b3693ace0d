#include "cluster/coordinator/facts/membership.hpp"

#include "base/checksum.hpp"

namespace halo {
namespace {

/// Nodes that never stop arriving must not hold a run up for ever.
constexpr Duration longest_gathering = 60s;
constexpr int most_arrivals_in_a_row = 3;
/// A longer silence was a fault, and not an overload that may come again.
constexpr Duration most_lateness = 12s;
constexpr Duration time_to_forget_lateness = 120s;
constexpr size_t most_absentees_remembered = 4096, most_absentees_called = 64;
/// So many may come and go before the next worker set is chosen, when their failures are passed on.
constexpr size_t most_predecessors = 16;
constexpr Duration invitation_period = 2s;
/// A disk is slow if a small file, or a window of a shard, takes it this long, and so many times as long as
/// the median disk.
constexpr double slow_write_seconds = 0.5, slow_write_ratio = 10;

double slow_among(std::vector<double> seconds) {
  if (seconds.empty()) return slow_write_seconds;
  const auto median = seconds.begin() + (std::ssize(seconds) - 1) / 2;
  std::ranges::nth_element(seconds, median);
  return std::max(slow_write_seconds, slow_write_ratio * *median);
}

/// The coordinator pads at most 25 heartbeat replies a second.
Duration padding_period(size_t nodes) { return std::max<Duration>(2s, static_cast<int64_t>(nodes) * 40ms); }

Duration time_to_settle(size_t nodes) {
  return std::min<Duration>(2s + static_cast<int64_t>(nodes) * 10ms, 8s);
}

}  // namespace

Membership::Membership(const Services& services, wire::Term term, size_t expected_nodes, Hooks hooks)
    : services_(services),
      term_(std::move(term)),
      expected_nodes_(expected_nodes),
      hooks_(std::move(hooks)),
      clock_(services.loop) {}

void Membership::open(uint64_t ended_epoch) {
  if (std::exchange(open_, true)) return;
  ended_epoch_ = ended_epoch;
  opened_ = arriving_since_ = last_arrival_ = clock_.now();
  awaits_expected_ = ended_epoch == 0 && expected_nodes_ != 0;
  for (auto& [address, heartbeat] : std::exchange(early_, {})) receive(std::move(heartbeat));
}

const Member* Membership::find(const std::string& name) const {
  const auto found = by_name_.find(name);
  return found == by_name_.end() ? nullptr : found->second;
}

const Member* Membership::at(const Address& address) const {
  const auto found = names_.find(address);
  return found == names_.end() ? nullptr : find(found->second);
}

void Membership::receive(wire::Heartbeat heartbeat) {
  if (!(heartbeat.term() == term_)) return;
  const Address address = heartbeat.status().address();
  if (!open_) {
    early_[address] = std::move(heartbeat);
    return;
  }
  if (const Member* known = at(address); known && known->latest.incarnation() != heartbeat.incarnation()) {
    drop(known->name(), "it has restarted");
  }
  const Member* known = at(address);
  if (!known) return consider(std::move(heartbeat));
  // An answer to the latest roll call is on its way, unless the node cannot hear us.
  if (heartbeat.roll_call() != roll_call_ || heartbeat.inventory().since() > known->inventory.version())
    return call(*known);
  update(members_.at(known->name()), std::move(heartbeat));
}

/// Takes a node on only when it has shown that it hears us too.
void Membership::consider(wire::Heartbeat heartbeat) {
  const NodeStatus status = heartbeat.status();
  if (heartbeat.fault().kind() == wire::FaultReport::CRASH) return;
  forgive(heartbeat);
  const Member* namesake = find(status.name());
  if (namesake || heartbeat.roll_call() != roll_call_ || !heartbeat.has_inventory() ||
      heartbeat.inventory().since() != 0 || !heartbeat.has_metadata_files() || heartbeat.padding().empty()) {
    wire::HeartbeatReply heartbeat_reply = heartbeat_reply_for(nullptr);
    heartbeat_reply.set_answer_now(!namesake);
    if (!namesake) wire::pad(heartbeat_reply);
    if (namesake)
      heartbeat_reply.set_refusal(fmt::format("the node at {} has the same name", namesake->address()));
    return wire::send(services_.network, status.address(), std::move(heartbeat_reply));
  }
  Member arrival;
  recognise(arrival, status.name(), heartbeat.incarnation());
  note_arrival(status.name());
  names_[status.address()] = status.name();
  std::erase(absentees_, status.address());
  Member& member = members_[status.name()] = std::move(arrival);
  by_name_[status.name()] = &member;
  member.arrived = clock_.now();
  if (member.is_stranger) last_stranger_ = member.arrived;
  member.session = ++version_;
  member.joined = services_.loop.now();
  member.has_suspect_disk = suspects_.is_sentenced({Suspect::disk, status.name()});
  if (heartbeat.has_blamed_itself()) suspects_.sentence({Suspect::node, status.name()}, member.joined);
  if (heartbeat.has_slow_link() && member.is_stranger)
    suspects_.sentence_for_link(status.name(), member.joined);
  awaits_expected_ &= members_.size() < expected_nodes_;
  ++unanswered_;
  services_.log("node {} has joined", status.name());
  // A stranger gets no work until these have shown that it is none of them.
  for (const Suspect& suspect : suspects_.all(Suspect::node)) {
    if (member.is_stranger && find(suspect.name)) call(*find(suspect.name));
  }
  update(member, std::move(heartbeat));
}

void Membership::recognise(Member& member, const std::string& name, uint64_t incarnation) {
  member.is_stranger = !arrivals_.contains(name);
  const bool is_same_process = std::exchange(arrivals_[name].incarnation, incarnation) == incarnation;
  member.has_returned = !member.is_stranger && is_same_process;
  if (!member.is_stranger) {
    const auto is_its = [&](const auto& line) { return !line.empty() && line.front() == name; };
    std::erase_if(vacancies_, is_its);
    for (auto& [other_name, other] : members_) {
      if (is_its(other.predecessors)) other.predecessors.clear();
    }
  } else if (!vacancies_.empty()) {
    member.predecessors = std::move(vacancies_.front());
    vacancies_.pop_front();
  }
}

/// A node that restarts at another address may be back before its silence has been noticed.
void Membership::note_vacancy(const Member& dropped) {
  std::vector<std::string> line = dropped.predecessors;
  line.insert(line.begin(), dropped.name());
  if (line.size() > most_predecessors) line.pop_back();
  for (auto& [name, member] : members_) {
    if (last_stranger_ <= dropped.heard) break;  // Thousands may be dropped in one turn.
    if (!member.is_stranger || !member.predecessors.empty() || member.arrived <= dropped.heard) continue;
    member.predecessors = std::move(line);
    return;
  }
  vacancies_.push_front(std::move(line));
  if (vacancies_.size() > most_absentees_remembered) vacancies_.pop_back();
}

/// A node that comes again and again is no sign that others are on their way.
void Membership::note_arrival(const std::string& name) {
  const Duration now = clock_.now(), pause = time_to_settle(members_.size());
  Arrivals& arrivals = arrivals_[name];
  if (now - std::exchange(arrivals.last, now) > pause) arrivals.in_a_row = 0;
  if (++arrivals.in_a_row > most_arrivals_in_a_row) return;
  if (now - last_arrival_ > pause) arriving_since_ = now;
  last_arrival_ = now;
}

void Membership::update(Member& member, wire::Heartbeat heartbeat) {
  bool news = member.latest.roll_call() != roll_call_ && --unanswered_ == 0;
  const bool lists_copies =
      heartbeat.has_inventory() && heartbeat.inventory().version() != member.inventory.version();
  if (lists_copies) take_inventory(member, std::move(*heartbeat.mutable_inventory()));
  heartbeat.clear_inventory();
  news |= lists_copies;
  if (!std::ranges::equal(heartbeat.unreached(), member.latest.unreached())) ++link_reports_;
  news |= heartbeat.link_test() != member.latest.link_test() ||
          heartbeat.speed_test() != member.latest.speed_test() ||
          heartbeat.loaded_run() != member.latest.loaded_run();
  const bool lists_metadata_files = heartbeat.has_metadata_files();
  if (lists_metadata_files) member.metadata_files.Swap(heartbeat.mutable_metadata_files());
  heartbeat.clear_metadata_files();
  latest_epoch_ = std::max(latest_epoch_, heartbeat.latest_epoch());
  if (heartbeat.leaving() && !std::exchange(member.leaving, true)) ++version_;
  member.heard = clock_.now();
  if (!heartbeat.padding().empty()) member.passed_padding = member.heard;
  std::string().swap(*heartbeat.mutable_padding());
  const double idle_seconds = heartbeat.seconds_since_step();
  if (idle_seconds >= 0 && idle_seconds < 1e9)
    member.stepped_at = services_.loop.now() - duration_cast<Duration>(idle_seconds * 1s);
  const wire::Held &held = heartbeat.held(), &known = member.latest.held();
  if (known.has_agenda() && !held.has_agenda() && held.epoch() == known.epoch())
    heartbeat.mutable_held()->set_allocated_agenda(member.latest.mutable_held()->release_agenda());
  member.latest = std::move(heartbeat);
  if (member.has_notice()) set_deadline(member.name(), member.latest.seconds_left());
  member.link_broken = false;
  describe_site(member);
  if (lists_copies) hooks_.listed_copies(member);
  wire::HeartbeatReply heartbeat_reply = heartbeat_reply_for(&member);
  const bool padding_is_due = member.heard - member.passed_padding >= padding_period(members_.size());
  heartbeat_reply.set_answers(member.latest.sent_at());
  if (padding_is_due) wire::pad(heartbeat_reply);
  if (!padding_is_due) member.owes_padding_since.reset();
  if (padding_is_due && !member.owes_padding_since) member.owes_padding_since = member.heard;
  wire::send(services_.network, member.address(), std::move(heartbeat_reply));
  if (lists_metadata_files) hooks_.listed_metadata_files(member);
  google::protobuf::RepeatedPtrField<wire::Heartbeat::Copy>().Swap(member.inventory.mutable_copies());
  member.inventory.clear_removed();
  if (member.latest.has_fault() || member.latest.has_death() || member.latest.has_dispute() ||
      !member.latest.heir_failures().empty())
    hooks_.faulty(member);
  if (member.latest.fault().kind() == wire::FaultReport::CRASH) return drop(member.name(), "it has crashed");
  if (news) hooks_.changed();
}

void Membership::take_inventory(Member& member, wire::Heartbeat::Inventory inventory) {
  if (!std::ranges::equal(inventory.unreadable(), member.inventory.unreadable())) ++sites_version_;
  member.inventory = std::move(inventory);
  if (member.inventory.since() != 0) return;
  if (std::exchange(sites_[member.site], nullptr)) ++sites_version_;
  member.site = static_cast<uint32_t>(sites_.size());
  sites_.push_back(std::make_unique<Site>());
}

void Membership::describe_site(const Member& member) {
  const auto standing = [](const Site& site) {
    return std::tuple(site.leaving, site.is_draining, site.lacks_metadata, site.hides_copies);
  };
  Site& site = *sites_[member.site];
  const Site before =
      std::exchange(site, {member.as_replica(), checksum(view_of(member.name())),
                           checksum(view_of(member.status().machine())), member.is_draining,
                           member.metadata_files.disk_fails(), member.latest.disk_over_quota(),
                           member.status().free_disk_bytes() == 0 || !member.inventory.doubt().empty()});
  if (standing(before) != standing(site)) ++sites_version_;
  member.inventory.unreadable().empty() ? void(with_unreadable_.erase(site.name))
                                        : void(with_unreadable_.insert(site.name));
  if (site.medium == Medium::shared && on_shared_storage_.insert(site.name).second &&
      on_shared_storage_.size() == 1)
    ++sites_version_;
}

std::vector<const Site*> Membership::sites() const {
  std::vector<const Site*> sites;
  sites.reserve(members_.size());
  for (const std::unique_ptr<Site>& site : sites_) {
    if (site) sites.push_back(site.get());
  }
  return sites;
}

ReplicasPtr Membership::replicas() const {
  auto replicas = std::make_shared<Replicas>();
  replicas->reserve(members_.size());
  for (const auto& [name, member] : members_) replicas->push_back(*site(member.site));
  return replicas;
}

std::vector<std::string> Membership::salvage_sources(const std::string& file) const {
  std::vector<std::string> sources;
  for (const std::string& name : with_unreadable_) {
    if (std::ranges::count(find(name)->inventory.unreadable(), file) > 0) sources.push_back(name);
  }
  if (sources.size() >= 2) return sources;
  // When that node fails to give the file, the new replica looks in the folders of nodes that have gone.
  if (on_shared_storage_.empty() || file.empty()) return {};
  return {*on_shared_storage_.begin()};
}

std::vector<std::string> Membership::absent_from(uint64_t epoch) const {
  std::vector<std::string> absent;
  if (epoch == epoch_nodes_.epoch)
    std::ranges::copy_if(epoch_nodes_.names, std::back_inserter(absent),
                         [this](const std::string& name) { return !find(name); });
  return absent;
}

std::vector<std::string> Membership::lost_from(uint64_t epoch) const {
  std::vector<std::string> lost =
      epoch == epoch_nodes_.epoch ? epoch_nodes_.names : std::vector<std::string>();
  std::erase_if(lost, [&](const std::string& name) {
    const Member* member = find(name);
    return member && (member->latest.epoch() == epoch || member->latest.last_part().epoch() == epoch);
  });
  return lost;
}

void Membership::judge_disks() {
  const Duration now = services_.loop.now();
  std::vector<double> of_files, of_windows;
  for (const auto& [name, member] : members_) {
    of_files.push_back(member.metadata_files.write_seconds());
    if (member.latest.disk_window_seconds() > 0) of_windows.push_back(member.latest.disk_window_seconds());
  }
  const double slow_file = slow_among(std::move(of_files)), slow_window = slow_among(std::move(of_windows));
  for (auto& [name, member] : members_) {
    member.has_slow_disk =
        member.metadata_files.write_seconds() > slow_file ||
        (member.latest.disk_is_lately_timed() && member.latest.disk_window_seconds() > slow_window);
    const bool is_unsound = member.has_slow_disk || member.latest.disk_refuses();
    if (!is_unsound && !member.has_suspect_disk) continue;
    const Suspect disk{Suspect::disk, name};
    is_unsound ? void(suspects_.sentence(disk, now)) : suspects_.note_use(disk, now);
    const bool is_suspect = suspects_.is_sentenced(disk);
    if (std::exchange(member.has_suspect_disk, is_suspect) == is_suspect) continue;
    services_.log("the disk of node {} {}", name,
                  !is_suspect            ? "is tried again"
                  : member.has_slow_disk ? "is slow, so copies go elsewhere"
                                         : "is avoided");
    describe_site(member);
  }
}

void Membership::broken(const Address& peer) {
  const Member* known = at(peer);
  if (!known) return;
  if (known->link_broken) return drop(known->name(), "it takes no connection");
  members_.at(known->name()).link_broken = true;
  call(*known);
}

void Membership::tick() {
  judge_disks();
  const Duration now = clock_.now();
  std::erase_if(silent_, [&](const auto& entry) { return now - entry.second.heard > most_lateness; });
  const Duration limit = now - patience();
  std::vector<std::string> silent, choked;
  for (const auto& [name, member] : members_) {
    // A padded heartbeat reply may be queued behind a large message on a slow link, so it gets twice as long.
    if (member.heard >= limit && member.owes_padding_since.value_or(now) < limit - patience())
      choked.push_back(name);
    if (member.heard >= limit) continue;
    silent.push_back(name);
    silent_[name] = {member.latest.incarnation(), member.heard};
  }
  for (const std::string& name : silent) drop(name, "it is silent");
  for (const std::string& name : choked)
    drop(name, "large messages do not reach it; check that the whole path allows the same MTU");
}

void Membership::forgive(const wire::Heartbeat& heartbeat) {
  const auto entry = silent_.extract(heartbeat.status().name());
  if (!entry || entry.mapped().incarnation != heartbeat.incarnation()) return;
  const Duration now = clock_.now();
  if (now - lateness_noted_ > time_to_forget_lateness) longest_lateness_ = {};
  longest_lateness_ = std::clamp(now - entry.mapped().heard, longest_lateness_, most_lateness);
  lateness_noted_ = now;
}

Duration Membership::patience() const {
  const bool remembered = clock_.now() - lateness_noted_ <= time_to_forget_lateness;
  return std::max(longest_silence(members_.size()), remembered ? longest_lateness_ * 5 / 4 : 0s);
}

void Membership::drop(const std::string& name, std::string_view why) {
  services_.log("node {} is dropped: {}", name, why);
  last_drop_ = clock_.now();
  const auto found = members_.find(name);
  if (found->second.latest.roll_call() != roll_call_) --unanswered_;
  if (!found->second.leaving || found->second.has_notice()) note_absentee(found->second.address());
  if (!found->second.leaving) note_vacancy(found->second);
  names_.erase(found->second.address());
  by_name_.erase(name);
  with_unreadable_.erase(name);
  on_shared_storage_.erase(name);
  sites_[found->second.site].reset();
  ++sites_version_;
  members_.erase(found);
  ++version_;
  hooks_.changed();
}

std::vector<Address> Membership::absentees() const {
  const auto count = static_cast<ptrdiff_t>(std::min(absentees_.size(), most_absentees_called));
  return {absentees_.begin(), absentees_.begin() + count};
}

void Membership::note_absentee(const Address& node) {
  absentees_.push_front(node);
  if (absentees_.size() > most_absentees_remembered) absentees_.pop_back();
}

void Membership::note_earlier_node(const Address& node) {
  if (!at(node) && absentees_.size() < most_absentees_remembered && std::ranges::count(absentees_, node) == 0)
    absentees_.push_back(node);
}

void Membership::invite_absentees() {
  if (invited_at_ && clock_.now() - *invited_at_ < invitation_period) return;
  invited_at_ = clock_.now();
  for (const Address& node : absentees()) wire::send(services_.network, node, heartbeat_reply_for(nullptr));
}

double Membership::own_round_trip_seconds() const {
  std::vector<double> trips;
  for (const Address& address : services_.known.voters) {
    const Member* voter = at(address);
    if (voter && voter->name() != services_.name)
      trips.push_back(voter->latest.coordinators_round_trip_seconds());
  }
  std::ranges::sort(trips);
  return trips.empty() ? 0 : trips[(trips.size() - 1) / 2];
}

bool Membership::others_can_lead() const {
  return std::ranges::any_of(
      members_, [this](const auto& entry) { return entry.first != services_.name && !entry.second.leaving; });
}

bool Membership::settled() const {
  if (!open_ || members_.empty()) return false;
  if (expected_nodes_ != 0 && members_.size() >= expected_nodes_) return true;
  if (awaits_expected_ && since_opening() < longest_gathering) return false;
  const Duration now = clock_.now();
  return now - last_arrival_ > time_to_settle(members_.size()) || now - arriving_since_ > longest_gathering;
}

/// The median, since a node that was paused may have made a step long after the others stalled.
std::optional<Duration> Membership::last_step_time(uint64_t run) const {
  std::vector<Duration> times;
  for (const auto& [name, member] : members_) {
    if (member.latest.stepped_run() == run) times.push_back(member.stepped_at);
  }
  std::ranges::sort(times);
  return times.empty() ? std::nullopt : std::optional(times[(times.size() - 1) / 2]);
}

void Membership::call_roll() {
  ++roll_call_;
  unanswered_ = members_.size();
  for (const auto& [name, member] : members_) call(member);
}

void Membership::dismiss() const {
  wire::HeartbeatReply heartbeat_reply;
  *heartbeat_reply.mutable_term() = term_;
  heartbeat_reply.set_farewell(true);
  for (const auto& [name, member] : members_)
    wire::send(services_.network, member.address(), heartbeat_reply);
}

void Membership::end_epoch(uint64_t epoch) {
  ended_epoch_ = epoch;
  call_roll();
}

void Membership::ask_to_leave(const std::string& name, NodeTable::State state) {
  Member& member = members_.at(name);
  member.is_draining = state == NodeTable::DRAINING;
  const bool was_leaving = std::exchange(member.leaving, true);
  describe_site(member);
  if (was_leaving) return;
  ++version_;
  call(member);
  hooks_.changed();
}

void Membership::set_deadline(const std::string& name, double seconds_left) {
  const Duration half =
      duration_cast<Duration>((seconds_left > 0 ? std::min(seconds_left / 2, 1e6) : 0) * 1s);
  Member& member = members_.at(name);
  member.last_call = std::min(member.last_call.value_or(Duration::max()), services_.loop.now() + half);
  member.deadline = std::min(member.deadline.value_or(Duration::max()), services_.loop.now() + 2 * half);
}

void Membership::let_end(const std::string& name) {
  if (!std::exchange(members_.at(name).may_end, true)) call(members_.at(name));
}

void Membership::issue_folder_id(const std::string& name, uint64_t id) {
  Member& member = members_.at(name);
  if (member.leaving || member.awaits_folder_id()) return;
  services_.log("node {} gets a new folder id, since it has none of its own", name);
  member.issued_folder_id = id;
  call(member);
}

void Membership::ask_to_test_links(const std::string& name) {
  Member& member = members_.at(name);
  member.link_test = services_.loop.now().count();
  call(member);
}

void Membership::ask_to_test_speed(const std::string& name) {
  Member& member = members_.at(name);
  member.speed_test = services_.loop.now().count();
  call(member);
}

void Membership::nominate(const std::string& name) {
  const Member& member = members_.at(name);
  wire::HeartbeatReply heartbeat_reply = heartbeat_reply_for(&member);
  heartbeat_reply.set_take_over(true);
  wire::send(services_.network, member.address(), std::move(heartbeat_reply));
}

void Membership::publish(wire::Housekeeping housekeeping) {
  housekeeping.set_version(housekeeping_.version() + 1);
  housekeeping_ = std::move(housekeeping);
}

wire::HeartbeatReply Membership::heartbeat_reply_for(const Member* member) const {
  wire::HeartbeatReply heartbeat_reply;
  *heartbeat_reply.mutable_term() = term_;
  heartbeat_reply.set_roll_call(roll_call_);
  heartbeat_reply.set_ended_epoch(ended_epoch_);
  heartbeat_reply.set_drops_steppers(drops_steppers_);
  heartbeat_reply.set_nodes(static_cast<uint32_t>(members_.size()));
  if (!member) return heartbeat_reply;
  heartbeat_reply.set_inventory(member->inventory.version());
  heartbeat_reply.set_metadata_files(member->metadata_files.version());
  if (member->latest.held().has_agenda()) heartbeat_reply.set_agenda(member->latest.held().epoch());
  heartbeat_reply.set_leave(member->leaving);
  if (member->awaits_folder_id()) heartbeat_reply.set_folder_id(member->issued_folder_id);
  heartbeat_reply.set_may_end(member->may_end);
  if (member->leaving || member->may_end || member->awaits_folder_id())
    heartbeat_reply.set_incarnation(member->latest.incarnation());
  if (member->owes_speed_test()) heartbeat_reply.set_speed_test(member->speed_test);
  if (member->load_test.id() != 0) *heartbeat_reply.mutable_load_test() = member->load_test;
  heartbeat_reply.set_has_slow_link(suspects_.is_sentenced({Suspect::slow_link, member->name()}));
  if (member->owes_link_test()) {
    heartbeat_reply.mutable_link_test()->set_id(member->link_test);
    for (const auto& [address, name] : names_) heartbeat_reply.mutable_link_test()->add_peers(address);
    for (const Address& address : outsiders_) {
      if (!at(address)) heartbeat_reply.mutable_link_test()->add_peers(address);
    }
  }
  if (member->latest.housekeeping() != housekeeping_.version())
    *heartbeat_reply.mutable_housekeeping() = housekeeping_;
  return heartbeat_reply;
}

void Membership::call(const Member& member) {
  wire::HeartbeatReply heartbeat_reply = heartbeat_reply_for(&member);
  heartbeat_reply.set_answer_now(true);
  wire::send(services_.network, member.address(), std::move(heartbeat_reply));
}

}  // namespace halo

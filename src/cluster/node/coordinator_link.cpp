#include "cluster/node/coordinator_link.hpp"

#include "cluster/id_set.hpp"
#include "cluster/timeline.hpp"

namespace halo {
namespace {

/// How much later than its interval a heartbeat reply may come before the store is asked who leads.
constexpr Duration heartbeat_reply_allowance = 1500ms;
constexpr Duration scan_period = 10s;

KeepOrder decode(const wire::Housekeeping::Keep& keep) {
  KeepOrder order{.moment = wire::decode(keep.moment()), .blobs = {keep.blobs().begin(), keep.blobs().end()}};
  for (const SaveId& save : saves_in(keep.saves(), order.moment.run)) order.saves.insert(save);
  for (const SaveId& segment : segment_ids_in(keep.recording(), order.moment.run))
    order.saves.insert(segment);
  for (const wire::SaveId& segment : keep.segments_being_read()) order.saves.insert(wire::decode(segment));
  order.replaced = {keep.replaced().begin(), keep.replaced().end()};
  std::set<SaveId> passed;
  for (const wire::SaveId& unannounced_checkpoint : keep.passed_unannounced_checkpoints())
    passed.insert(wire::decode(unannounced_checkpoint));
  order.is_obsolete = [progress = keep.progress(), closed = keep.closed_epochs(), passed](const SaveId& id) {
    return id.step < progress || contains(closed, id.epoch) || passed.contains(id);
  };
  return order;
}

}  // namespace

CoordinatorLink::CoordinatorLink(const Services& services, const MetadataFileStore& metadata_files,
                                 Hooks hooks)
    : services_(services),
      metadata_files_(metadata_files),
      hooks_(std::move(hooks)),
      ticker_(services.loop, tick_period, [this] { tick(); }) {
  scan_disk();
}

void CoordinatorLink::follow(const wire::Term& term, const Address& coordinator) {
  if (tie_ && tie_->term == term && tie_->coordinator == coordinator) return;
  tie_ = Tie{.term = term, .coordinator = coordinator};
  last_term_ = term;
  beat();
}

void CoordinatorLink::consider_invitation(const wire::Term& term, const Address& coordinator) {
  if (in_touch() || !last_term_ || term.cluster_id() != last_term_->cluster_id()) return;
  const auto rank = [](const wire::Term& one) { return std::pair(one.generation(), one.revision()); };
  if (rank(term) > rank(*last_term_)) follow(term, coordinator);
}

void CoordinatorLink::leave() { tie_.reset(); }

Address CoordinatorLink::coordinator() const { return in_touch() ? tie_->coordinator : Address(); }

bool CoordinatorLink::in_touch() const {
  return tie_ && tie_->heard &&
         services_.loop.now() - *tie_->heard < heartbeat_interval(tie_->nodes) + heartbeat_reply_allowance;
}

void CoordinatorLink::receive(const wire::HeartbeatReply& heartbeat_reply) {
  if (!tie_ || !(heartbeat_reply.term() == tie_->term)) return;
  if (heartbeat_reply.farewell()) {
    tie_->heard.reset();
    return hooks_.unheard();
  }
  tie_->heard = services_.loop.now();
  tie_->roll_call = heartbeat_reply.roll_call();
  tie_->inventory = heartbeat_reply.inventory();
  tie_->metadata_files = heartbeat_reply.metadata_files();
  tie_->agenda = heartbeat_reply.agenda();
  tie_->nodes = heartbeat_reply.nodes();
  tie_->padded = !heartbeat_reply.padding().empty();
  if (std::exchange(tie_->refusal, heartbeat_reply.refusal()) != heartbeat_reply.refusal() &&
      !heartbeat_reply.refusal().empty()) {
    spdlog::warn("{}: {}", services_.name, heartbeat_reply.refusal());
  }
  if (heartbeat_reply.has_housekeeping() && metadata_files_.loaded()) tidy(heartbeat_reply.housekeeping());
  hooks_.heard(heartbeat_reply);
  if (heartbeat_reply.answer_now()) beat();
}

void CoordinatorLink::broken(const Address& peer) {
  if (tie_ && peer == tie_->coordinator) tie_->heard.reset();
}

void CoordinatorLink::tick() {
  const bool hangs = services_.checkpoint_store.disk_hangs();
  if (std::exchange(disk_hung_, hangs) != hangs)
    services_.log("{}", hangs ? "its disk hangs, so its copies are made elsewhere" : "its disk works again");
  model_copy_.tick();
  note_broken_holds();
  if (!in_touch()) hooks_.unheard();
  if (!tie_) return;
  const Duration interval = tie_->heard ? heartbeat_interval(tie_->nodes) : 2 * tick_period;
  if (services_.loop.now() - sent_ >= interval - tick_period / 2) beat();
}

/// A hold may lapse here before any coordinator has heard of its end, and would then count as unseen for
/// good.
void CoordinatorLink::note_broken_holds() {
  if (told_holds_.empty()) return;
  for (const PlacedHold& placed : services_.checkpoint_store.placed_holds()) {
    for (wire::Hold& told : told_holds_) {
      if (told.reader() == placed.reader && wire::decode(told.save()) == placed.save)
        told.set_is_broken(placed.is_broken);
    }
  }
}

/// Finds files that have vanished. Only the first heartbeat waits for this: a slow disk is no death.
void CoordinatorLink::scan_disk() {
  services_.checkpoint_store.inventory(lifetime_.guard([this](const std::vector<Shard>&) {
    services_.loop.after(scan_period, lifetime_.guard([this] { scan_disk(); }));
    if (!std::exchange(scanned_, true)) beat();
  }));
}

void CoordinatorLink::take_inventory() {
  const uint64_t next = inventory_.version() + 1;
  // Both lists are in the order of their names.
  auto known = changes_.begin();
  const auto note_removed = [&](Change& change) {
    if (!change.held) return;
    change = {next};
    inventory_.set_version(next);
  };
  for (Shard& shard : services_.checkpoint_store.held()) {
    for (; known != changes_.end() && known->first < shard.name; ++known) note_removed(known->second);
    if (known == changes_.end() || known->second.held != shard) {
      latest_epoch_held_ = std::max(latest_epoch_held_, id_in_name(shard.name).value_or(SaveId{}).epoch);
      known = changes_.try_emplace(known, shard.name);
      known->second = {next, std::move(shard)};
      inventory_.set_version(next);
    }
    ++known;
  }
  for (; known != changes_.end(); ++known) note_removed(known->second);
  const std::vector<std::string> unreadable = services_.checkpoint_store.unreadable();
  const std::string doubt = services_.checkpoint_store.doubt();
  if (next != 1 && std::ranges::equal(unreadable, inventory_.unreadable()) && doubt == inventory_.doubt())
    return;
  inventory_.set_doubt(doubt);
  inventory_.mutable_unreadable()->Assign(unreadable.begin(), unreadable.end());
  inventory_.set_version(next);
}

/// Each heartbeat has all changes that the coordinator has not confirmed, so losing one loses nothing.
void CoordinatorLink::add_inventory(wire::Heartbeat& heartbeat) {
  // A reply to this node's last process may have named any version.
  const bool is_known = tie_->inventory >= unlisted_through_ && tie_->inventory <= inventory_.version();
  const uint64_t since = is_known ? tie_->inventory : 0;
  unlisted_through_ = std::max(unlisted_through_, since);
  std::erase_if(changes_,
                [&](const auto& file) { return !file.second.held && file.second.version <= since; });
  if (since == inventory_.version()) return;
  wire::Heartbeat::Inventory& inventory = *heartbeat.mutable_inventory() = inventory_;
  inventory.set_since(since);
  for (const auto& [name, change] : changes_) {
    if (change.version <= since) continue;
    if (!change.held) {
      if (since != 0) inventory.add_removed(name);
      continue;
    }
    wire::Heartbeat::Copy& copy = *inventory.add_copies();
    copy.set_name(name);
    copy.set_bytes(change.held->bytes);
    copy.set_index_checksum(change.held->index_checksum);
  }
}

void CoordinatorLink::beat() {
  if (!tie_ || !scanned_ || !metadata_files_.loaded()) return;
  take_inventory();
  sent_ = services_.loop.now();
  wire::Heartbeat heartbeat;
  *heartbeat.mutable_term() = tie_->term;
  heartbeat.set_roll_call(tie_->roll_call);
  heartbeat.set_housekeeping(tie_->housekeeping);
  add_inventory(heartbeat);
  if (tie_->metadata_files != metadata_files_.version())
    *heartbeat.mutable_metadata_files() = metadata_files_.list(tie_->term.cluster_id());
  // Padding confirms that large heartbeat replies arrive, so one from long ago must not be confirmed again.
  if (tie_->padded && in_touch()) wire::pad(heartbeat);
  for (const PlacedHold& placed : services_.checkpoint_store.placed_holds()) {
    wire::Hold& hold = *heartbeat.add_holds();
    *hold.mutable_save() = wire::encode(placed.save);
    hold.set_reader(placed.reader);
    hold.set_is_broken(placed.is_broken);
  }
  *heartbeat.mutable_told_holds() = told_holds_;
  for (const auto& [run, reader] : services_.checkpoint_store.runs_being_read()) {
    wire::Heartbeat::Reading& reading = *heartbeat.add_readings();
    reading.set_run(run);
    reading.set_reader(reader);
  }
  const DamagedMessages& damaged = services_.checkpoint_store.damaged_messages();
  heartbeat.set_damaged_messages(damaged.count);
  heartbeat.mutable_damage_from()->Assign(damaged.latest_senders.begin(), damaged.latest_senders.end());
  hooks_.describe(heartbeat);
  if (heartbeat.has_held() && heartbeat.held().epoch() == tie_->agenda)
    heartbeat.mutable_held()->clear_agenda();
  if (heartbeat.leaving()) model_copy_.leave();
  heartbeat.set_latest_epoch(std::max(heartbeat.latest_epoch(), latest_epoch_held_));
  wire::send(services_.network, tie_->coordinator, std::move(heartbeat));
}

void CoordinatorLink::tidy(const wire::Housekeeping& housekeeping) {
  tie_->housekeeping = housekeeping.version();
  told_holds_ = housekeeping.open_holds();
  // A metadata file shows that the upload became a run after all, on a timeline that the coordinator does not
  // know.
  const auto is_unwanted = [&](uint64_t run) {
    return contains(housekeeping.forgotten(), run) ||
           (contains(housekeeping.abandoned_uploads(), run) && !metadata_files_.may_have(run));
  };
  model_copy_.note(housekeeping);
  if (services_.checkpoint_store.disk_hangs()) return;  // Orders would pile up, and they are repeated anyway.
  for (const auto& keep : housekeeping.keep()) {
    if (!knows_better(keep, housekeeping.timeline()))
      services_.checkpoint_store.keep_only(decode(keep), [] {});
  }
  services_.checkpoint_store.forget(is_unwanted, [] {});
}

/// Whether this node's metadata file has changes that the order lacks. Later ones on its own timeline do not
/// count: an order is safe for all that follows it there, unless the run has taken another import since.
bool CoordinatorLink::knows_better(const wire::Housekeeping::Keep& keep, uint64_t timeline) const {
  const MetadataFile* own = metadata_files_.find(keep.moment().run());
  if (own == nullptr) return false;
  try {
    if (!keep.import().empty() && run_in(*own).imported().manifest() != keep.import() &&
        !covers(keep.versions(), own->head().versions()))
      return true;
  } catch (const Corrupt&) {
    return true;
  }
  VersionVector elsewhere = own->head().versions();
  elsewhere.mutable_changes()->erase(timeline);
  return !covers(keep.versions(), elsewhere);
}

}  // namespace halo

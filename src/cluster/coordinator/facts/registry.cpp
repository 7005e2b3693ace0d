#include "cluster/coordinator/facts/registry.hpp"

#include "cluster/node_table.hpp"
#include "cluster/timeline.hpp"
#include "cluster/timing.hpp"

namespace halo {
namespace {

/// From the first failure. An attempt to persist takes 10 s, so this allows three.
constexpr Duration longest_unpersisted = 15s;
constexpr Duration resend_commit_period = 1s;

/// Why the next coordinator would not get the metadata from this value. Empty if it would.
std::string why_unreadable(const std::string& value) {
  if (value.size() > max_stored_metadata_bytes) return "it is too large for the store";
  try {
    decode_metadata(value);
    return "";
  } catch (const Corrupt& error) {
    return error.what();
  }
}

}  // namespace

Registry::Registry(const Services& services, Leadership leadership, std::function<void()> changed,
                   Replicate replicate)
    : services_(services),
      leadership_(std::move(leadership)),
      changed_(std::move(changed)),
      replicate_(std::move(replicate)) {
  read();
}

const RunMetadata* Registry::active_run() const {
  const RunMetadata* run = find_run(metadata_);
  return run && run->phase() == RUN_ACTIVE ? run : nullptr;
}

void Registry::leave_store() {
  lifetime_.cancel();
  has_read_ = false;
  unpersisted_since_.reset();
}

void Registry::note_refusal() {
  leave_store();
  deposed_ = true;
}

void Registry::move_to(Leadership leadership) {
  leave_store();
  deposed_ = false;
  leadership_.emplace(std::move(leadership));
  read();
}

void Registry::read() {
  leadership_->store.list(metadata_key, lifetime_.guard([this](std::optional<Store::Listing> listing) {
    if (!listing) return retry(&Registry::read);
    if (!take_log(*listing)) return;
    try {
      go_on_from(parse_metadata(log_.empty() ? expand_metadata(leadership_->carried) : log_.plain()));
    } catch (const Corrupt& error) {
      give_up(error);
    }
  }));
}

void Registry::go_on_from(Metadata found) {
  const uint64_t version = found.version();
  std::function<void()> done;
  bool has_unpersisted_edit = false;
  if (ready_) {
    const std::string bytes = canonical_bytes(found);
    superseded_ =
        bytes != canonical_bytes(metadata_) && (!change_ || bytes != canonical_bytes(change_->metadata));
    if (superseded_) return;
    has_unpersisted_edit = change_ && bytes == canonical_bytes(metadata_) &&
                           change_->metadata.timeline() == metadata_.timeline();
    // Only the timeline that gave an id out decides what becomes of it, and that one may be going on
    // elsewhere.
    superseded_ =
        log_.empty() && has_unpersisted_edit && !std::ranges::all_of(metadata_.uploads(), [&](uint64_t id) {
          return std::ranges::count(change_->metadata.uploads(), id) > 0;
        });
    if (superseded_) return;
    if (change_) found = change_->metadata, done = change_->done;
  }
  has_read_ = true;
  const bool is_same_store =
      std::exchange(generation_, leadership_->term.generation()) == leadership_->term.generation();
  if (looks_wanted_ > looks_ended_) look_at_leadership();
  found.set_version(version);
  if (!ready_) {
    const bool is_new_cluster = version == 0 && services_.known.bootstrapped == 0;
    may_be_stale_ = log_.empty() ? !is_new_cluster : found.first_epoch() > found.epoch();
  }
  if (found.ByteSizeLong() == 0) {
    ready_ = true;
    return changed_();
  }
  // A cluster's first change, if its own store has refused it, has been on no other timeline.
  const bool is_first_again = is_same_store && change_ && metadata_.timeline() == 0 && ready_;
  if (log_.empty() && !is_first_again) begin_timeline(found, services_.random);
  if (log_.empty() && has_unpersisted_edit) count_on_new_timeline(metadata_, found);
  begin(prepare([&](Metadata& metadata) { metadata = std::move(found); }, std::move(done)));
}

Registry::Change Registry::prepare(const Edit& edit, std::function<void()> done) const {
  Change change{metadata_, std::move(done)};
  if (change.metadata.timeline() == 0) begin_timeline(change.metadata, services_.random);
  edit(change.metadata);
  count_changes(metadata_, change.metadata);
  change.metadata.set_version(change.metadata.version() + 1);
  change.metadata.set_author(leadership_->term.revision());
  change.plain = canonical_bytes(change.metadata);
  change.value = compress_metadata(change.plain);
  change.transaction = log_.change_to(change.plain, change.value);
  change.transaction.conditions.push_back({coordinator_key, leadership_->term.revision()});
  return change;
}

void Registry::change(const Edit& edit, std::function<void()> done) {
  HALO_CHECK(idle());
  begin(prepare(edit, std::move(done)));
}

void Registry::begin(Change change) {
  change_ = std::move(change);
  const std::string why = why_unreadable(change_->value);
  if (why.empty()) return commit();
  leave_store();
  give_up(Corrupt("a change is not committed, since it could not be read back: " + why));
}

bool Registry::grow(const Edit& edit, std::function<void()> done, size_t spare_bytes) {
  HALO_CHECK(idle());
  Change change = prepare(edit, std::move(done));
  if (change.value.size() > max_metadata_bytes + spare_bytes ||
      change.plain.size() > max_grown_plain_metadata_bytes + spare_bytes ||
      !why_unreadable(change.value).empty())
    return false;
  change_ = std::move(change);
  commit();
  return true;
}

/// etcd never answers a proposal that it passed to a dead leader. So a commit is sent again until some
/// attempt ends. Its conditions let only one be applied.
void Registry::commit() {
  if (!has_read_) return;
  const auto ended = [this](std::optional<Store::Outcome> outcome) {
    attempts_.cancel();
    if (!outcome) {
      note_unpersisted();
      return retry(&Registry::commit);
    }
    unpersisted_since_.reset();
    if (!outcome->applied) return find_out();
    log_.applied(change_->transaction, change_->plain, outcome->revision);
    persist();
  };
  services_.loop.after(resend_commit_period, lifetime_.guard(attempts_.guard([this] { commit(); })));
  leadership_->store.commit(change_->transaction, lifetime_.guard(attempts_.guard(ended)));
}

/// A refusal may only mean that an earlier attempt, whose answer was lost, has been applied.
void Registry::find_out() {
  leadership_->store.list(metadata_key, lifetime_.guard([this](std::optional<Store::Listing> listing) {
    if (!listing) return retry(&Registry::find_out);
    if (!take_log(*listing)) return;
    log_.plain() == change_->plain ? persist() : note_refusal();
  }));
}

/// The keepers' copy has all that was ever told to anyone, and a new store begins from that.
bool Registry::take_log(const Store::Listing& listing) {
  try {
    log_ = MetadataLog(listing);
    return true;
  } catch (const Corrupt& error) {
    leadership_->keeper.discard_store(generation());
    give_up(error);
    return false;
  }
}

void Registry::give_up(const Corrupt& error) {
  spdlog::error("{}: cannot coordinate: {}", services_.name, error.what());
  superseded_ = true;
}

CommittedValue Registry::committed_value() const {
  return {leadership_->term.generation(), log_.revision(), change_->value,
          leaving_keys(change_->metadata.nodes())};
}

void Registry::persist() {
  leadership_->keeper.persist(committed_value(), lifetime_.guard([this](bool persisted) {
    if (!persisted) {
      note_unpersisted();
      return retry(&Registry::persist);
    }
    unpersisted_since_.reset();
    replicate_(change_->metadata, lifetime_.guard([this] { show_change(); }));
  }));
}

/// The election ends the leadership sooner if the store or the keepers are out of reach. So a change that
/// keeps failing is down to this node or its links.
void Registry::note_unpersisted() {
  const Duration now = services_.loop.now();
  if (!unpersisted_since_) unpersisted_since_ = now;
  if (now - *unpersisted_since_ < longest_unpersisted) return;
  give_up(
      Corrupt("etcd and the keepers answer, but do not take the metadata; check this machine and its links"));
}

void Registry::show_change() {
  Change change = *std::exchange(change_, std::nullopt);
  metadata_ = std::move(change.metadata);
  ready_ = true;
  if (change.done) change.done();
  changed_();
}

uint64_t Registry::confirm_leadership() {
  HALO_CHECK(ready_);
  // A look that is under way began too early to count.
  const bool looking = looks_wanted_ > looks_ended_;
  looks_wanted_ = looks_ended_ + (looking ? 2 : 1);
  if (!looking) look_at_leadership();
  return looks_wanted_;
}

/// The proof is the keepers': a successor tells nobody anything before it has persisted a change. The store's
/// answer may be stale, and only ends the leadership sooner.
void Registry::look_at_leadership() {
  if (!has_read_) return;
  leadership_->store.list(coordinator_key, lifetime_.guard([this](std::optional<Store::Listing> listing) {
    if (!listing) return retry(&Registry::look_at_leadership);
    if (listing->entries.empty() || listing->entries.front().revision != leadership_->term.revision())
      return note_refusal();
    leadership_->keeper.read_revision(generation(),
                                      lifetime_.guard([this](std::optional<Store::Revision> persisted) {
                                        if (!persisted) return retry(&Registry::look_at_leadership);
                                        if (*persisted > log_.revision()) return note_refusal();
                                        if (++looks_ended_ < looks_wanted_) look_at_leadership();
                                        changed_();
                                      }));
  }));
}

void Registry::retry(void (Registry::*attempt)()) {
  services_.loop.after(tick_period, lifetime_.guard([this, attempt] { (this->*attempt)(); }));
}

}  // namespace halo

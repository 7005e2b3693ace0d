#include "cluster/coordinator/facts/registry.hpp"

#include "cluster/branch.hpp"
#include "cluster/node_table.hpp"
#include "cluster/timing.hpp"

namespace halo {
namespace {

/// From the first failure. An attempt to secure takes 10 s, so this allows three.
constexpr Duration longest_unsecured = 15s;

/// Why the next coordinator would not get the record from this value. Empty if it would.
std::string why_unreadable(const std::string& value) {
  if (value.size() > max_stored_record_bytes) return "it is too large for the store";
  try {
    decode_record(value);
    return "";
  } catch (const Corrupt& error) {
    return error.what();
  }
}

}  // namespace

Registry::Registry(const Services& services, Office office, std::function<void()> changed,
                   Replicate replicate)
    : services_(services),
      office_(std::move(office)),
      changed_(std::move(changed)),
      replicate_(std::move(replicate)) {
  read();
}

const RunRecord* Registry::active_run() const {
  const RunRecord* run = find_run(record_);
  return run && run->phase() == RUN_ACTIVE ? run : nullptr;
}

void Registry::leave_store() {
  lifetime_.cancel();
  has_read_ = false;
  unsecured_since_.reset();
}

void Registry::note_refusal() {
  leave_store();
  deposed_ = true;
}

void Registry::move_to(Office office) {
  leave_store();
  deposed_ = false;
  office_.emplace(std::move(office));
  read();
}

void Registry::read() {
  office_->store.list(record_key, lifetime_.guard([this](std::optional<Store::Listing> listing) {
    if (!listing) return retry(&Registry::read);
    if (!take_log(*listing)) return;
    try {
      go_on_from(parse_record(log_.empty() ? expand_record(office_->carried) : log_.plain()));
    } catch (const Corrupt& error) {
      give_up(error);
    }
  }));
}

void Registry::go_on_from(Record found) {
  const uint64_t version = found.version();
  std::function<void()> done;
  bool has_unsecured_edit = false;
  if (ready_) {
    const std::string bytes = canonical_bytes(found);
    superseded_ =
        bytes != canonical_bytes(record_) && (!change_ || bytes != canonical_bytes(change_->record));
    if (superseded_) return;
    has_unsecured_edit =
        change_ && bytes == canonical_bytes(record_) && change_->record.branch() == record_.branch();
    // Only the branch that gave an id out decides what becomes of it, and that one may be going on elsewhere.
    superseded_ =
        log_.empty() && has_unsecured_edit && !std::ranges::all_of(record_.uploads(), [&](uint64_t id) {
          return std::ranges::count(change_->record.uploads(), id) > 0;
        });
    if (superseded_) return;
    if (change_) found = change_->record, done = change_->done;
  }
  has_read_ = true;
  const bool is_same_store =
      std::exchange(generation_, office_->term.generation()) == office_->term.generation();
  if (looks_wanted_ > looks_ended_) look_at_office();
  found.set_version(version);
  if (!ready_) {
    const bool is_new_cluster = version == 0 && services_.known.founded == 0;
    may_be_stale_ = log_.empty() ? !is_new_cluster : found.first_epoch() > found.epoch();
  }
  if (found.ByteSizeLong() == 0) {
    ready_ = true;
    return changed_();
  }
  // A cluster's first change, if its own store has refused it, has been on no other branch.
  const bool is_first_again = is_same_store && change_ && record_.branch() == 0 && ready_;
  if (log_.empty() && !is_first_again) begin_branch(found, services_.random);
  if (log_.empty() && has_unsecured_edit) count_on_new_branch(record_, found);
  begin(prepare([&](Record& record) { record = std::move(found); }, std::move(done)));
}

Registry::Change Registry::prepare(const Edit& edit, std::function<void()> done) const {
  Change change{record_, std::move(done)};
  if (change.record.branch() == 0) begin_branch(change.record, services_.random);
  edit(change.record);
  count_changes(record_, change.record);
  change.record.set_version(change.record.version() + 1);
  change.record.set_author(office_->term.revision());
  change.plain = canonical_bytes(change.record);
  change.value = compress_record(change.plain);
  change.transaction = log_.change_to(change.plain, change.value);
  change.transaction.conditions.push_back({coordinator_key, office_->term.revision()});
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

bool Registry::grow(const Edit& edit, std::function<void()> done) {
  HALO_CHECK(idle());
  Change change = prepare(edit, std::move(done));
  if (change.value.size() > max_record_bytes || change.plain.size() > max_grown_plain_record_bytes ||
      !why_unreadable(change.value).empty())
    return false;
  change_ = std::move(change);
  commit();
  return true;
}

void Registry::commit() {
  if (!has_read_) return;
  office_->store.commit(change_->transaction, lifetime_.guard([this](std::optional<Store::Outcome> outcome) {
    if (!outcome) {
      note_unsecured();
      return retry(&Registry::commit);
    }
    unsecured_since_.reset();
    if (!outcome->applied) return find_out();
    log_.applied(change_->transaction, change_->plain, outcome->revision);
    secure();
  }));
}

/// A refusal may only mean that an earlier attempt, whose answer was lost, has been applied.
void Registry::find_out() {
  office_->store.list(record_key, lifetime_.guard([this](std::optional<Store::Listing> listing) {
    if (!listing) return retry(&Registry::find_out);
    if (!take_log(*listing)) return;
    log_.plain() == change_->plain ? secure() : note_refusal();
  }));
}

/// The keepers' copy has all that was ever told to anyone, and a new store begins from that.
bool Registry::take_log(const Store::Listing& listing) {
  try {
    log_ = RecordLog(listing);
    return true;
  } catch (const Corrupt& error) {
    office_->keeper.discard_store(generation());
    give_up(error);
    return false;
  }
}

void Registry::give_up(const Corrupt& error) {
  spdlog::error("{}: cannot coordinate: {}", services_.name, error.what());
  superseded_ = true;
}

Anchor Registry::anchor() const {
  return {office_->term.generation(), log_.revision(), change_->value, leaving_keys(change_->record.nodes())};
}

void Registry::secure() {
  office_->keeper.secure(anchor(), lifetime_.guard([this](bool secured) {
    if (!secured) {
      note_unsecured();
      return retry(&Registry::secure);
    }
    unsecured_since_.reset();
    replicate_(change_->record, lifetime_.guard([this] { show_change(); }));
  }));
}

/// If the store and the keepers grant small requests but never this change, the fault is with this node or
/// its links.
void Registry::note_unsecured() {
  const auto judge = [this, version = change_->record.version()](bool is_granted) {
    if (!is_granted || !change_ || change_->record.version() != version) return unsecured_since_.reset();
    const Duration now = services_.loop.now();
    if (!unsecured_since_) unsecured_since_ = now;
    if (now - *unsecured_since_ < longest_unsecured) return;
    give_up(
        Corrupt("etcd and the keepers answer, but do not take the record; check this machine and its links"));
  };
  office_->store.list(
      coordinator_key, lifetime_.guard([this, judge](const std::optional<Store::Listing>& listing) {
        if (!listing) return judge(false);
        office_->keeper.read_revision(
            generation(),
            lifetime_.guard([judge](std::optional<Store::Revision> got) { judge(got.has_value()); }));
      }));
}

void Registry::show_change() {
  Change change = *std::exchange(change_, std::nullopt);
  record_ = std::move(change.record);
  ready_ = true;
  if (change.done) change.done();
  changed_();
}

uint64_t Registry::confirm_office() {
  HALO_CHECK(ready_);
  // A look that is under way began too early to count.
  const bool looking = looks_wanted_ > looks_ended_;
  looks_wanted_ = looks_ended_ + (looking ? 2 : 1);
  if (!looking) look_at_office();
  return looks_wanted_;
}

/// The proof is the keepers': a successor tells nobody anything before it has secured a change. The store's
/// answer may be stale, and only ends the office sooner.
void Registry::look_at_office() {
  if (!has_read_) return;
  office_->store.list(coordinator_key, lifetime_.guard([this](std::optional<Store::Listing> listing) {
    if (!listing) return retry(&Registry::look_at_office);
    if (listing->entries.empty() || listing->entries.front().revision != office_->term.revision())
      return note_refusal();
    office_->keeper.read_revision(generation(),
                                  lifetime_.guard([this](std::optional<Store::Revision> secured) {
                                    if (!secured) return retry(&Registry::look_at_office);
                                    if (*secured > log_.revision()) return note_refusal();
                                    if (++looks_ended_ < looks_wanted_) look_at_office();
                                    changed_();
                                  }));
  }));
}

void Registry::retry(void (Registry::*attempt)()) {
  services_.loop.after(tick_period, lifetime_.guard([this, attempt] { (this->*attempt)(); }));
}

}  // namespace halo

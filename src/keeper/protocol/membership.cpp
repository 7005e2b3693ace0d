#include "keeper/protocol/membership.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace halo::keeping {
namespace {

/// etcd 3.4 applies nothing while it closes its streams to a removed member. So a silent member stays until
/// those streams have failed, which without a stream timeout can take more than half a minute.
/// Both times run from when its node is counted as down.
constexpr Duration silence_with_stream_timeout = stream_timeout + 2s;
constexpr Duration silence_without_stream_timeout = 90s;

/// How long a member may take to report that it commits, once etcd has promoted it.
constexpr Duration news_of_promotion = 3s;

std::string initial_cluster(const auto& members) {
  std::string text;
  for (const Member& member : members) {
    text += fmt::format("{}{:016x}={}", text.empty() ? "" : ",", member.ticket(), member.urls().peer());
  }
  return text;
}

bool wants_peer_url(const Record& record, const std::string& url) {
  return std::ranges::any_of(record.members(),
                             [&](const Member& m) { return m.urls().peer() == url && !m.retiring(); });
}

}  // namespace

Membership::Membership(Context& context, const Peers& peers, Loop::Task changed)
    : context_(context), peers_(peers), changed_(std::move(changed)) {}

bool Membership::plan(Record& record) {
  std::map<uint64_t, Duration> healthy_at;
  for (const Member& member : record.members()) {
    const bool fresh = health_of(member) != nullptr || !healthy_at_.contains(member.ticket());
    healthy_at[member.ticket()] = fresh ? context_.loop.now() : healthy_at_[member.ticket()];
  }
  healthy_at_ = std::move(healthy_at);

  if (stalled(record)) return found(record, /*has_stalled=*/true);
  if (!has_majority(record, Learner::ignored)) {
    // A learner that etcd has just promoted may complete the majority, and the store then still works.
    if (!majority_lost_at_) majority_lost_at_ = context_.loop.now();
    const bool awaits_news =
        has_majority(record, Learner::counted) && context_.since(*majority_lost_at_) <= news_of_promotion;
    return !awaits_news && found(record);
  }
  majority_lost_at_.reset();
  if (tidy(record)) return true;
  return !requesting_ && context_.loop.now() >= next_request_at_ && reconfigure(record);
}

const Health* Membership::health_of(const Member& member) const {
  const MemberStatus& status = peers_.status(member.seat().address()).member();
  const bool healthy = status.ticket() == member.ticket() && status.has_health() && may_run(member);
  return healthy ? &status.health() : nullptr;
}

bool Membership::ended(const Member& member) const {
  const Status& status = peers_.status(member.seat().address());
  const bool restarted = status.incarnation() != 0 && status.incarnation() != member.seat().incarnation();
  return restarted || peers_.crashed(member.seat().address()) ||
         (status.member().ticket() == member.ticket() && status.member().ended());
}

bool Membership::may_run(const Member& member) const {
  return !ended(member) && !peers_.down(member.seat().address());
}

Duration Membership::patience() const { return 10s * std::clamp(failed_foundings_, 1, 4); }

Duration Membership::silence_allowed(const Record& record) const {
  const bool streams_time_out = std::ranges::all_of(record.members(), [&](const Member& member) {
    return !may_run(member) || (health_of(member) != nullptr && health_of(member)->has_stream_timeout());
  });
  return streams_time_out ? silence_with_stream_timeout : silence_without_stream_timeout;
}

bool Membership::is_known_voter(const Member& member) const {
  return !member.joins() || member.serving() || health_of(member) != nullptr;
}

bool Membership::stalled(const Record& record) const {
  return std::ranges::none_of(record.members(), [&](const Member& member) {
    return is_known_voter(member) && context_.since(healthy_at_.at(member.ticket())) <= patience();
  });
}

bool Membership::has_majority(const Record& record, Learner learner) const {
  int voters = 0;
  int running = 0;
  for (const Member& member : record.members()) {
    if (member.retiring() || (learner == Learner::ignored && !is_known_voter(member))) continue;
    ++voters;
    if (may_run(member)) ++running;
  }
  return 2 * running > voters;
}

std::vector<Member> Membership::volunteers(const Record& record, bool with_leaving) {
  std::vector<Member> members;
  for (const Seat& seat : peers_.fit(record.version().ballot())) {
    const MemberStatus& status = peers_.status(seat.address()).member();
    if (!status.has_offer() || (peers_.leaving(seat.address()) && !with_leaving)) continue;
    Member& member = members.emplace_back();
    *member.mutable_seat() = seat;
    *member.mutable_urls() = status.offer();
    member.set_ticket(context_.draw());
  }
  return members;
}

bool Membership::found(Record& record, bool has_stalled) {
  std::vector<Member> members = volunteers(record);
  // If `halo cluster recover` has left no other witnesses, there is a store only if the drained ones run it.
  const auto leaves = [this](const Address& witness) { return peers_.leaving(witness); };
  if (members.empty() && std::ranges::all_of(witnesses_of(record), leaves))
    members = volunteers(record, /*with_leaving=*/true);
  if (members.empty()) {
    const bool was_offered = record.store_id() != 0;
    record.clear_store_id();
    record.clear_members();
    return was_offered;
  }
  // Members that run and commit nothing may not reach each other, so other nodes get their turn.
  if (has_stalled)
    std::stable_partition(members.begin(), members.end(), [&](const Member& member) {
      return std::ranges::none_of(record.members(),
                                  [&](const Member& last) { return last.seat() == member.seat(); });
    });
  // The last members may have failed because they cannot reach each other. The steward reaches them all.
  if (failed_foundings_ > 0)
    std::stable_partition(members.begin(), members.end(),
                          [&](const Member& member) { return member.seat() == context_.seat; });
  members.resize(std::min(members.size(), context_.file.etcd_members));

  lifetime_.cancel();
  requesting_ = false;
  added_.reset();
  ++failed_foundings_;
  record.set_generation(record.generation() + 1);
  *record.mutable_carried() = record.anchor();
  record.set_token(context_.draw());
  record.clear_store_id();
  record.mutable_members()->Assign(members.begin(), members.end());
  for (Member& member : *record.mutable_members()) member.set_initial_cluster(initial_cluster(members));
  spdlog::info("founding generation {} of the store with {} etcd members", record.generation(),
               members.size());
  return true;
}

/// Whether etcd may still count `member`, by what the other members say.
bool Membership::is_listed(const Record& record, const Member& member) const {
  return std::ranges::any_of(record.members(), [&](const Member& other) {
    const Health* health = health_of(other);
    return is_voter(other) && (health == nullptr || std::ranges::count(health->listed(), member.urls().peer(),
                                                                       &Listed::peer_url) > 0);
  });
}

bool Membership::tidy(Record& record) {
  bool changed = added_.has_value();
  // A member that is dropped stops at once. One that runs may be needed for the quorum that removes another.
  bool is_removing = std::ranges::any_of(record.members(), [&](const Member& member) {
    return health_of(member) != nullptr && health_of(member)->listed_size() > record.members_size();
  });
  google::protobuf::RepeatedPtrField<Member> kept;
  for (Member member : record.members()) {
    if (member.retiring() && !is_listed(record, member)) {
      changed = true;
      continue;
    }
    const Duration allowed = may_run(member) ? 2 * patience() : silence_allowed(record);
    const bool is_silent = context_.since(healthy_at_.at(member.ticket())) > allowed;
    if (ended(member) || (is_silent && !(is_removing && may_run(member)))) {
      is_removing = true;
      spdlog::info("the etcd member on {} is lost", member.seat().address());
      if (member.joins() && !member.serving()) ++failed_joins_[member.seat().address()];
      changed = true;
      continue;
    }
    if (const Health* health = health_of(member); health != nullptr && !member.serving()) {
      spdlog::info("the etcd member on {} is serving", member.seat().address());
      member.set_serving(true);
      record.set_store_id(health->store_id());
      failed_foundings_ = 0;
      failed_joins_.erase(member.seat().address());
      changed = true;
    }
    kept.Add(std::move(member));
  }
  if (added_) kept.Add(*std::exchange(added_, std::nullopt));
  *record.mutable_members() = std::move(kept);
  return changed;
}

bool Membership::reconfigure(Record& record) {
  // Every member must list exactly the recorded ones before one is added. Otherwise a newcomer might
  // ask one that lags, find its own URL there, and take over the identity of the member that ended.
  bool settled = true;
  for (const Member& member : record.members()) {
    const Health* health = health_of(member);
    settled &= health != nullptr && health->listed_size() == record.members_size() && !member.retiring();
    if (health == nullptr || member.retiring()) continue;
    for (const Listed& listed : health->listed()) {
      const bool is_wanted = wants_peer_url(record, listed.peer_url());
      if (is_wanted && !listed.learner()) continue;
      const auto kind = is_wanted ? Etcd::Change::Kind::promote : Etcd::Change::Kind::remove;
      request(member.urls().client(), {kind, record.store_id(), listed});
      return false;
    }
  }
  if (!settled) return false;
  const auto leaves = [&](const Member& member) { return peers_.leaving(member.seat().address()); };
  const auto staying = std::ranges::count_if(record.members(), std::not_fn(leaves));
  if (std::cmp_less(staying, context_.file.etcd_members) &&
      add_learner(record, record.members(0).urls().client()))
    return false;
  const auto leaver = std::ranges::find_if(*record.mutable_members(), leaves);
  if (leaver == record.mutable_members()->end() || staying == 0) return false;
  spdlog::info("the etcd member on {} retires", leaver->seat().address());
  leaver->set_retiring(true);
  return true;
}

bool Membership::add_learner(const Record& record, const std::string& endpoint) {
  // A node that reaches the steward may not reach the members, so the others get their turn.
  std::vector<Member> learners = volunteers(record);
  std::ranges::stable_sort(learners, {}, [&](const Member& member) {
    const auto failures = failed_joins_.find(member.seat().address());
    return failures == failed_joins_.end() ? 0 : failures->second;
  });
  for (Member& learner : learners) {
    const auto same_node = [&](const Member& m) { return m.seat().address() == learner.seat().address(); };
    if (std::ranges::any_of(record.members(), same_node)) continue;
    auto members = record.members();
    *members.Add() = learner;
    learner.set_initial_cluster(initial_cluster(members));
    learner.set_joins(true);
    Listed listed;
    listed.set_peer_url(learner.urls().peer());
    spdlog::info("adding an etcd member on {} as a learner", learner.seat().address());
    request(endpoint, {Etcd::Change::Kind::add_learner, record.store_id(), listed}, learner);
    return true;
  }
  return false;
}

void Membership::request(const std::string& endpoint, const Etcd::Change& change,
                         std::optional<Member> learner) {
  requesting_ = true;
  context_.etcd.change(endpoint, change, lifetime_.guard([this, learner = std::move(learner)](bool made) {
    requesting_ = false;
    next_request_at_ = context_.loop.now() + 2 * tick_interval;
    if (made) added_ = learner;
    changed_();
  }));
}

}  // namespace halo::keeping

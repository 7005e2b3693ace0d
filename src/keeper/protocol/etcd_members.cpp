#include "keeper/protocol/etcd_members.hpp"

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

bool wants_peer_url(const RegisterState& register_state, const std::string& url) {
  return std::ranges::any_of(register_state.members(),
                             [&](const Member& m) { return m.urls().peer() == url && !m.retiring(); });
}

/// `status` is that of its node.
bool is_said_to_have_ended(const Member& member, const Status& status) {
  const bool restarted = status.incarnation() != 0 && status.incarnation() != member.voter_id().incarnation();
  return restarted || (status.member().ticket() == member.ticket() && status.member().ended());
}

}  // namespace

EtcdMembers::EtcdMembers(Context& context, const PeerTracker& peers, Loop::Task changed)
    : context_(context), peers_(peers), changed_(std::move(changed)) {}

bool EtcdMembers::plan(RegisterState& register_state) {
  std::map<uint64_t, Duration> healthy_at;
  for (const Member& member : register_state.members()) {
    const bool fresh = health_of(member) != nullptr || !healthy_at_.contains(member.ticket());
    healthy_at[member.ticket()] = fresh ? context_.loop.now() : healthy_at_[member.ticket()];
  }
  healthy_at_ = std::move(healthy_at);

  if (stalled(register_state)) return found(register_state, /*has_stalled=*/true);
  if (!has_majority(register_state, Learner::ignored)) {
    // A learner that etcd has just promoted may complete the majority, and the store then still works.
    if (!majority_lost_at_) majority_lost_at_ = context_.loop.now();
    const bool awaits_news = has_majority(register_state, Learner::counted) &&
                             context_.since(*majority_lost_at_) <= news_of_promotion;
    return !awaits_news && found(register_state);
  }
  majority_lost_at_.reset();
  if (tidy(register_state)) return true;
  return !requesting_ && context_.loop.now() >= next_request_at_ && reconfigure(register_state);
}

const Health* EtcdMembers::health_of(const Member& member) const {
  const Status& status = peers_.status(member.voter_id().address());
  const MemberStatus& own = status.member();
  return own.ticket() == member.ticket() && own.has_health() && may_run(member, status) ? &own.health()
                                                                                        : nullptr;
}

bool EtcdMembers::ended(const Member& member) const {
  return is_said_to_have_ended(member, peers_.status(member.voter_id().address())) ||
         peers_.crashed(member.voter_id().address());
}

bool EtcdMembers::may_run(const Member& member) const {
  return may_run(member, peers_.status(member.voter_id().address()));
}

/// A node that has crashed is down too.
bool EtcdMembers::may_run(const Member& member, const Status& status) const {
  return !is_said_to_have_ended(member, status) && !peers_.down(member.voter_id().address());
}

Duration EtcdMembers::patience() const { return 10s * std::clamp(failed_bootstraps_, 1, 4); }

Duration EtcdMembers::silence_allowed(const RegisterState& register_state) const {
  const bool streams_time_out = std::ranges::all_of(register_state.members(), [&](const Member& member) {
    return !may_run(member) || (health_of(member) != nullptr && health_of(member)->has_stream_timeout());
  });
  return streams_time_out ? silence_with_stream_timeout : silence_without_stream_timeout;
}

bool EtcdMembers::is_known_to_vote(const Member& member) const {
  return !member.joins() || member.serving() || health_of(member) != nullptr;
}

bool EtcdMembers::stalled(const RegisterState& register_state) const {
  return std::ranges::none_of(register_state.members(), [&](const Member& member) {
    return is_known_to_vote(member) && context_.since(healthy_at_.at(member.ticket())) <= patience();
  });
}

bool EtcdMembers::has_majority(const RegisterState& register_state, Learner learner) const {
  int voters = 0;
  int running = 0;
  for (const Member& member : register_state.members()) {
    if (member.retiring() || (learner == Learner::ignored && !is_known_to_vote(member))) continue;
    ++voters;
    if (may_run(member)) ++running;
  }
  return 2 * running > voters;
}

std::vector<Member> EtcdMembers::volunteers(const RegisterState& register_state, bool with_leaving) {
  std::vector<Member> members;
  for (const VoterId& voter_id : peers_.fit(register_state.version().ballot())) {
    const MemberStatus& status = peers_.status(voter_id.address()).member();
    if (!status.has_offer() || (peers_.leaving(voter_id.address()) && !with_leaving)) continue;
    Member& member = members.emplace_back();
    *member.mutable_voter_id() = voter_id;
    *member.mutable_urls() = status.offer();
    member.set_ticket(context_.draw());
  }
  return members;
}

bool EtcdMembers::found(RegisterState& register_state, bool has_stalled) {
  std::vector<Member> members = volunteers(register_state);
  // If `halo cluster recover` has left no other voters, there is a store only if the drained ones run it.
  const auto leaves = [this](const Address& voter) { return peers_.leaving(voter); };
  if (members.empty() && std::ranges::all_of(voters_of(register_state), leaves))
    members = volunteers(register_state, /*with_leaving=*/true);
  if (members.empty()) {
    const bool was_offered = register_state.store_id() != 0;
    register_state.clear_store_id();
    register_state.clear_members();
    return was_offered;
  }
  // Members that run and commit nothing may not reach each other, so other nodes get their turn.
  if (has_stalled)
    std::stable_partition(members.begin(), members.end(), [&](const Member& member) {
      return std::ranges::none_of(register_state.members(),
                                  [&](const Member& last) { return last.voter_id() == member.voter_id(); });
    });
  // The last members may have failed because they cannot reach each other. The leader reaches them all.
  if (failed_bootstraps_ > 0)
    std::stable_partition(members.begin(), members.end(),
                          [&](const Member& member) { return member.voter_id() == context_.voter_id; });
  members.resize(std::min(members.size(), context_.file.etcd_members));

  lifetime_.cancel();
  requesting_ = false;
  added_.reset();
  ++failed_bootstraps_;
  register_state.set_generation(register_state.generation() + 1);
  *register_state.mutable_carried() = register_state.committed_value();
  register_state.set_token(context_.draw());
  register_state.clear_store_id();
  register_state.mutable_members()->Assign(members.begin(), members.end());
  for (Member& member : *register_state.mutable_members())
    member.set_initial_cluster(initial_cluster(members));
  spdlog::info("bootstrapping generation {} of the store with {} etcd members", register_state.generation(),
               members.size());
  return true;
}

/// Whether etcd may still count `member`, by what the other members say.
bool EtcdMembers::is_listed(const RegisterState& register_state, const Member& member) const {
  return std::ranges::any_of(register_state.members(), [&](const Member& other) {
    const Health* health = health_of(other);
    return is_voting_member(other) &&
           (health == nullptr ||
            std::ranges::count(health->listed(), member.urls().peer(), &Listed::peer_url) > 0);
  });
}

bool EtcdMembers::tidy(RegisterState& register_state) {
  // A member that is dropped stops at once. One that runs may be needed for the quorum that removes another.
  bool is_removing = std::ranges::any_of(register_state.members(), [&](const Member& member) {
    return health_of(member) != nullptr && health_of(member)->listed_size() > register_state.members_size();
  });
  // The list changes only at the end, since `is_listed` judges by the members as they were.
  std::vector<int> dropped, serving;
  for (int index = 0; index < register_state.members_size(); ++index) {
    const Member& member = register_state.members(index);
    if (member.retiring() && !is_listed(register_state, member)) {
      dropped.push_back(index);
      continue;
    }
    const Duration allowed = may_run(member) ? 2 * patience() : silence_allowed(register_state);
    const bool is_silent = context_.since(healthy_at_.at(member.ticket())) > allowed;
    if (ended(member) || (is_silent && !(is_removing && may_run(member)))) {
      is_removing = true;
      spdlog::info("the etcd member on {} is lost", member.voter_id().address());
      if (member.joins() && !member.serving()) ++failed_joins_[member.voter_id().address()];
      dropped.push_back(index);
      continue;
    }
    if (const Health* health = health_of(member); health != nullptr && !member.serving()) {
      spdlog::info("the etcd member on {} is serving", member.voter_id().address());
      serving.push_back(index);
      register_state.set_store_id(health->store_id());
      failed_bootstraps_ = 0;
      failed_joins_.erase(member.voter_id().address());
    }
  }
  const bool changed = added_ || !dropped.empty() || !serving.empty();
  auto& members = *register_state.mutable_members();
  for (const int index : serving) members[index].set_serving(true);
  for (; !dropped.empty(); dropped.pop_back()) members.DeleteSubrange(dropped.back(), 1);
  if (added_) members.Add(*std::exchange(added_, std::nullopt));
  return changed;
}

bool EtcdMembers::reconfigure(RegisterState& register_state) {
  // Every member must list exactly the recorded ones before one is added. Otherwise a newcomer might
  // ask one that lags, find its own URL there, and take over the identity of the member that ended.
  bool settled = true;
  for (const Member& member : register_state.members()) {
    const Health* health = health_of(member);
    settled &=
        health != nullptr && health->listed_size() == register_state.members_size() && !member.retiring();
    if (health == nullptr || member.retiring()) continue;
    for (const Listed& listed : health->listed()) {
      const bool is_wanted = wants_peer_url(register_state, listed.peer_url());
      if (is_wanted && !listed.learner()) continue;
      const auto kind = is_wanted ? Etcd::Change::Kind::promote : Etcd::Change::Kind::remove;
      request(member.urls().client(), {kind, register_state.store_id(), listed});
      return false;
    }
  }
  if (!settled) return false;
  const auto leaves = [&](const Member& member) { return peers_.leaving(member.voter_id().address()); };
  const auto staying = std::ranges::count_if(register_state.members(), std::not_fn(leaves));
  if (std::cmp_less(staying, context_.file.etcd_members) &&
      add_learner(register_state, register_state.members(0).urls().client()))
    return false;
  const auto draining_node = std::ranges::find_if(*register_state.mutable_members(), leaves);
  if (draining_node == register_state.mutable_members()->end() || staying == 0) return false;
  spdlog::info("the etcd member on {} retires", draining_node->voter_id().address());
  draining_node->set_retiring(true);
  return true;
}

bool EtcdMembers::add_learner(const RegisterState& register_state, const std::string& endpoint) {
  // A node that reaches the leader may not reach the members, so the others get their turn.
  std::vector<Member> learners = volunteers(register_state);
  std::ranges::stable_sort(learners, {}, [&](const Member& member) {
    const auto failures = failed_joins_.find(member.voter_id().address());
    return failures == failed_joins_.end() ? 0 : failures->second;
  });
  for (Member& learner : learners) {
    const auto same_node = [&](const Member& m) {
      return m.voter_id().address() == learner.voter_id().address();
    };
    if (std::ranges::any_of(register_state.members(), same_node)) continue;
    auto members = register_state.members();
    *members.Add() = learner;
    learner.set_initial_cluster(initial_cluster(members));
    learner.set_joins(true);
    Listed listed;
    listed.set_peer_url(learner.urls().peer());
    spdlog::info("adding an etcd member on {} as a learner", learner.voter_id().address());
    request(endpoint, {Etcd::Change::Kind::add_learner, register_state.store_id(), listed}, learner);
    return true;
  }
  return false;
}

void EtcdMembers::request(const std::string& endpoint, const Etcd::Change& change,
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

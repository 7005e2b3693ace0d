#include "keeper/protocol/follower.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "base/checksum.hpp"

namespace halo::keeping {
namespace {

constexpr Duration ask_interval = 2s;
constexpr Duration answer_patience = 1500ms;
constexpr Duration quiet_trouble = 5s;  // Shorter trouble is not worth the operator's notice.
constexpr Duration obstacle_lasts = 2 * max_voters * answer_patience;  // one turn of the contacts
constexpr Duration persist_interval = 500ms;
constexpr int persist_attempts = 20;
constexpr size_t most_referrals = 4 * max_voters;

}  // namespace

Follower::Follower(Context& context, Keeper::Listener listener)
    : context_(context),
      listener_(std::move(listener)),
      turn_(context.draw() >> 32),
      usable_at_(context.loop.now()) {
  auto loaded = [this](std::error_code error, const Bytes& bytes) {
    Hints found;
    const bool read = !error && found.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
    const bool is_sound = found.checksum() == checksum_of(found);
    if (read && is_sound && hints_.voters().empty()) *hints_.mutable_voters() = found.voters();
  };
  context_.disk.read(hints_path, 0, 1 << 16, lifetime_.guard(loaded));
}

std::vector<Address> Follower::hints_and(const std::vector<Address>& from_files) const {
  std::vector<Address> all(hints_.voters().begin(), hints_.voters().end());
  for (const std::vector<Address>* others : {&referrals_, &from_files}) {
    for (const Address& other : *others) {
      if (std::ranges::count(all, other) == 0) all.push_back(other);
    }
  }
  return all;
}

void Follower::refer(const Addresses& voters) {
  for (const Address& voter : voters) {
    if (std::ranges::count(reported_voters(), voter) > 0) continue;
    if (referrals_.size() == most_referrals) referrals_.erase(referrals_.begin());
    referrals_.push_back(voter);
  }
}

void Follower::tick(bool informed) {
  report();
  if (informed || context_.loop.now() < ask_at_) return;
  if (contact_.empty() || unanswered_) try_another();
  ask();
}

void Follower::try_another() {
  const std::vector<Address> choices = contacts();
  contact_ = choices[++turn_ % choices.size()];
}

void Follower::ask() {
  unanswered_ = true;
  ask_at_ = context_.loop.now() + answer_patience;
  Ask ask;
  ask.set_generation(generation_);
  ask.set_machine(context_.voter_id.machine());
  ask.set_rack(context_.voter_id.rack());
  ask.set_leaving(context_.leaving);
  ask.set_former_address(context_.former_address);
  context_.send(contact_, &Envelope::mutable_ask, std::move(ask));
}

void Follower::broken(const Address& address) {
  if (address != contact_) return;
  contact_.clear();
  if (generation_ == 0) ask_at_ = {};
}

void Follower::heard(const Address& from, const View& view) {
  if (!view.waiting().empty()) explain(view.waiting());
  const bool led = !view.leader().empty();
  if (led || hints_.voters().empty()) note_voters(view);
  if (from == contact_) {
    unanswered_ = !led;  // A voter without a leader may be the one that is cut off.
    if (led) ask_at_ = context_.loop.now() + ask_interval;
  }
  if (led) {
    leader_ = view.leader();
    referrals_.clear();
    known_.voters.assign(view.voters().begin(), view.voters().end());
    tell_listener();
  }
  refer(view.referrals());
  if (view.generation() == 0) return;
  // Voters with a stale register state count generations again. A node whose own store has long been silent
  // then forgets it, as it would if it restarted.
  const bool is_behind = view.generation() <= generation_ && view.store_id() != store_id_;
  if (view.cluster_id() != cluster_id_ || (is_behind && context_.since(usable_at_) > quiet_trouble))
    generation_ = 0;
  if (view.generation() > generation_ || !is_behind) use_store(view);
}

void Follower::note_bootstrap() {
  if (cluster_id_ != context_.bootstrapped) {
    generation_ = 0;
    known_.voters.clear();
  }
  tell_listener();
}

void Follower::tell_listener() {
  known_.bootstrapped = context_.bootstrapped;
  if (known_ == told_) return;
  told_ = known_;
  if (listener_.learned) listener_.learned(known_);
}

void Follower::note_voters(const View& view) {
  if (std::ranges::equal(view.voters(), hints_.voters())) return;
  *hints_.mutable_voters() = view.voters();
  hints_.set_checksum(checksum_of(hints_));
  context_.disk.replace(hints_path, bytes_of(hints_.SerializeAsString()), [](std::error_code) {});
}

void Follower::use_store(const View& view) {
  if (view.generation() > generation_ && !view.has_carried()) return;
  // A node without the store holds no copies. So no step is on two machines while its register state is on
  // one.
  const std::string& machine = view.majority_machine();
  if (view.generation() > generation_ && !machine.empty() && machine != context_.voter_id.machine()) {
    return explain(fmt::format("the metadata of runs is being copied from {} to a second machine", machine));
  }
  usable_at_ = context_.loop.now();
  obstacle_.clear();
  report();
  if (view.generation() == generation_) {
    return client_->set_endpoints({view.endpoints().begin(), view.endpoints().end()});
  }
  cluster_id_ = view.cluster_id();
  generation_ = view.generation();
  store_id_ = view.store_id();
  const std::unique_ptr<Etcd::Client> earlier = std::exchange(client_, context_.etcd.connect(view));
  listener_.ready(generation_, client_->store(), from_stored(view.carried()));
}

void Follower::explain(std::string obstacle) {
  explained_at_ = context_.loop.now();
  obstacle_ = std::move(obstacle);
}

void Follower::report() {
  std::string reason;
  if (context_.since(usable_at_) > quiet_trouble) {
    const bool explained = context_.since(explained_at_) <= obstacle_lasts && !obstacle_.empty();
    reason = explained ? obstacle_ : fmt::format("no keeper answers: tried {}", fmt::join(contacts(), ", "));
  }
  if (reason == reported_) return;
  reported_ = reason;
  if (listener_.waiting) listener_.waiting(reason);
}

void Follower::persist(CommittedValue committed_value, std::function<void(bool)> done) {
  Persist body;
  *body.mutable_committed_value() = to_stored(std::move(committed_value));
  request(std::move(body), [done = std::move(done)](const Persisted& reply) { done(reply.persisted()); });
}

void Follower::read_revision(uint64_t generation, Store::Reply<Store::Revision> done) {
  Persist body;
  body.mutable_check()->set_generation(generation);
  request(std::move(body), [done = std::move(done)](const Persisted& reply) {
    done(reply.persisted() ? std::optional(reply.revision()) : std::nullopt);
  });
}

void Follower::discard_store(uint64_t generation) {
  Persist body;
  body.mutable_check()->set_generation(generation);
  body.mutable_check()->set_discards(true);
  request(std::move(body), [](const Persisted&) {});
}

void Follower::list_nodes(std::function<void(std::optional<NodeList>)> done) {
  Persist body;
  body.mutable_check()->set_generation(generation_);
  body.mutable_check()->set_with_nodes(true);
  request(std::move(body), [done = std::move(done)](const Persisted& reply) {
    if (!reply.persisted()) return done(std::nullopt);
    done(NodeList{{reply.nodes().begin(), reply.nodes().end()},
                  {reply.departed().begin(), reply.departed().end()},
                  reply.declaration()});
  });
}

void Follower::try_commit(const Declare& declare) {
  std::erase_if(committed_at_, [&](const auto& one) { return context_.since(one.second) > node_silence; });
  if (generation_ == 0 || !committing_.insert(declare.id()).second) return;
  Persist body;
  body.mutable_check()->set_generation(generation_);
  body.mutable_check()->set_with_write(true);
  *body.mutable_check()->mutable_declared() = declare;
  request(std::move(body), [this, id = declare.id()](const Persisted& reply) {
    committing_.erase(id);
    committed_at_.erase(id);
    if (reply.persisted()) committed_at_[id] = context_.loop.now();
  });
}

bool Follower::has_committed(const Declare& declare) const {
  const auto found = committed_at_.find(declare.id());
  return found != committed_at_.end() && context_.since(found->second) <= node_silence;
}

void Follower::seek_release(bool returns, Loop::Task released) {
  Persist body;
  body.set_draining_node(context_.voter_id.incarnation());
  body.set_returns(returns);
  request(std::move(body), [this, returns, released = std::move(released)](const Persisted& reply) {
    if (reply.persisted()) return released();
    context_.loop.after(tick_interval, lifetime_.guard([=, this] { seek_release(returns, released); }));
  });
}

void Follower::request(Persist request, std::function<void(const Persisted&)> done) {
  const uint64_t id = context_.draw();
  request.set_id(id);
  request.set_cluster_id(cluster_id_);
  request.set_store_id(store_id_);
  request.set_origin(context_.address());
  pending_[id] = {std::move(request), std::move(done)};
  send_committed_value(id);
}

void Follower::send_committed_value(uint64_t id) {
  const auto found = pending_.find(id);
  if (found == pending_.end()) return;
  const int attempt = found->second.attempts++;
  if (attempt == persist_attempts) return pending_.extract(found).mapped().done({});

  // Every other attempt goes by way of a voter, in case only the direct link is broken.
  // So does the first, if the last answer came that way.
  const std::vector<Address> ways = contacts();
  const Address& usual = attempt % 2 == 0 && !leader_.empty() ? leader_ : ways[attempt / 2 % ways.size()];
  const Address& to = attempt == 0 && !detour_.empty() ? detour_ : usual;
  if (!context_.congested(to)) context_.send(to, &Envelope::mutable_persist, found->second.request);
  context_.loop.after(persist_interval, lifetime_.guard([this, id] { send_committed_value(id); }));
}

void Follower::heard(const Address& from, const Persisted& reply) {
  detour_ = from == leader_ ? "" : from;
  tell_listener();
  if (const auto pending = pending_.extract(reply.id())) pending.mapped().done(reply);
}

}  // namespace halo::keeping

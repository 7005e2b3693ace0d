#include "keeper/protocol/follower.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace halo::keeping {
namespace {

constexpr Duration ask_interval = 2s;
constexpr Duration answer_patience = 1500ms;
constexpr Duration quiet_trouble = 5s;  // Shorter trouble is not worth the operator's notice.
constexpr Duration obstacle_lasts = 2 * max_witnesses * answer_patience;  // one turn of the contacts
constexpr Duration secure_interval = 500ms;
constexpr int secure_attempts = 20;
constexpr size_t most_referrals = 4 * max_witnesses;

}  // namespace

Follower::Follower(Context& context, Keeper::Listener listener)
    : context_(context),
      listener_(std::move(listener)),
      turn_(context.draw() >> 32),
      usable_at_(context.loop.now()) {
  auto loaded = [this](std::error_code error, const Bytes& bytes) {
    View found;
    const bool read = !error && found.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
    if (read && hints_.witnesses().empty()) *hints_.mutable_witnesses() = found.witnesses();
  };
  context_.disk.read(hints_path, 0, 1 << 16, lifetime_.guard(loaded));
}

std::vector<Address> Follower::contacts() const {
  std::vector<Address> contacts(hints_.witnesses().begin(), hints_.witnesses().end());
  for (const std::vector<Address>& others : {referrals_, context_.file.contacts()}) {
    for (const Address& other : others) {
      if (std::ranges::count(contacts, other) == 0) contacts.push_back(other);
    }
  }
  return contacts;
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
  ask.set_leaving(context_.leaving);
  context_.send(contact_, &Envelope::mutable_ask, std::move(ask));
}

void Follower::broken(const Address& address) {
  if (address != contact_) return;
  contact_.clear();
  if (generation_ == 0) ask_at_ = {};
}

void Follower::heard(const Address& from, const View& view) {
  if (!view.waiting().empty()) {
    explained_at_ = context_.loop.now();
    obstacle_ = view.waiting();
  }
  const bool led = !view.steward().empty();
  if (led || hints_.witnesses().empty()) note_witnesses(view);
  if (from == contact_) {
    unanswered_ = !led;  // A witness without a steward may be the one that is cut off.
    if (led) ask_at_ = context_.loop.now() + ask_interval;
  }
  if (led) {
    steward_ = view.steward();
    referrals_.clear();
    known_.witnesses.assign(view.witnesses().begin(), view.witnesses().end());
    tell_listener();
  }
  for (const Address& referral : view.referrals()) {
    if (std::ranges::count(contacts(), referral) > 0) continue;
    if (referrals_.size() == most_referrals) referrals_.erase(referrals_.begin());
    referrals_.push_back(referral);
  }
  if (view.generation() == 0) return;
  if (view.lineage() != lineage_) generation_ = 0;
  if (view.generation() >= generation_) use_store(view);
}

void Follower::note_founding() {
  if (lineage_ != context_.founded) {
    generation_ = 0;
    known_.witnesses.clear();
  }
  tell_listener();
}

void Follower::tell_listener() {
  known_.founded = context_.founded;
  if (known_ == told_) return;
  told_ = known_;
  if (listener_.learned) listener_.learned(known_);
}

void Follower::note_witnesses(const View& view) {
  if (std::ranges::equal(view.witnesses(), hints_.witnesses())) return;
  *hints_.mutable_witnesses() = view.witnesses();
  context_.disk.replace(hints_path, bytes_of(hints_.SerializeAsString()), [](std::error_code) {});
}

void Follower::use_store(const View& view) {
  if (view.generation() > generation_ && !view.has_carried()) return;
  usable_at_ = context_.loop.now();
  obstacle_.clear();
  report();
  if (view.generation() == generation_) {
    return client_->set_endpoints({view.endpoints().begin(), view.endpoints().end()});
  }
  lineage_ = view.lineage();
  generation_ = view.generation();
  const std::unique_ptr<Etcd::Client> earlier = std::exchange(client_, context_.etcd.connect(view));
  listener_.ready(generation_, client_->store(), from_stored(view.carried()));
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

void Follower::secure(Anchor anchor, std::function<void(bool)> done) {
  Secure body;
  body.set_lineage(lineage_);
  *body.mutable_anchor() = to_stored(std::move(anchor));
  request(std::move(body), std::move(done));
}

void Follower::seek_release(Loop::Task released) {
  Secure body;
  body.set_lineage(lineage_);
  body.set_leaver(context_.seat.incarnation());
  request(std::move(body), [this, released = std::move(released)](bool granted) {
    if (granted) return released();
    context_.loop.after(tick_interval, lifetime_.guard([this, released] { seek_release(released); }));
  });
}

void Follower::request(Secure request, std::function<void(bool)> done) {
  const uint64_t id = context_.draw();
  request.set_id(id);
  request.set_origin(context_.address());
  pending_[id] = {std::move(request), std::move(done)};
  send_anchor(id);
}

void Follower::send_anchor(uint64_t id) {
  const auto found = pending_.find(id);
  if (found == pending_.end()) return;
  const int attempt = found->second.attempts++;
  if (attempt == secure_attempts) return pending_.extract(found).mapped().done(false);

  // Every other attempt goes by way of a witness, in case only the direct link is broken.
  const std::vector<Address> ways = contacts();
  const Address& to = attempt % 2 == 0 && !steward_.empty() ? steward_ : ways[attempt / 2 % ways.size()];
  if (!context_.congested(to)) context_.send(to, &Envelope::mutable_secure, found->second.request);
  context_.loop.after(secure_interval, lifetime_.guard([this, id] { send_anchor(id); }));
}

void Follower::heard(const Secured& reply) {
  tell_listener();
  if (const auto pending = pending_.extract(reply.id())) pending.mapped().done(reply.secured());
}

}  // namespace halo::keeping

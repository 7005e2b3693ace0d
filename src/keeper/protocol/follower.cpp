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
  for (const auto& keeper : context_.file.keepers) {
    if (std::ranges::count(contacts, keeper.address) == 0) contacts.push_back(keeper.address);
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
  if (led) steward_ = view.steward();
  if (view.generation() != 0 && view.generation() >= generation_) use_store(view);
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
  const uint64_t id = context_.draw();
  Pending& pending = pending_[id];
  pending.request.set_id(id);
  pending.request.set_origin(context_.address());
  *pending.request.mutable_anchor() = to_stored(std::move(anchor));
  pending.done = std::move(done);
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
  if (const auto pending = pending_.extract(reply.id())) pending.mapped().done(reply.secured());
}

}  // namespace halo::keeping

#include "keeper/protocol/member_runner.hpp"

#include "base/utf8.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace halo::keeping {
namespace {

constexpr Duration starting_probe_interval = 20ms;
constexpr Duration serving_probe_interval = 500ms;
constexpr Duration rest_after_failed_start = 3s;

}  // namespace

MemberRunner::MemberRunner(Context& context, Loop::Task changed)
    : context_(context), changed_(std::move(changed)) {
  *status_.mutable_offer() = context_.etcd.offer();
}

void MemberRunner::follow(const RegisterState& register_state) {
  const auto order = std::ranges::find(register_state.members(), context_.voter_id, &Member::voter_id);
  const uint64_t ticket = order == register_state.members().end() ? 0 : order->ticket();
  if (ticket == status_.ticket()) return;
  running_.cancel();
  context_.etcd.stop();
  status_.set_ticket(ticket);
  status_.clear_health();
  status_.set_ended(ticket == 0 || !used_tickets_.insert(ticket).second);
  if (!status_.ended()) start(*order, register_state.token());
}

void MemberRunner::start(const Member& member, uint64_t token) {
  has_served_ = false;
  context_.etcd.start(member, token, running_.guard([this](const std::string& why) { ended(why); }));
  probe();
}

void MemberRunner::ended(const std::string& why) {
  spdlog::warn("{}", why);
  running_.cancel();
  status_.set_ended(true);
  status_.set_failure(to_utf8(why));  // It may name a folder.
  status_.clear_health();
  status_.clear_offer();
  context_.loop.after(has_served_ ? Duration() : rest_after_failed_start,
                      lifetime_.guard([this] { *status_.mutable_offer() = context_.etcd.offer(); }));
  changed_();
}

void MemberRunner::probe() {
  context_.etcd.probe(running_.guard([this](std::optional<Health> health) {
    const bool was_healthy = status_.has_health();
    status_.clear_health();
    if (health) {
      *status_.mutable_health() = std::move(*health);
      status_.clear_failure();
      has_served_ = true;
    }
    context_.loop.after(has_served_ ? serving_probe_interval : starting_probe_interval,
                        running_.guard([this] { probe(); }));
    if (was_healthy != status_.has_health()) changed_();
  }));
}

}  // namespace halo::keeping

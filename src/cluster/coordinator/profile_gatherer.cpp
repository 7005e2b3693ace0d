#include "cluster/coordinator/profile_gatherer.hpp"

#include "cluster/coordinator/admission.hpp"
#include "cluster/profile.hpp"

namespace halo {
namespace {

constexpr size_t most_profiled_nodes = 32;
/// For a node to read its model's debug information, and answer.
constexpr Duration time_to_describe_profile = 30s;
/// A client asks again after each longest_hold. One that was interrupted would hold others up for an hour.
constexpr Duration longest_silence_of_profile_client = 10s;

std::vector<Address> stepping_nodes(const Membership& membership) {
  std::vector<Address> stepping;
  for (const auto& [name, member] : membership.members()) {
    if (member.status().state() == NodeStatus::STEPPING) stepping.push_back(member.address());
  }
  return stepping;
}

}  // namespace

wire::Response::Outcome ProfileGatherer::attempt(const ProfileOrder& order, bool has_active_run,
                                                 wire::Response& response) {
  using wire::Response;
  if (!(order.seconds() > 0 && order.seconds() <= longest_profile_seconds))
    return say(response, Response::BAD_INPUT, "a profile takes at most an hour");
  const Duration now = services_.loop.now();
  const bool is_abandoned = gathering_ && now > gathering_->asked_at + longest_silence_of_profile_client;
  if (gathering_ && gathering_->id != order.id() && !is_abandoned)
    return say(response, Response::NOT_YET, "another profile is being taken");
  if (!gathering_ || gathering_->id != order.id()) {
    if (!has_active_run)
      return say(response, Response::BAD_INPUT, "no run is going on, so there is nothing to profile");
    const std::vector<Address> stepping = stepping_nodes(membership_);
    if (stepping.empty()) return say(response, Response::NOT_YET, "no node is stepping yet");
    gathering_ = {order.id(), now + duration_cast<Duration>(order.seconds() * 1s) + time_to_describe_profile};
    gathering_->sum.set_stepping_nodes(static_cast<uint32_t>(stepping.size()));
    std::ranges::sample(stepping, std::inserter(gathering_->awaited, gathering_->awaited.end()),
                        most_profiled_nodes, services_.random);
    for (const Address& node : gathering_->awaited) wire::send(services_.network, node, order);
  }
  gathering_->asked_at = now;
  // The time after the run's end would be shown as waiting.
  if (!has_active_run && !std::exchange(gathering_->is_cut_short, true)) {
    ProfileOrder end;
    end.set_id(order.id());
    for (const Address& node : gathering_->awaited) wire::send(services_.network, node, end);
  }
  std::erase_if(gathering_->awaited, [&](const Address& node) { return membership_.at(node) == nullptr; });
  if (!gathering_->awaited.empty() && now < gathering_->deadline) {
    response.set_is_at_work(true);
    return Response::NOT_YET;
  }
  // Heartbeats lag, so a profile at the start of an epoch misses some nodes. Its rate is not the whole run's.
  gathering_->sum.set_stepping_nodes(
      std::max(gathering_->sum.stepping_nodes(), static_cast<uint32_t>(stepping_nodes(membership_).size())));
  *response.mutable_profile() = std::move(gathering_->sum);
  gathering_.reset();
  if (response.profile().nodes() != 0) return Response::GRANTED;
  return say(response, Response::REFUSED,
             "no node has kept the run's model for long enough to give a profile");
}

void ProfileGatherer::receive(const Address& from, const NodeProfile& answer) {
  if (!gathering_ || gathering_->id != answer.id() || gathering_->awaited.erase(from) == 0) return;
  add_profile(gathering_->sum, answer.profile());
}

}  // namespace halo

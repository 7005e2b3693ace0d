#include "cluster/coordinator/epochs/quarrels.hpp"

#include "cluster/timing.hpp"

namespace halo {
namespace {

constexpr Duration time_to_forgive = 60s;
constexpr Duration first_time_aside = 30s;
constexpr uint32_t most_doublings = 5;

}  // namespace

Quarrels::Blame& Quarrels::strike(const std::string& node, Duration now) {
  Blame& blame = blames_[node];
  if (now - std::max(blame.last, blame.aside_until) > time_to_forgive) blame = {};
  blame.last = now;
  ++blame.strikes;
  return blame;
}

std::optional<std::string> Quarrels::note(const std::string& accuser, const std::string& accused,
                                          bool certainly, const std::string& coordinator, Duration now) {
  if (accuser == accused) return std::nullopt;
  const uint32_t accuser_strikes = strike(accuser, now).strikes;
  const uint32_t accused_strikes = strike(accused, now).strikes;
  if (!certainly && std::max(accuser_strikes, accused_strikes) < 2) return std::nullopt;
  const bool accuser_goes =
      accused == coordinator || (accuser != coordinator && accuser_strikes > accused_strikes);
  const std::string& node = accuser_goes ? accuser : accused;
  Blame& blame = blames_[node];
  blame.aside_until = now + first_time_aside * (1 << std::min(blame.times_set_aside++, most_doublings));
  return node;
}

bool Quarrels::set_aside(const std::string& node, Duration now) const {
  const auto found = blames_.find(node);
  return found != blames_.end() && now < found->second.aside_until;
}

}  // namespace halo

#include "cluster/node/link_watch.hpp"

#include "cluster/wire.hpp"

namespace halo {
namespace {

constexpr Duration probe_period = 2s;
/// Longer than it takes the coordinator to drop a node that is silent to all.
constexpr Duration longest_unanswered = 8s;

}  // namespace

void LinkWatch::progressed() { silences_.clear(); }

void LinkWatch::answered(const Address& peer) { silences_.erase(peer); }

std::optional<Address> LinkWatch::check(const std::vector<Address>& awaited) {
  const Duration now = clock_.now();
  std::erase_if(silences_, [&](const auto& entry) { return std::ranges::count(awaited, entry.first) == 0; });
  for (const Address& peer : awaited) {
    Silence& silence = silences_.try_emplace(peer, Silence{now, now}).first->second;
    // A probe would need yet another handshake, and would wait behind the same crowd of them.
    if (services_.network.is_opening(peer, Lane::halo) || services_.network.is_opening(peer, Lane::control))
      silence = {now, now};
    if (now - silence.since > longest_unanswered) return peer;
    if (now - silence.probed < probe_period) continue;
    silence.probed = now;
    wire::send(services_.network, peer, wire::Probe());
  }
  return std::nullopt;
}

}  // namespace halo

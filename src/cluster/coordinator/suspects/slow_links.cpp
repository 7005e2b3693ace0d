#include "cluster/coordinator/suspects/slow_links.hpp"

namespace halo {
namespace {

/// With fewer, a test would pass a link whose round trips are slow. More would time the peer's processor.
constexpr double least_tested_rate = 1e5, most_tested_rate = 1e7;

}  // namespace

void review_slow_links(const Services& services, Membership& membership, std::span<const std::string> peers,
                       double halo_bytes_a_second) {
  SuspectTable& suspects = membership.suspects();
  const Duration now = services.loop.now();
  for (const Suspect& link : suspects.all(Suspect::slow_link)) {
    const Member* member = membership.find(link.name);
    if (!member || !suspects.is_sentenced(link) || suspects.term_of(link, now)) continue;
    if (member->load_test.id() == 0) {
      const Member* peer = membership.find(peers[services.random() % peers.size()]);
      if (!peer || peer == member) continue;
      wire::LoadTest test;
      test.set_id(now.count());
      test.set_peer(peer->address());
      test.set_bytes_a_second(
          static_cast<uint64_t>(std::clamp(halo_bytes_a_second / 2, least_tested_rate, most_tested_rate)));
      membership.set_load_test(link.name, std::move(test));
    } else if (member->latest.load_test() == member->load_test.id()) {
      membership.set_load_test(link.name, {});
      suspects.note_use(link, now);
      if (member->latest.passed_load_test()) continue;
      suspects.note_use({Suspect::processor, link.name}, now);
      services.log("the link of node {} is still too slow, so it is set aside for {:.0f} s", link.name,
                   seconds_of(suspects.sentence_for_link(link.name, now)));
    }
  }
}

}  // namespace halo

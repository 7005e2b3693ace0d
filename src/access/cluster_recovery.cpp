#include "access/cluster_recovery.hpp"

#include <fmt/format.h>

#include "keeper/recovery.hpp"

namespace halo {

void recover_cluster(const ClusterOptions& cluster, const std::vector<std::string>& gone,
                     bool seats_drained_nodes) {
  const ClusterFile file = read_cluster_file(cluster.cluster);
  std::vector<Address> contacts = cluster.via;
  for (const Address& contact : contacts) host_of(contact);
  std::ranges::copy(file.contacts(), std::back_inserter(contacts));

  RealLoop loop;
  TcpNetwork network(loop, {.keys = keys_in(file.keys)});
  std::string obstacle = "no node answers; name one that is running with --via";
  std::string obstacle_to_word = obstacle;
  Recovery recovery(
      loop, network, contacts, gone,
      [&](const std::string& latest) {
        if (latest.empty()) return loop.stop();
        obstacle = latest;
        if (!recovery.is_withdrawn()) obstacle_to_word = latest;
        fmt::print(stderr, "Waiting: {}\n", obstacle);
      },
      file.known);
  if (seats_drained_nodes) recovery.seat_drained_nodes();
  std::string failure;
  recovery.give_up_after(cluster.patience(), [&](bool has_taken_effect) {
    failure = has_taken_effect
                  ? "the keepers have gone on, but the cluster is still waiting: " + obstacle
                  : "the command has run out of time and is withdrawn, and the cluster is still waiting: " +
                        obstacle_to_word;
    loop.stop();
  });
  loop.run();
  if (!failure.empty()) throw std::runtime_error(failure);
  const KnownCluster& known = recovery.known();
  update_known_cluster(file.keys, file.identity,
                       {.bootstrapped = known.bootstrapped, .generation = known.generation});
}

}  // namespace halo

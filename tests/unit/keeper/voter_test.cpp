#include <gtest/gtest.h>

#include "unit/keeper/simulated_cluster.hpp"

namespace halo::keeping {
namespace {

TEST(Voter, KeepsItsPromiseThroughAPowerCut) {
  SimulatedCluster cluster(1, 3);
  cluster[1].crash();
  cluster[2].crash();
  sim::Process& rival = cluster.world.add_client("rival").process();
  Envelope reply;
  rival.network().listen(Lane::keeper, {[&](const Address&, const Bytes& bytes) {
                                          reply.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
                                        },
                                        [](const Address&) {}});
  const auto tell = [&](const Envelope& request) {
    reply.Clear();
    cluster.world.run_for(20s);
    rival.network().disconnect(cluster.address(0), Lane::keeper);
    rival.network().send(cluster.address(0), Lane::keeper, bytes_of(request.SerializeAsString()));
    return cluster.world.run_until([&] { return reply.body_case() != Envelope::BODY_NOT_SET; }, 5s);
  };
  Envelope request;
  request.mutable_vote_request()->mutable_ballot()->set_round(7);
  ASSERT_TRUE(tell(request));
  cluster[0].cut_power();
  cluster[0].start();

  for (const uint64_t round : {6, 7}) {
    Write& write = *request.mutable_write();
    write.mutable_ballot()->set_round(round);
    *write.mutable_register_state()->mutable_version()->mutable_ballot() = write.ballot();
    ASSERT_TRUE(tell(request));
    cluster.world.run_for(1s);
    EXPECT_EQ(cluster.saved(0).register_state().has_version(), round == 7);
  }
}

}  // namespace
}  // namespace halo::keeping

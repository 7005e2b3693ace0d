#include "keeper/cluster_file.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "base/error.hpp"
#include "base/scratch_folder.hpp"

namespace halo {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(ClusterFile, ReadsWhatInitWrote) {
  const ScratchFolder scratch;
  const ClusterPlan plan{
      .nodes = {"a:1", "a:2", "[::1]:3", "d:4"}, .etcd = {100, 101}, .encrypt_bulk = false};
  const ClusterFile written = init_cluster(plan, scratch / "cluster.toml");
  const ClusterFile file = read_cluster_file(scratch / "cluster.toml");
  EXPECT_EQ(file.identity, written.identity);
  EXPECT_EQ(file.keys, scratch / "keys");
  EXPECT_EQ(file.etcd_members, 3U);
  EXPECT_FALSE(file.encrypt_bulk);
  ASSERT_EQ(file.keepers.size(), 3U);
  EXPECT_EQ(file.keepers[1].etcd.client, 102);
  EXPECT_EQ(file.keepers[2].address, "[::1]:3");
  EXPECT_EQ(file.keepers[2].etcd.peer, 101);
  EXPECT_THAT(file.other_nodes, testing::ElementsAre("d:4"));
}

TEST(ClusterFile, ABootstrapIsNeverForgottenOrReplaced) {
  const ScratchFolder scratch;
  const ClusterFile file = init_cluster({.nodes = {"a:1", "b:1"}}, scratch / "cluster.toml");
  const KnownCluster bootstrapped{~uint64_t{0}, {"c:1", "b:1"}};
  for (const KnownCluster& news :
       {{0, {"x:1"}}, bootstrapped, {bootstrapped.bootstrapped, {}}, {0, {"y:1"}}, {7, {"z:1"}}})
    EXPECT_EQ(update_known_cluster(file.keys, file.identity, news), "");
  EXPECT_EQ(read_cluster_file(scratch / "cluster.toml").known, bootstrapped);
  EXPECT_THAT(read_cluster_file(scratch / "cluster.toml").contacts(),
              testing::ElementsAre("c:1", "b:1", "a:1"));

  EXPECT_EQ(read_known_cluster(file.keys, "another"), KnownCluster());
  std::ofstream(file.keys / "known.toml") << "identity = ";
  EXPECT_EQ(read_cluster_file(scratch / "cluster.toml").known, KnownCluster());
}

TEST(ClusterFile, TwoNodesRunOneMember) {
  const ScratchFolder scratch;
  EXPECT_EQ(init_cluster({.nodes = {"a:1", "b:1"}}, scratch / "cluster.toml").etcd_members, 1U);
}

TEST(ClusterFile, InitReplacesNeitherFileNorKeys) {
  const ScratchFolder scratch;
  init_cluster({.nodes = {"a:1"}}, scratch / "cluster.toml");
  EXPECT_THROW(init_cluster({.nodes = {"a:1"}}, scratch / "cluster.toml"), BadInput);
  EXPECT_THROW(init_cluster({.nodes = {"a:1"}}, scratch / "other.toml"), BadInput);
}

TEST(ClusterFile, MistakesAreNamed) {
  const ScratchFolder scratch;
  const std::string keeper = "\n[[keeper]]\naddress = 'a:1'\n";
  const std::pair<std::string, std::string> cases[] = {
      {"identity = ", "line 1"},
      {"identity = 'x'", "no [[keeper]]"},
      {keeper, "`identity` is missing"},
      {"identity = 'x'\netcd_member = 3" + keeper, "`etcd_member` is not a setting"},
      {"identity = 'x'\netcd_members = 2" + keeper, "1, 3 or 5"},
      {"identity = 'x'\nother_nodes = 'b:1'" + keeper, "a list of addresses"},
      {"identity = 'x'\nother_nodes = ['b']" + keeper, "HOST:PORT"},
      {"identity = 'x'" + keeper + keeper, "named twice"},
      {"identity = 'x'" + keeper + "etcd_peer_port = 70000", "`etcd_peer_port`"},
      {"identity = 'x'\n[[keeper]]\naddress = 'a:70000'", "HOST:PORT"},
  };
  for (const auto& [text, complaint] : cases) {
    std::ofstream(scratch / "cluster.toml") << text;
    EXPECT_THAT([&] { read_cluster_file(scratch / "cluster.toml"); },
                ThrowsMessage<BadInput>(HasSubstr(complaint)));
  }
}

}  // namespace
}  // namespace halo

#include <csignal>
#include <nlohmann/json.hpp>

#include "rigs.hpp"

namespace halo {
namespace {

struct EtcdStoreTest : testing::Test, RealRig {
  std::optional<Store::Listing> list(Store& store) {
    return reply<Store::Listing>([&](auto done) { store.list("", done); });
  }
  std::optional<Store::Outcome> put(Store& store, const std::string& key) {
    return reply<Store::Outcome>([&](auto done) { store.commit({.puts = {{key, ""}}}, done); });
  }
  /// The member that `store` asks first.
  bool is_leader(EtcdStore& store) {
    const auto status =
        reply<nlohmann::json>([&](auto done) { store.call("/v3/maintenance/status", {}, done); });
    return status.value().at("leader") == status->at("header").at("member_id");
  }
};

TEST_F(EtcdStoreTest, OneCallGetsPastAFrozenMemberAndWatchesFollow) {
  const std::vector<Address> addresses = {free_address(), free_address(), free_address()};
  const EtcdCluster cluster(*this, "three", addresses);
  EtcdStore first(loop(), {keys, {addresses[0]}});
  const size_t follower = is_leader(first) ? 1 : 0;

  EtcdStore store(loop(), {keys, {addresses[follower], addresses[2]}});
  EtcdStore idle_watcher(loop(), {keys, {addresses[follower], addresses[2]}});
  int hints = 0;
  const auto watch = idle_watcher.watch("", [&] { ++hints; });
  ASSERT_TRUE(run_until([&] { return hints > 0; }));
  const auto lease = reply<Store::LeaseId>([&](auto done) { store.grant(60s, done); });
  ASSERT_TRUE(lease) << "the healthy cluster granted no lease";

  cluster.signal(follower, SIGSTOP);
  hints = 0;
  EXPECT_EQ(reply<bool>([&](auto done) { store.renew(lease.value(), done); }), true);
  EXPECT_TRUE(put(store, "key").value().applied);
  EXPECT_TRUE(run_until([&] { return hints > 0; }));
}

TEST_F(EtcdStoreTest, NeitherReadsNorWritesAnotherClusterOnTheSameAddress) {
  const Address address = free_address();
  std::optional<EtcdCluster> cluster(std::in_place, *this, "old", std::vector{address});
  EtcdStore old_store(loop(), {keys, {address}});
  ASSERT_TRUE(put(old_store, "old"));

  cluster.emplace(*this, "new", std::vector{address});
  EXPECT_FALSE(put(old_store, "stray"));
  EXPECT_FALSE(list(old_store));
  EtcdStore new_store(loop(), {keys, {}});
  new_store.set_endpoints({free_address(), address});
  EXPECT_TRUE(list(new_store).value().entries.empty());
  EXPECT_NE(new_store.cluster_id(), old_store.cluster_id());
}

TEST_F(EtcdStoreTest, OtherKeysGetNothing) {
  const Address address = free_address();
  const EtcdCluster cluster(*this, "guarded", {address});
  Keys intruder = generate_keys(folder / "intruder");
  intruder.authority = keys.authority;
  EtcdStore store(loop(), {intruder, {address}});
  EXPECT_FALSE(list(store));
}

}  // namespace
}  // namespace halo

// One contract for the simulated store, the in-memory one and real etcd.
#include <fmt/format.h>

#include "platform/memory_store.hpp"
#include "rigs.hpp"

namespace halo {
namespace {

struct Simulated : SimRig {
  Store& store = machine.process().store();
};

struct InMemory : SimRig {
  MemoryStore store{loop()};
};

struct Etcd : RealRig {
  Address address = free_address();
  EtcdCluster cluster{*this, "contract", {address}};
  EtcdStore store{loop(), {keys, {address}}};
};

template <class Base>
struct Blocking : Base {
  Store::Listing list(const std::string& prefix) {
    return this->template reply<Store::Listing>([&](auto done) { this->store.list(prefix, done); }).value();
  }
  Store::Outcome commit(const Store::Transaction& wanted) {
    return this->template reply<Store::Outcome>([&](auto done) { this->store.commit(wanted, done); }).value();
  }
  Store::LeaseId grant(Duration time) {
    return this->template reply<Store::LeaseId>([&](auto done) { this->store.grant(time, done); }).value();
  }
  bool renew(Store::LeaseId lease) {
    return this->template reply<bool>([&](auto done) { this->store.renew(lease, done); }).value();
  }
  bool revoke(Store::LeaseId lease) {
    return this->template reply<bool>([&](auto done) { this->store.revoke(lease, done); }).value();
  }
};

template <class Base>
struct StoreContract : testing::Test, Blocking<Base> {};
using Stores = testing::Types<Simulated, InMemory, Etcd>;
TYPED_TEST_SUITE(StoreContract, Stores, );

TYPED_TEST(StoreContract, ListsAnyBytesByPrefixInOrder) {
  const std::string binary("\0\xff\"\n=", 5);
  const std::string large(1'000'000, 'x');
  const Store::Outcome outcome =
      this->commit({.puts = {{"a/2", binary}, {"a/1", ""}, {"a0", "-"}, {"a/\xff", large}, {"b", "-"}}});
  const Store::Listing listing = this->list("a/");
  ASSERT_EQ(listing.entries.size(), 3U);
  EXPECT_EQ(listing.revision, outcome.revision);
  EXPECT_EQ(listing.entries[0].key, "a/1");
  EXPECT_EQ(listing.entries[1].value, binary);
  EXPECT_EQ(listing.entries[1].revision, outcome.revision);
  EXPECT_TRUE(listing.entries[2].value == large);
  EXPECT_EQ(this->list("a/\xff").entries.size(), 1U);
  EXPECT_EQ(this->list("").entries.size(), 5U);
}

TYPED_TEST(StoreContract, AppliesAllOrNothing) {
  const Store::Revision first = this->commit({{{"k", 0}}, {{"k", "1"}}}).revision;
  EXPECT_FALSE(this->commit({{{"k", 0}}, {{"other", "2"}}, {"k"}}).applied);
  EXPECT_FALSE(this->commit({{{"k", first}, {"absent", first}}, {{"k", "3"}}}).applied);
  EXPECT_EQ(this->list("").revision, first);
  EXPECT_TRUE(this->commit({{{"k", first}}, {{"other", "4"}}, {"k"}}).applied);
  EXPECT_EQ(this->list("").entries.at(0).key, "other");
}

TYPED_TEST(StoreContract, KeysLastAsLongAsTheirLease) {
  const Store::LeaseId renewed = this->grant(600s);
  const Store::LeaseId neglected = this->grant(2s);
  EXPECT_TRUE(this->commit({.puts = {{"kept", "", renewed}, {"lost", "", neglected}}}).applied);
  for (int waited = 0; waited < 300 && !this->list("lost").entries.empty(); ++waited) this->run_for(100ms);
  EXPECT_FALSE(this->renew(neglected));
  EXPECT_FALSE(this->commit({.puts = {{"late", "", neglected}}}).applied);
  EXPECT_TRUE(this->renew(renewed));
  EXPECT_EQ(this->list("").entries.at(0).lease, renewed);
  EXPECT_TRUE(this->revoke(renewed));
  EXPECT_FALSE(this->revoke(renewed));
  EXPECT_TRUE(this->list("").entries.empty());
}

TYPED_TEST(StoreContract, WatchHintsAtEachChangeUntilDestroyed) {
  int hints = 0;
  auto watch = this->store.watch("w/", [&] { ++hints; });
  for (const auto& change :
       {Store::Transaction{.puts = {{"w/1", ""}}}, Store::Transaction{.removals = {"w/1"}}}) {
    this->run_for(200ms);
    hints = 0;
    this->commit(change);
    EXPECT_TRUE(this->run_until([&] { return hints > 0; }));
  }
  watch.reset();
  hints = 0;
  this->commit({.puts = {{"w/2", ""}}});
  this->run_for(200ms);
  EXPECT_EQ(hints, 0);
}

/// Everything that a store replies to a fixed random sequence of calls.
template <class Base>
std::vector<std::string> transcript() {
  Blocking<Base> rig;
  sim::Random random(7);
  std::vector<Store::LeaseId> leases = {0, rig.grant(600s)};
  std::vector<std::string> lines;
  std::map<std::string, Store::Revision> revisions;
  const auto any_key = [&](char family) { return fmt::format("{}{}", family, random.below(3)); };
  const auto any_lease = [&] { return random.chance(0.5) ? leases.back() : random.pick(leases); };
  for (int round = 0; round < 200; ++round) {
    if (random.chance(0.1)) leases.push_back(rig.grant(600s));
    if (random.chance(0.1))
      lines.push_back(fmt::format("revoke {}", rig.revoke(leases[1 + random.below(leases.size() - 1)])));
    const bool swapped = random.chance(0.5);
    const std::string tested = any_key('a');
    Store::Transaction change;
    if (random.chance(0.6)) change.conditions.push_back({tested, revisions[tested]});
    if (random.chance(0.7))
      change.puts.push_back({any_key(swapped ? 'a' : 'b'), std::to_string(round), any_lease()});
    if (random.chance(0.4)) change.removals.push_back(any_key(swapped ? 'b' : 'a'));
    const Store::Outcome outcome = rig.commit(change);
    lines.push_back(fmt::format("commit {} {}", outcome.applied, outcome.revision));
    for (const auto& entry : rig.list("").entries) {
      const auto lease = std::ranges::find(leases, entry.lease) - leases.begin();
      lines.push_back(fmt::format("{}={} at {} with {}", entry.key, entry.value, entry.revision, lease));
      revisions[entry.key] = entry.revision;
    }
  }
  return lines;
}

TEST(StoreTranscript, SimulatedStoreAndEtcdGiveTheSameReplies) {
  EXPECT_EQ(transcript<Simulated>(), transcript<Etcd>());
}

}  // namespace
}  // namespace halo

// The keepers of several nodes in one process, with real sockets, disks and etcd.
#include <gmock/gmock.h>
#include <unistd.h>

#include <algorithm>
#include <boost/asio/ip/tcp.hpp>
#include <fstream>

#include "base/scratch_folder.hpp"
#include "keeper/keepers.hpp"
#include "keeper/protocol/register_state.hpp"
#include "keeper/real_etcd.hpp"
#include "platform/real/etcd_store.hpp"
#include "platform/real/real_disk.hpp"
#include "platform/real/tcp_network.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

class RealKeepers : public testing::Test {
 protected:
  struct Node {
    std::unique_ptr<TcpNetwork> network;
    std::unique_ptr<RealDisk> disk;
    std::unique_ptr<Keeper> keeper;
    Store* store = nullptr;
    uint64_t generation = 0;
    CommittedValue carried;
    std::string waiting;
  };

  void choose_addresses(size_t count) {
    fs::create_directories(scratch_ / "trial");
    const Keys keys = generate_keys(scratch_ / "trial");
    std::vector<std::unique_ptr<TcpNetwork>> holders;
    addresses_.clear();
    for (size_t i = 0; i < count; ++i) {
      holders.push_back(std::make_unique<TcpNetwork>(loop_, TcpNetwork::Options{keys, "127.0.0.1:0"}));
      addresses_.push_back(holders.back()->address());
      if (i == folders_.size()) folders_.push_back(scratch_ / std::to_string(i));
    }
    fs::remove_all(scratch_ / "trial");
  }

  void begin(size_t count) {
    choose_addresses(count);
    init_cluster({.nodes = addresses_}, file_path());
    start_all();
  }

  void start_all() {
    for (size_t i = 0; i < addresses_.size(); ++i) start(i);
    ASSERT_TRUE(
        eventually([&] { return std::ranges::all_of(nodes_, [](auto& n) { return n.second.store; }); }));
  }

  void start(size_t i) {
    const ClusterFile file = read_cluster_file(file_path());
    Node& node = nodes_[i];
    node.network =
        std::make_unique<TcpNetwork>(loop_, TcpNetwork::Options{keys_in(file.keys), addresses_[i]});
    node.keeper = make_cluster_keeper(loop_, *node.network, file, {folders_[i]});
    listen(node);
  }

  void start_solo() {
    Node& node = nodes_[0];
    node.disk = std::make_unique<RealDisk>(loop_, folders_[0]);
    node.keeper = make_solo_keeper(loop_, *node.disk);
    listen(node);
    ASSERT_TRUE(eventually([&] { return node.store != nullptr; }));
  }

  static void listen(Node& node) {
    node.keeper->start({[&node](uint64_t generation, Store& store, const CommittedValue& carried) {
                          node.generation = generation;
                          node.store = &store;
                          node.carried = carried;
                        },
                        [&node](const std::string& reason) { node.waiting = reason; }});
  }

  bool eventually(const std::function<bool()>& done) {
    for (const Duration deadline = loop_.now() + 90s; !done();) {
      if (loop_.now() > deadline) return false;
      loop_.after(10ms, [this] { loop_.stop(); });
      loop_.run();
    }
    return true;
  }

  /// Commits `value` and persists it, as a coordinator would, trying until both have worked.
  bool announce(size_t i, const std::string& value) {
    Node& node = nodes_[i];
    auto state = std::make_shared<std::optional<bool>>(false);
    return eventually([&] {
      if (*state != false || node.store == nullptr) return *state == true;
      state->reset();
      node.store->commit({.puts = {{"key", value}}}, [&node, state, value](auto outcome) {
        if (!outcome) return void(*state = false);
        node.keeper->persist({node.generation, outcome->revision, value},
                             [state](bool done) { *state = done; });
      });
      return false;
    });
  }

  /// The nodes whose etcd members have been seen to commit, by the register state on node `i`'s disk.
  std::set<uint64_t> serving_tickets(size_t i) const {
    std::ifstream file(folders_[i] / keeping::saved_path, std::ios::binary);
    const std::string bytes(std::istreambuf_iterator<char>(file), {});
    const keeping::Saved saved = keeping::decode_saved(view_of(bytes));
    std::set<uint64_t> tickets;
    for (const keeping::Member& member : saved.register_state().members()) {
      if (member.serving()) tickets.insert(member.ticket());
    }
    return tickets;
  }

  fs::path file_path() const { return scratch_ / "cluster.toml"; }

  ScratchFolder scratch_;
  RealLoop loop_;
  std::vector<Address> addresses_;
  std::vector<fs::path> folders_;
  std::map<size_t, Node> nodes_;
};

TEST_F(RealKeepers, ThePortsThatAreOfferedForEtcdAreGivenToNobodyElse) {
  namespace ip = boost::asio::ip;
  choose_addresses(3);
  init_cluster({.nodes = addresses_}, file_path());
  keeping::RealEtcd etcd(loop_, addresses_[0], read_cluster_file(file_path()), {folders_[0]});
  const keeping::Urls urls = etcd.offer();
  for (const std::string& url : {urls.client(), urls.peer()}) {
    const auto port = static_cast<uint16_t>(std::stoul(url.substr(url.rfind(':') + 1)));
    boost::system::error_code error;
    ip::tcp::socket(loop_.context(), ip::tcp::v4()).bind({ip::address_v4::loopback(), port}, error);
    EXPECT_EQ(error, boost::asio::error::address_in_use) << url;
  }
}

TEST_F(RealKeepers, MembersAreReplacedWithoutANewGeneration) {
  begin(4);
  ASSERT_TRUE(announce(3, "first"));
  ASSERT_TRUE(eventually([&] { return serving_tickets(2).size() == 3; }));
  for (const bool restarts : {true, false}) {
    const std::set<uint64_t> before = serving_tickets(2);
    const uint64_t generation = nodes_[2].generation;
    nodes_.erase(0);
    if (restarts) start(0);
    ASSERT_TRUE(eventually([&] { return serving_tickets(2).size() == 3 && serving_tickets(2) != before; }));
    ASSERT_TRUE(announce(3, "later"));
    EXPECT_EQ(nodes_[3].generation, generation);
  }
}

TEST_F(RealKeepers, CommittedValueOutlivesTheLossOfAllMembersAndAnOldDisk) {
  begin(3);
  ASSERT_TRUE(announce(0, "old"));
  fs::copy(folders_[1] / keeping::saved_path, scratch_ / "old");
  ASSERT_TRUE(announce(0, "new"));
  nodes_.clear();
  fs::rename(scratch_ / "old", folders_[1] / keeping::saved_path);
  start_all();
  for (auto& [i, node] : nodes_) EXPECT_EQ(node.carried.value, "new");

  std::optional<Store::Listing> listing;
  ASSERT_TRUE(announce(1, "newer"));
  nodes_[1].store->list("", [&](auto reply) { listing = reply; });
  ASSERT_TRUE(eventually([&] { return listing.has_value(); }));
  EXPECT_EQ(listing->revision, 2) << "the new generation did not begin empty";
}

TEST_F(RealKeepers, LocalRunCarriesOnWithAnyNodeCount) {
  uint64_t generation = 0;
  std::string value;
  for (const size_t count : {2, 6, 1, 1, 3}) {
    choose_addresses(count);
    found_local_cluster(file_path(), addresses_, folders_);
    count == 1 ? start_solo() : start_all();
    EXPECT_GT(nodes_[count - 1].generation, generation);
    EXPECT_EQ(nodes_[count - 1].carried.value, value);
    ASSERT_TRUE(announce(count - 1, value += "x"));
    generation = nodes_[count - 1].generation;
    nodes_.clear();
    EXPECT_EQ(newest_committed_value(folders_).value_or(CommittedValue()).value, value);
  }
}

TEST_F(RealKeepers, DamagedOnlyCopyIsAnErrorAndNotAFreshStart) {
  choose_addresses(1);
  start_solo();
  ASSERT_TRUE(announce(0, "saved"));
  nodes_.clear();
  std::ofstream(folders_[0] / keeping::saved_path, std::ios::app) << "x";
  EXPECT_THROW(newest_committed_value(folders_), Corrupt);
  EXPECT_THROW(found_local_cluster(file_path(), addresses_, folders_), Corrupt);
}

TEST_F(RealKeepers, FolderOfAnotherClusterIsRefused) {
  begin(1);
  nodes_.clear();
  fs::remove(file_path());
  fs::remove_all(scratch_ / keys_folder);
  init_cluster({.nodes = addresses_}, file_path());
  start(0);
  ASSERT_TRUE(eventually([&] { return !nodes_[0].waiting.empty(); }));
  EXPECT_THAT(nodes_[0].waiting, testing::HasSubstr("another cluster"));
}

}  // namespace
}  // namespace halo

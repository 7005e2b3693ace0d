// Copying a save's shards to a shared folder and back, while nodes, disks and the folder fail.
#include <gmock/gmock.h>

#include "checkpoint/transfer/order.hpp"
#include "unit/checkpoint/checkpoint_stores.hpp"

namespace halo {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

/// A file server, and how the machines see it.
struct FileServer {
  sim::Drive drive;
  std::set<Address> unmounted, hung;
  std::map<Address, uint64_t> bytes_of;  ///< that each machine has read and written
};

class MountedFiles final : public SharedFiles {
 public:
  MountedFiles(sim::Process& process, FileServer& server) : process_(process), server_(server) {}

  void read(const std::string& path, uint64_t offset, uint64_t count,
            std::function<void(std::error_code, Bytes)> done) override {
    with(path, [=, this](const Bytes* file) {
      if (file == nullptr || offset > file->size()) return done(absent_, {});
      const ByteView part = ByteView(*file).subspan(offset, std::min(count, file->size() - offset));
      server_.bytes_of[process_.machine().address()] += part.size();
      done({}, Bytes(part));
    });
  }
  void append(const std::string& draft, uint64_t offset, Bytes bytes, Done done) override {
    with(draft, [=, this](const Bytes* file) {
      if (file == nullptr || file->size() != offset) return done(absent_);
      server_.bytes_of[process_.machine().address()] += bytes.size();
      done(server_.drive.write(draft, offset, std::make_shared<const Bytes>(bytes)));
    });
  }
  void work_on(const std::string&, std::function<void(const std::string&)>,
               std::function<void(std::string)>) override {
    ADD_FAILURE() << "only real files can be converted";
  }
  void sync(const std::string& draft, Done done) override {
    with(draft,
         [=, this](const Bytes* file) { done(file == nullptr ? absent_ : server_.drive.sync(draft)); });
  }

 private:
  void with(const std::string& path, std::function<void(const Bytes*)> use) {
    const Address& self = process_.machine().address();
    if (server_.hung.contains(self)) return;
    process_.loop().after(
        1ms, [=, this] { use(server_.unmounted.contains(self) ? nullptr : server_.drive.find(path)); });
  }

  const std::error_code absent_ = make_error_code(std::errc::no_such_file_or_directory);
  sim::Process& process_;
  FileServer& server_;
};

class Site {
 public:
  explicit Site(size_t nodes, uint64_t seed = 1)
      : stores(nodes, seed, [this](sim::Process& process, CheckpointSettings& settings) {
          settings.shared_files = &process.emplace<MountedFiles>(process, server);
          if (settings.name.empty()) own_files_ = settings.shared_files;
        }) {}

  /// What the nodes have of these shards after a power cut.
  CheckResult check_durable(const Manifest& copy) {
    stores.cut_all_power();
    stores.world.run_for(stores.world.conditions().link_timeout);
    return stores.verify(copy.shards);
  }

  TransferResult archive(const Manifest& save) {
    drafts_.assign(save.shards.size(), "");
    const auto new_draft = [this](size_t shard) {
      if (!drafts_[shard].empty()) server.drive.remove(drafts_[shard]);
      drafts_[shard] = fmt::format("/drafts/{}.partial", ++serials_);
      server.drive.replace(drafts_[shard], {});
      return drafts_[shard];
    };
    return run({.source = {.state = save, .model = stores.model, .is_on_nodes = true},
                .nodes = stores.listed(),
                .new_draft = new_draft,
                .own_files = own_files_});
  }

  /// What the drafts would hold after a power cut of the server.
  std::vector<Bytes> durable_drafts() const {
    std::vector<Bytes> files;
    for (const std::string& draft : drafts_) files.push_back(*server.drive.durable(draft));
    return files;
  }

  std::vector<Bytes> files_of(const Manifest& save) {
    std::vector<Bytes> files;
    for (const Shard& shard : save.shards)
      files.push_back(*stores.machine(shard.replicas[0]).drive().find(shard.name));
    return files;
  }

  /// Puts the files on the server.
  TransferSource offer(const Manifest& save, const std::vector<Bytes>& files) {
    TransferSource source{.state = save, .model = stores.model};
    for (size_t shard = 0; shard < files.size(); ++shard)
      server.drive.replace(source.files.emplace_back("/archive/" + save.shards[shard].name), files[shard]);
    source.open = [this](const Shard& shard) -> NextEntry {
      const Bytes file = *server.drive.find("/archive/" + shard.name);
      server.bytes_of["client"] += file.size();
      const size_t tail = ShardIndex::tail_bytes(ByteView(file).last(ShardIndex::trailer_bytes), file.size());
      return [file, index = ShardIndex::parse(ByteView(file).last(tail)), next = size_t{0},
              offset = size_t{0}]() mutable {
        if (next == index.entries.size()) return std::optional<StoredEntry>();
        const IndexEntry& entry = index.entries[next++];
        const ByteView bytes =
            ByteView(file).subspan(std::exchange(offset, offset + entry.stored_bytes), entry.stored_bytes);
        return std::optional(StoredEntry{entry, Bytes(bytes)});
      };
    };
    return source;
  }

  TransferResult import(TransferSource source) {
    return run({.source = std::move(source),
                .nodes = stores.listed(),
                .id = {99, 10, 0},
                .redundancy = {.copies = 3}});
  }

  FileServer server;

 private:
  TransferResult run(TransferOrder order) {
    return stores.wait<TransferResult>(
        [&](auto done) { return stores.client().transfer(std::move(order), done); });
  }

  SharedFiles* own_files_ = nullptr;
  std::vector<std::string> drafts_;
  uint64_t serials_ = 0;

 public:
  CheckpointStores stores;
};

Manifest joined(const TransferResult& result) {
  Manifest all;
  for (const std::optional<Manifest>& part : result.copied) all.merge(part.value());
  return all;
}

TEST(Transfer, NodesWriteTheShardsAsTheyAreAndSendTheClientNoneOfThem) {
  Site site(4);
  const Manifest save = site.stores.save_all();
  uint64_t to_client = 0;
  site.stores.world.on_send = [&](auto&, const Address& to, Lane, ByteView message) {
    if (to.starts_with("client")) to_client += message.size();
  };
  EXPECT_EQ(site.archive(save).failure, "");
  EXPECT_TRUE(site.durable_drafts() == site.files_of(save));
  EXPECT_LT(to_client, 200 * save.shards.size());
  EXPECT_EQ(site.server.bytes_of.size(), 4U);
  EXPECT_FALSE(site.server.bytes_of.contains("client"));
}

TEST(Transfer, TheClientWritesOnlyWhatNoReplicaCan) {
  Site site(4);
  const Manifest save = site.stores.save_all();
  for (const char* node : {"n0", "n1", "n2", "n3"}) {
    site.server.unmounted.insert(site.stores.machine(node).address());
    uint64_t unreachable = 0;
    for (const Shard& shard : save.shards) {
      const auto is_unmounted = [&](const std::string& name) {
        return site.server.unmounted.contains(name + ":1");
      };
      if (std::ranges::all_of(shard.replicas, is_unmounted)) unreachable += shard.bytes;
    }
    site.server.bytes_of.clear();
    EXPECT_EQ(site.archive(save).failure, "");
    EXPECT_TRUE(site.durable_drafts() == site.files_of(save));
    EXPECT_EQ(site.server.bytes_of["client"], unreachable);
  }
}

/// Harms node 1, or the client, as the message with this number is sent.
void harm_at(Site& site, size_t moment, size_t harm) {
  sim::SimWorld& world = site.stores.world;
  world.on_send = [&site, &world, moment, harm, sent = size_t{0}](auto&, auto&, Lane, ByteView) mutable {
    if (++sent != moment) return;
    world.after({}, [&site, &world, harm] {
      sim::Machine& node = site.stores.machine(1);
      sim::Machine& paused = harm == 2 ? node : *world.find("client");
      if (harm == 0) node.cut_power();
      if (harm == 1) node.restart();
      if (harm == 2 || harm == 3) paused.pause(), world.after(50s, [&paused] { paused.resume(); });
      if (harm == 4) site.server.hung.insert(node.address());
      if (harm == 5) site.server.unmounted.insert(node.address());
    });
  };
}
constexpr size_t harms = 6;

TEST(Transfer, AnArchiveIsWholeWhateverBecomesOfANodeOnTheWay) {
  for (size_t trial = 0; trial < 10 * harms; ++trial) {
    SCOPED_TRACE(trial);
    Site site(3, trial);
    const Manifest save = site.stores.save_all();
    const std::vector<Bytes> files = site.files_of(save);
    harm_at(site, 1 + trial / harms * 11, trial % harms);
    ASSERT_EQ(site.archive(save).failure, "");
    EXPECT_TRUE(site.durable_drafts() == files);
    site.stores.world.run_for(2min);  // A node that was passed over wakes up.
    EXPECT_TRUE(site.durable_drafts() == files);
    EXPECT_EQ(site.server.drive.list("/drafts").size(), files.size());
  }
}

TEST(Transfer, ADamagedCopyIsPassedOverAndTwoAreNotArchived) {
  Site site(3);
  const Manifest save = site.stores.save_all();
  const std::vector<Bytes> files = site.files_of(save);
  const Shard& shard = save.shards[0];
  site.stores.damage(shard, 0, [](Bytes& bytes) { bytes[100] ^= std::byte{1}; });
  TransferResult result = site.archive(save);
  EXPECT_EQ(result.failure, "");
  EXPECT_TRUE(site.durable_drafts() == files);
  ASSERT_EQ(result.faults.size(), 1U);
  EXPECT_EQ(result.faults[0].replica, shard.replicas[0]);

  site.stores.damage(shard, 1, [](Bytes& bytes) { bytes[100] ^= std::byte{1}; });
  result = site.archive(save);
  EXPECT_THAT(result.failure, HasSubstr("no sound copy"));
  EXPECT_TRUE(result.is_source_at_fault);
}

TEST(Transfer, AFullFolderAndAWrongDigestAreNamed) {
  Site site(3);
  Manifest save = site.stores.save_all();
  ++save.digest.low;
  EXPECT_THAT(site.archive(save).failure, HasSubstr("but reads as"));

  site.server.drive.capacity_bytes = site.server.drive.used_bytes() + save.bytes() / 2;
  const TransferResult result = site.archive(save);
  EXPECT_THAT(result.failure, HasSubstr("No space left"));
  EXPECT_FALSE(result.is_source_at_fault);
}

TEST(Transfer, AnyNumberOfNodesReadAnArchiveOnceAndSyncThreeCopies) {
  Site first(3);
  const Manifest save = first.stores.save_all();
  for (const size_t nodes : {3, 7}) {
    Site site(nodes);
    const TransferResult result = site.import(site.offer(save, first.files_of(save)));
    ASSERT_EQ(result.failure, "");
    uint64_t read = 0;
    for (const auto& [machine, bytes] : site.server.bytes_of) read += bytes;
    EXPECT_EQ(read, save.bytes() + save.shards.size() * ShardIndex::trailer_bytes);
    EXPECT_EQ(site.server.bytes_of.size(), nodes);
    EXPECT_FALSE(site.server.bytes_of.contains("client"));

    const Manifest copy = joined(result);
    EXPECT_EQ(count_copies(copy.shards, site.stores.replicas).machines, 3U);
    const CheckResult check = site.check_durable(copy);
    EXPECT_TRUE(check.faults.empty());
    EXPECT_EQ(check.digest, first.stores.true_digest());
  }
}

TEST(Transfer, AnImportIsWholeWhateverBecomesOfANodeOnTheWay) {
  Site first(3);
  const Manifest save = first.stores.save_all();
  for (size_t trial = 0; trial < 10 * harms; ++trial) {
    SCOPED_TRACE(trial);
    Site site(4, trial);
    harm_at(site, 1 + trial / harms * 25, trial % harms);
    const TransferResult result = site.import(site.offer(save, first.files_of(save)));
    ASSERT_EQ(result.failure, "");
    site.stores.world.on_send = nullptr;
    site.stores.world.run_for(2min);
    const CheckResult check = site.check_durable(joined(result));
    EXPECT_TRUE(check.faults.empty());
    EXPECT_EQ(check.digest, save.digest);
  }
}

TEST(Transfer, NoNodeKeepsADamagedShardOfAnArchive) {
  Site first(3), site(3);
  const Manifest save = first.stores.save_all();
  std::vector<Bytes> files = first.files_of(save);
  files[0][100] ^= std::byte{1};
  const TransferResult result = site.import(site.offer(save, files));
  EXPECT_THAT(result.failure, HasSubstr(save.shards[0].name + " is damaged"));
  EXPECT_TRUE(result.is_source_at_fault);
  site.stores.world.run_for(2min);
  for (size_t node = 0; node < 3; ++node)
    EXPECT_FALSE(site.stores[node].holds(shard_name({99, 10, 0}, 0, 0)));
}

TEST(Transfer, ANodeReadsNoEntryOfAFileForAClientThatLacksItsNameOrChecksum) {
  Site first(3);
  Manifest save = first.stores.save_all();
  save.shards.resize(1);
  for (const bool lacks_name : {false, true}) {
    Site site(3);
    TransferSource source = site.offer(save, first.files_of(save));
    source.open = [](const Shard&) -> NextEntry { throw std::runtime_error("no permission"); };
    Shard& claimed = source.state.shards[0];
    lacks_name ? void(claimed.name = shard_name(save.id, 77, 0)) : void(++claimed.index_checksum);
    EXPECT_EQ(site.import(source).failure, "no permission");
    for (sim::Machine& machine : site.stores.world.machines())
      EXPECT_TRUE(machine.drive().list("vault").empty() && machine.drive().list("incoming").empty());
  }
}

TEST(Transfer, AnAgentWithTheIdOfAPlotIsRefused) {
  Site site(3);
  const World& world = site.stores.model->world;
  AgentRows dust;
  dust.add({5, uint64_t{1} << 40}, {1, 1, 1}, sample::bytes_in(sample::Dust()));
  SaveOrder order = site.stores.save_order(0, {CheckpointStores::run, 10, 1});
  order.chunks = {pack(world, {.box = everywhere, .kinds = {{}, dust.columns()}})};
  const Manifest save =
      site.stores.wait<SaveResult>([&](auto done) { return site.stores[0].save(order, done); }).part;
  TransferSource source{
      .state = save, .model = site.stores.model, .refused_ids = {6, {1}}, .is_on_nodes = true};
  EXPECT_EQ(site.import(source).failure, "");
  source.refused_ids.seed = 5;
  EXPECT_THAT(site.import(source).failure, HasSubstr("world.add_agents needs the id"));
}

}  // namespace
}  // namespace halo

// The keepers' protocol on a real disk and real etcd.
#include <spdlog/spdlog.h>

#include <future>
#include <random>

#include "keeper/keepers.hpp"
#include "keeper/protocol/agreed_keeper.hpp"
#include "keeper/protocol/register_state.hpp"
#include "keeper/real_etcd.hpp"
#include "platform/real/real_disk.hpp"

namespace halo {
namespace {

uint64_t fresh_seed() {
  std::random_device device;
  return uint64_t{device()} << 32 | device();
}

class ClusterKeeper final : public Keeper {
 public:
  ClusterKeeper(RealLoop& loop, Network& network, const ClusterFile& file, const KeeperOptions& options)
      : file_(file),
        disk_(loop, options.pinned_folder, {.reserved_file = keeping::saved_path}),
        etcd_(loop, network.address(), file, options),
        protocol_(make_agreed_keeper(loop, network, disk_, etcd_, file, fresh_seed(), options.machine,
                                     options.rack)) {}

  void know_folder(uint64_t key) override { protocol_->know_folder(key); }
  void know_drained_folders(const std::vector<uint64_t>& keys) override {
    protocol_->know_drained_folders(keys);
  }
  bool has_reserve() const override { return disk_.has_reserve(); }
  bool lacks_seat() const override { return protocol_->lacks_seat(); }
  void start(Listener listener) override {
    listener.learned = [this, also = std::move(listener.learned)](const KnownCluster& known) {
      write_down(known);
      if (also) also(known);
    };
    protocol_->start(std::move(listener));
  }
  void persist(CommittedValue committed_value, std::function<void(bool)> done) override {
    protocol_->persist(std::move(committed_value), std::move(done));
  }
  void read_revision(uint64_t generation, Store::Reply<Store::Revision> done) override {
    protocol_->read_revision(generation, std::move(done));
  }
  void discard_store(uint64_t generation) override { protocol_->discard_store(generation); }
  void list_nodes(const std::function<void(std::optional<NodeList>)>& done) override {
    protocol_->list_nodes(done);
  }
  uint64_t cluster_id() const override { return protocol_->cluster_id(); }
  void heard_of_bootstrap(uint64_t cluster_id) override { protocol_->heard_of_bootstrap(cluster_id); }
  void heard_of_silent_disk(int seconds) override { protocol_->heard_of_silent_disk(seconds); }
  void leave(const std::function<void()>& released, bool returns) override {
    protocol_->leave(released, returns);
  }

 private:
  /// On a thread of its own, since the keys may be on a shared file system that is slow or hangs.
  void write_down(const KnownCluster& known) {
    writing_ = std::async(std::launch::async, [this, known, earlier = std::move(writing_)]() mutable {
      const std::string failed_before = earlier.valid() ? earlier.get() : "";
      std::string failure = update_known_cluster(file_.keys, file_.identity, known);
      if (!failure.empty() && failure != failed_before) spdlog::warn("{}; see docs/faults.md", failure);
      return failure;
    });
  }

  const ClusterFile file_;
  std::future<std::string> writing_;
  RealDisk disk_;  ///< not the node's, whose queue may hold a whole checkpoint
  keeping::RealEtcd etcd_;
  std::unique_ptr<Keeper> protocol_;
};

}  // namespace

std::unique_ptr<Keeper> make_cluster_keeper(RealLoop& loop, Network& network, const ClusterFile& file,
                                            const KeeperOptions& options) {
  return std::make_unique<ClusterKeeper>(loop, network, file, options);
}

}  // namespace halo

// The keepers' protocol on a real disk and real etcd.
#include <random>

#include "keeper/keepers.hpp"
#include "keeper/protocol/agreed_keeper.hpp"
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
      : disk_(loop, options.data_folder),
        etcd_(loop, network.address(), file, options),
        protocol_(make_agreed_keeper(loop, network, disk_, etcd_, file, fresh_seed())) {}

  void start(Listener listener) override { protocol_->start(std::move(listener)); }
  void secure(Anchor anchor, std::function<void(bool)> done) override {
    protocol_->secure(std::move(anchor), std::move(done));
  }

 private:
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

// Reading an even sample of a save, which its replicas thin.
#include "unit/checkpoint/checkpoint_stores.hpp"

namespace halo {
namespace {

const Thinning tenth{{{0, everywhere, UINT64_MAX / 10}}, {{0, {0, 3, 0}, {2, 7, 1}}}};

Digest digest_of_sample(const World& world, const Bytes& chunk) {
  return sample::digest(world, {thin(world, unpack(world, chunk), tenth)});
}

Digest true_sample(const CheckpointStores& stores) {
  Digest sum;
  for (size_t node = 0; node < stores.size(); ++node) {
    for (const Bytes& chunk : stores.chunks(node)) sum += digest_of_sample(stores.model->world, chunk);
  }
  return sum;
}

/// Calls `meanwhile` with each chunk.
Digest read_sample(
    CheckpointStores& stores, const Manifest& save, const std::function<void()>& meanwhile = [] {}) {
  Digest sum;
  const auto deliver = [&](const Bytes& chunk, const std::function<void()>& freed) {
    sum += digest_of_sample(stores.model->world, chunk);
    meanwhile();
    freed();
  };
  const auto result = stores.wait<RestoreResult>([&](auto done) {
    return stores.client().restore(
        {save.shards, {everywhere}, stores.listed(), deliver, [] { return tenth; }}, done);
  });
  EXPECT_EQ(result.failure, "");
  return sum;
}

TEST(ThinnedRestore, ReplicasSendOnlyTheSampleIfTheyHaveTheModel) {
  CheckpointStores stores(4);
  const Manifest save = stores.save_all();
  std::vector<uint64_t> sent;
  for (const uint64_t run : {CheckpointStores::run, CheckpointStores::run + 1}) {
    for (size_t node = 0; node < 4; ++node) stores[node].set_model(run, stores.model);
    sent.push_back(0);
    stores.world.on_send = [&](auto&, auto&, Lane, ByteView message) { sent.back() += message.size(); };
    EXPECT_EQ(read_sample(stores, save), true_sample(stores));
  }
  EXPECT_LT(3 * sent[0], sent[1]);
}

TEST(ThinnedRestore, LosesNothingWithAReplicaOrADamagedCopy) {
  for (size_t moment = 1; moment < 20; moment += 3) {
    CheckpointStores stores(12, moment);
    const Manifest save = stores.save_all();
    const Shard& elsewhere = *std::ranges::find_if(
        save.shards, [](const Shard& shard) { return std::ranges::count(shard.replicas, "n11") == 0; });
    stores.damage(elsewhere, 0, [](Bytes& bytes) { bytes[100] ^= std::byte{1}; });
    size_t chunks = 0;
    const auto cut_power = [&] {
      if (++chunks == moment) stores.machine(11).cut_power();
    };
    EXPECT_EQ(read_sample(stores, save, cut_power), true_sample(stores));
    EXPECT_GT(chunks, moment);
  }
}

TEST(ThinnedRestore, KeepsMoreReplicasBusyThanAWholeRestoreMay) {
  CheckpointStores stores(96);
  const Manifest save = stores.save_all();
  int64_t unanswered = 0, most = 0;
  stores.world.on_send = [&](sim::Machine& from, auto&, Lane, ByteView) {
    unanswered += from.address().starts_with("client") ? 1 : -1;
    most = std::max(most, unanswered);
  };
  stores.restore(stores.client(), save.shards);
  const int64_t most_of_whole = std::exchange(most, 0);
  EXPECT_EQ(read_sample(stores, save), true_sample(stores));
  EXPECT_GT(most, 3 * most_of_whole);
}

}  // namespace
}  // namespace halo

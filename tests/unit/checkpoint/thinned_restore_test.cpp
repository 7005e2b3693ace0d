// Reading an even sample of a save, which its holders thin.
#include "unit/checkpoint/vaults.hpp"

namespace halo {
namespace {

const Thinning tenth{{{0, everywhere, UINT64_MAX / 10}}, {{0, {0, 3, 0}, {2, 7, 1}}}};

Digest digest_of_sample(const World& world, const Bytes& parcel) {
  return sample::digest(world, {thin(world, unpack(world, parcel), tenth)});
}

Digest true_sample(const Vaults& vaults) {
  Digest sum;
  for (size_t node = 0; node < vaults.size(); ++node) {
    for (const Bytes& parcel : vaults.parcels(node)) sum += digest_of_sample(vaults.model->world, parcel);
  }
  return sum;
}

/// Calls `meanwhile` with each parcel.
Digest read_sample(
    Vaults& vaults, const Manifest& save, const std::function<void()>& meanwhile = [] {}) {
  Digest sum;
  const auto deliver = [&](const Bytes& parcel, const std::function<void()>& freed) {
    sum += digest_of_sample(vaults.model->world, parcel);
    meanwhile();
    freed();
  };
  const auto result = vaults.wait<RestoreResult>([&](auto done) {
    return vaults.client().restore(
        {save.pieces, {everywhere}, vaults.listed(), deliver, [] { return tenth; }}, done);
  });
  EXPECT_EQ(result.failure, "");
  return sum;
}

TEST(ThinnedRestore, HoldersSendOnlyTheSampleIfTheyHaveTheModel) {
  Vaults vaults(4);
  const Manifest save = vaults.save_all();
  std::vector<uint64_t> sent;
  for (const uint64_t run : {Vaults::run, Vaults::run + 1}) {
    for (size_t node = 0; node < 4; ++node) vaults[node].set_model(run, vaults.model);
    sent.push_back(0);
    vaults.world.on_send = [&](auto&, auto&, Lane, ByteView message) { sent.back() += message.size(); };
    EXPECT_EQ(read_sample(vaults, save), true_sample(vaults));
  }
  EXPECT_LT(3 * sent[0], sent[1]);
}

TEST(ThinnedRestore, LosesNothingWithAHolderOrADamagedCopy) {
  for (size_t moment = 1; moment < 20; moment += 3) {
    Vaults vaults(12, moment);
    const Manifest save = vaults.save_all();
    const Piece& elsewhere = *std::ranges::find_if(
        save.pieces, [](const Piece& piece) { return std::ranges::count(piece.holders, "n11") == 0; });
    vaults.damage(elsewhere, 0, [](Bytes& bytes) { bytes[100] ^= std::byte{1}; });
    size_t parcels = 0;
    const auto cut_power = [&] {
      if (++parcels == moment) vaults.machine(11).cut_power();
    };
    EXPECT_EQ(read_sample(vaults, save, cut_power), true_sample(vaults));
    EXPECT_GT(parcels, moment);
  }
}

TEST(ThinnedRestore, KeepsMoreHoldersBusyThanAWholeRestoreMay) {
  Vaults vaults(96);
  const Manifest save = vaults.save_all();
  int64_t unanswered = 0, most = 0;
  vaults.world.on_send = [&](sim::Machine& from, auto&, Lane, ByteView) {
    unanswered += from.address().starts_with("client") ? 1 : -1;
    most = std::max(most, unanswered);
  };
  vaults.restore(vaults.client(), save.pieces);
  const int64_t most_of_whole = std::exchange(most, 0);
  EXPECT_EQ(read_sample(vaults, save), true_sample(vaults));
  EXPECT_GT(most, 3 * most_of_whole);
}

}  // namespace
}  // namespace halo

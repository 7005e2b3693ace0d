#include "cluster/coordinator/facts/metadata_log.hpp"

#include <fmt/format.h>
#include <zstd.h>

#include <bit>

namespace halo {
namespace {

/// The next snapshot removes them all in one transaction, which has at most 128 operations.
constexpr size_t most_patches = 120;
/// Smaller metadata is always written whole.
constexpr size_t least_bytes_to_patch = 2048;

std::string patch_key(size_t number) { return fmt::format("{}/{:03}", metadata_key, number); }

std::string make_patch(const std::string& before, const std::string& after) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  &ZSTD_freeCCtx);
  const int window_log = std::max(10, static_cast<int>(std::bit_width(before.size() + after.size())));
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_windowLog, window_log);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  ZSTD_CCtx_refPrefix(context.get(), before.data(), before.size());
  std::string patch(ZSTD_compressBound(after.size()), '\0');
  const size_t size = ZSTD_compress2(context.get(), patch.data(), patch.size(), after.data(), after.size());
  HALO_CHECK(!ZSTD_isError(size));
  return patch.substr(0, size);
}

std::string apply_patch(const std::string& before, const std::string& patch) {
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), &ZSTD_freeDCtx);
  const auto size = ZSTD_getFrameContentSize(patch.data(), patch.size());
  if (size > max_plain_metadata_bytes) throw Corrupt("a change to the cluster's metadata has no sound size");
  std::string after(size, '\0');
  ZSTD_DCtx_refPrefix(context.get(), before.data(), before.size());
  if (ZSTD_decompressDCtx(context.get(), after.data(), size, patch.data(), patch.size()) != size)
    throw Corrupt("a change to the cluster's metadata is damaged");
  return after;
}

}  // namespace

MetadataLog::MetadataLog(const Store::Listing& listing) {
  for (const Store::Entry& entry : listing.entries) {
    if (entry.key != (empty() ? metadata_key : patch_key(++patches_)))
      throw Corrupt("a change to the cluster's metadata is missing");
    if (empty()) {
      plain_ = expand_metadata(entry.value);
      snapshot_revision_ = entry.revision;
    } else {
      plain_ = apply_patch(plain_, entry.value);
      patch_bytes_ += entry.value.size();
    }
    revision_ = entry.revision;
  }
}

Store::Transaction MetadataLog::change_to(const std::string& plain, const std::string& snapshot) const {
  const std::string next_key = patch_key(patches_ + 1);
  Store::Transaction transaction{.conditions = {{metadata_key, snapshot_revision_}, {next_key, 0}}};
  if (!empty() && patches_ < most_patches && snapshot.size() >= least_bytes_to_patch) {
    std::string patch = make_patch(plain_, plain);
    if (patch_bytes_ + patch.size() < snapshot.size()) {
      transaction.puts.push_back({next_key, std::move(patch)});
      return transaction;
    }
  }
  transaction.puts.push_back({metadata_key, snapshot});
  for (size_t number = 1; number <= patches_; ++number) transaction.removals.push_back(patch_key(number));
  return transaction;
}

void MetadataLog::applied(const Store::Transaction& transaction, std::string plain,
                          Store::Revision revision) {
  const Store::Transaction::Put& put = transaction.puts.front();
  plain_ = std::move(plain);
  revision_ = revision;
  if (put.key == metadata_key) {
    snapshot_revision_ = revision;
    patches_ = patch_bytes_ = 0;
  } else {
    ++patches_;
    patch_bytes_ += put.value.size();
  }
}

}  // namespace halo

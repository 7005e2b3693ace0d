// The readers of manifests, indices, names and compressed entries refuse what they cannot read.
#include "base/checksum.hpp"
#include "checkpoint/manifest.hpp"
#include "checkpoint/shard_format.hpp"

namespace {

void allowing_refusal(auto read) {
  try {
    read();
  } catch (const halo::Corrupt&) {
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halo;
  const ByteView input = std::as_bytes(std::span(data, size));
  Bytes summed(input);  // no fuzzer would guess the checksum
  put(summed, checksum(input));
  allowing_refusal([&] { Manifest::parse(summed); });
  allowing_refusal([&] { HALO_CHECK(ShardIndex::parse(summed).serialise() == summed); });
  allowing_refusal([&] { parse_shard(input); });
  allowing_refusal([&] { to_plain(Bytes(input), 3 * size); });
  if (id_in_name(text_of(input))) HALO_CHECK(text_of(input).find("..") == std::string_view::npos);
  return 0;
}

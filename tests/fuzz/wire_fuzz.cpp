// A connection's greeting and framing. However the stream is cut up, the same messages must come out.
#include "platform/real/wire.hpp"

using namespace halo;

namespace {

std::vector<Bytes> messages_in(ByteView stream, Lane lane, size_t bytes_per_read) {
  Reassembler inbox(lane);
  std::vector<Bytes> messages;
  while (!stream.empty()) {
    size_t count = 0;
    for (const std::span<std::byte> space : inbox.space()) {
      const size_t part = std::min({space.size(), stream.size(), bytes_per_read - count});
      std::ranges::copy(stream.first(part), space.begin());
      stream = stream.subspan(part);
      count += part;
    }
    for (Bytes& message : inbox.filled(count)) messages.push_back(std::move(message));
  }
  return messages;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const ByteView input = std::as_bytes(std::span(data, size));
  try {
    const Greeting greeting = decode_greeting(input);
    if (greeting.version == release_number())
      HALO_CHECK(decode_greeting(encode(greeting)).address == greeting.address);
  } catch (const Corrupt&) {
  }
  for (const Lane lane : {Lane::halo, Lane::control}) {
    try {
      const std::vector<Bytes> messages = messages_in(input, lane, SIZE_MAX);
      HALO_CHECK(messages == messages_in(input, lane, 1 + size % 7));
    } catch (const Corrupt&) {
    }
  }
  return 0;
}

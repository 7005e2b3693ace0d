// What travels on a connection, with no I/O: one greeting each way, then messages, each after its length.
// On some lanes a message is followed by its checksum, which the length does not count.
// A message of over max_message_bytes is cut into pieces of that size, which have a mark for their length,
// and a rest that goes as any message does. So a damaged length makes nobody allocate more than that.
// A *goodbye* is a length that no message has. Its sender will write nothing more on this connection.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "base/release.hpp"
#include "platform/network.hpp"

namespace halo {

constexpr size_t greeting_bytes = 280;  ///< in every version, so that a mismatch can be named
constexpr size_t max_address_bytes = 252;

struct Greeting {
  uint32_t version = release_number();  ///< processes of two releases never talk
  Lane lane = Lane::control;
  bool in_clear = false;  ///< a wish from the caller, and the decision in the answer
  bool declined = false;  ///< in the answer: call again later, unless I have called you by then
  uint64_t process = 0;   ///< drawn when the sender started
  uint64_t serial = 0;    ///< counts the sender's greetings
  Address address;
};

Bytes encode(const Greeting& greeting);
/// Throws Corrupt. Of another version, only the version is read.
Greeting decode_greeting(ByteView bytes);

/// TLS cannot see damage that is done before it, as by bad memory. The other lanes' messages have their own.
constexpr bool has_checksums(Lane lane) { return lane == Lane::control || lane == Lane::keeper; }

/// Messages waiting to be written. Those without a checksum are never copied, unless they are cut.
class SendQueue {
 public:
  void push(Bytes message, Lane lane);
  void push_goodbye();
  size_t bytes() const { return bytes_; }

  /// What to write next. The views stay valid until `taken`, whatever is pushed meanwhile.
  std::vector<ByteView> front(size_t max_views) const;
  void taken(size_t count);

 private:
  struct Item {
    uint32_t length;
    Bytes message;
  };
  void push_item(uint32_t length, Bytes bytes, Lane lane);

  std::deque<Item> items_;
  size_t bytes_ = 0;
  size_t front_taken_ = 0;
};

/// Cuts a stream into messages. Past its first few KiB, a message is read straight into its own memory.
class Reassembler {
 public:
  explicit Reassembler(Lane lane) : lane_(lane) {}

  /// Where the next bytes belong: first the one, then the other. The first may be empty.
  std::array<std::span<std::byte>, 2> space();

  /// Says how much of space() was filled. Returns the messages now whole. Throws Corrupt.
  std::vector<Bytes> filled(size_t count);
  bool has_heard_goodbye() const { return has_heard_goodbye_; }

 private:
  Bytes take_message();

  Lane lane_;
  std::optional<Bytes> message_;  ///< with its checksum
  size_t message_filled_ = 0;
  bool is_piece_ = false;
  Bytes pieces_;  ///< that have come of a long message
  bool has_heard_goodbye_ = false;
  std::array<std::byte, 4096> staging_;
  size_t staged_ = 0;  ///< between calls, only part of a length
};

}  // namespace halo

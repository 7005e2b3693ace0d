#include "platform/real/wire.hpp"

#include <algorithm>

#include "base/checksum.hpp"

namespace halo {
namespace {

constexpr std::string_view magic = "halo";
constexpr uint32_t goodbye = 0x600d'b1e0, piece = 0x70be'c047;
static_assert(std::min(goodbye, piece) > max_message_bytes);

}  // namespace

Bytes encode(const Greeting& greeting) {
  HALO_CHECK(greeting.address.size() <= max_address_bytes);
  Bytes bytes = bytes_of(magic);
  put(bytes, greeting.version);
  put(bytes, greeting.process);
  put(bytes, greeting.serial);
  put(bytes, greeting.lane);
  put<uint8_t>(bytes, greeting.in_clear);
  put<uint8_t>(bytes, greeting.declined);
  put(bytes, static_cast<uint8_t>(greeting.address.size()));
  bytes.append(view_of(greeting.address));
  bytes.resize(greeting_bytes, std::byte{});
  return bytes;
}

Greeting decode_greeting(ByteView bytes) {
  Reader reader(bytes);
  if (text_of(reader.take(magic.size())) != magic) throw Corrupt("it does not speak halo's protocol");
  Greeting greeting{.version = reader.get<uint32_t>()};
  if (greeting.version != release_number()) return greeting;
  greeting.process = reader.get<uint64_t>();
  greeting.serial = reader.get<uint64_t>();
  greeting.lane = reader.get<Lane>();
  greeting.in_clear = reader.get<uint8_t>() != 0;
  greeting.declined = reader.get<uint8_t>() != 0;
  greeting.address = text_of(reader.take(reader.get<uint8_t>()));
  if (static_cast<size_t>(greeting.lane) >= lane_count) throw Corrupt("it names an unknown lane");
  if (greeting.address.empty() || greeting.address.size() > max_address_bytes) {
    throw Corrupt("it gives no usable address");
  }
  return greeting;
}

void SendQueue::push(Bytes message, Lane lane) {
  ByteView rest = message;
  for (; rest.size() > max_message_bytes; rest = rest.subspan(max_message_bytes))
    push_item(piece, Bytes(rest.first(max_message_bytes)), lane);
  const auto length = static_cast<uint32_t>(rest.size());
  push_item(length, length == message.size() ? std::move(message) : Bytes(rest), lane);
}

void SendQueue::push_item(uint32_t length, Bytes bytes, Lane lane) {
  if (has_checksums(lane)) put(bytes, checksum(bytes));
  bytes_ += sizeof(Item::length) + bytes.size();
  items_.push_back({length, std::move(bytes)});
}

void SendQueue::push_goodbye() {
  bytes_ += sizeof(Item::length);
  items_.push_back({goodbye, {}});
}

std::vector<ByteView> SendQueue::front(size_t max_views) const {
  std::vector<ByteView> views;
  size_t to_skip = front_taken_;
  for (const Item& item : items_) {
    for (const ByteView part :
         {ByteView(std::as_bytes(std::span(&item.length, 1))), ByteView(item.message)}) {
      if (views.size() == max_views) return views;
      const size_t skipped = std::min(to_skip, part.size());
      to_skip -= skipped;
      if (skipped < part.size()) views.push_back(part.subspan(skipped));
    }
  }
  return views;
}

void SendQueue::taken(size_t count) {
  bytes_ -= count;
  front_taken_ += count;
  while (!items_.empty() && front_taken_ >= sizeof(Item::length) + items_.front().message.size()) {
    front_taken_ -= sizeof(Item::length) + items_.front().message.size();
    items_.pop_front();
  }
}

std::array<std::span<std::byte>, 2> Reassembler::space() {
  return {message_ ? std::span(*message_).subspan(message_filled_) : std::span<std::byte>(),
          std::span(staging_).subspan(staged_)};
}

std::vector<Bytes> Reassembler::filled(size_t count) {
  const size_t direct = std::min(count, space()[0].size());
  message_filled_ += direct;
  Reader staged(ByteView(staging_).first(staged_ + count - direct));
  std::vector<Bytes> whole;
  while (true) {
    if (message_) {
      if (message_filled_ < message_->size()) break;
      Bytes message = take_message();
      const bool is_long = is_piece_ || !pieces_.empty();
      if (is_long) pieces_.append(message);
      if (!is_piece_) whole.push_back(is_long ? std::exchange(pieces_, {}) : std::move(message));
    }
    if (staged.left() < sizeof(uint32_t)) break;
    size_t length = staged.get<uint32_t>();
    if (has_heard_goodbye_) throw Corrupt("it sent a message after its goodbye");
    has_heard_goodbye_ = length == goodbye && lane_ == Lane::halo;
    if (has_heard_goodbye_) continue;
    is_piece_ = length == piece;
    if (is_piece_) length = max_message_bytes;
    if (length > max_message_bytes) throw Corrupt("it announced a message that is too long");
    if (has_checksums(lane_)) length += sizeof(uint64_t);
    message_filled_ = std::min(length, staged.left());
    std::copy_n(staged.take(message_filled_).data(), message_filled_, message_.emplace(length).data());
  }
  staged_ = staged.left();
  std::memmove(staging_.data(), staged.take(staged_).data(), staged_);
  return whole;
}

Bytes Reassembler::take_message() {
  Bytes message = *std::exchange(message_, std::nullopt);
  if (!has_checksums(lane_)) return message;
  const size_t length = message.size() - sizeof(uint64_t);
  if (Reader(ByteView(message).subspan(length)).get<uint64_t>() != checksum(ByteView(message).first(length)))
    throw Corrupt("it sent a message whose checksum is wrong; check the memory of both machines");
  message.resize(length);
  return message;
}

}  // namespace halo

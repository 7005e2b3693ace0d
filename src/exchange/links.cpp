#include "exchange/links.hpp"

#include <fmt/format.h>

#include "platform/network.hpp"

namespace halo {

Links::Links(const FrameHeader& own, Send send) : own_(own), send_(std::move(send)) {}

size_t Links::send(NodeIndex to, Round round, uint64_t step, Bytes frame) {
  constexpr size_t fragment_bytes = max_message_bytes / 2;
  if (frame.size() <= fragment_bytes) return send_fragment(to, round, step, std::move(frame), true);
  size_t bytes = 0;
  for (ByteView rest = after_header(frame); !rest.empty();) {
    Bytes fragment = new_frame();
    fragment.append(rest.first(std::min(rest.size(), fragment_bytes)));
    rest = rest.subspan(fragment.size() - sizeof(FrameHeader));
    bytes += send_fragment(to, round, step, std::move(fragment), rest.empty());
  }
  return bytes;
}

size_t Links::send_fragment(NodeIndex to, Round round, uint64_t step, Bytes frame, bool last) {
  FrameHeader header = own_;
  header.round = round;
  header.last = last ? 1 : 0;
  header.step = step;
  header.part = sent_[to]++;
  seal_frame(header, frame);
  const size_t bytes = frame.size();
  send_(to, std::move(frame));
  return bytes;
}

std::optional<Bytes> Links::receive(Bytes frame) {
  const ByteView body = frame_body(frame);
  const FrameHeader header = peek_frame(frame);
  if (header.run != own_.run || header.epoch != own_.epoch) return std::nullopt;
  if (header.sender == own_.sender) throw Corrupt("a frame names its receiver as its sender");
  if (header.part != received_[header.sender]++) {
    throw Corrupt(fmt::format("a frame from node {} was lost before step {}", header.sender, header.step));
  }
  if (auto begun = partial_.extract(header.sender)) {
    begun.mapped().append(body);
    frame = std::move(begun.mapped());
  }
  if (header.last != 0) return frame;
  partial_[header.sender] = std::move(frame);
  return std::nullopt;
}

}  // namespace halo

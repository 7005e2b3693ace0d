#include "exchange/links.hpp"

#include <fmt/format.h>

#include "platform/network.hpp"

namespace halo {

Links::Links(const FrameHeader& own, Send send) : own_(own), send_(std::move(send)) {}

Links::Link& Links::link_to(NodeIndex peer) {
  const std::scoped_lock lock(mutex_);
  return links_[peer];
}

size_t Links::send(NodeIndex to, Round round, uint64_t step, Bytes frame) {
  Direction& out = link_to(to).out;
  const std::scoped_lock lock(out.mutex);
  const auto send_fragment = [&](Bytes fragment, bool last) {
    FrameHeader header = own_;
    header.round = round;
    header.last = last ? 1 : 0;
    header.step = step;
    header.part = out.fragments++;
    seal_frame(header, fragment);
    const size_t bytes = fragment.size();
    send_(to, std::move(fragment));
    return bytes;
  };
  constexpr size_t fragment_bytes = max_message_bytes / 2;
  if (frame.size() <= fragment_bytes) return send_fragment(std::move(frame), true);
  size_t bytes = 0;
  for (ByteView rest = after_header(frame); !rest.empty();) {
    Bytes fragment = new_frame();
    fragment.append(rest.first(std::min(rest.size(), fragment_bytes)));
    rest = rest.subspan(fragment.size() - sizeof(FrameHeader));
    bytes += send_fragment(std::move(fragment), rest.empty());
  }
  return bytes;
}

std::optional<Bytes> Links::receive(Bytes frame) {
  const ByteView body = frame_body(frame);
  const FrameHeader header = peek_frame(frame);
  if (header.run != own_.run || header.epoch != own_.epoch) return std::nullopt;
  if (header.sender == own_.sender) throw Corrupt("a frame names its receiver as its sender");
  Link& link = link_to(header.sender);
  const std::scoped_lock lock(link.in.mutex);
  if (header.part != link.in.fragments++) {
    throw Corrupt(fmt::format("a frame from node {} was lost before step {}", header.sender, header.step));
  }
  if (std::optional<Bytes> begun = std::exchange(link.partial, std::nullopt)) {
    begun->append(body);
    frame = std::move(*begun);
  }
  if (header.last != 0) return frame;
  link.partial = std::move(frame);
  return std::nullopt;
}

}  // namespace halo

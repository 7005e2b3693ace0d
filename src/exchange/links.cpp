#include "exchange/links.hpp"

#include <fmt/format.h>

#include "platform/network.hpp"

namespace halo {

Links::Links(const FrameHeader& own, uint32_t nodes, Send send)
    : own_(own), nodes_(nodes), send_(std::move(send)) {}

size_t Links::send(NodeIndex to, Round round, uint64_t step, Bytes frame) {
  constexpr size_t piece_bytes = max_message_bytes / 2;
  if (frame.size() <= piece_bytes) return send_piece(to, round, step, std::move(frame), true);
  size_t bytes = 0;
  for (ByteView rest = ByteView(frame).subspan(sizeof(FrameHeader)); !rest.empty();) {
    Bytes piece = new_frame();
    piece.append(rest.first(std::min(rest.size(), piece_bytes)));
    rest = rest.subspan(piece.size() - sizeof(FrameHeader));
    bytes += send_piece(to, round, step, std::move(piece), rest.empty());
  }
  return bytes;
}

size_t Links::send_piece(NodeIndex to, Round round, uint64_t step, Bytes frame, bool last) {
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

void Links::receive(Bytes frame) {
  const ByteView body = frame_body(frame);
  const FrameHeader header = peek_frame(frame);
  if (header.run != own_.run || header.epoch != own_.epoch) return;
  if (header.sender >= nodes_ || header.sender == own_.sender)
    throw Corrupt("a frame names a sender that is no peer");
  if (header.part != received_[header.sender]++) {
    throw Corrupt(fmt::format("a frame from node {} was lost before step {}", header.sender, header.step));
  }
  Pending& pending = rounds_[{header.step, header.round}];
  if (pending.whole.contains(header.sender)) throw Corrupt("a node sent twice in one round");

  Bytes& joined = pending.partial[header.sender];
  if (header.round == Round::hand_over) {
    if (!body.empty()) pending.pieces.push_back(std::move(frame));
  } else if (joined.empty()) {
    joined = std::move(frame);
  } else {
    joined.append(body);
  }
  if (header.last == 0) return;
  if (header.round != Round::solve)
    return static_cast<void>(pending.whole.insert(pending.partial.extract(header.sender)));
  solver_frames_.insert(pending.partial.extract(header.sender));
  if (pending.partial.empty()) rounds_.erase({header.step, header.round});
}

std::vector<NodeIndex> Links::missing_solver_frames(std::vector<NodeIndex> senders) const {
  std::erase_if(senders, [&](NodeIndex node) { return solver_frames_.contains(node); });
  return senders;
}

Links::Arrived Links::take_solver_frames(const std::vector<NodeIndex>& senders) {
  Arrived frames;
  for (const NodeIndex node : senders)
    frames.insert(solver_frames_.extract(solver_frames_.lower_bound(node)));
  return frames;
}

Links::Arrived Links::take(Round round, uint64_t step) {
  auto entry = rounds_.extract({step, round});
  return entry.empty() ? Arrived() : std::move(entry.mapped().whole);
}

}  // namespace halo

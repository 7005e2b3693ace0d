#include "lanes/frame.hpp"

#include <utility>

namespace halo::on_lanes {
namespace {

thread_local Frame* innermost_frame = nullptr;
thread_local size_t frames_in_use = 0;

Frame& next_frame(size_t cells) {
  thread_local std::vector<std::vector<Cell>> rooms;
  if (rooms.size() == frames_in_use) rooms.emplace_back();
  std::vector<Cell>& room = rooms[frames_in_use];
  room.resize(std::max(room.size(), sizeof(Frame) / sizeof(Cell) + cells));
  ++frames_in_use;
  return *new (room.data()) Frame;
}

}  // namespace

FrameInUse::FrameInUse(size_t cells)
    : frame(next_frame(cells)), outer_(std::exchange(innermost_frame, &frame)) {}

FrameInUse::~FrameInUse() {
  innermost_frame = outer_;
  --frames_in_use;
}

Frame* current_frame() noexcept { return innermost_frame; }

}  // namespace halo::on_lanes

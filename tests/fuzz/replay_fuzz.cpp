// An heir and its stand-ins either refuse a frame or survive it, whatever a peer puts in a well-sealed one.
//
// A tiny run loses a node, and replays it. An input damages the logged frames that the heir deals out and
// checks, the frames that it has dealt, or the accounts of its stand-ins.
#include "support/medley_cases.hpp"
#include "unit/exchange/nodes_with_loss.hpp"

namespace halo {
namespace {

ModelPtr tiny_model(Settings settings) {
  settings.insert({{"x", "6"}, {"y", "1.5"}, {"z", "0"}, {"density", "0.8"}, {"voxel", "1.5"}});
  return medley::Case{"", settings}.load();
}

/// Each four bytes of `edits` name a frame, a place in its body, and a byte to put there.
void damage(Bytes& frame, uint8_t number, std::span<const uint8_t> edits) {
  constexpr uint8_t frames_named = 32;
  for (; edits.size() >= 4; edits = edits.subspan(4)) {
    const size_t body_bytes = frame.size() - sizeof(FrameHeader);
    if (edits[0] % frames_named != number || body_bytes == 0) continue;
    const size_t at = sizeof(FrameHeader) + (edits[1] * 256U + edits[2]) % body_bytes;
    frame[at] = std::byte{edits[3]};
    if (edits[0] >= 224) frame.resize(at);
    seal_frame(peek_frame(frame), frame);
  }
}

}  // namespace
}  // namespace halo

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halo;
  static const std::array models = {tiny_model({}),
                                    tiny_model({{"fixed_point_bits", "16"}, {"grids", "false"}})};
  if (size == 0) return 0;
  simulated::NodesWithLoss nodes(models[data[0] % models.size()], {.nodes = 2},
                                 {.nodes = {1}, .step = 2, .stand_ins = 2}, 3);
  uint8_t frames = 0;
  nodes.on_frame = [&](Bytes& frame) {
    if (peek_frame(frame).to_stepper >= first_heir_id) damage(frame, frames++, {data + 1, size - 1});
    return true;
  };
  nodes.replay();
  return 0;
}

// A stepper either refuses a frame or survives it, whatever a peer puts in a well-sealed one.
//
// What the peer sends in a few tiny runs is recorded once. An input chooses one, damages its frames, and
// plays them to the other node alone.
#include "balance/first_layout.hpp"
#include "exchange/frame.hpp"
#include "exchange/stepper.hpp"
#include "platform/sim/sim_world.hpp"
#include "support/medley_cases.hpp"

namespace halo {
namespace {

constexpr uint32_t nodes = 2;
constexpr uint64_t seed = 2;  // has an agent with a bool cross the border

class Recording {
 public:
  Recording(Settings settings, HaloCodec codec, bool hands_over) : codec_(codec) {
    settings.insert({{"x", "6"}, {"y", "1.5"}, {"z", "0"}, {"density", "0.8"}, {"voxel", "1.5"}});
    model_ = medley::Case{"", settings}.load();
    layout_ = std::make_shared<Layout>(equal_boxes(model_->domain, nodes));
    plan_.through_step = 2;
    if (hands_over)
      plan_.layouts = {{1, 1, std::make_shared<Layout>(random_layout(model_->domain, nodes, 5))}};
    record();
  }

  /// Each four bytes of `edits` name a frame, a place in its body, and a byte to put there.
  void play(std::span<const uint8_t> edits) const {
    std::vector<Bytes> frames = frames_;
    for (; edits.size() >= 4; edits = edits.subspan(4)) {
      Bytes& frame = frames[edits[0] % frames.size()];
      const size_t body_bytes = frame.size() - sizeof(FrameHeader);
      if (body_bytes == 0) continue;
      const size_t at = sizeof(FrameHeader) + (edits[1] * 256U + edits[2]) % body_bytes;
      frame[at] = std::byte{edits[3]};
      if (edits[0] >= 224) frame.resize(at);
    }
    sim::SimWorld world(1);
    Stepper& stepper = start(world, 0, [](NodeIndex, const Bytes&) {});
    for (Bytes& frame : frames) {
      seal_frame(peek_frame(frame), frame);
      stepper.receive(std::move(frame));
    }
    world.run_for(std::chrono::minutes(1));
  }

 private:
  void record() {
    sim::SimWorld world(1);
    std::array<Stepper*, nodes> steppers{};
    const auto send = [&](NodeIndex to, Bytes frame) {
      if (to == 0) frames_.push_back(frame);
      world.after({}, [&, to, frame] { steppers[to]->receive(frame); });
    };
    for (NodeIndex node = 0; node < nodes; ++node) steppers[node] = &start(world, node, send);
    world.run_for(std::chrono::minutes(1));
  }

  Stepper& start(sim::SimWorld& world, NodeIndex node, std::function<void(NodeIndex, Bytes)> send) const {
    sim::Process& process = world.add_machine(std::to_string(node)).process();
    auto& stepper = process.emplace<Stepper>(process.loop(), workers_, model_, layout_,
                                             StepperSettings{.seed = seed, .self = node, .codec = codec_},
                                             Stepper::Hooks{.send = std::move(send),
                                                            .stepped = [](const StepReport&) {},
                                                            .failed = [](const Stepper::Failure&) {}});
    stepper.generate();
    stepper.follow(plan_);
    stepper.start(0);
    return stepper;
  }

  HaloCodec codec_;
  ModelPtr model_;
  std::shared_ptr<Workers> workers_ = std::make_shared<Workers>(1);
  std::shared_ptr<const Layout> layout_;
  Plan plan_;
  std::vector<Bytes> frames_;
};

}  // namespace
}  // namespace halo

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halo;
  static const std::array recordings = {
      Recording({{"motion", "anywhere"}, {"grids", "false"}}, HaloCodec::raw, false),
      Recording({{"fixed_point_bits", "16"}, {"grids", "false"}}, HaloCodec::delta, false),
      Recording({}, HaloCodec::raw, true)};
  if (size > 0) recordings[data[0] % recordings.size()].play({data + 1, size - 1});
  return 0;
}

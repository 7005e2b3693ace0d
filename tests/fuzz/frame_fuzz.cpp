// A stepper either refuses a frame or survives it, whatever a peer puts in a well-sealed one.
#include "balance/first_layout.hpp"
#include "exchange/frame.hpp"
#include "exchange/stepper.hpp"
#include "platform/sim/world.hpp"
#include "support/medley_cases.hpp"

namespace halo {
namespace {

/// Each four bytes of input name a frame, a place in its body, and a byte to put there.
void damage(Bytes& frame, size_t number, std::span<const uint8_t> edits) {
  const FrameHeader header = peek_frame(frame);
  for (; edits.size() >= 4 && frame.size() > sizeof header; edits = edits.subspan(4)) {
    const size_t at = sizeof header + (edits[1] * 256U + edits[2]) % (frame.size() - sizeof header);
    if (edits[0] % 32 != number) continue;
    frame[at] = std::byte{edits[3]};
    if (edits[0] >= 224) frame.resize(at);
  }
  seal_frame(header, frame);
}

void run(std::span<const uint8_t> edits) {
  static const ModelPtr model =
      medley::Case{"", {{"x", "8"}, {"y", "3"}, {"z", "2"}, {"motion", "anywhere"}}}.load();
  constexpr uint32_t nodes = 2;
  sim::World world(1);
  size_t frames = 0;
  for (NodeIndex node = 0; node < nodes; ++node) {
    sim::Process& process = world.add_machine(std::to_string(node)).process();
    const auto send = [&, &network = process.network()](NodeIndex to, Bytes frame) {
      damage(frame, frames++, edits);
      network.send(std::to_string(to), Lane::halo, std::move(frame));
    };
    auto& stepper = process.emplace<Stepper>(
        process.loop(), std::make_shared<Workers>(1), model,
        std::make_shared<Layout>(equal_boxes(model->domain, nodes)), StepperSettings{.self = node},
        Stepper::Hooks{
            .send = send, .stepped = [](const StepReport&) {}, .failed = [](const Stepper::Failure&) {}});
    process.network().listen(
        Lane::halo,
        {[&](const Address&, Bytes frame) { stepper.receive(std::move(frame)); }, [](const Address&) {}});
    stepper.generate();
    stepper.follow({.through_step = 4,
                    .layouts = {{2, std::make_shared<Layout>(random_layout(model->domain, nodes, 5))}}});
    stepper.start(0);
  }
  world.run_for(std::chrono::minutes(1));
}

}  // namespace
}  // namespace halo

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  halo::run({data, size});
  return 0;
}

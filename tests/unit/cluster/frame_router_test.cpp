#include "cluster/node/frame_router.hpp"

#include <gmock/gmock.h>

#include "exchange/frame.hpp"
#include "platform/sim/sim_world.hpp"

namespace halo {
namespace {

/// It is its own network, whose connection opens with the first `send`. Frames are known by their steps.
struct FrameRouterTest : testing::Test, Network {
  using Steps = std::vector<uint64_t>;

  const Address& address() const override { return peer; }
  void listen(Lane /*lane*/, Listener given) override { listener = std::move(given); }
  void send(const Address& to, Lane /*lane*/, Bytes message) override {
    is_connected = true;
    try_send_halo(to, message);
    if (after_send) std::exchange(after_send, {})();
  }
  bool try_send_halo(const Address& /*to*/, Bytes& message) override {
    if (is_connected) sent.push_back(peek_frame(message).step);
    return is_connected;
  }
  size_t queued_bytes(const Address& /*to*/, Lane /*lane*/) const override { return 0; }
  void disconnect(const Address& /*peer*/, Lane /*lane*/) override { is_connected = false; }
  uint64_t sent_bytes(Lane /*lane*/) const override { return 0; }

  static Bytes frame(uint64_t epoch, uint64_t step) {
    Bytes bytes = new_frame();
    seal_frame({.epoch = epoch, .step = step}, bytes);
    return bytes;
  }
  void arrive(uint64_t epoch, uint64_t step) const { listener.received(peer, frame(epoch, step)); }
  void open() {
    router.open([this](const Address&, const Bytes& bytes) { delivered.push_back(peek_frame(bytes).step); });
  }
  FrameRouter::Sender begin(uint64_t epoch) {
    router.begin(epoch);
    router.set_address(1, peer);
    return router.sender();
  }
  void run_loop() {
    world.run_until([] { return false; }, std::chrono::seconds(1));
  }

  const Address peer = "peer:1";
  Listener listener;
  bool is_connected = false;
  std::function<void()> after_send;
  Steps sent, delivered;
  sim::SimWorld world{1};
  FrameRouter router{world.add_machine("own:1").process().loop(), *this, {}};
};

TEST_F(FrameRouterTest, HoldsTheFramesOfThePresentEpochAndOfTheNewest) {
  arrive(5, 1);
  begin(5);
  arrive(4, 2);
  arrive(6, 3);
  arrive(7, 4);
  arrive(5, 5);
  EXPECT_EQ(delivered, Steps{});
  open();
  arrive(5, 6);
  router.close();
  arrive(5, 7);
  for (const uint64_t epoch : {6, 7}) {
    begin(epoch);
    open();
  }
  EXPECT_EQ(delivered, (Steps{1, 5, 6, 4}));
}

TEST_F(FrameRouterTest, NoFrameOvertakesThoseThatWaitForTheLoop) {
  const FrameRouter::Sender send = begin(5);
  send(1, frame(5, 1));
  send(1, frame(5, 2));
  after_send = [&] { send(1, frame(5, 3)); };
  run_loop();
  send(1, frame(5, 4));
  EXPECT_EQ(sent, (Steps{1, 2, 3, 4}));
}

TEST_F(FrameRouterTest, AStepperThatHasBeenReplacedSendsNothing) {
  const FrameRouter::Sender replaced = begin(5);
  replaced(1, frame(5, 1));
  const FrameRouter::Sender send = begin(5);
  send(1, frame(5, 2));
  run_loop();
  replaced(1, frame(5, 3));
  EXPECT_EQ(sent, Steps{2});
}

}  // namespace
}  // namespace halo

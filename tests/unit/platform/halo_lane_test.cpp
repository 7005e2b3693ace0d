// The halo lane of a TcpNetwork: served off the loop, and closed when it is idle.
#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "rigs.hpp"

namespace halo {
namespace {

size_t open_sockets() {
  return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"), [](const auto& entry) {
    std::error_code just_closed;
    return entry.is_socket(just_closed);
  });
}

/// Sends numbered messages, and checks that those of its peer come in order.
struct NumberingNode {
  NumberingNode(RealRig& rig, size_t threads, Duration idle_time)
      : network(rig.loop(), {.keys = rig.keys,
                             .listen = "127.0.0.1:0",
                             .halo_idle_time = idle_time,
                             .halo_threads = threads}) {
    network.listen(Lane::halo, {[count = received](const Address&, const Bytes& message) {
                                  EXPECT_EQ(Reader(message).get<size_t>(), (*count)++);
                                },
                                [](const Address&) { ADD_FAILURE() << "the link broke"; }});
  }

  Bytes next_message(size_t bytes = 100) {
    Bytes message;
    put(message, sent++);
    message.resize(bytes, std::byte{});
    return message;
  }
  void send_to(const NumberingNode& peer) {
    network.send(peer.network.address(), Lane::halo, next_message());
  }

  size_t sent = 0;
  std::shared_ptr<std::atomic<size_t>> received = std::make_shared<std::atomic<size_t>>();
  TcpNetwork network;
};

/// The parameter is Options::halo_threads.
struct HaloLane : testing::TestWithParam<size_t>, RealRig {
  bool exchange(NumberingNode& a, NumberingNode& b) {
    a.send_to(b);
    b.send_to(a);
    return run_until([&] { return *a.received == b.sent && *b.received == a.sent; });
  }
};
INSTANTIATE_TEST_SUITE_P(, HaloLane, testing::Values(1, 3));

TEST_P(HaloLane, CarriesMessagesWhileTheLoopIsBusy) {
  NumberingNode a(*this, GetParam(), 1h), b(*this, GetParam(), 1h);
  Bytes early = bytes_of("early");
  EXPECT_FALSE(a.network.try_send_halo(b.network.address(), early));
  EXPECT_EQ(text_of(early), "early");
  ASSERT_TRUE(exchange(a, b));
  const auto send_many = [](NumberingNode& from, const NumberingNode& to) {
    for (const size_t bytes : {8, 5'000, 9'000'000, 8, 300'000, 100}) {
      Bytes message = from.next_message(bytes);
      ASSERT_TRUE(from.network.try_send_halo(to.network.address(), message));
    }
    while (*to.received < from.sent) std::this_thread::sleep_for(1ms);
  };
  await<>([&](auto done) {
    loop().post([&, done] {
      const std::jthread forth(send_many, std::ref(a), std::cref(b)),
          back(send_many, std::ref(b), std::cref(a));
      done();
    });
  });
  EXPECT_EQ(*a.received + *b.received, 14);
  EXPECT_GT(a.network.sent_bytes(Lane::halo), 9'000'000);
}

TEST_P(HaloLane, IsReadWhileTheComputeThreadIsStuckInATask) {
  NumberingNode a(*this, GetParam(), 1h), b(*this, GetParam(), 1h);
  const auto stuck = [&] {
    loop().post([&] { a.send_to(b); });
    const Duration end = loop().now() + 60s;
    while (*b.received == 0 && loop().now() < end) std::this_thread::sleep_for(1ms);
    EXPECT_EQ(*b.received, 1);
  };
  loop().compute(stuck, [&] { loop().stop(); });
  loop().run();
}

TEST_P(HaloLane, AnIdleConnectionIsClosedAndNoMessageIsLostMeanwhile) {
  NumberingNode a(*this, GetParam(), 1ms), b(*this, GetParam(), 1ms);
  const size_t when_unconnected = open_sockets();
  sim::Random random(3);
  for (int round = 0; round < 5; ++round) {
    // Pauses of about the idle time make messages cross the goodbyes.
    for (int message = 0; message < 60; ++message) {
      await<>([&](auto done) { loop().after(std::chrono::microseconds(random.bits() % 3'000), done); });
      random.bits() % 2 == 0 ? a.send_to(b) : b.send_to(a);
    }
    ASSERT_TRUE(exchange(a, b));
    ASSERT_TRUE(run_until([&] { return open_sockets() == when_unconnected; }));
  }
}

}  // namespace
}  // namespace halo

// One contract for the simulated network and for TCP, encrypted and in the clear, on the loop and on other
// threads.
#include <fmt/format.h>

#include "rigs.hpp"

namespace halo {
namespace {

struct SimulatedNetwork : SimRig {
  static constexpr Lane lane = Lane::halo;
  Network& add_node() { return world.add_machine(fmt::format("node:{}", ++added)).process().network(); }
  Network& add_client() { return world.add_client("client").process().network(); }
  void end(Network& node) { world.find(node.address())->crash(); }
  Network& restart(const Address& address) {
    world.find(address)->start();
    return world.find(address)->process().network();
  }
  int added = 0;
};

template <bool encrypt_bulk, size_t bulk_threads = 0>
struct Tcp : RealRig {
  static constexpr Lane lane = bulk_threads == 0 ? Lane::halo : Lane::bulk;
  Network& add_node() { return restart("127.0.0.1:0"); }
  Network& add_client() { return restart(""); }
  void end(Network& node) {
    std::erase_if(networks, [&](const auto& one) { return one.get() == &node; });
  }
  Network& restart(const Address& address) {
    return *networks.emplace_back(new TcpNetwork(
        loop(),
        {.keys = keys, .listen = address, .encrypt_bulk = encrypt_bulk, .bulk_threads = bulk_threads}));
  }
  std::vector<std::unique_ptr<Network>> networks;
};

template <class Base>
struct NetworkContract : testing::Test, Base {
  Network& a = this->add_node();
  Network& b = this->add_node();
  Recorder at_a{a, Base::lane};
  Recorder at_b{b, Base::lane};
};
using Networks = testing::Types<SimulatedNetwork, Tcp<true>, Tcp<false>, Tcp<true, 2>, Tcp<false, 2>>;
TYPED_TEST_SUITE(NetworkContract, Networks, );

TYPED_TEST(NetworkContract, CarriesMessagesOfAnySizeInOrderBothWays) {
  std::vector<std::string> sent;
  sim::Random random(5);
  for (const size_t size : {0, 1, 4091, 4092, 4093, 0, 0, 100'000, 7, 9'000'000, 3}) {
    std::string& text = sent.emplace_back(size, '\0');
    for (char& byte : text) byte = static_cast<char>(random.bits());
    this->a.send(this->b.address(), TypeParam::lane, bytes_of(text));
    this->b.send(this->a.address(), TypeParam::lane, bytes_of(text));
  }
  EXPECT_GT(this->a.queued_bytes(this->b.address(), TypeParam::lane), 8'000'000U);
  this->run_until([&] { return this->at_a.texts.size() + this->at_b.texts.size() == 2 * sent.size(); });
  this->run_for(10ms);
  EXPECT_TRUE(this->at_a.texts == sent && this->at_b.texts == sent);
  EXPECT_EQ(this->at_b.last_sender, this->a.address());
  EXPECT_EQ(this->a.queued_bytes(this->b.address(), TypeParam::lane), 0U);
  EXPECT_NEAR(this->a.sent_bytes(TypeParam::lane), 9'125'000, 12'700);
  EXPECT_EQ(this->a.sent_bytes(TypeParam::lane == Lane::halo ? Lane::bulk : Lane::halo), 0U);
  EXPECT_TRUE(this->at_a.broken.empty() && this->at_b.broken.empty());
}

TYPED_TEST(NetworkContract, CarriesAMessageThatIsTooLongForOnePiece) {
  Recorder heard(this->b, Lane::control);
  std::vector<std::string> sent{std::string(max_message_bytes + 5, 'x'), "next"};
  sent[0].replace(max_message_bytes - 2, 4, "seam");
  for (const std::string& text : sent) this->a.send(this->b.address(), Lane::control, bytes_of(text));
  ASSERT_TRUE(this->run_until([&] { return heard.texts.size() == sent.size(); }));
  EXPECT_TRUE(heard.texts == sent);
  EXPECT_TRUE(heard.broken.empty());
}

TYPED_TEST(NetworkContract, ManyCallingEachOtherAtOnceLoseNothing) {
  std::vector<Network*> nodes;
  std::deque<Recorder> recorders;
  for (int index = 0; index < 12; ++index)
    recorders.emplace_back(*nodes.emplace_back(&this->add_node()), Lane::bulk);
  sim::Random random(9);
  for (Network* from : nodes) {
    for (Network* to : nodes) {
      this->loop().after(random.within({0ms, 30ms}),
                         [=] { from->send(to->address(), Lane::bulk, bytes_of("hi")); });
    }
  }
  for (Recorder& recorder : recorders) {
    ASSERT_TRUE(this->run_until([&] { return recorder.texts.size() == nodes.size(); }));
  }
  for (Recorder& recorder : recorders) EXPECT_TRUE(recorder.broken.empty());
}

TYPED_TEST(NetworkContract, AnswersAClientOnlyWhileItIsConnected) {
  Network& client = this->add_client();
  Recorder at_client(client, TypeParam::lane);
  this->a.send(client.address(), TypeParam::lane, bytes_of("unasked"));
  ASSERT_TRUE(this->run_until([&] { return !this->at_a.broken.empty(); }));
  client.send(this->a.address(), TypeParam::lane, bytes_of("question"));
  ASSERT_TRUE(this->run_until([&] { return !this->at_a.texts.empty(); }));
  this->a.send(this->at_a.last_sender, TypeParam::lane, bytes_of("answer"));
  ASSERT_TRUE(this->run_until([&] { return !at_client.texts.empty(); }));
  EXPECT_EQ(at_client.texts, std::vector<std::string>{"answer"});
}

TYPED_TEST(NetworkContract, ReportsADeadPeerAndReachesItsSuccessor) {
  const Address address = this->b.address();
  this->a.send(address, TypeParam::lane, bytes_of("first"));
  ASSERT_TRUE(this->run_until([&] { return !this->at_b.texts.empty(); }));
  this->end(this->b);
  ASSERT_TRUE(this->run_until([&] { return this->at_a.broken.size() == 1; }));
  this->a.send(address, TypeParam::lane, bytes_of("lost"));
  ASSERT_TRUE(this->run_until([&] { return this->at_a.broken.size() == 2; }));
  Recorder at_successor(this->restart(address), TypeParam::lane);
  this->a.send(address, TypeParam::lane, bytes_of("again"));
  ASSERT_TRUE(this->run_until([&] { return !at_successor.texts.empty(); }));
  EXPECT_EQ(at_successor.texts, std::vector<std::string>{"again"});
  EXPECT_EQ(this->at_a.broken, std::vector(2, address));
}

TYPED_TEST(NetworkContract, OnlyThePeerHearsOfADisconnection) {
  this->a.send(this->b.address(), TypeParam::lane, {});
  ASSERT_TRUE(this->run_until([&] { return !this->at_b.texts.empty(); }));
  this->a.disconnect(this->b.address(), TypeParam::lane);
  ASSERT_TRUE(this->run_until([&] { return !this->at_b.broken.empty(); }));
  this->run_for(20ms);
  EXPECT_TRUE(this->at_a.broken.empty());
}

TYPED_TEST(NetworkContract, DisconnectionsLeaveGapsButNoDisorder) {
  sim::Random random(11);
  for (int count = 0; count < 2000; ++count) {
    const auto [from, to] =
        random.chance(0.5) ? std::pair(&this->a, &this->b) : std::pair(&this->b, &this->a);
    from->send(to->address(), TypeParam::lane, bytes_of(fmt::format("{:05}", count)));
    if (random.chance(0.02)) from->disconnect(to->address(), TypeParam::lane);
    if (random.chance(0.2)) this->run_for(1ms);
  }
  for (const Recorder* recorder : {&this->at_a, &this->at_b}) {
    EXPECT_FALSE(recorder->texts.empty());
    EXPECT_EQ(std::ranges::adjacent_find(recorder->texts, std::greater_equal()), recorder->texts.end());
  }
}

}  // namespace
}  // namespace halo

// What strangers and damaged peers can do to a TcpNetwork: nothing.
#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <future>
#include <thread>

#include "platform/real/pass.hpp"
#include "platform/real/wire.hpp"
#include "rigs.hpp"

namespace halo {
namespace {

using testing::HasSubstr;

Tcp::endpoint endpoint_of(const Network& node) {
  return {asio::ip::address_v4::loopback(), split_address(node.address()).value().port};
}

/// A caller that writes whatever it likes. It blocks, so it runs beside the loop.
struct RawCaller {
  RawCaller(const Keys& keys, const Address& to) : tls_context(make_tls_context(keys)) {
    socket.connect({asio::ip::address_v4::loopback(), split_address(to).value().port});
  }
  Greeting greet(const Greeting& greeting) {
    tls.handshake(TlsStream::client);
    Bytes bytes = encode(greeting);
    asio::write(tls, asio::buffer(bytes.data(), bytes.size()));
    asio::read(tls, asio::buffer(bytes.data(), bytes.size()));
    return decode_greeting(bytes);
  }
  void await_close() {
    std::string rest;
    SocketError ended;
    asio::read(socket, asio::dynamic_buffer(rest), ended);
  }

  asio::io_context context;
  asio::ssl::context tls_context;
  Tcp::socket socket{context};
  TlsStream tls{socket, tls_context};
};

/// Crowds the node's port with stale passes until it gives this host a ticket, and leaves it again.
std::string fetch_ticket(RealRig& rig, const Network& node) {
  asio::ssl::context tls = make_tls_context(rig.keys);
  asio::io_context never_run;
  std::deque<Tcp::socket> crowd;
  while (crowd.size() < 33) {
    crowd.emplace_back(never_run).connect(endpoint_of(node));
    asio::write(crowd.back(), asio::buffer(pass_for(tls)));
  }
  std::string answer;
  rig.run_until([&] {
    for (Tcp::socket& socket : crowd) {
      SocketError ended;
      if (socket.available() > 0) asio::read(socket, asio::dynamic_buffer(answer), ended);
      if (!answer.empty()) return true;
    }
    return false;
  });
  return ticket_in(answer, node.address());
}

struct TcpNetworkTest : testing::Test, RealRig {
  TcpNetworkTest() {
    spdlog::default_logger()->sinks().push_back(std::make_shared<spdlog::sinks::ostream_sink_mt>(log));
  }

  void TearDown() override {
    spdlog::default_logger()->sinks().pop_back();
    TcpNetwork client(loop(), {keys});
    client.send(node.address(), Lane::control, bytes_of("still served"));
    run_until([&] { return !at_node.texts.empty(); });
    EXPECT_EQ(at_node.texts, std::vector<std::string>{"still served"});
  }

  void call(const Keys& with, const std::function<void(RawCaller&)>& script) {
    auto finished = std::async(std::launch::async, [&] {
      RawCaller caller(with, node.address());
      script(caller);
    });
    run_until([&] { return finished.wait_for(0s) == std::future_status::ready; });
    finished.get();
  }

  void expect_service_behind_flood(uint32_t hosts, const std::string& words) {
    asio::io_context never_run;
    std::deque<Tcp::socket> flood;
    for (uint32_t call = 0; call < 900; ++call) {
      const asio::ip::address_v4 host(asio::ip::make_address_v4("127.0.99.1").to_uint() + call % hosts);
      Tcp::socket& socket = flood.emplace_back(never_run, Tcp::endpoint(host, 0));
      socket.set_option(Tcp::socket::linger(true, 0));
      socket.connect({asio::ip::address_v4::loopback(), split_address(node.address()).value().port});
      asio::write(socket, asio::buffer(words));
      if (call % 50 == 0) run_for(1ms);
    }
    TcpNetwork peer(loop(), {keys});
    const Recorder at_peer(peer, Lane::control);
    peer.send(node.address(), Lane::control, bytes_of("served"));
    run_until([&] { return !at_node.texts.empty() || !at_peer.broken.empty(); });
    EXPECT_EQ(std::exchange(at_node.texts, {}), std::vector<std::string>{"served"});
  }

  std::ostringstream log;
  TcpNetwork node{loop(), {.keys = keys, .listen = "127.0.0.1:0", .encrypt_bulk = false}};
  Recorder at_node{node, Lane::control};
};

TEST_F(TcpNetworkTest, RefusesGarbage) {
  call(keys, [](RawCaller& caller) {
    asio::write(caller.socket, asio::buffer("GET / HTTP/1.1\r\n\r\n"));
    caller.await_close();
  });
  EXPECT_THAT(log.str(), HasSubstr("does not speak TLS"));
}

TEST_F(TcpNetworkTest, ServesAPeerBehindAFloodOfSilentCallersAndHoldsFewOfThem) {
  TcpNetwork patient(loop(), {.keys = keys, .listen = "127.0.0.1:0", .connect_timeout = 1h});
  const Recorder at_patient(patient, Lane::control);
  asio::io_context never_run;
  std::deque<Tcp::socket> flood;
  while (flood.size() < 400) {
    Tcp::socket& socket =
        flood.emplace_back(never_run, Tcp::endpoint(asio::ip::make_address("127.0.0.99"), 0));
    socket.connect({asio::ip::address_v4::loopback(), split_address(patient.address()).value().port});
    socket.non_blocking(true);
  }
  TcpNetwork peer(loop(), {.keys = keys, .connect_timeout = 1h});
  peer.send(patient.address(), Lane::control, bytes_of("served"));
  EXPECT_TRUE(run_until([&] { return !at_patient.texts.empty(); }));
  const auto is_open = [](Tcp::socket& socket) {
    char byte = 0;
    SocketError error;
    socket.read_some(asio::buffer(&byte, 1), error);
    return error == asio::error::would_block;
  };
  EXPECT_TRUE(run_until([&] { return std::ranges::count_if(flood, is_open) <= 128; }));
}

TEST_F(TcpNetworkTest, APeerDoesNotWaitBehindAFloodFromManyHosts) {
  expect_service_behind_flood(250, "\x16");
}

TEST_F(TcpNetworkTest, APeerDoesNotWaitBehindOneHostThatHasCopiedThePass) {
  asio::ssl::context tls = make_tls_context(keys);
  expect_service_behind_flood(1, pass_for(tls, fetch_ticket(*this, node)));
}

TEST_F(TcpNetworkTest, APeerDoesNotWaitBehindManyHostsThatHaveCopiedThePass) {
  asio::ssl::context tls = make_tls_context(keys);
  expect_service_behind_flood(250, pass_for(tls, fetch_ticket(*this, node)));
}

TEST_F(TcpNetworkTest, ACallerWithThePassOutlastsAFloodFromItsOwnHost) {
  call(keys, [](RawCaller& caller) {
    const auto began = std::chrono::steady_clock::now();
    asio::write(caller.socket, asio::buffer(pass_for(caller.tls_context)));
    std::deque<Tcp::socket> flood;
    while (flood.size() < 200) {
      flood.emplace_back(caller.context).connect(caller.socket.remote_endpoint());
      asio::write(flood.back(), asio::buffer("\x16", 1));
    }
    SocketError ended;
    flood.back().wait(Tcp::socket::wait_read, ended);
    try {
      caller.greet({.address = "x:1"});
    } catch (const boost::system::system_error&) {
      EXPECT_GE(std::chrono::steady_clock::now() - began, 3s) << "it was closed before it had had its time";
    }
  });
}

TEST_F(TcpNetworkTest, APeerDoesNotWaitBehindManyHostsThatRepeatACall) {
  asio::io_context never_run;
  Tcp::acceptor eavesdropper(never_run, {asio::ip::address_v4::loopback(), 0});
  const Address address = fmt::format("127.0.0.1:{}", eavesdropper.local_endpoint().port());
  TcpNetwork overheard(loop(), {keys});
  overheard.send(address, Lane::control, {});
  Tcp::socket call = eavesdropper.accept();
  ASSERT_TRUE(run_until([&] { return call.available() > 0; }));
  std::string words(call.available(), ' ');
  asio::read(call, asio::buffer(words));
  expect_service_behind_flood(250, words);
}

TEST_F(TcpNetworkTest, ACallIsServedThoughManyHostsRepeatItBeforeItArrives) {
  asio::ssl::context tls = make_tls_context(keys);
  const std::string pass = pass_for(tls, fetch_ticket(*this, node));
  asio::io_context never_run;
  std::deque<Tcp::socket> flood;
  for (uint32_t copy = 1; copy <= 250; ++copy) {
    const asio::ip::address_v4 host(asio::ip::make_address_v4("127.0.99.0").to_uint() + copy);
    flood.emplace_back(never_run, Tcp::endpoint(host, 0)).connect(endpoint_of(node));
    asio::write(flood.back(), asio::buffer(pass));
  }
  call(keys, [&](RawCaller& caller) {
    asio::write(caller.socket, asio::buffer(pass));
    EXPECT_NO_THROW(caller.greet({.address = "x:1"}));
  });
}

TEST_F(TcpNetworkTest, WhoeverListensAtAnotherAddressCannotHavePassesMadeForThisPort) {
  asio::ssl::context tls = make_tls_context(keys);
  PassChecker victim(tls, node.address());
  const asio::ip::address host = asio::ip::address_v4::loopback();
  asio::io_context never_run;
  Tcp::acceptor stranger(never_run, {host, 0});
  stranger.non_blocking(true);
  const auto next_call = [&] {
    Tcp::socket socket(never_run);
    SocketError none_yet;
    EXPECT_TRUE(run_until([&] {
      if (!socket.is_open()) stranger.accept(socket, none_yet);
      return socket.is_open() && socket.available() > 0;
    }));
    std::string words(socket.available(), '\0');
    asio::read(socket, asio::buffer(words));
    asio::write(socket, asio::buffer(victim.refusal_for(host)));
    return victim.check(words, host).pass;
  };
  TcpNetwork peer(loop(), {keys});
  peer.send("127.0.0.1:" + std::to_string(stranger.local_endpoint().port()), Lane::control, bytes_of("call"));
  ASSERT_EQ(next_call(), PassChecker::Pass::stale);
  EXPECT_EQ(next_call(), PassChecker::Pass::stale);
}

/// More true callers than a port has places. They have a loop of their own, so either side can be late.
struct CrowdTest : testing::Test, RealRig {
  static constexpr size_t count = 300;

  /// The kernel makes the connections at once. Nothing is said on them until the crowd's loop runs.
  void dial() {
    while (callers.size() < count) {
      callers.emplace_back(crowd.loop(), TcpNetwork::Options{.keys = keys, .connect_timeout = 1h});
      at_callers.emplace_back(callers.back(), Lane::halo);
      callers.back().send(node.address(), Lane::halo, bytes_of("hi"));
    }
  }

  void expect_all_served() {
    const auto broken = [&] {
      return std::ranges::count_if(at_callers, [](const Recorder& at) { return !at.broken.empty(); });
    };
    run_until([&] {
      crowd.run_for(1ms);
      return at_node.texts.size() + broken() >= count;
    });
    EXPECT_EQ(broken(), 0);
    EXPECT_EQ(at_node.texts.size(), count);
    EXPECT_TRUE(at_node.broken.empty());
  }

  TcpNetwork node{loop(), {.keys = keys, .listen = "127.0.0.1:0", .connect_timeout = 1h}};
  Recorder at_node{node, Lane::halo};
  RealRig crowd;
  std::deque<TcpNetwork> callers;
  std::deque<Recorder> at_callers;
};

TEST_F(CrowdTest, AllAreServedThoughTheirHostIsNew) {
  dial();
  crowd.run_for(500ms);
  run_for(1s);
  expect_all_served();
}

TEST_F(CrowdTest, AllAreServedThoughTheirHandshakesAreSlow) {
  TcpNetwork first(loop(), {keys});
  const Recorder at_control(node, Lane::control);
  first.send(node.address(), Lane::control, {});
  ASSERT_TRUE(run_until([&] { return !at_control.texts.empty(); }));
  dial();
  crowd.run_for(500ms);
  run_for(4s);
  expect_all_served();
}

TEST_F(CrowdTest, AllAreServedThoughTheirFirstBytesAreLate) {
  dial();
  run_for(9s);
  expect_all_served();
}

// These do not call again, as a TcpNetwork would and etcd may not in time.
TEST_F(CrowdTest, NoneWithAFreshPassIsClosedToMakeRoom) {
  const std::string ticket = fetch_ticket(*this, node);
  std::deque<RawCaller> raw;
  while (raw.size() < count) {
    RawCaller& caller = raw.emplace_back(keys, node.address());
    asio::write(caller.socket, asio::buffer(pass_for(caller.tls_context, ticket)));
  }
  run_for(4s);
  auto greeted = std::async(std::launch::async, [&] {
    for (RawCaller& caller : raw) caller.greet({.address = "x:1"});
  });
  run_until([&] { return greeted.wait_for(0s) == std::future_status::ready; });
  EXPECT_NO_THROW(greeted.get());
}

/// With the usual time limits. When every node calls all others at once, any stage of a call can be slow.
struct SlowCallTest : TcpNetworkTest {
  void expect_served() {
    run_until([&] {
      other.run_for(1ms);
      return !at_halo.texts.empty() || !at_caller.broken.empty();
    });
    EXPECT_EQ(at_halo.texts, std::vector<std::string>{"hi"});
    EXPECT_TRUE(at_caller.broken.empty());
    EXPECT_TRUE(at_halo.broken.empty());
  }

  RealRig other;
  TcpNetwork caller{other.loop(), {keys}};
  Recorder at_caller{caller, Lane::halo};
  Recorder at_halo{node, Lane::halo};
};

TEST_F(SlowCallTest, ACallerWaitsForItsTurnAtABusyNode) {
  caller.send(node.address(), Lane::halo, bytes_of("hi"));
  other.run_for(11s);
  expect_served();
}

TEST_F(SlowCallTest, ANodeWaitsForTheLastByteOfABusyCaller) {
  call(keys, [](RawCaller& slow) {
    slow.greet({.lane = Lane::halo, .in_clear = true, .address = "x:1"});
    std::this_thread::sleep_for(11s);
    asio::write(slow.socket, asio::buffer("\0\2\0\0\0hi", 7));
  });
  run_until([&] { return !at_halo.broken.empty(); });
  EXPECT_EQ(at_halo.texts, std::vector<std::string>{"hi"});
}

TEST_F(SlowCallTest, ACallerThatHasLostItsPlaceCallsAgain) {
  caller.send(node.address(), Lane::halo, bytes_of("hi"));
  other.run_for(200ms);
  run_for(11s);
  expect_served();
}

TEST_F(TcpNetworkTest, DoesNoCostlyExchangeOfKeysForAStranger) {
  call(keys, [](RawCaller& caller) {
    std::string groups = "P-384:P-521:ffdhe8192";
    SSL_ctrl(caller.tls.native_handle(), SSL_CTRL_SET_GROUPS_LIST, 0, groups.data());
    EXPECT_ANY_THROW(caller.greet({.address = "x:1"}));
  });
}

TEST_F(TcpNetworkTest, RefusesAnotherClustersKey) {
  Keys intruder = generate_keys(folder / "intruder");
  intruder.authority = keys.authority;
  call(intruder, [](RawCaller& caller) { EXPECT_ANY_THROW(caller.greet({.address = "x:1"})); });
  run_until([&] { return !log.str().empty(); });
  EXPECT_THAT(log.str(), HasSubstr("certificate verify failed"));
}

TEST_F(TcpNetworkTest, SendsNothingToAnImpostor) {
  Keys forged = generate_keys(folder / "impostor");
  forged.authority = keys.authority;
  TcpNetwork impostor(loop(), {forged, "127.0.0.1:0"});
  const Recorder at_impostor(impostor, Lane::control);
  node.send(impostor.address(), Lane::control, bytes_of("secret"));
  EXPECT_TRUE(run_until([&] { return !at_node.broken.empty(); }));
  EXPECT_TRUE(at_impostor.texts.empty());
}

TEST_F(TcpNetworkTest, RefusesAnotherVersion) {
  call(keys, [](RawCaller& caller) {
    EXPECT_EQ(caller.greet({.version = release_number() + 1, .address = "x:1"}).version, release_number());
    caller.await_close();
  });
  EXPECT_THAT(log.str(), HasSubstr("run one release"));
}

TEST_F(TcpNetworkTest, RefusesAnOversizedMessage) {
  call(keys, [](RawCaller& caller) {
    caller.greet({.address = "x:1"});
    asio::write(caller.socket, asio::buffer("", 1));
    const uint32_t length = max_message_bytes + 1;
    asio::write(caller.tls, asio::buffer(&length, sizeof length));
    caller.await_close();
  });
  EXPECT_THAT(log.str(), HasSubstr("too long"));
  EXPECT_EQ(at_node.broken, std::vector<Address>{"x:1"});
}

TEST_F(TcpNetworkTest, RefusesWhatWasDamagedBeforeItWasEncrypted) {
  for (const Lane lane : {Lane::control, Lane::keeper}) {
    std::optional<Recorder> at_keeper;
    Recorder& heard = lane == Lane::control ? at_node : at_keeper.emplace(node, lane);
    call(keys, [&](RawCaller& caller) {
      caller.greet({.lane = lane, .address = "x:1"});
      asio::write(caller.socket, asio::buffer("", 1));
      SendQueue queue;
      queue.push(bytes_of("record"), lane);
      std::string words;
      for (const ByteView part : queue.front(2)) words += text_of(part);
      words[words.find("record")] ^= 1;
      asio::write(caller.tls, asio::buffer(words));
      caller.await_close();
    });
    EXPECT_TRUE(heard.texts.empty());
    EXPECT_EQ(heard.broken, std::vector<Address>{"x:1"});
  }
  EXPECT_THAT(log.str(), HasSubstr("checksum is wrong"));
}

TEST_F(TcpNetworkTest, RefusesWhatDoesNotDecrypt) {
  call(keys, [](RawCaller& caller) {
    caller.greet({.address = "x:1"});
    const std::string forged_record = std::string("\x17\x03\x03\x00\x20", 5) + std::string(32, 'x');
    asio::write(caller.socket, asio::buffer('\0' + forged_record));
    caller.await_close();
  });
  EXPECT_THAT(log.str(), HasSubstr("does not decrypt"));
}

TEST_F(TcpNetworkTest, GoesInTheClearOnlyWithHalosAndIfBothWish) {
  const auto in_clear = [&](Lane lane, bool wish) {
    bool granted = false;
    call(keys, [&](RawCaller& caller) {
      granted = caller.greet({.lane = lane, .in_clear = wish, .address = "x:1"}).in_clear;
    });
    return granted;
  };
  EXPECT_TRUE(in_clear(Lane::halo, true));
  EXPECT_FALSE(in_clear(Lane::halo, false));
  EXPECT_FALSE(in_clear(Lane::bulk, true));
  EXPECT_FALSE(in_clear(Lane::bulk, false));
  EXPECT_FALSE(in_clear(Lane::control, true));
  EXPECT_FALSE(in_clear(Lane::keeper, true));
}

TEST_F(TcpNetworkTest, GivesUpOnAPeerThatNeverAnswers) {
  asio::io_context never_run;
  const Tcp::acceptor frozen(never_run, {asio::ip::address_v4::loopback(), 0});
  TcpNetwork caller(loop(), {.keys = keys, .connect_timeout = 100ms});
  const Recorder at_caller(caller, Lane::halo);
  caller.send(fmt::format("localhost:{}", frozen.local_endpoint().port()), Lane::halo, {});
  EXPECT_TRUE(run_until([&] { return !at_caller.broken.empty(); }));
}

TEST_F(TcpNetworkTest, SaysWhatIsWrongWithItsOptions) {
  EXPECT_THROW(TcpNetwork(loop(), {keys, node.address()}), BadInput);
  EXPECT_THROW(TcpNetwork(loop(), {keys, "no port"}), BadInput);
  EXPECT_THROW(TcpNetwork(loop(), {keys_in(folder / "missing")}), BadInput);
}

}  // namespace
}  // namespace halo

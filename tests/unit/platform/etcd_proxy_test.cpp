// This process stands for etcd. No loop serves the proxy, which does all of this on its own thread.
#include "platform/real/etcd_proxy.hpp"

#include <netinet/tcp.h>

#include <thread>

#include "platform/real/https_connection.hpp"
#include "platform/real/pass.hpp"
#include "rigs.hpp"

namespace halo {
namespace {

using Local = asio::local::stream_protocol;

uint16_t free_port() { return split_address(free_address()).value().port; }

struct Caller {
  Caller(const Keys& keys, uint16_t port) : tls_context(make_tls_context(keys)), socket(context) {
    socket.connect({asio::ip::address_v4::loopback(), port});
  }
  bool shakes_hands() {
    SocketError error;
    tls.handshake(TlsStream::client, error);
    return !error;
  }

  asio::io_context context;
  asio::ssl::context tls_context;
  Tcp::socket socket;
  TlsStream tls{socket, tls_context};
};

struct Member {
  Member(RealRig& rig, const std::string& name, Duration longest_silence = 1h)
      : folder(rig.folder / name),
        keys(keys_for_host(rig.keys, "127.0.0.1", folder)),
        proxy({keys, folder, "127.0.0.1", client_port, peer_port, {}, 12345ms, longest_silence}) {}

  /// Calls through the proxy, as etcd would.
  Local::socket call(const Address& peer) {
    proxy.set_peers({peer});
    for (SocketError error;; std::this_thread::sleep_for(1ms)) {
      Local::socket socket(context);
      if (!socket.connect((folder / peer).string(), error)) return socket;
    }
  }

  std::filesystem::path folder;
  uint16_t client_port = free_port();
  uint16_t peer_port = free_port();
  Keys keys;
  asio::io_context context;
  Local::acceptor clients{context, (folder / EtcdProxy::client_socket).string()};
  Local::acceptor peers{context, (folder / EtcdProxy::peer_socket).string()};
  EtcdProxy proxy;
};

/// The proxy's end of the caller's connection.
unsigned timeout_ms_at_other_end(Caller& caller) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int number = std::stoi(entry.path().filename());
    Tcp::endpoint from;
    auto size = static_cast<socklen_t>(from.capacity());
    if (getpeername(number, from.data(), &size) != 0 || from.data()->sa_family != AF_INET ||
        from != caller.socket.local_endpoint())
      continue;
    unsigned value = 0;
    size = sizeof value;
    EXPECT_EQ(getsockopt(number, IPPROTO_TCP, TCP_USER_TIMEOUT, &value, &size), 0);
    return value;
  }
  return 0;
}

struct EtcdProxyTest : testing::Test, RealRig {
  Member member{*this, "member"};
};

TEST_F(EtcdProxyTest, PassesBytesBothWaysAndTheEndToo) {
  const std::string sent(300'000, 'x');
  for (const bool is_peer : {false, true}) {
    Caller caller(keys, is_peer ? member.peer_port : member.client_port);
    ASSERT_TRUE(caller.shakes_hands());
    Local::socket inside = (is_peer ? member.peers : member.clients).accept();
    const std::jthread echo([&] {
      std::string got(sent.size(), ' ');
      asio::read(inside, asio::buffer(got));
      asio::write(inside, asio::buffer(got));
      inside.close();
    });
    asio::write(caller.tls, asio::buffer(sent));
    std::string got;
    SocketError ended;
    asio::read(caller.tls, asio::dynamic_buffer(got), ended);
    EXPECT_EQ(got, sent);
  }
}

TEST_F(EtcdProxyTest, NothingOfACallerWithAnotherKeyReachesTheMember) {
  Keys intruder = generate_keys(folder / "intruder");
  intruder.authority = keys.authority;
  for (const uint16_t port : {member.client_port, member.peer_port}) {
    Caller caller(intruder, port);
    caller.shakes_hands();
    std::string rest;
    SocketError ended;
    asio::read(caller.socket, asio::dynamic_buffer(rest), ended);
  }
  for (Local::acceptor* acceptor : {&member.clients, &member.peers}) {
    acceptor->non_blocking(true);
    SocketError error;
    acceptor->accept(error);
    EXPECT_EQ(error, asio::error::would_block);
  }
}

TEST_F(EtcdProxyTest, AStreamToAPeerHasItsTimeoutAndItsFailureReachesTheMember) {
  Caller peer(keys, member.peer_port), client(keys, member.client_port);
  ASSERT_TRUE(peer.shakes_hands() && client.shakes_hands());
  Local::socket inside = member.peers.accept();
  const Local::socket client_inside = member.clients.accept();
  EXPECT_EQ(timeout_ms_at_other_end(peer), 12345U);
  EXPECT_EQ(timeout_ms_at_other_end(client), 30000U);

  peer.socket.close();
  SocketError error;
  while (!error) asio::write(inside, asio::buffer("raft"), error);
}

TEST_F(EtcdProxyTest, AFloodUsesUpOnlyTheRationOfThoseWithoutThePass) {
  const auto flood = [&](uint16_t port) {
    for (int tries = 0; tries < 20; ++tries) {
      for (int calls = 0; calls < 300; ++calls) {
        Tcp::socket socket(member.context);
        socket.connect({asio::ip::address_v4::loopback(), port});
        asio::write(socket, asio::buffer("garbage"));
      }
      if (!Caller(keys, port).shakes_hands()) return;
    }
    ADD_FAILURE() << "every caller without the pass was answered";
  };
  flood(member.client_port);
  Caller client(keys, member.client_port);
  show_pass(client.tls);
  EXPECT_TRUE(client.shakes_hands());

  Member other(*this, "other");
  asio::ssl::context tls = make_tls_context(keys);
  flood(member.peer_port);
  asio::ssl::stream<Local::socket> peer(other.call("127.0.0.1:" + std::to_string(member.peer_port)), tls);
  EXPECT_NO_THROW(peer.handshake(TlsStream::client));
}

TEST_F(EtcdProxyTest, OverheardCallsKeepOutNeitherClientsNorPeers) {
  asio::ssl::context tls = make_tls_context(keys);
  std::deque<Tcp::socket> flood;
  for (int calls = 0; calls < 200; ++calls) {
    for (const uint16_t port : {member.client_port, member.peer_port}) {
      flood.emplace_back(member.context).connect({asio::ip::address_v4::loopback(), port});
      asio::write(flood.back(), asio::buffer(pass_for(tls)));
    }
  }
  HttpsConnection client(loop().context(), tls, "127.0.0.1:" + std::to_string(member.client_port));
  std::optional<bool> connected;
  client.connect([&](bool succeeded) { connected = succeeded; });
  run_until([&] { return connected.has_value(); });
  EXPECT_EQ(connected, true);

  Member other(*this, "other");
  const auto peer_gets_through = [&] {
    asio::ssl::stream<Local::socket> peer(other.call("127.0.0.1:" + std::to_string(member.peer_port)), tls);
    SocketError error;
    peer.handshake(TlsStream::client, error);
    return !error;
  };
  EXPECT_TRUE(peer_gets_through() || peer_gets_through());

  for (Tcp::socket* first : {&flood[0], &flood[1]}) {
    first->non_blocking(true);
    std::array<char, 1> byte{};
    SocketError error;
    first->read_some(asio::buffer(byte), error);
    EXPECT_EQ(error, asio::error::would_block) << "there was no room until the flood's calls had timed out";
  }
}

TEST_F(EtcdProxyTest, ACallToAFrozenPeerEndsAndAFormerPeersSocketGoes) {
  Member caller(*this, "caller", 50ms);
  const Tcp::acceptor frozen(caller.context, {asio::ip::address_v4::loopback(), 0});
  const Address peer = "127.0.0.1:" + std::to_string(frozen.local_endpoint().port());
  Local::socket call = caller.call(peer);
  std::string answer;
  SocketError ended;
  EXPECT_EQ(asio::read(call, asio::dynamic_buffer(answer), ended), 0U);

  caller.proxy.set_peers({});
  EXPECT_TRUE(run_until([&] { return !std::filesystem::exists(caller.folder / peer); }));
}

}  // namespace
}  // namespace halo

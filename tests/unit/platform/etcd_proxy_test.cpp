// This process stands for etcd. No loop runs here, so the proxy does all of this on its own thread.
#include "platform/real/etcd_proxy.hpp"

#include <netinet/tcp.h>

#include <thread>

#include "platform/real/guarded_port.hpp"
#include "rigs.hpp"

namespace halo {
namespace {

using Local = asio::local::stream_protocol;

uint16_t free_port() { return split_address(free_address()).value().port; }

struct Caller {
  Caller(const Keys& keys, uint16_t port, const char* from = "127.0.0.1")
      : tls_context(make_tls_context(keys)), socket(context, {asio::ip::make_address(from), 0}) {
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
  Member(RealRig& rig, const std::string& name, std::vector<Address> others = {})
      : folder(rig.folder / name),
        keys(keys_for_host(rig.keys, "127.0.0.1", folder)),
        proxy({keys, folder, "127.0.0.1", client_port, peer_port, std::move(others), 12345ms}) {}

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

TEST_F(EtcdProxyTest, FewWithoutThePassAreAnsweredUnlessTheirHostHasIntroducedItself) {
  const Member other(*this, "other", {"127.0.0.1:" + std::to_string(member.peer_port)});
  member.peers.accept();  // the introduction

  const auto use_up_ration = [&](uint16_t port) {
    for (int calls = 0; calls < 300; ++calls) {
      Tcp::socket socket(member.context, {asio::ip::make_address("127.0.0.99"), 0});
      socket.connect({asio::ip::address_v4::loopback(), port});
      asio::write(socket, asio::buffer("garbage"));
    }
    return !Caller(keys, port, "127.0.0.98").shakes_hands();
  };
  for (const uint16_t port : {member.peer_port, other.peer_port, member.client_port}) {
    bool is_used_up = false;
    for (int tries = 0; tries < 20 && !is_used_up; ++tries) is_used_up = use_up_ration(port);
    EXPECT_TRUE(is_used_up);
    Caller caller(keys, port);
    if (port == member.client_port) show_pass(caller.tls);
    EXPECT_TRUE(caller.shakes_hands());
  }
}

}  // namespace
}  // namespace halo

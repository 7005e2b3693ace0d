// The name of a machine that is switched off can take seconds to fail, as with multicast DNS.
#include <dlfcn.h>
#include <fmt/format.h>
#include <netdb.h>

#include <atomic>

#include "rigs.hpp"

namespace {

std::atomic<bool> lookups_hang = false;

}  // namespace

/// Takes the place of the C library's, for this whole program.
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** found) {
  if (name != nullptr && std::string_view(name).ends_with(".switched-off")) {
    lookups_hang.wait(true);
    return EAI_AGAIN;
  }
  return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints,
                                                                                   found);
}

namespace halo {
namespace {

struct NameLookups : testing::Test, RealRig {
  void SetUp() override { lookups_hang = true; }
  void TearDown() override {
    lookups_hang = false;
    lookups_hang.notify_all();
  }
};

TEST_F(NameLookups, ThoseThatHangHoldUpNoOther) {
  TcpNetwork node(loop(), {.keys = keys, .listen = "127.0.0.1:0"});
  TcpNetwork caller(loop(), {keys});
  Recorder at_node(node, Lane::control);
  for (int port = 1; port <= 100; ++port)
    caller.send(fmt::format("host{}.switched-off:{}", port % 5, port), Lane::control, bytes_of("lost"));
  caller.send("localhost" + node.address().substr(node.address().rfind(':')), Lane::control, bytes_of("hi"));
  EXPECT_TRUE(run_until([&] { return !at_node.texts.empty(); }));
}

TEST_F(NameLookups, EachIsAnsweredHoweverManyThereAre) {
  TcpNetwork caller(loop(), {keys});
  Recorder at_caller(caller, Lane::control);
  for (int host = 0; host < 200; ++host)
    caller.send(fmt::format("host{}.switched-off:1", host), Lane::control, bytes_of("lost"));
  run_for(10ms);
  TearDown();
  EXPECT_TRUE(run_until([&] { return at_caller.broken.size() == 200; }));
}

}  // namespace
}  // namespace halo

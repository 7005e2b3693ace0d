#include "keeper/stream_timeout.hpp"

#include <gtest/gtest.h>
#include <netinet/tcp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

namespace halo::keeping {
namespace {

using boost::asio::ip::tcp;
using namespace std::chrono_literals;

bool kernel_lends_descriptors() {
  const auto self = static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0));
  const auto copy = static_cast<int>(syscall(SYS_pidfd_getfd, self, self, 0));
  close(self);
  return close(copy) == 0;
}

unsigned timeout_ms(tcp::socket& socket) {
  unsigned value = 0;
  socklen_t size = sizeof value;
  EXPECT_EQ(getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &value, &size), 0);
  return value;
}

// This process stands for etcd.
TEST(StreamTimeout, ReachesEarlierAndLaterConnectionsToThePeerPortAndNoOthers) {
  if (!kernel_lends_descriptors()) GTEST_SKIP() << "pidfd_getfd is refused here";
  boost::asio::io_context context;
  tcp::acceptor peers(context, {boost::asio::ip::address_v4::loopback(), 0});
  tcp::socket first_caller(context), second_caller(context);
  first_caller.connect(peers.local_endpoint());
  tcp::socket earlier = peers.accept();

  const uint16_t port = peers.local_endpoint().port();
  ASSERT_TRUE(set_stream_timeout(getpid(), port, 1234ms));
  second_caller.connect(peers.local_endpoint());
  tcp::socket later = peers.accept();
  EXPECT_EQ(timeout_ms(earlier), 1234U);
  EXPECT_EQ(timeout_ms(later), 1234U);
  EXPECT_EQ(timeout_ms(first_caller), 0U);

  peers.close();
  earlier.close();
  later.close();
  EXPECT_FALSE(set_stream_timeout(getpid(), port, 1234ms));
}

}  // namespace
}  // namespace halo::keeping

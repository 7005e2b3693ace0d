#include "platform/real/reserved_port.hpp"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <optional>

namespace halo {
namespace {

TEST(ReservedPort, ANamedOneHasOneOwnerAndIsNotTakenFromAListener) {
  const ReservedPort free;  // No other test is given it.
  std::optional<ReservedPort> owner(std::in_place, "127.0.0.1", free.port());
  EXPECT_THROW(ReservedPort("127.0.0.1", free.port()), std::system_error);

  boost::asio::io_context context;
  boost::asio::ip::tcp::acceptor listener(context, {boost::asio::ip::make_address("127.0.0.1"), free.port()});
  owner.reset();
  EXPECT_THROW(ReservedPort("127.0.0.1", free.port()), std::system_error);
  listener.close();
  EXPECT_EQ(ReservedPort("127.0.0.1", free.port()).port(), free.port());
}

}  // namespace
}  // namespace halo

#include "platform/real/etcd_codec.hpp"

#include <gtest/gtest.h>

namespace halo::etcd {
namespace {

TEST(EtcdCodec, AnErrorIsReadInTheFormOfEachVersion) {
  const std::string text = "etcdserver: requested lease not found";
  const Json of_3_6 = {{"code", 5}, {"message", text}};
  const Json of_3_4 = {{"error", text}, {"code", 5}, {"message", text}};
  const Json of_a_stream = {{"error", of_3_6}};
  for (const Json& reply : {of_3_4, of_3_6, of_a_stream}) {
    EXPECT_EQ(error_of(reply), text);
    EXPECT_FALSE(read_outcome(reply).applied);
    EXPECT_FALSE(read_revoked(reply));
  }
  EXPECT_EQ(error_of(parse(R"({"header": {"revision": "3"}})")), "");
}

}  // namespace
}  // namespace halo::etcd

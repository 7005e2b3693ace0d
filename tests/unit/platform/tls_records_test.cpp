// What an encrypted connection holds follows its traffic.
#include "platform/real/tls_records.hpp"

#include "platform/real/asio.hpp"
#include "rigs.hpp"

namespace halo {
namespace {

struct TlsRecordsTest : testing::Test, RealRig {
  void SetUp() override {
    using Session = std::unique_ptr<SSL, decltype(&SSL_free)>;
    const Session client(SSL_new(tls.native_handle()), SSL_free),
        server(SSL_new(tls.native_handle()), SSL_free);
    BIO *one = nullptr, *other = nullptr;
    BIO_new_bio_pair(&one, 0, &other, 0);
    SSL_set_bio(client.get(), one, one);
    SSL_set_bio(server.get(), other, other);
    SSL_connect(client.get());
    SSL_accept(server.get());
    ASSERT_EQ(SSL_connect(client.get()), 1);
    ASSERT_EQ(SSL_accept(server.get()), 1);
    sender.emplace(client.get());
    receiver.emplace(server.get());
  }

  /// As a socket would that always has the whole batch ready. Returns what arrives.
  std::string carry(const std::string& text) {
    std::string arrived;
    Bytes opened(1000);
    for (ByteView rest = view_of(text); !rest.empty() || !sender->output().empty();) {
      if (sender->output().empty()) rest = rest.subspan(sender->seal({&rest, 1}));
      const size_t count = std::min(sender->output().size(), receiver->space().size());
      std::copy_n(sender->output().data(), count, receiver->space().data());
      sender->taken(count);
      receiver->filled(count);
      while (const size_t bytes = receiver->open(opened)) arrived += text_of(ByteView(opened).first(bytes));
    }
    return arrived;
  }

  asio::ssl::context tls = make_tls_context(keys);
  std::optional<TlsRecords> sender, receiver;
};

TEST_F(TlsRecordsTest, ReadsGrowOnlyWithLargeMessages) {
  for (int beat = 0; beat < 100; ++beat) EXPECT_EQ(carry(std::string(500, 'h')), std::string(500, 'h'));
  EXPECT_LE(receiver->space().size(), 4U << 10);

  std::string large;
  while (large.size() < 2'000'000) large += std::to_string(large.size());
  EXPECT_TRUE(carry(large) == large);
  EXPECT_EQ(receiver->space().size(), 256U << 10);
}

}  // namespace
}  // namespace halo

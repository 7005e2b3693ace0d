#include "platform/real/pass.hpp"

#include "rigs.hpp"

namespace halo {
namespace {

Tcp::endpoint at(const char* host, uint16_t port) { return {asio::ip::make_address(host), port}; }

struct PassTest : testing::Test, RealRig {
  bool counts(const std::string& words) { return checker.check(words, here).counts; }

  asio::ssl::context tls = make_tls_context(keys);
  PassChecker checker{tls};
  const Tcp::endpoint here = at("127.0.0.1", 7400);
};

TEST_F(PassTest, CountsOnceWhereverItStands) {
  const std::string pass = pass_for(tls, here);
  EXPECT_TRUE(counts("before" + pass + "after"));
  EXPECT_FALSE(counts(pass));
  EXPECT_TRUE(counts(pass_for(tls, here)));
}

TEST_F(PassTest, CannotBeAlteredCutOrMadeWithAnotherKey) {
  const std::string pass = pass_for(tls, here);
  for (size_t index = 0; index < pass.size(); ++index) {
    std::string altered = pass;
    altered[index] = altered[index] == '0' ? '1' : '0';
    EXPECT_FALSE(counts(altered)) << index;
    EXPECT_FALSE(counts(pass.substr(0, index))) << index;
  }
  asio::ssl::context other = make_tls_context(generate_keys(folder / "other"));
  EXPECT_FALSE(counts(pass_for(other, here)));
  EXPECT_TRUE(counts(pass));
}

TEST_F(PassTest, CountsOnlyAtTheAddressCalled) {
  EXPECT_FALSE(counts(pass_for(tls, at("127.0.0.2", 7400))));
  EXPECT_FALSE(counts(pass_for(tls, at("127.0.0.1", 7401))));
  EXPECT_TRUE(checker.check(pass_for(tls, here), at("::ffff:127.0.0.1", 7400)).counts);
}

TEST_F(PassTest, AnAddressThatIsTranslatedCountsOnceACallerHasProvedTheKeyThroughIt) {
  const Tcp::endpoint outer = at("127.0.0.2", 1);
  const std::string first = pass_for(tls, outer);
  const PassChecker::Verdict verdict = checker.check(first, here);
  EXPECT_EQ(verdict.bytes_before_tls, first.size());
  checker.confirm(verdict);
  EXPECT_TRUE(counts(pass_for(tls, outer)));
}

TEST_F(PassTest, RemembersABoundedNumberWhichCallsToOthersDoNotUseUp) {
  const std::string old = pass_for(tls, here);
  EXPECT_TRUE(counts(old));
  for (size_t call = 0; call < PassChecker::remembered; ++call) {
    ASSERT_TRUE(counts(pass_for(tls, here)));
    ASSERT_FALSE(counts(pass_for(tls, at("127.0.0.2", 7400))));
  }
  EXPECT_FALSE(counts(old));
  for (size_t call = 0; call < PassChecker::remembered; ++call) ASSERT_TRUE(counts(pass_for(tls, here)));
  EXPECT_TRUE(counts(old));
}

}  // namespace
}  // namespace halo

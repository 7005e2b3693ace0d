#include "platform/real/pass.hpp"

#include "rigs.hpp"

namespace halo {
namespace {

using Pass = PassChecker::Pass;

struct PassTest : testing::Test, RealRig {
  bool is_fresh(const std::string& words) { return checker.check(words, host).pass == Pass::fresh; }
  std::string new_pass() { return pass_for(tls, ticket_in(checker.refusal_for(host), "a:1")); }

  asio::ssl::context tls = make_tls_context(keys);
  PassChecker checker{tls, "a:1"};
  const asio::ip::address host = asio::ip::make_address("127.0.0.1");
};

TEST_F(PassTest, IsFreshOnceWhereverItStands) {
  const std::string pass = new_pass();
  EXPECT_TRUE(is_fresh("before" + pass + "after"));
  EXPECT_FALSE(is_fresh(pass));
  EXPECT_EQ(checker.check(pass, host).bytes_before_tls, pass.size());
  EXPECT_TRUE(is_fresh(new_pass()));
}

TEST_F(PassTest, CannotBeAlteredCutOrMadeWithAnotherKey) {
  const std::string pass = new_pass();
  for (size_t index = 0; index < pass.size(); ++index) {
    std::string altered = pass;
    altered[index] = altered[index] == '0' ? '1' : '0';
    EXPECT_EQ(checker.check(altered, host).pass, Pass::none) << index;
    EXPECT_EQ(checker.check(pass.substr(0, index), host).pass, Pass::none) << index;
  }
  asio::ssl::context other = make_tls_context(generate_keys(folder / "other"));
  EXPECT_EQ(checker.check(pass_for(other, ticket_in(checker.refusal_for(host), "a:1")), host).pass,
            Pass::none);
  EXPECT_TRUE(is_fresh(pass));
}

TEST_F(PassTest, IsStaleWithoutATicketAtAnotherPortAndAfterARestart) {
  EXPECT_EQ(checker.check(pass_for(tls), host).pass, Pass::stale);
  EXPECT_EQ(PassChecker(tls, "a:1").check(new_pass(), host).pass, Pass::stale);
}

TEST_F(PassTest, IsStaleIfItsTicketWasPassedOnFromAnotherAddress) {
  EXPECT_EQ(checker.check(pass_for(tls, ticket_in(checker.refusal_for(host), "b:1")), host).pass,
            Pass::stale);
}

TEST_F(PassTest, ACopyThatComesFirstFromAnotherHostGainsNothingAndTakesNothing) {
  const std::string pass = new_pass();
  EXPECT_EQ(checker.check(pass, asio::ip::make_address("127.0.0.2")).pass, Pass::stale);
  EXPECT_TRUE(is_fresh(pass));
}

TEST_F(PassTest, IsNeverFreshAgainAndOnlyFreshOnesUseUpTheMemory) {
  const std::string old = new_pass(), late = new_pass(), too_late = new_pass();
  EXPECT_TRUE(is_fresh(old));
  for (size_t call = 0; call < PassChecker::remembered; ++call) {
    ASSERT_TRUE(is_fresh(new_pass()));
    ASSERT_FALSE(is_fresh(pass_for(tls)));
  }
  EXPECT_FALSE(is_fresh(old));
  EXPECT_TRUE(is_fresh(late));
  for (size_t call = 0; call < PassChecker::remembered; ++call) ASSERT_TRUE(is_fresh(new_pass()));
  for (const std::string& pass : {old, late, too_late}) EXPECT_FALSE(is_fresh(pass));
}

TEST_F(PassTest, NothingElseThatAPortSaysIsATicket) {
  for (const char* answer : {"", "halo-", "halo-0123456", "halo-012345678", "halo-0123456\n", "01234567"})
    EXPECT_EQ(ticket_in(answer, "a:1"), "") << answer;
}

}  // namespace
}  // namespace halo

#include "keeper/protocol/register_state.hpp"

#include <gtest/gtest.h>

namespace halo::keeping {
namespace {

/// Each voter is silent (0), seated (1) or restarted (2): the digits of `code` in base three.
Answers answers_for(int code, int voters) {
  Answers answers;
  for (int i = 0; i < voters; ++i, code /= 3) {
    if (code % 3 != 0) answers[std::to_string(i)] = {static_cast<uint64_t>(code % 3)};
  }
  return answers;
}

TEST(Quorum, AnyTwoShareASeatedVoterOrTwoOfAnyKind) {
  for (int voters = 2, codes = 9; voters <= 5; ++voters, codes *= 3) {
    VoterIds voter_ids;
    for (int i = 0; i < voters; ++i) *voter_ids.Add() = make_voter_id(std::to_string(i), 1);
    std::vector<Answers> quorums;
    for (int code = 0; code < codes; ++code) {
      if (is_quorum(voter_ids, answers_for(code, voters))) quorums.push_back(answers_for(code, voters));
    }
    ASSERT_FALSE(quorums.empty());
    for (const Answers& a : quorums) {
      for (const Answers& b : quorums) {
        int weight = 0;
        for (const auto& [address, answer] : a) {
          if (b.contains(address))
            weight += answer.incarnation == 1 && b.at(address).incarnation == 1 ? 2 : 1;
        }
        ASSERT_GE(weight, 2);
      }
    }
  }
}

TEST(Saved, EveryFlippedBitAndEveryShorteningIsNoticed) {
  Saved saved;
  saved.set_cluster("cluster");
  *saved.mutable_register_state()->mutable_committed_value() = to_stored({3, 7, "value"});
  const Bytes bytes = encode_saved(saved);
  EXPECT_EQ(decode_saved(bytes).register_state().committed_value().value(), "value");
  for (size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    Bytes damaged = bytes;
    damaged[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_THROW(decode_saved(damaged), Corrupt);
    EXPECT_THROW(decode_saved(ByteView(bytes).first(bit / 8)), Corrupt);
  }
}

}  // namespace
}  // namespace halo::keeping

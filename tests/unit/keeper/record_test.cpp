#include "keeper/protocol/record.hpp"

#include <gtest/gtest.h>

namespace halo::keeping {
namespace {

/// Each witness is silent (0), seated (1) or restarted (2): the digits of `code` in base three.
Answers answers_for(int code, int witnesses) {
  Answers answers;
  for (int i = 0; i < witnesses; ++i, code /= 3) {
    if (code % 3 != 0) answers[std::to_string(i)] = {static_cast<uint64_t>(code % 3)};
  }
  return answers;
}

TEST(Quorum, AnyTwoShareASeatedWitnessOrTwoOfAnyKind) {
  for (int witnesses = 2, codes = 9; witnesses <= 5; ++witnesses, codes *= 3) {
    Seats seats;
    for (int i = 0; i < witnesses; ++i) *seats.Add() = make_seat(std::to_string(i), 1);
    std::vector<Answers> quorums;
    for (int code = 0; code < codes; ++code) {
      if (is_quorum(seats, answers_for(code, witnesses))) quorums.push_back(answers_for(code, witnesses));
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
  *saved.mutable_record()->mutable_anchor() = to_stored({3, 7, "value"});
  const Bytes bytes = encode_saved(saved);
  EXPECT_EQ(decode_saved(bytes).record().anchor().value(), "value");
  for (size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    Bytes damaged = bytes;
    damaged[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_THROW(decode_saved(damaged), Corrupt);
    EXPECT_THROW(decode_saved(ByteView(bytes).first(bit / 8)), Corrupt);
  }
}

}  // namespace
}  // namespace halo::keeping

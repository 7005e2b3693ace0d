#include <gmock/gmock.h>

#include "model/sources.hpp"

namespace halo {
namespace {

/// The first checksum is that of the translation, and the others are those of the Python files.
stored::Source translated(const std::vector<uint64_t>& checksums, bool is_of_0_4) {
  stored::Source source;
  for (const uint64_t checksum : checksums) {
    stored::File& file = *source.add_files();
    file.set_path(source.files_size() == 1 ? "/cache/Dish.cpp" : "/home/dish.py");
    file.set_checksum(checksum);
  }
  if (!is_of_0_4) source.mutable_files(0)->set_meaning(checksums[0]);
  return source;
}

TEST(Retranslation, OfTheSamePythonByALaterReleaseIsTheSameModel) {
  const stored::Source then = translated({1, 7}, true), now = translated({2, 7}, false);
  EXPECT_THAT(differences_between(then, now), testing::IsEmpty());
  for (const stored::Source& other : {translated({2, 8}, false), translated({2, 7, 9}, false)})
    EXPECT_THAT(differences_between(then, other), testing::ElementsAre("Dish.cpp differs"));
  EXPECT_THAT(differences_between(translated({1, 7}, false), now), testing::ElementsAre("Dish.cpp differs"));
}

}  // namespace
}  // namespace halo

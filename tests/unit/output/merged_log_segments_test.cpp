// A reader is told the history that it opened, although the run merges and deletes log segments meanwhile.
#include <gmock/gmock.h>

#include "base/scratch_folder.hpp"
#include "output/archive.hpp"
#include "output/verify.hpp"

namespace halo {
namespace {

class MergedLogSegments : public testing::Test {
 protected:
  /// Steps from 1 to `last` are saved. The log segments end at `ends`, and the rest is in the metadata.
  std::shared_ptr<SavedRun> run_with(const std::vector<uint64_t>& ends, uint64_t last, uint64_t stride = 1) {
    const std::filesystem::path folder = scratch.path() / std::to_string(++folders);
    ArchiveWriter writer(folder, 1);
    RunMetadata metadata;
    RunFiles{.model = writer.add_blob(bytes_of("a model"))}.write_to(metadata);
    RunEvents content;
    for (uint64_t number = 1; number <= last; ++number) {
      content.add_events()->mutable_saved()->set_step(number * stride);
      if (std::ranges::count(ends, number) == 0) continue;
      History::LogSegment& log_segment = *metadata.mutable_history()->add_log_segments();
      log_segment.set_blob(string_of(serialise(writer.add_blob(bytes_of(content.SerializeAsString())))));
      log_segment.set_end(number);
      log_segment.set_latest_step(number * stride);
      content.Clear();
    }
    *metadata.mutable_history()->mutable_recent() = content.events();
    writer.finish(metadata);
    return std::make_shared<SavedRun>(open_archive(folder));
  }

  void SetUp() override {
    std::filesystem::remove(scratch.path() / "1" / opened->files().log_segments.at(2).name);
  }

  std::vector<uint64_t> steps() {
    std::vector<uint64_t> told;
    opened->for_each_saved_step([&](const SavedStep& saved) { told.push_back(saved.step()); });
    return told;
  }

  ScratchFolder scratch;
  int folders = 0;
  std::shared_ptr<SavedRun> opened = run_with({2, 3, 5, 6}, 7);
};

TEST_F(MergedLogSegments, AreReadFromTheLogSegmentThatReplacedThem) {
  opened->set_reopen([this] { return run_with({2, 9, 10}, 11); });
  EXPECT_THAT(steps(), testing::ElementsAre(1, 2, 3, 4, 5, 6, 7));
  EXPECT_THAT(opened->faults(), testing::IsEmpty());
  EXPECT_THAT(verify_blobs(*opened, 1).problems, testing::IsEmpty());
}

TEST_F(MergedLogSegments, OneThatIsStillListedIsLost) {
  opened->set_reopen([this] { return run_with({2, 3, 5, 6, 9}, 11); });
  EXPECT_THROW(steps(), std::runtime_error);
  EXPECT_FALSE(verify_blobs(*opened, 1).intact);
}

TEST_F(MergedLogSegments, AnotherHistoryIsNotMixedIn) {
  opened->set_reopen([this] { return run_with({2, 9}, 11, /*stride=*/2); });
  EXPECT_THROW(steps(), std::runtime_error);
}

}  // namespace
}  // namespace halo

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/scratch_folder.hpp"
#include "platform/real/files.hpp"
#include "platform/real/real_shared_files.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

class SharedFilesOnDisk : public testing::Test {
 protected:
  std::error_code append(const fs::path& draft, uint64_t offset = 0) {
    std::error_code outcome;
    files_.append(draft, offset, bytes_of("new"),
                  [&](std::error_code error) { outcome = error, loop_.stop(); });
    loop_.run();
    return outcome;
  }

  std::optional<std::string> read(const fs::path& path) {
    std::optional<std::string> text;
    files_.read(path, 0, 100, [&](std::error_code error, const Bytes& bytes) {
      if (!error) text = string_of(bytes);
      loop_.stop();
    });
    loop_.run();
    return text;
  }

  fs::path empty_file(const std::string& name) const {
    replace_file(scratch / name, {});
    return scratch / name;
  }

  ScratchFolder scratch;

 private:
  RealLoop loop_;
  RealSharedFiles files_{loop_};
};

TEST_F(SharedFilesOnDisk, ADraftOnlyGrowsAndOnlyUnderItsName) {
  const fs::path draft = empty_file("a.partial");
  EXPECT_FALSE(append(draft));
  EXPECT_TRUE(append(draft));
  EXPECT_FALSE(append(draft, 3));
  fs::rename(draft, scratch / "a");
  EXPECT_TRUE(append(draft, 6));
  EXPECT_TRUE(append(scratch / "a", 6));
  EXPECT_EQ(read(scratch / "a"), "newnew");
  EXPECT_FALSE(fs::exists(draft));
}

TEST_F(SharedFilesOnDisk, NothingIsMadeAndNoLinkIsWrittenThrough) {
  EXPECT_TRUE(append(scratch / "gone/a.partial"));
  EXPECT_FALSE(fs::exists(scratch / "gone"));
  const fs::path other = empty_file("other");
  fs::create_symlink(other, scratch / "soft.partial");
  EXPECT_TRUE(append(scratch / "soft.partial"));
  EXPECT_TRUE(append(other.string() + '\0' + ".partial"));
  fs::create_hard_link(other, scratch / "hard.partial");
  EXPECT_TRUE(append(scratch / "hard.partial"));
  EXPECT_EQ(read(other), "");
}

TEST_F(SharedFilesOnDisk, APipeIsNeitherReadNorWritten) {
  ASSERT_EQ(mkfifo((scratch / "pipe.partial").c_str(), only_owner), 0);
  EXPECT_TRUE(append(scratch / "pipe.partial"));
  EXPECT_EQ(read(scratch / "pipe.partial"), std::nullopt);
}

TEST_F(SharedFilesOnDisk, RootWritesNoDraftOfAnotherUser) {
  const fs::path draft = empty_file("theirs.partial");
  if (chown(draft.c_str(), geteuid() + 1, getegid()) != 0) GTEST_SKIP() << "only root can give a file away";
  EXPECT_TRUE(append(draft));
}

}  // namespace
}  // namespace halo

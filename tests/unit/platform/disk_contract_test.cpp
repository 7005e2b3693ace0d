// One contract for the simulated disk and the real one.
#include "rigs.hpp"

namespace halo {
namespace {

struct SimulatedDisk : SimRig {
  Disk& disk = machine.process().disk();
};

struct FolderDisk : RealRig {
  RealDisk disk{loop(), folder / "data" / "node"};
};

template <class Base>
struct DiskContract : testing::Test, Base {
  std::error_code change(auto start) { return std::get<0>(this->template await<std::error_code>(start)); }
  std::error_code write(const std::string& path, uint64_t offset, std::string_view text) {
    return change(
        [&](auto done) { this->disk.write(path, offset, std::make_shared<Bytes>(bytes_of(text)), done); });
  }
  std::string read(const std::string& path, uint64_t offset = 0, uint64_t count = UINT64_MAX) {
    const auto [error, bytes] = this->template await<std::error_code, Bytes>(
        [&](auto done) { this->disk.read(path, offset, count, done); });
    return error == std::errc::no_such_file_or_directory ? "(missing)" : std::string(text_of(bytes));
  }
  std::string list(const std::string& folder) {
    const auto [error, entries] = this->template await<std::error_code, std::vector<Disk::Entry>>(
        [&](auto done) { this->disk.list(folder, done); });
    EXPECT_FALSE(error);
    std::string text;
    for (const auto& entry : entries) text += entry.path + "=" + std::to_string(entry.bytes) + " ";
    return text;
  }
};
using Disks = testing::Types<SimulatedDisk, FolderDisk>;
TYPED_TEST_SUITE(DiskContract, Disks, );

TYPED_TEST(DiskContract, ReadsWhatWasWritten) {
  EXPECT_FALSE(this->write("a/b/file", 2, "cdef"));
  EXPECT_FALSE(this->change([&](auto done) { this->disk.sync("a/b/file", done); }));
  EXPECT_FALSE(this->write("a/b/file", 3, "D"));
  EXPECT_EQ(this->read("a/b/file"), std::string("\0\0cDef", 6));
  EXPECT_EQ(this->read("a/b/file", 3, 2), "De");
  EXPECT_EQ(this->read("a/b/file", 9, 2), "");
  EXPECT_EQ(this->read("a/other"), "(missing)");
  EXPECT_TRUE(this->change([&](auto done) { this->disk.sync("a/other", done); }));
  EXPECT_GT(this->disk.free_bytes(), 0U);
}

TYPED_TEST(DiskContract, LargeWritesOfAnyLengthMixWithSmallOnes) {
  std::string large((5 << 20) + 123, '\0');
  sim::Random random(3);
  for (char& byte : large) byte = static_cast<char>(random.bits());
  EXPECT_FALSE(this->write("file", 0, std::string(5000, 'h')));
  EXPECT_FALSE(this->write("file", 4096, large));
  EXPECT_FALSE(this->write("file", 4096 + large.size(), large));
  EXPECT_TRUE(this->read("file") == std::string(4096, 'h') + large + large);
}

TYPED_TEST(DiskContract, ReadsThatQueueUpAnswerInOrderAndSeeNoLaterWrite) {
  EXPECT_FALSE(this->write("file", 0, std::string(2 << 20, '-')));
  std::string expected, seen;
  for (char letter = 'a'; letter < 'k'; ++letter) {
    this->disk.write("file", (2 << 20) - 1, std::make_shared<Bytes>(1, std::byte(letter)), [](auto) {});
    for (const uint64_t count : {2 << 20, 40 << 10, 1 << 20, 50 << 10}) {
      expected += letter + std::to_string(count);
      this->disk.read("file", (2 << 20) - count, count, [&](std::error_code, const Bytes& bytes) {
        seen += text_of(bytes).back() + std::to_string(bytes.size());
      });
    }
  }
  this->read("file", 0, 1);
  EXPECT_EQ(seen, expected);
}

TYPED_TEST(DiskContract, WritesThatQueueUpEndAsIfMadeOneByOne) {
  std::map<std::string, std::string> expected;
  sim::Random random(4);
  size_t asked = 0, answered = 0;
  for (int turn = 0; turn < 400; ++turn) {
    const std::string path = random.bits() % 2 == 0 ? "a" : "b";
    std::string& file = expected[path];
    if (turn % 50 == 20) {
      this->disk.remove(path, [](auto) {});
      file.assign(file.size(), '\0');
    }
    const std::string text(turn % 40 == 39 ? 77 : 61440, static_cast<char>(turn));
    const size_t offset = turn % 23 == 0 ? file.size() / 2 : file.size();
    file.replace(offset, text.size(), text);
    ++asked;
    this->disk.write(path, offset, std::make_shared<Bytes>(bytes_of(text)),
                     [&](std::error_code error) { answered += error ? 0 : 1; });
  }
  for (const auto& [path, content] : expected) EXPECT_TRUE(this->read(path) == content);
  EXPECT_EQ(answered, asked);
}

TYPED_TEST(DiskContract, ListsReplacesAndRemovesInTheOrderGiven) {
  for (const char* path : {"a/2", "a/1/x", "ab", "b/1"})
    this->disk.replace(path, bytes_of("old"), [](auto) {});
  this->disk.replace("a/2", bytes_of("n"), [](auto) {});
  EXPECT_FALSE(this->write("a/3", 0, ""));
  EXPECT_EQ(this->list("a"), "a/1/x=3 a/2=1 a/3=0 ");
  EXPECT_EQ(this->list("a/"), this->list("a"));
  EXPECT_EQ(this->list("missing"), "");
  for (const char* path : {"a", "b/1", "missing/too"}) {
    EXPECT_FALSE(this->change([&](auto done) { this->disk.remove(path, done); }));
  }
  EXPECT_EQ(this->list(""), "ab=3 ");
}

TYPED_TEST(DiskContract, RenamesIntoANewFolderOrOverAFile) {
  const auto rename = [this](const char* from, const char* to) {
    return this->change([&](auto done) { this->disk.rename(from, to, done); });
  };
  this->disk.replace("a", bytes_of("long"), [](auto) {});
  this->disk.replace("b", bytes_of("s"), [](auto) {});
  EXPECT_FALSE(rename("a", "new/folder/c"));
  EXPECT_FALSE(rename("b", "new/folder/c"));
  EXPECT_EQ(rename("b", "new/folder/c"), std::errc::no_such_file_or_directory);
  EXPECT_EQ(this->list(""), "new/folder/c=1 ");
}

using RealDiskTest = DiskContract<FolderDisk>;

TEST_F(RealDiskTest, StaysInsideItsFolder) {
  EXPECT_EQ(write("../escaped", 0, "x"), std::errc::invalid_argument);
  EXPECT_EQ(write(folder / "escaped", 0, "x"), std::errc::invalid_argument);
}

TEST_F(RealDiskTest, OneEntryThatCannotBeLookedAtDoesNotHideTheOthers) {
  EXPECT_FALSE(write("a/file", 0, "x"));
  std::filesystem::create_symlink("loop", folder / "data/node/a/loop");
  EXPECT_EQ(list("a"), "a/file=1 ");
}

TEST_F(RealDiskTest, AListingThatMayLackFilesSaysSoAndHasTheRest) {
  for (const char* path : {"a/1", "a/3"}) EXPECT_FALSE(write(path, 0, "x"));
  std::filesystem::create_symlink(std::string(300, 'x'), folder / "data/node/a/2");
  const auto [error, entries] =
      await<std::error_code, std::vector<Disk::Entry>>([&](auto done) { disk.list("a", done); });
  EXPECT_EQ(error, std::errc::filename_too_long);
  EXPECT_EQ(entries.size(), 2);
}

TEST_F(RealDiskTest, SyncFailsAfterAFailedWriteUntilTheFileIsRemoved) {
  const auto sync = [&] { return change([&](auto done) { disk.sync("a/file", done); }); };
  EXPECT_FALSE(write("a/file", 0, "x"));
  EXPECT_TRUE(write("a/file", INT64_MAX, "beyond what any file can hold"));
  EXPECT_TRUE(sync());
  disk.remove("a", [](auto) {});
  EXPECT_FALSE(write("a/file", 0, "x"));
  EXPECT_FALSE(sync());
}

}  // namespace
}  // namespace halo

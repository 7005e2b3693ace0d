#include "keeper/known_cluster.hpp"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <thread>

#include "base/error.hpp"
#include "base/presence.hpp"
#include "base/scratch_folder.hpp"
#include "platform/real/files.hpp"
#include "platform/real/keys.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

/// No test of this program reads or writes the notes of whoever runs it.
[[maybe_unused]] const int has_no_notes = setenv("XDG_STATE_HOME", "/dev/null", 1);

std::tuple<uid_t, gid_t, mode_t> access_to(const fs::path& path) {
  struct stat status {};
  EXPECT_EQ(stat(path.c_str(), &status), 0);
  return {status.st_uid, status.st_gid, status.st_mode};
}

/// Keys that a group may read. Where the test may do so, it gives them to another user.
fs::path shared_keys(const fs::path& folder) {
  const fs::path key = generate_keys(folder).private_key;
  fs::permissions(key, fs::perms::group_read, fs::perm_options::add);
  std::ignore = chown(key.c_str(), 65534, 65534);
  return key;
}

TEST(KnownCluster, KeepsTheLatestRunsWhoeverWritesNext) {
  KnownCluster known{7};
  for (uint64_t run = 1; run <= 20; ++run) known.update({.bootstrapped = 7, .runs = {run, run + 1}});
  known.update({7, {"a:1"}});
  known.update({.bootstrapped = 8, .runs = {99}});
  EXPECT_EQ(known.runs.size(), 16U);
  EXPECT_EQ(known.runs.back(), 21U);
}

TEST(KnownCluster, KeepsTheLatestStateOfEachRunThatItLists) {
  const ScratchFolder scratch;
  generate_keys(scratch / "keys");
  const auto after = [&](uint64_t run, KnownState told) {
    update_known_cluster(scratch / "keys", "x", {.bootstrapped = 7, .runs = {5}, .states = {{run, told}}});
    return read_known_cluster(scratch / "keys", "x").states;
  };
  using States = std::map<uint64_t, KnownState>;
  EXPECT_EQ(after(5, {11, UINT64_MAX, 0}), (States{{5, {11, UINT64_MAX, 0}}}));
  EXPECT_EQ(after(5, {21, 0, 0}), (States{{5, {21, UINT64_MAX, 0}}}));
  EXPECT_EQ(after(5, {31, 9, 1}), (States{{5, {31, 9, 1}}}));
  EXPECT_EQ(after(5, {11, UINT64_MAX, 0}), (States{{5, {31, 9, 1}}}));
  EXPECT_EQ(after(6, {11, 3, 0}), (States{{5, {31, 9, 1}}}));
  EXPECT_EQ(after(5, {21, 9, 1, 1}), (States{{5, {21, 9, 1, 1}}}));
  EXPECT_EQ(after(5, {31, 9, 1, 0}), (States{{5, {21, 9, 1, 1}}}));
}

TEST(KnownCluster, AWatchThatWritesWithoutAPauseUndoesNobodysNews) {
  const ScratchFolder scratch;
  const fs::path keys = scratch / "keys";
  generate_keys(keys);
  const std::jthread watch([&](const std::stop_token& stop) {
    for (uint64_t step = 1; !stop.stop_requested(); ++step)
      update_known_cluster(keys, "x", {.bootstrapped = 7, .runs = {5}, .states = {{5, {step}}}});
  });
  for (uint64_t generation = 1; generation <= 30; ++generation) {
    ASSERT_EQ(update_known_cluster(keys, "x", {.bootstrapped = 7, .generation = generation}), "");
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    ASSERT_EQ(read_known_cluster(keys, "x").generation, generation);
  }
}

TEST(KnownCluster, AWriterThatSharesNoLockIsNotUndoneAtTheLastMoment) {
  const ScratchFolder scratch;
  const fs::path key = generate_keys(scratch / "keys").private_key;
  const fs::path file = scratch / "keys/known.toml", others_draft = scratch / "keys/.known.toml-123";
  std::ofstream(others_draft) << "the other's";
  std::error_code other_must_retry;
  const auto is_unchanged = [&] {
    if (fs::exists(file)) return false;
    fs::rename(others_draft, file, other_must_retry);
    return true;
  };
  const bool has_won = replace_shared_file(file, view_of(std::string("ours")), key, is_unchanged);
  EXPECT_EQ(has_won, static_cast<bool>(other_must_retry));
}

TEST(KnownCluster, CanBeReadByThoseWhomAnAccessListLetsReadTheKey) {
  const ScratchFolder scratch;
  const fs::path key = generate_keys(scratch / "keys").private_key;
  constexpr uint32_t version = 2, nobody = ~0U;
  // Pairs of a tag with its rights, and an id: the owner, the user 5002, the group, the mask and the rest.
  constexpr std::array<uint32_t, 11> list{version, 0x60001, nobody, 0x40002, 5002,  0x4,
                                          nobody,  0x40010, nobody, 0x20,    nobody};
  if (setxattr(key.c_str(), "system.posix_acl_access", list.data(), sizeof list, 0) != 0)
    GTEST_SKIP() << "this file system has no access lists";
  EXPECT_EQ(update_known_cluster(scratch / "keys", "x", {7}), "");
  EXPECT_NE(fs::status(scratch / "keys/known.toml").permissions() & fs::perms::others_read, fs::perms::none);
}

TEST(KnownCluster, NoFlippedBitIsBelieved) {
  const ScratchFolder scratch;
  generate_keys(scratch / "keys");
  const KnownCluster known{7, {"a:1"}, {5}, 3, {{5, {21, 99, 2, 1}}}};
  ASSERT_EQ(update_known_cluster(scratch / "keys", "x", known), "");
  ASSERT_EQ(read_known_cluster(scratch / "keys", "x"), known);
  const std::string sound = string_of(read_if_there(scratch / "keys/known.toml").value());
  for (size_t bit = 0; bit < 8 * sound.size(); ++bit) {
    std::string damaged = sound;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    std::ofstream(scratch / "keys/known.toml", std::ios::in) << damaged;
    const KnownCluster read = read_known_cluster(scratch / "keys", "x");
    ASSERT_TRUE(read == known || read == KnownCluster()) << damaged;
  }
}

TEST(KnownCluster, TheDraftOfAWriterThatWasKilledGoesWithTheNextWrite) {
  const ScratchFolder scratch;
  generate_keys(scratch / "keys");
  std::ofstream(scratch / "keys/.known.toml-123") << "identity";
  EXPECT_EQ(update_known_cluster(scratch / "keys", "x", {7}), "");
  EXPECT_FALSE(fs::exists(scratch / "keys/.known.toml-123"));
}

TEST(KnownCluster, GetsTheOwnerAndModeOfTheKey) {
  const ScratchFolder scratch;
  const fs::path key = shared_keys(scratch / "keys");
  const KnownCluster known{7, {"a:1"}};
  EXPECT_EQ(update_known_cluster(scratch / "keys", "x", known), "");
  EXPECT_EQ(read_known_cluster(scratch / "keys", "x"), known);
  EXPECT_EQ(access_to(scratch / "keys/known.toml"), access_to(key));
}

TEST(KnownCluster, AFileThatCannotBeLookedAtIsNeitherEmptyNorReplaced) {
  const ScratchFolder scratch;
  const fs::path keys = scratch / "keys";
  shared_keys(keys);
  fs::create_symlink(std::string(300, 'x'), keys / "known.toml");
  EXPECT_THROW(read_known_cluster(keys, "x"), BadInput);
  EXPECT_NE(update_known_cluster(keys, "x", {7, {"a:1"}}), "");
  EXPECT_TRUE(fs::is_symlink(keys / "known.toml"));
}

TEST(KnownCluster, GivesNoOtherFileAwayWhileTheFoldersOwnerSwapsInLinks) {
  const ScratchFolder scratch;
  const fs::path keys = scratch / "keys", secret = scratch / "secret";
  shared_keys(keys);
  std::ofstream(secret) << "secret";
  fs::permissions(secret, fs::perms::owner_read | fs::perms::owner_write);
  const auto before = access_to(secret);

  const std::jthread owner([&](const std::stop_token& stop) {
    std::error_code ignored;
    while (!stop.stop_requested()) {
      for (const fs::path& file : fs::directory_iterator(keys)) {
        if (file.stem() == "cluster" || file.extension() == ".replacing") continue;
        fs::create_symlink(secret, scratch / "link", ignored);
        fs::rename(scratch / "link", file, ignored);
      }
    }
  });
  for (int port = 1; port <= 300; ++port) {
    update_known_cluster(keys, "x", {7, {"a:" + std::to_string(port)}});
    ASSERT_EQ(access_to(secret), before);
    ASSERT_EQ(fs::file_size(secret), 6);
  }
}

}  // namespace
}  // namespace halo

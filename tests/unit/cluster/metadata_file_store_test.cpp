// One node's metadata files, when a file cannot be read at first.
#include "cluster/node/metadata_file_store.hpp"

#include <gtest/gtest.h>

#include "cluster/timing.hpp"
#include "platform/sim/sim_world.hpp"

namespace halo {
namespace {

constexpr uint64_t run = 7;

/// With so many changes on each of two timelines.
MetadataFile metadata_file_after(uint64_t on_one, uint64_t on_other) {
  MetadataFile metadata_file;
  metadata_file.mutable_head()->set_run(run);
  auto& changes = *metadata_file.mutable_head()->mutable_versions()->mutable_changes();
  changes[1] = on_one;
  changes[2] = on_other;
  return metadata_file;
}

bool is_same(const MetadataFileHead& head, const MetadataFile& metadata_file) {
  return covers(head, metadata_file.head()) && covers(metadata_file.head(), head);
}

TEST(MetadataFileStore, AFileThatCannotBeReadIsNotOverwrittenAndIsOfferedLater) {
  const MetadataFile lost = metadata_file_after(9, 0), merged = metadata_file_after(9, 9);
  for (const MetadataFile& stale : {metadata_file_after(3, 0), metadata_file_after(3, 5)}) {
    sim::SimWorld world(1);
    sim::Machine& machine = world.add_machine("node:1");
    machine.drive().replace(metadata_file_path(run), encode_metadata_file(lost));
    machine.drive().refuse_reads(metadata_file_path(run), make_error_code(std::errc::permission_denied));
    sim::Process& process = machine.process();
    MetadataFileStore& store = process.emplace<MetadataFileStore>(process.loop(), process.disk(), [] {});
    world.run_for(1s);
    EXPECT_TRUE(store.may_have(run));
    store.store(stale);
    world.run_for(1min);
    EXPECT_TRUE(store.list(0).items(0).synced());

    machine.drive().refuse_reads(metadata_file_path(run), {});
    world.run_for(1min);
    EXPECT_TRUE(is_same(store.list(0).items(0).head(), lost));
    EXPECT_TRUE(is_same(store.find(run)->head(), lost));

    store.store(merged);
    world.run_for(1min);
    EXPECT_TRUE(is_same(store.list(0).items(0).head(), merged) && store.list(0).items(0).synced());
    const std::vector<Disk::Entry> files = machine.drive().list(std::string(metadata_files_folder));
    ASSERT_EQ(files.size(), 1U);
    EXPECT_TRUE(is_same(decode_metadata_file(*machine.drive().durable(files[0].path)).head(), merged));
  }
}

}  // namespace
}  // namespace halo

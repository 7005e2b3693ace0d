// One node's entries, when a file cannot be read at first.
#include "cluster/node/entry_store.hpp"

#include <gtest/gtest.h>

#include "cluster/timing.hpp"
#include "platform/sim/world.hpp"

namespace halo {
namespace {

constexpr uint64_t run = 7;

/// With so many changes on each of two branches.
Entry entry_after(uint64_t on_one, uint64_t on_other) {
  Entry entry;
  entry.mutable_head()->set_run(run);
  auto& changes = *entry.mutable_head()->mutable_versions()->mutable_changes();
  changes[1] = on_one;
  changes[2] = on_other;
  return entry;
}

bool is_same(const EntryHead& head, const Entry& entry) {
  return covers(head, entry.head()) && covers(entry.head(), head);
}

TEST(EntryStore, AFileThatCannotBeReadIsNotOverwrittenAndIsOfferedLater) {
  const Entry lost = entry_after(9, 0), merged = entry_after(9, 9);
  for (const Entry& stale : {entry_after(3, 0), entry_after(3, 5)}) {
    sim::World world(1);
    sim::Machine& machine = world.add_machine("node:1");
    machine.drive().replace(entry_path(run), encode_entry(lost));
    machine.drive().refuse_reads(entry_path(run), make_error_code(std::errc::permission_denied));
    sim::Process& process = machine.process();
    EntryStore& store = process.emplace<EntryStore>(process.loop(), process.disk(), [] {});
    world.run_for(1s);
    EXPECT_TRUE(store.may_have(run));
    store.store(stale);
    world.run_for(1min);
    EXPECT_TRUE(store.list(0).items(0).synced());

    machine.drive().refuse_reads(entry_path(run), {});
    world.run_for(1min);
    EXPECT_TRUE(is_same(store.list(0).items(0).head(), lost));
    EXPECT_TRUE(is_same(store.find(run)->head(), lost));

    store.store(merged);
    world.run_for(1min);
    EXPECT_TRUE(is_same(store.list(0).items(0).head(), merged) && store.list(0).items(0).synced());
    const std::vector<Disk::Entry> files = machine.drive().list(std::string(entries_folder));
    ASSERT_EQ(files.size(), 1U);
    EXPECT_TRUE(is_same(decode_entry(*machine.drive().durable(files[0].path)).head(), merged));
  }
}

}  // namespace
}  // namespace halo

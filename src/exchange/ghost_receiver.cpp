#include "exchange/ghost_receiver.hpp"

#include "agents/bools.hpp"
#include "exchange/delta.hpp"

namespace halo {

void GhostReceiver::update(const World& world, const std::vector<RowFormat>& formats,
                           std::shared_ptr<const Bytes> frame, const std::vector<Section>& sections) {
  Tables old = std::exchange(tables_, {});
  for (const Section& section : sections) {
    if (section.type != SectionType::raw_ghosts && section.type != SectionType::delta_ghosts) continue;
    const std::pair name{section.key, section.kind};
    const size_t row_bytes = formats[section.kind].ghost_bytes;
    if (tables_.contains(name)) throw Corrupt("a frame names a table of ghosts twice");
    tables_.insert(old.extract(name));
    Table& table = tables_[name];

    if (section.type == SectionType::raw_ghosts) {
      Reader in(section.bytes);
      const auto bounds = in.get<Box>();
      if (std::exchange(table.bounds, bounds) != bounds) table.readers_version = Table().readers_version;
      table.rows = in.take(in.left());
      table.patched = {};
      if (table.rows.size() % row_bytes != 0) throw Corrupt("a table of ghosts ends in the middle of a row");
    } else {
      if (table.rows.empty()) throw Corrupt("a delta came for a table of ghosts that is not here");
      if (table.patched.empty()) table.patched.append(table.rows);
      apply_delta(row_bytes, section.bytes, table.patched);
      table.rows = table.patched;
    }
    Bools::of_visible(world.kinds[section.kind], formats[section.kind].visible_at)
        .check(table.rows, row_bytes);
  }
  frame_ = std::move(frame);
}

void GhostReceiver::show_to(const BlockSet& blocks, double radius) {
  for (auto& [name, table] : tables_) {
    std::vector<Block*>& readers = table.readers;
    if (std::exchange(table.readers_version, blocks.version()) != blocks.version()) {
      readers.clear();
      blocks.for_each_near(table.bounds, radius, [&](Block& block) { readers.push_back(&block); });
    }
    for (Block* block : readers) block->kinds[name.second].remote_ghosts.push_back(table.rows);
  }
}

}  // namespace halo

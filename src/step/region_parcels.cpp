// Filling a region and copying it out: the first state, parcels in, parcels out, and a change of layout.
#include <fmt/format.h>

#include <algorithm>

#include "agents/model_call.hpp"
#include "step/region.hpp"

namespace halo {
namespace {

constexpr size_t parcel_payload_bytes = max_parcel_bytes / 2;

/// Puts the agents that fall in the region into an outbox.
class RegionNursery final : public detail::Nursery {
 public:
  RegionNursery(const Domain& domain, const BlockSet& blocks, Outbox& outbox)
      : domain_(domain), blocks_(blocks), outbox_(outbox) {}

  void add(uint32_t kind, Id id, Vec3 position, const void* record) override {
    const std::optional<Vec3> placed = domain_.place(position);
    if (!placed || blocks_.at(*placed) == nullptr) return;
    outbox_.add_migrant(kind, id, *placed, record);
    ++outbox_.births;
  }

 private:
  const Domain& domain_;
  const BlockSet& blocks_;
  Outbox& outbox_;
};

/// Packs agents and letters, which lie in `box`, into parcels of bounded size. The first gets `memory`.
void pack_all(const World& world, const Box& box, const std::vector<const AgentTable*>& tables,
              ByteView letters, std::vector<Bytes>& parcels, Bytes memory) {
  ParcelView parcel{box, std::vector<AgentColumns>(tables.size())};
  size_t room = parcel_payload_bytes;
  const auto flush = [&] {
    if (room != parcel_payload_bytes) parcels.push_back(pack(world, parcel, std::exchange(memory, {})));
    parcel = {box, std::vector<AgentColumns>(tables.size())};
    room = parcel_payload_bytes;
  };
  const auto fill = [&](size_t count, size_t row_bytes, const auto& add) {
    for (size_t first = 0; first < count;) {
      const size_t taken = std::min(count - first, std::max<size_t>(room / row_bytes, 1));
      add(first, taken);
      room -= std::min(room, taken * row_bytes);
      first += taken;
      if (first < count) flush();
    }
  };
  for (size_t kind = 0; kind < tables.size(); ++kind) {
    fill(tables[kind]->size(), tables[kind]->format.migrant_bytes,
         [&](size_t first, size_t count) { parcel.kinds[kind] = tables[kind]->columns(first, count); });
  }
  const size_t letter_bytes = world.letter_bytes();
  fill(letters.size() / letter_bytes, letter_bytes, [&](size_t first, size_t count) {
    parcel.letters = letters.subspan(first * letter_bytes, count * letter_bytes);
  });
  flush();
}

void pack_block(const World& world, const Block& block, std::vector<Bytes>& parcels, Bytes memory = {}) {
  std::vector<const AgentTable*> tables;
  for (const Block::Kind& kind : block.kinds) tables.push_back(&kind.agents);
  pack_all(world, block.box, tables, block.letters, parcels, std::move(memory));
}

/// About as much as the block's parcel will take, with its pages already supplied by the system.
Bytes memory_for(const Block& block) {
  constexpr size_t page_bytes = 4096;
  size_t bytes = block.letters.size();
  for (const Block::Kind& kind : block.kinds)
    bytes += kind.agents.size() * (sizeof(Id) + sizeof(Vec3)) + kind.agents.records.size();
  Bytes memory(std::min(bytes, parcel_payload_bytes));
  for (size_t at = 0; at < memory.size(); at += page_bytes) memory[at] = {};
  return memory;
}

}  // namespace

void Region::cut_overfull_blocks() {
  while (blocks_.overfull() && blocks_.replan(*layout_)) {
  }
}

void Region::populate(uint64_t most_bytes) {
  constexpr uint64_t batch_agents = 32768;  // for each thread: bounds the second copy
  const std::vector<uint64_t> plots =
      plots_touching(model_->domain, model_->world.plots(), layout_->region(settings_.self));
  std::atomic<size_t> next = 0;
  const auto make_batch = [&](size_t thread, size_t) {
    Outbox& outbox = interior_outboxes_[thread];
    RegionNursery nursery(model_->domain, blocks_, outbox);
    for (size_t index = 0; outbox.births < batch_agents && (index = next++) < plots.size();) {
      try {
        const ModelCall call(*model_, 0, plots[index]);
        model_->rules->populate(model_->world, settings_.seed, plots[index], nursery);
      } catch (const std::bad_alloc&) {
        throw;
      } catch (const std::exception& error) {
        throw ModelFailure(fmt::format("step 0: populate threw in plot {}: {}", plots[index], error.what()));
      }
    }
  };
  while (next < plots.size() && !abandoned_) {
    workers_.for_each(workers_.threads(), make_batch);
    std::vector<Delivery> made;
    for (Outbox& outbox : interior_outboxes_) {
      for_each_delivery(outbox.shipments[settings_.self],
                        [&](const Delivery& rows) { made.push_back(rows); });
    }
    take_in_migrants(made);
    for (Outbox& outbox : interior_outboxes_) outbox.clear();
    cut_overfull_blocks();
    if (memory_bytes() <= most_bytes) continue;
    const double share_made = std::min(1.0, static_cast<double>(next) / static_cast<double>(plots.size()));
    throw OutOfMemory(fmt::format(
        "the first state does not fit: about {:.1f} times the memory is needed; add machines or memory",
        static_cast<double>(memory_bytes()) / static_cast<double>(most_bytes) / share_made));
  }
  for (const auto& block : blocks_.all()) {
    for (Block::Kind& kind : block->kinds) kind.unsorted = 0;  // plot by plot is orderly enough
  }
}

void Region::add_agents(Outbox& outbox) {
  RegionNursery nursery(model_->domain, blocks_, outbox);
  halo::add_agents(*model_, settings_.seed, moment_, layout_->region(settings_.self), nursery);
}

void Region::load(const ParcelView& parcel) {
  for (uint32_t kind = 0; kind < parcel.kinds.size(); ++kind) {
    const AgentColumns& agents = parcel.kinds[kind];
    Block* block = nullptr;
    for (size_t i = 0; i < agents.count; ++i) {
      const Vec3 position = agents.position(i);
      if (block == nullptr || !block->box.contains(position)) block = blocks_.at(position);
      if (block == nullptr) continue;
      block->kinds[kind].agents.append(*model_, kind, agents.ids[i], position,
                                       agents.records + i * formats_[kind].record_bytes);
    }
  }
  const size_t letter_bytes = model_->world.letter_bytes();
  for (size_t at = 0; at < parcel.letters.size(); at += letter_bytes) {
    const ByteView letter = parcel.letters.subspan(at, letter_bytes);
    if (blocks_.at(halo::load<Letter>(letter.data()).place) != nullptr) loaded_letters_.append(letter);
  }
  for (const GridPart& part : parcel.grids) {
    grids_->load(part);
    solver_.load(part);
  }
  cut_overfull_blocks();
}

void Region::prepare_capture(uint64_t calls_left) {
  const size_t blocks = blocks_.all().size();
  const size_t ready = std::min(capture_memory_.size(), blocks);
  capture_memory_.resize(ready + (blocks - ready) / calls_left);
  workers_.for_each(capture_memory_.size() - ready, [&](size_t index, size_t) {
    capture_memory_[ready + index] = memory_for(*blocks_.all()[ready + index]);
  });
}

std::vector<Bytes> Region::capture() {
  std::vector<std::vector<Bytes>> by_block(blocks_.all().size());
  std::vector<Bytes> memory = std::exchange(capture_memory_, {});
  memory.resize(by_block.size());
  workers_.for_each(by_block.size(), [&](size_t index, size_t) {
    pack_block(model_->world, *blocks_.all()[index], by_block[index], std::move(memory[index]));
  });
  std::vector<Bytes> parcels = grids_->parcels();
  by_block.push_back(solver_.values()->parcels(*layout_));
  for (std::vector<Bytes>& some : by_block) std::ranges::move(some, std::back_inserter(parcels));
  return parcels;
}

std::map<NodeIndex, std::vector<Bytes>> Region::adopt(std::shared_ptr<const Layout> layout) {
  const World& world = model_->world;
  layout_ = std::move(layout);
  capture_memory_.clear();  // there is room for only one copy of the state
  std::map<NodeIndex, std::vector<Bytes>> given;

  // What leaves is gathered in one block for each new owner, which is packed whenever it is full.
  std::map<NodeIndex, Block> leaving;
  const auto leaving_for = [&](NodeIndex node) -> Block& {
    return leaving.try_emplace(node, *model_, model_->domain.box(), 0).first->second;
  };
  const size_t letter_bytes = world.letter_bytes();
  for (const auto& block : blocks_.all()) {
    for (size_t at = 0; at < block->letters.size(); at += letter_bytes) {
      const ByteView letter = ByteView(block->letters).subspan(at, letter_bytes);
      const NodeIndex owner = layout_->owner(halo::load<Letter>(letter.data()).place);
      (owner == settings_.self ? loaded_letters_ : leaving_for(owner).letters).append(letter);
    }
  }
  blocks_.replan(*layout_, [&](uint32_t kind, Id id, Vec3 position, const std::byte* record) {
    const NodeIndex owner = layout_->owner(position);
    Block& block = leaving_for(owner);
    block.kinds[kind].agents.append(*model_, kind, id, position, record);
    if (block.kinds[kind].agents.records.size() < parcel_payload_bytes / 4) return;
    pack_block(world, block, given[owner]);
    leaving.erase(owner);
  });
  for (const auto& [owner, block] : leaving) pack_block(world, block, given[owner]);

  std::vector<Bytes> voxels = grids_->parcels();
  grids_.reset();
  grids_ = std::make_unique<GridSet>(model_, *layout_, settings_.self);
  for (Bytes& bytes : voxels) {
    const ParcelView parcel = unpack(world, bytes);
    for (const GridPart& part : parcel.grids) grids_->load(part);
    layout_->tree.for_each_near(model_->domain, parcel.box, 0, [&](const BoxTree::Branch& leaf) {
      if (leaf.value == settings_.self) return;
      Bytes part = clip(world, parcel, leaf.box);
      if (!part.empty()) given[leaf.value].push_back(std::move(part));
    });
    bytes = {};
  }
  return given;
}

}  // namespace halo

#include "step/first_state.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "agents/model_call.hpp"
#include "agents/plots_near.hpp"
#include "agents/thrown.hpp"
#include "step/sorting.hpp"

namespace halo {
namespace {

constexpr uint64_t sampled_plots = 16;
constexpr double least_agent_bytes = sizeof(Id) + sizeof(Vec3);
/// By each thread, between looks at the map's sum.
constexpr size_t mapped_plots = 16;
/// Blocks are looked at, and so is the memory, whenever about so many agents for each thread have been made,
/// or most_rows_bytes of them.
constexpr uint64_t batch_agents = 65536;
/// A thread adds the bytes of the agents that it has made to the common sum whenever they are this many.
constexpr uint64_t batch_bytes = 65536;
/// Rows wait in arrays of about this size at most, since one that grows takes its memory twice or more.
constexpr size_t most_rows_bytes = size_t{4} << 20;
/// Chunks differ in size, so each thread gets several before all wait for the slowest.
constexpr size_t waiting_bytes_of_thread = size_t{2} << 20, most_loading_threads = 32;
/// Positions and visible fields are held twice, and tables have spare room.
constexpr uint64_t most_bytes_for_chunk_byte = 3;

/// Keeps the agents that fall in the region, until they are put in their blocks. One plot may make more
/// than a node can hold, so once all threads' `made_bytes` pass `most_bytes`, they are only counted.
class alignas(64) Founders final : public detail::Nursery {
 public:
  Founders(const StepRules& rules, const Box& region, std::atomic<uint64_t>& made_bytes, uint64_t most_bytes)
      : rules_(rules),
        region_(region),
        made_bytes_(made_bytes),
        most_bytes_(most_bytes),
        rows_(rules.formats.size()) {}

  void add(uint32_t kind, Id id, Vec3 position, const void* record) override {
    const std::optional<Vec3> placed = rules_.model->domain.place(position);
    if (!placed || !region_.contains(*placed)) return;
    const RowFormat& format = rules_.formats[kind];
    ++count;
    new_bytes_ += sizeof(Id) + sizeof(Vec3) + format.record_bytes;
    if (new_bytes_ >= batch_bytes) has_room_ = (made_bytes_ += std::exchange(new_bytes_, 0)) <= most_bytes_;
    if (!has_room_) return;
    if (rows_[kind].size() >= most_rows_bytes) full_rows_.emplace_back(kind, std::exchange(rows_[kind], {}));
    format.write_migrant(rows_[kind].extend(format.migrant_bytes), id, *placed, record);
  }

  bool has_rows() const { return !full_rows_.empty() || !std::ranges::all_of(rows_, &Bytes::empty); }

  /// Only some, if they are many: a block that is cut takes its memory twice, so none may get far too full.
  /// Returns what they count for, in agents of a batch.
  uint64_t move_some_to(const BlockSet& blocks, size_t thread) {
    SlotStore::Access access(*rules_.store, thread);
    if (!full_rows_.empty()) {
      const auto [kind, rows] = std::move(full_rows_.back());
      full_rows_.pop_back();
      return place(access, kind, rows, blocks);
    }
    uint64_t moved = 0;
    for (uint32_t kind = 0; kind < rows_.size(); ++kind) {
      moved += place(access, kind, rows_[kind], blocks);
      rows_[kind].clear();
    }
    return moved;
  }

  uint64_t count = 0;

 private:
  uint64_t place(SlotStore::Access& access, uint32_t kind, const Bytes& rows, const BlockSet& blocks) {
    const size_t row_bytes = rules_.formats[kind].migrant_bytes;
    homes_.clear();
    for (size_t at = 0; at < rows.size(); at += row_bytes)
      homes_.emplace_back(blocks.at(RowFormat::migrant_position(&rows[at])), at);
    std::ranges::sort(homes_);
    for (auto home = homes_.begin(); home != homes_.end();) {
      const uint32_t index = home->first;
      Block& block = *blocks[index].block;
      const auto end = std::ranges::upper_bound(home, homes_.end(), std::pair(index, SIZE_MAX));
      access.reserve_pages(kind, (end - home) / page_slots + 1);
      const std::scoped_lock lock(block.mutex);
      AgentTable& table = block.kinds[kind].agents;
      for (; home != end; ++home) {
        const std::byte* row = &rows[home->second];
        table.append(access, 0, load<Id>(row), RowFormat::migrant_position(row), row + RowFormat::record_at);
      }
    }
    return std::max<uint64_t>(homes_.size(), rows.size() * batch_agents / most_rows_bytes);
  }

  const StepRules& rules_;
  Box region_;
  std::atomic<uint64_t>& made_bytes_;
  uint64_t most_bytes_, new_bytes_ = 0;
  bool has_room_ = true;
  std::vector<Bytes> rows_;                            ///< by kind
  std::vector<std::pair<uint32_t, Bytes>> full_rows_;  ///< with their kinds
  std::vector<std::pair<uint32_t, size_t>> homes_;
};

/// Puts agents on a map, and keeps nothing else of them.
class MapNursery final : public detail::Nursery {
 public:
  MapNursery(const Domain& domain, MemoryMap& map) : domain_(domain), map_(map) {}

  void add(uint32_t kind, Id id, Vec3 position, const void* /*record*/) override {
    if (const std::optional<Vec3> placed = domain_.place(position)) map_.add_agent(kind, id, *placed);
  }

 private:
  const Domain& domain_;
  MemoryMap& map_;
};

}  // namespace

FirstState::FirstState(const StepRules& rules, Workers& workers, const Box& region,
                       const std::atomic<bool>& abandoned)
    : rules_(rules), workers_(workers), region_(region), abandoned_(abandoned) {}

const BlockSet& FirstState::blocks() {
  if (!blocks_) plan_for({});
  return *blocks_;
}

void FirstState::plan_for(const std::vector<Clump>& clumps) {
  blocks_ = std::make_shared<BlockSet>(rules_, plan_blocks(rules_, region_, clumps, nullptr), region_,
                                       blocks_.get());
}

void FirstState::expect(uint64_t agents) { plan_for({{region_, static_cast<double>(agents)}}); }

void FirstState::generate_grids() {
  const BlockSet& all = blocks();
  workers_.for_each(rules_.grids.all().empty() ? 0 : all.size(), [&](size_t index, size_t) {
    const Box box = intersection(all[index].block->box, region_);
    Array<double> values;
    for (uint32_t slot = 0; slot < rules_.grids.all().size() && !abandoned_; ++slot) {
      const LocalGrids::Grid& grid = rules_.grids.all()[slot];
      const VoxelRange range = voxels_in(rules_.model->world, grid.index, box);
      values.clear();
      for_each_voxel(range, [&](Voxel voxel) {
        values.push_back(initial_value(rules_.model->world.grids[grid.index], grid.rule, voxel));
      });
      all.voxels().write(slot, 0, range, values.data(), VoxelLayout(range));
    }
  });
}

void FirstState::make_plot(uint64_t plot, detail::Nursery& nursery) const {
  const Model& model = *rules_.model;
  try {
    const ModelCall call(model, 0, plot);
    model.rules->populate(model.world, rules_.seed.value, plot, nursery);
    check_float_mode();
  } catch (const std::bad_alloc&) {
    throw;
  } catch (...) {
    throw ModelFailure(fmt::format("step 0: populate threw in plot {}: {}", plot, thrown_text()));
  }
}

void FirstState::populate(uint64_t most_bytes) {
  if (region_.empty()) return;
  const Model& model = *rules_.model;
  const PlotsNear plots(model.domain, model.world.plots(), region_);
  std::atomic<uint64_t> made_bytes = 0;
  std::vector<Founders> founders(workers_.threads(), Founders(rules_, region_, made_bytes, most_bytes));
  const auto refuse_beyond_limit = [&](uint64_t bytes, uint64_t made_plots) {
    if (bytes <= most_bytes) return;
    const double share_made = static_cast<double>(made_plots) / static_cast<double>(plots.size());
    throw DoesNotFit(fmt::format(
        "the first state does not fit: one region needs about {:.1f} times the memory of its node",
        static_cast<double>(bytes) / static_cast<double>(most_bytes) / share_made));
  };

  // A few plots from all over tell how many agents to plan for. Blocks take memory too, so none are planned
  // for more agents than can fit.
  std::vector<uint64_t> samples(std::min(sampled_plots, plots.size() / 8));
  for (uint64_t index = 0; index < samples.size(); ++index) {
    const uint64_t stride = plots.size() / samples.size();
    samples[index] = index * stride + index * index * 7919 % stride;
  }
  workers_.for_each(samples.size(),
                    [&](size_t index, size_t thread) { make_plot(plots[samples[index]], founders[thread]); });
  double sampled = 0;
  for (const Founders& some : founders) sampled += static_cast<double>(some.count);
  if (!samples.empty()) {
    const double agents = sampled / static_cast<double>(samples.size()) * static_cast<double>(plots.size());
    plan_for({{intersection(model.world.populated, region_),
               std::min(agents, static_cast<double>(most_bytes) / least_agent_bytes)}});
  }

  // Plots that are made at the same time lie far apart, so that threads seldom wait for the same block.
  struct alignas(64) Lane {
    std::atomic<uint64_t> next = 0;
    uint64_t first = 0, end = 0;
  };
  std::vector<Lane> lanes(founders.size());
  for (size_t index = 0; index < lanes.size(); ++index) {
    lanes[index].next = lanes[index].first = plots.size() * index / lanes.size();
    lanes[index].end = plots.size() * (index + 1) / lanes.size();
  }
  const auto make_next_plot = [&](size_t thread) {
    for (size_t turn = 0; turn < lanes.size(); ++turn) {
      Lane& lane = lanes[(thread + turn) % lanes.size()];
      const uint64_t place = lane.next < lane.end ? lane.next++ : lane.end;
      if (place >= lane.end) continue;
      if (!std::ranges::binary_search(samples, place)) make_plot(plots[place], founders[thread]);
      return true;
    }
    return false;
  };
  const auto made_plots = [&] {
    uint64_t made = samples.size();
    for (const Lane& lane : lanes) {
      const uint64_t next = std::min<uint64_t>(lane.next, lane.end);
      made += next - lane.first -
              (std::ranges::lower_bound(samples, next) - std::ranges::lower_bound(samples, lane.first));
    }
    return made;
  };
  while (!abandoned_ && (made_plots() < plots.size() || std::ranges::any_of(founders, &Founders::has_rows))) {
    const BlockSet& all = blocks();
    std::atomic<uint64_t> batch = 0;  // shared, so that no thread waits for a slower one to do its part
    workers_.for_each(founders.size(), [&](size_t thread, size_t) {
      while (batch < lanes.size() * batch_agents && made_bytes <= most_bytes && !abandoned_) {
        if (founders[thread].has_rows()) {
          batch += founders[thread].move_some_to(all, thread);
        } else if (!make_next_plot(thread)) {
          return;
        }
      }
    });
    refuse_beyond_limit(made_bytes, made_plots());
    cut_overfull_blocks();
    refuse_beyond_limit(memory_bytes(), made_plots());
  }
}

double FirstState::map_population(MemoryMap& map, uint64_t most_bytes) {
  if (region_.empty()) return 1;
  const Model& model = *rules_.model;
  const PlotsNear plots(model.domain, model.world.plots(), region_);
  MapNursery nursery(model.domain, map);
  size_t made = 0;
  while (made < plots.size() && map.bytes() <= most_bytes && !abandoned_) {
    const size_t batch = std::min(plots.size() - made, mapped_plots * workers_.threads());
    workers_.for_each(batch, [&](size_t index, size_t) { make_plot(plots[made + index], nursery); });
    made += batch;
  }
  return made == 0 ? 1 : static_cast<double>(made) / static_cast<double>(plots.size());
}

uint64_t FirstState::memory_bytes() {
  uint64_t bytes = blocks().voxels().memory_bytes() + agent_messages_.size();
  for (const BlockSet::Entry& entry : blocks()) bytes += entry.block->memory_bytes();
  return bytes;
}

void FirstState::add_agents(const ChunkView& chunk, size_t thread) {
  const BlockSet& all = *blocks_;
  SlotStore::Access access(*rules_.store, thread);
  for (uint32_t kind = 0; kind < chunk.kinds.size(); ++kind) {
    const AgentColumns& agents = chunk.kinds[kind];
    for (size_t first = 0, end = 1; first < agents.count; first = end++) {
      if (!region_.contains(agents.position(first))) continue;
      Block& block = *all[all.at(agents.position(first))].block;
      const Box home = intersection(block.box, region_);
      while (end < agents.count && home.contains(agents.position(end))) ++end;
      access.reserve_pages(kind, (end - first) / page_slots + 1);
      const std::scoped_lock lock(block.mutex);
      block.kinds[kind].agents.append(access, 0, agents, first, end);
    }
  }
}

void FirstState::add_rest(const ChunkView& chunk) {
  if (take_rest) take_rest(chunk);
  if (region_.empty()) return;
  const size_t agent_message_bytes = rules_.model->world.agent_message_bytes();
  for_each_row(chunk.agent_messages, agent_message_bytes, [&](const std::byte* row) {
    if (region_.contains(halo::load<AgentMessage>(row).place))
      agent_messages_.append({row, agent_message_bytes});
  });
  for (const GridPart& part : chunk.grids) {
    if (const uint32_t slot = rules_.grids.slot_of(part.grid); slot != LocalGrids::no_slot)
      blocks_->voxels().write(slot, 0, part.range, part.values, VoxelLayout(part.range));
  }
}

void FirstState::add_waiting_chunks(bool is_last) {
  if (loaded_bytes_bound_ == 0) return;
  std::mutex rest_mutex;
  workers_.for_each(waiting_.size(), [&](size_t index, size_t thread) {
    const Bytes bytes = std::move(waiting_[index]);
    const ChunkView chunk = unpack(rules_.model->world, bytes);
    add_agents(chunk, thread);
    const std::scoped_lock lock(rest_mutex);
    add_rest(chunk);
  });
  waiting_.clear();
  cut_overfull_blocks();
  if (!is_last && loaded_bytes_bound_ <= most_loaded_bytes_) return;
  loaded_bytes_bound_ = memory_bytes();
  if (loaded_bytes_bound_ > most_loaded_bytes_)
    throw DoesNotFit("the saved state does not fit: one region needs more than the memory of its node");
}

void FirstState::load(Bytes chunk, uint64_t most_bytes) {
  if (loaded_bytes_bound_ == 0) loaded_bytes_bound_ = memory_bytes();
  loaded_bytes_bound_ += most_bytes_for_chunk_byte * chunk.size() + 1;
  most_loaded_bytes_ = most_bytes;
  waiting_bytes_ += waiting_.emplace_back(std::move(chunk)).size();
  if (waiting_bytes_ < std::min(workers_.threads() - 1, most_loading_threads) * waiting_bytes_of_thread)
    return;
  waiting_bytes_ = 0;
  add_waiting_chunks(false);
}

void FirstState::cut_overfull_blocks() {
  const auto is_overfull = [&](const BlockSet::Entry& entry) {
    return blocks_->plan().is_overfull(rules_, entry.block->box, entry.block->agents());
  };
  while (std::ranges::any_of(*blocks_, is_overfull)) {
    std::vector<Clump> clumps;
    for (const BlockSet::Entry& entry : *blocks_)
      clumps.push_back(census_of(rules_, {*rules_.store, 0}, blocks_->plan(), *entry.block, region_, 0));
    BlockPlan plan = plan_blocks(rules_, region_, clumps, &blocks_->plan(), Revision::splits);
    if (blocks_->follows(plan)) return;
    const auto last =
        std::exchange(blocks_, std::make_shared<BlockSet>(rules_, std::move(plan), region_, blocks_.get()));
    std::vector<size_t> heirs(last->size());
    for (const BlockSet::Entry& entry : *blocks_) ++heirs[last->at(entry.block->box.low)];
    std::vector<std::atomic<size_t>> inherited(last->size());
    workers_.for_each(blocks_->size(), [&](size_t index, size_t thread) {
      Block& heir = *(*blocks_)[index].block;
      const uint32_t place = last->at(heir.box.low);
      Block& ancestor = *(*last)[place].block;
      if (&ancestor == &heir) return;
      SlotStore::Access access(*rules_.store, thread);
      Sorter(heir.kinds.size()).inherit(access, heir, ancestor, 0);
      if (++inherited[place] == heirs[place]) ancestor.retire();
    });
  }
}

std::shared_ptr<const BlockSet> FirstState::finish(uint64_t state) && {
  add_waiting_chunks(true);
  const BlockSet& all = blocks();
  all.voxels().renumber(state);
  rules_.store->renumber(state);
  workers_.for_each(all.size(), [&](size_t index, size_t thread) {
    Block& block = *all[index].block;
    block.census = census_of(rules_, {*rules_.store, thread}, all.plan(), block, region_, state);
  });
  const size_t agent_message_bytes = rules_.model->world.agent_message_bytes();
  for_each_row(agent_messages_, agent_message_bytes, [&](const std::byte* row) {
    all[all.at(halo::load<AgentMessage>(row).place)].block->arrivals[state % 2].agent_messages.append(
        {row, agent_message_bytes});
  });
  agent_messages_ = {};
  return std::move(blocks_);
}

}  // namespace halo

// Stepping and settling. Filling a region and copying it out are in region_parcels.cpp.
#include "step/region.hpp"

#include <algorithm>
#include <iterator>

namespace halo {
namespace {

constexpr uint64_t steps_between_replans = 16;
constexpr uint64_t steps_between_sorts = 32;

void for_each_row(ByteView rows, size_t row_bytes, const auto& visit) {
  if (rows.size() % row_bytes != 0) throw Corrupt("a table ends in the middle of a row");
  for (size_t at = 0; at < rows.size(); at += row_bytes) visit(rows.data() + at);
}

/// From a sample of the agents, of which there must be some.
std::array<float, BlockLoad::slices> spread_along(const Block& block, size_t axis) {
  constexpr size_t fewest_sampled = 512;
  const size_t stride = std::max<size_t>(block.agents() / fewest_sampled, 1);
  const double low = block.box.low[axis];
  const double scale = BlockLoad::slices * (1 - 1e-9) / block.box.size()[axis];
  std::array<float, BlockLoad::slices> shares{};
  float sampled = 0;
  for (const Block::Kind& kind : block.kinds) {
    const Array<double>& places = axis == 0 ? kind.agents.x : axis == 1 ? kind.agents.y : kind.agents.z;
    for (size_t i = 0; i < places.size(); i += stride, ++sampled)
      ++shares[static_cast<int32_t>((places[i] - low) * scale)];
  }
  for (float& share : shares) share /= sampled;
  return shares;
}

}  // namespace

Region::Region(ModelPtr model, std::shared_ptr<const Layout> layout, Workers& workers,
               RegionSettings settings)
    : model_(std::move(model)),
      layout_(std::move(layout)),
      workers_(workers),
      settings_(std::move(settings)),
      formats_(row_formats(*model_)),
      blocks_(*model_, settings_.self, settings_.block_agents, workers.threads()),
      grids_(std::make_unique<GridSet>(model_, *layout_, settings_.self)),
      solver_(model_, *layout_, settings_.self, {workers, kernels_for(settings_.simd).simd},
              {.header_bytes = settings_.frame_header_bytes}) {
  const Kernels kernels = kernels_for(settings_.simd);
  for (size_t thread = 0; thread < workers.threads(); ++thread) {
    steppers_.push_back(std::make_unique<BlockStepper>(*model_, kernels, settings_.seed));
    for (auto* outboxes : {&border_outboxes_, &interior_outboxes_, &ahead_outboxes_})
      outboxes->emplace_back(*model_, settings_.self);
  }
  blocks_.replan(*layout_);
}

uint64_t Region::memory_bytes() const {
  uint64_t bytes = grids_->memory_bytes() + solver_.memory_bytes();
  for (const auto& block : blocks_.all()) bytes += block->memory_bytes();
  return bytes;
}

void Region::begin_at(uint64_t state) {
  state_ = surveyed_state_ = state;
  grid_seconds_ = 0;
  blocks_.replan(*layout_);
  blocks_.distrust_rims();
  blocks_.link(*layout_, state_, workers_);
  for (const auto& block : blocks_.all()) block->seconds = 0;
  settle_interior();
}

void Region::step_border(const AfterBlock& after_block) {
  const double began = settings_.clock_seconds();
  grids_->diffuse(workers_);
  grids_->change(moment_);
  grid_seconds_ += settings_.clock_seconds() - began;
  for (Outbox& outbox : border_outboxes_) outbox.route_by(layout_.get());
  add_agents(border_outboxes_.front());
  for_each_due(Part::border, [&](Block& block, size_t thread) {
    step_block(block, thread, border_outboxes_[thread], after_block);
  });
  for (Outbox& outbox : border_outboxes_) grids_->deposit(outbox.deposits);
}

void Region::step_interior() {
  if (failure_ahead_) std::rethrow_exception(failure_ahead_);
  interior_outboxes_.swap(ahead_outboxes_);
  for_each_due(Part::interior,
               [&](Block& block, size_t thread) { step_block(block, thread, interior_outboxes_[thread]); });
  if (abandoned_) return;
  for (Outbox& outbox : interior_outboxes_) grids_->deposit(outbox.deposits);
  for (const auto& block : blocks_.all()) block->ahead = false;
  left_ahead_ = 0;
  ++state_;
  settle_interior();
}

void Region::step_ahead(const std::function<bool()>& enough) {
  if (!model_->world.readings.empty() || solver_.changes_values(moment_) || enough() || replan_is_due() ||
      std::ranges::all_of(blocks_.all(), &Block::border))
    return;
  const uint64_t agents = blocks_.agents();
  grids_->preview([&] {
    try {
      for_each_due(Part::interior, [&](Block& block, size_t thread) {
        block.ahead = !enough();
        if (block.ahead) step_block(block, thread, ahead_outboxes_[thread]);
      });
    } catch (...) {
      failure_ahead_ = std::current_exception();
    }
  });
  left_ahead_ = agents - blocks_.agents();
}

void Region::for_each_due(Part part, const std::function<void(Block&, size_t)>& step) {
  std::vector<Block*> chosen;
  for (const auto& block : blocks_.all()) {
    if (part_of(*block) == part && !block->ahead) chosen.push_back(block.get());
  }
  // The last blocks to start decide how long the other threads idle, so those should be the small ones.
  if (workers_.threads() > 1) {
    std::ranges::stable_sort(chosen, std::greater(),
                             [](const Block* block) { return std::bit_width(block->agents()); });
  }
  workers_.for_each(chosen.size(), [&](size_t index, size_t thread) {
    if (!abandoned_) step(*chosen[index], thread);
  });
}

void Region::step_block(Block& block, size_t thread, Outbox& outbox, const AfterBlock& after_block) {
  const double modelled = settings_.modelled_seconds_per_agent * static_cast<double>(block.agents());
  const double began = settings_.clock_seconds();
  steppers_[thread]->step(block, state_, moment_, *grids_, *solver_.values(), outbox);
  if (after_block) after_block(block);
  block.seconds += modelled + settings_.clock_seconds() - began;
}

void Region::for_each_outbox(const std::function<void(Outbox&)>& visit) {
  std::ranges::for_each(border_outboxes_, visit);
  std::ranges::for_each(interior_outboxes_, visit);
}

std::vector<Delivery> Region::own_deliveries() {
  std::vector<Delivery> deliveries;
  for_each_outbox([&](Outbox& outbox) {
    for_each_delivery(outbox.shipments[settings_.self],
                      [&](const Delivery& own) { deliveries.push_back(own); });
  });
  return deliveries;
}

/// Also gives the border all that it gets from this node.
void Region::settle_interior() {
  std::vector<Delivery> deliveries = own_deliveries();
  deliveries.push_back({Delivery::Type::letters, 0, loaded_letters_});
  take_in_migrants(deliveries);
  Array<Departure> departures;
  for_each_outbox([&](const Outbox& outbox) { departures.append(outbox.departures); });
  addresses_ = AddressBook(std::move(departures));
  for (const auto& block : blocks_.all()) block->letters.clear();
  post_letters(deliveries);
  loaded_letters_ = {};
  make_ready(Part::interior);
}

Tally Region::settle(std::vector<Delivery> deliveries) {
  take_in_migrants(deliveries);
  post_letters(deliveries);
  make_ready(Part::border);
  if (replan_is_due() && std::ranges::none_of(blocks_.all(), &Block::ahead)) replan();
  std::ranges::copy(own_deliveries(), std::back_inserter(deliveries));
  spread_ghosts(deliveries);

  Tally tally{.letters_dropped = letters_dropped_.exchange(0), .observations = Observations(model_->world)};
  grids_->finish_step(&tally.observations);
  for_each_outbox([&](Outbox& outbox) {
    tally.births += outbox.births;
    tally.deaths += outbox.deaths;
    tally.letters_sent += outbox.letters;
    tally.observations.merge(outbox.observations);
    outbox.clear();
  });
  return tally;
}

Solver::Round Region::begin_solving() {
  if (!solver_.changes_values(moment_)) return {.last = true};
  for_each_outbox([&](Outbox& outbox) { solver_deposits_.take_all(outbox.solver_deposits); });
  return solver_.begin(moment_, *layout_, *layout_, solver_deposits_);
}

/// Once the part has all its migrants and letters. Blocks take turns to be sorted,
/// so that no step is much slower than the rest.
void Region::make_ready(Part part) {
  workers_.for_each(blocks_.all().size(), [&](size_t index, size_t) {
    Block& block = *blocks_.all()[index];
    if (part_of(block) != part) return;
    for (Block::Kind& kind : block.kinds) {
      if (index % steps_between_sorts != state_ % steps_between_sorts ||
          4 * kind.unsorted <= kind.agents.size())
        continue;
      kind.agents.sort_by_place(block.box);
      kind.unsorted = 0;
    }
    letters_dropped_ += fill_mailboxes(block, model_->world.letter_bytes());
  });
}

bool Region::replan_is_due() const { return state_ % steps_between_replans == 0 || blocks_.overfull(); }

// Letters must have been delivered: until then each knows only its recipient's block, which may be cut here.
void Region::replan() {
  Bytes letters;
  for (const auto& block : blocks_.all()) letters.append(block->letters);
  if (!blocks_.replan(*layout_)) return;
  blocks_.link(*layout_, state_, workers_);
  for (const auto& block : blocks_.all()) block->letters.clear();
  post_letters(std::array{Delivery{Delivery::Type::letters, 0, letters}});
  for (const Part part : {Part::interior, Part::border}) make_ready(part);
}

void Region::take_in_migrants(std::span<const Delivery> deliveries) {
  std::vector<std::vector<Block*>> homes(deliveries.size());
  workers_.for_each(deliveries.size(), [&](size_t index, size_t) {
    const Delivery& delivery = deliveries[index];
    if (delivery.type != Delivery::Type::migrants) return;
    for_each_row(delivery.rows, formats_[delivery.kind].migrant_bytes, [&](const std::byte* row) {
      homes[index].push_back(blocks_.at(RowFormat::migrant_position(row)));
      if (homes[index].back() == nullptr) throw Corrupt("a migrant came to the wrong node");
    });
  });
  for (size_t index = 0; index < deliveries.size(); ++index) {
    const Delivery& delivery = deliveries[index];
    const std::byte* row = delivery.rows.data();
    for (Block* home : homes[index]) {
      home->kinds[delivery.kind].arrivals.push_back(
          std::exchange(row, row + formats_[delivery.kind].migrant_bytes));
    }
  }
  workers_.for_each(blocks_.all().size(), [&](size_t index, size_t) {
    Block& block = *blocks_.all()[index];
    for (uint32_t kind = 0; kind < block.kinds.size(); ++kind) {
      AgentTable& table = block.kinds[kind].agents;
      for (const std::byte* row : block.kinds[kind].arrivals) {
        const Vec3 position = RowFormat::migrant_position(row);
        table.append(*model_, kind, halo::load<Id>(row), position, row + RowFormat::record_at);
        block.publish(kind, table.size() - 1, block.zones.at(position), state_);
      }
      block.kinds[kind].unsorted += block.kinds[kind].arrivals.size();
      block.kinds[kind].arrivals.clear();
    }
  });
}

void Region::spread_ghosts(std::span<const Delivery> deliveries) {
  for (const auto& block : blocks_.all()) {
    for (Block::Kind& kind : block->kinds) {
      kind.loose_ghosts.clear();
      kind.remote_ghosts.clear();
    }
  }
  for (const Delivery& delivery : deliveries) {
    if (delivery.type != Delivery::Type::ghosts) continue;
    const RowFormat& format = formats_[delivery.kind];
    for_each_row(delivery.rows, format.ghost_bytes, [&](const std::byte* row) {
      const Vec3 at = format.ghost_position(row);
      if (!model_->domain.box().contains(at)) throw Corrupt("a ghost is outside the world");
      blocks_.for_each_near({at, at}, model_->domain.radius(), [&](Block& block) {
        block.kinds[delivery.kind].loose_ghosts.append({row, format.ghost_bytes});
      });
    });
  }
}

void Region::post_letters(std::span<const Delivery> deliveries) {
  const size_t letter_bytes = model_->world.letter_bytes();
  for (const Delivery& delivery : deliveries) {
    if (delivery.type != Delivery::Type::letters) continue;
    for_each_row(delivery.rows, letter_bytes, [&](const std::byte* row) {
      const auto letter = halo::load<Letter>(row);
      // One whose recipient has left the region has been forwarded already.
      if (Block* block = blocks_.at(addresses_.place_of(letter))) block->letters.append({row, letter_bytes});
    });
  }
}

std::vector<BlockLoad> Region::survey() {
  const auto steps =
      static_cast<double>(std::max<uint64_t>(state_ - std::exchange(surveyed_state_, state_), 1));
  double region_volume = 0;
  for (const auto& block : blocks_.all()) region_volume += volume(block->box);
  const double grid_seconds = std::exchange(grid_seconds_, 0) * static_cast<double>(workers_.threads());
  const uint64_t grid_bytes = grids_->memory_bytes() + solver_.memory_bytes();

  std::vector<BlockLoad> loads(blocks_.all().size());
  workers_.for_each(loads.size(), [&](size_t index, size_t) {
    Block& block = *blocks_.all()[index];
    const double grid_share = volume(block.box) / region_volume;
    BlockLoad& load = loads[index];
    load = {block.box, block.agents(),
            block.memory_bytes() + static_cast<uint64_t>(grid_share * static_cast<double>(grid_bytes)),
            (std::exchange(block.seconds, 0) + grid_share * grid_seconds) / steps};
    for (size_t axis = 0; axis < 3 && load.agents != 0; ++axis) load.spread[axis] = spread_along(block, axis);
  });
  return loads;
}

}  // namespace halo

#include "lanes/step_batch.hpp"

#include <fmt/format.h>

#include <bit>

#include "agents/moves.hpp"
#include "base/activity.hpp"
#include "base/write_behind.hpp"
#include "lanes/frame.hpp"
#include "lanes/group_server.hpp"
#include "lanes/sampled_check.hpp"

namespace halo::on_lanes {
namespace {

/// A batch stops comparing lines after so many groups in a row in which every line has changed.
constexpr size_t most_groups_to_compare_in_vain = 3;

/// What a thread keeps from one batch to the next, so as not to allocate it again.
struct BatchRoom {
  GroupServer server;
  Bytes record;
  std::vector<Id> links_before;
  std::vector<uint32_t> guesses = std::vector<uint32_t>(detail::batch_agents * detail::most_guesses);
  std::array<Verdict, width> verdicts;
  std::vector<Cell> trial_columns;
  detail::Outcomes trial_outcomes;
};

class BatchStep {
 public:
  BatchStep(const KindOnLanes& kind, const World& world, detail::Batch& batch, BatchRoom& room)
      : kind_(kind),
        world_(world),
        schema_(world.kinds[batch.kind]),
        batch_(batch),
        room_(room),
        before_(batch.columns) {
    // Only SplitRecord::join is given this, and it does not write.
    before_.visible = const_cast<std::byte*>(batch.crowds[batch.kind].visible) +
                      size_t{batch.first} * schema_.visible_bytes;
    room.record.resize(schema_.bytes);
    room.links_before.resize(link_count_);
    one_.columns = {
        .visible = batch.columns.visible, .cold = room.record.data(), .links = room.guesses.data()};
    one_.ahead_first = detail::no_slot;
    one_.next_positions = nullptr;
  }

  void run(Simd simd) {
    const Plan& plan = kind_.plan_for(world_, batch_);
    if (kind_.rule.in(simd) != nullptr && plan.fits_lanes) {
      step_groups(plan, simd);
      const size_t for_sums = room_.server.take_count_of_unfit_sums();
      if (for_sums != 0) count_for_profile(batch_.kind, Stepped::singly_for_sum, for_sums);
      if (single_count_ > for_sums)
        count_for_profile(batch_.kind, Stepped::singly_in_rarely, single_count_ - for_sums);
    } else {
      for (size_t agent = 0; agent < batch_.count; ++agent)
        leave_lanes(agent, batch_.states[agent] != detail::SlotState::skipped ? 1 : 0);
      count_for_profile(batch_.kind, Stepped::singly_in_this_step, single_count_);
    }
    const Doing doing(Part::rule_singly, batch_.kind);
    for (const uint8_t agent : std::span(singles_).first(single_count_)) step_singly(agent, *batch_.host);
  }

 private:
  SlotRange slots_from(uint32_t first, size_t count, const detail::Columns& columns) const {
    const detail::Crowd& crowd = batch_.crowds[batch_.kind];
    return {first,
            count,
            {crowd.ids + first,
             static_cast<const std::byte*>(crowd.positions) + first * batch_.space.position_bytes(),
             crowd.visible + size_t{first} * schema_.visible_bytes},
            columns};
  }

  BatchTransfer transfer_by(const Plan& plan) const {
    const bool links_own_kind = !kind_.guesses.empty() && kind_.guesses[0].kinds[0] == batch_.kind;
    constexpr size_t lines_ahead = 96;
    size_t hot_lines = 0;
    for (const Run& run : plan.own.in.hot) hot_lines += run.count;
    const size_t lines = hot_lines + std::max(schema_.visible_bytes / 4, 1U);
    return {.moves = &plan.own,
            .now = slots_from(batch_.first, batch_.count, batch_.columns),
            .next = batch_.next_count != 0
                        ? slots_from(batch_.next_first, batch_.next_count, batch_.next_columns)
                        : slots_from(batch_.first, 0, batch_.columns),
            .linked = links_own_kind ? &batch_.crowds[batch_.kind] : nullptr,
            .next_positions = batch_.next_positions != nullptr ? batch_.next_positions : batch_.outcomes,
            .states = batch_.states,
            .outcomes = batch_.outcomes,
            .space = batch_.space,
            .needs_positions = plan.reads_position || (batch_.space.resolution == 0 && !plan.follows.empty()),
            .position_bytes = batch_.space.position_bytes(),
            .visible_bytes = schema_.visible_bytes,
            .cold_bytes = kind_.record.cold_bytes(),
            .hot_words = kind_.record.hot_words(),
            .link_words = kind_.links.size(),
            .lead = std::clamp(lines_ahead / lines * width, width, detail::batch_agents),
            .asks_for_hot = plan.follows.empty() || hot_lines != kind_.record.hot_words()};
  }

  void step_groups(const Plan& plan, Simd simd) {
    const FrameInUse in_use(plan.all_cells);
    Frame& frame = in_use.frame;
    const Kernels& kernels = kernels_for(simd);
    const Movers movers = kernels.movers_for(schema_.visible_bytes);
    const auto rule = kind_.rule.in(simd);
    BatchTransfer transfer = transfer_by(plan);
    if (batch_.ahead_first != detail::no_slot)
      transfer.next.read = slots_from(batch_.ahead_first, 0, {}).read;
    GroupServer& server = room_.server;
    server.begin_batch(world_, batch_, kind_, plan, kernels, frame);
    Sampler& sampler = Sampler::of_kind(kind_.serial);
    sampler.begin_batch(frame);

    WriteBehind& last_batch = WriteBehind::of_this_thread();
    bool wants_trial = sampler.wants_trial();
    // Only a kind that is streamed has left the caches by the next step, and so gains from an unwritten line.
    const bool is_streamed = last_batch.is_busy();
    size_t compared_in_vain = 0;
    const size_t share_of_hot = (transfer.hot_words + plan.follows.size()) / (plan.follows.size() + 1);
    for (size_t first = 0; first < transfer.now.count; first += width) {
      if (const Bits unknown = movers.load(transfer, first, frame))
        look_up_links(first, unknown, plan, frame.cells());
      const Bits present = frame.live;
      if (present == 0) continue;
      batch_.cursor->agent = static_cast<uint32_t>(first + std::countr_zero(present));
      if (std::exchange(wants_trial, false)) {
        server.begin_group(first, true);
        rule(kind_.rule.subject);
        server.end_group();
        note_verdicts(first, frame.live, transfer, movers, frame.cells());
        for (Bits left = frame.live; left != 0; left &= left - 1) check(first + std::countr_zero(left), true);
        frame.bodies_entered = 0;
        movers.load(transfer, first, frame);
      }
      last_batch.advance();
      frame.note_entry(0, present);
      server.begin_group(first);
      if (!transfer.asks_for_hot)
        server.prefetch_gradually({transfer.hot_ahead(first), transfer.hot_words}, share_of_hot);
      rule(kind_.rule.subject);
      server.end_group();

      const Bits checked = frame.bodies_entered != 0 ? sampler.choose(frame) : 0,
                 kept = frame.live & ~checked;
      if (checked != 0) note_verdicts(first, checked, transfer, movers, frame.cells());
      transfer.skips_unchanged_lines = is_streamed && compared_in_vain < most_groups_to_compare_in_vain;
      const bool has_skipped = movers.store(transfer, first, present, kept, frame.cells());
      if (kept == present) compared_in_vain = has_skipped ? 0 : compared_in_vain + 1;
      if (!server.actions().empty()) server.carry_out_actions(kept);
      leave_lanes(first, present & ~frame.live);
      for (Bits left = checked; left != 0; left &= left - 1) check(first + std::countr_zero(left), false);
    }
  }

  void look_up_links(size_t first, Bits lanes, const Plan& plan, Cell* cells) {
    for (; lanes != 0; lanes &= lanes - 1) {
      const size_t lane = std::countr_zero(lanes);
      for (const Run& link : plan.own.in.links) {
        uint32_t& word = cells[link.cell].words[lane];
        if (word == detail::unknown_link) word = look_up(first + lane, link.word);
      }
    }
  }

  void leave_lanes(size_t first, Bits lanes) {
    for (; lanes != 0; lanes &= lanes - 1) {
      const size_t agent = singles_[single_count_++] = static_cast<uint8_t>(first + std::countr_zero(lanes));
      detail::prefetch(batch_.columns.cold, agent * kind_.record.cold_bytes(),
                       std::min(kind_.record.cold_bytes() + 63, 256U));
      detail::prefetch(batch_.crowds[batch_.kind].ids, (batch_.first + agent) * sizeof(Id));
      // A plain rule checks each link word against the id at its end.
      for (size_t link = 0; link < link_count_; ++link) {
        if (const uint32_t word = kind_.link_word(batch_.columns, agent, link); word < detail::unknown_link)
          detail::prefetch(crowd_of(word).ids, (word & detail::link_slot_mask) * sizeof(Id));
      }
    }
  }

  /// Finds the agent at the end of a link whose word is unknown, if it is near. Returns the new word.
  uint32_t look_up(size_t agent, size_t link) {
    const LinkField& field = kind_.links[link];
    const Id id = kind_.record.id_at(field.offset, before_, agent);
    uint32_t& word = kind_.link_word(batch_.columns, agent, link);
    if (!id) return word = detail::no_link;
    if (id == batch_.crowds[batch_.kind].ids[batch_.first + agent]) return word;
    const auto& kinds = kind_.guesses[0].kinds;
    for (uint32_t choice = 0; choice < kinds.size() && kinds[choice] != detail::any_kind; ++choice) {
      if (field.kinds != 0 && (field.kinds >> kinds[choice] & 1) == 0) continue;
      const uint32_t slot = batch_.host->find(agent, kinds[choice], id);
      if (slot != detail::no_slot) return word = choice << detail::link_slot_bits | slot;
    }
    return word;
  }

  /// Leaves the agent's new record in room_.record. A trial leaves the private columns as they are.
  void step_singly(size_t agent, detail::Host& host, bool is_trial = false) {
    std::byte* const record = room_.record.data();
    kind_.record.join(before_, agent, record);
    const LinkField* const links = kind_.links.data();
    const size_t link_count = link_count_, guess_count = kind_.guesses.size();
    uint32_t* const words = link_count != 0 ? &kind_.link_word(batch_.columns, agent, 0) : nullptr;
    uint32_t* const guesses = &room_.guesses[detail::grouped_index(agent, 0, guess_count)];
    Id* const ids_before = room_.links_before.data();
    for (size_t link = 0; link < link_count; ++link) ids_before[link] = load<Id>(record + links[link].offset);
    for (size_t word = 0; word < guess_count; ++word)
      guesses[word * width] = word < link_count ? words[word * width] : detail::unknown_link;

    one_.host = &host;
    one_.first_agent = agent;
    one_.count = agent + 1;
    one_.mostly_draws = false;
    one_.is_trial = is_trial;
    kind_.singly.step(world_, one_, Simd::scalar);
    if (is_trial) return;

    kind_.record.split(record, batch_.columns, agent);
    for (size_t link = 0; link < link_count; ++link) {
      const auto id = load<Id>(record + links[link].offset);
      uint32_t& word = words[link * width];
      if (id != ids_before[link] || leads_to_vacant_slot(word))
        word = id ? detail::unknown_link : detail::no_link;
    }
  }

  const detail::Crowd& crowd_of(uint32_t link_word) const {
    return batch_.crowds[kind_.guesses[0].kinds[link_word >> detail::link_slot_bits]];
  }

  bool leads_to_vacant_slot(uint32_t word) const {
    return word < detail::unknown_link &&
           batch_.space.is_vacant(crowd_of(word), word & detail::link_slot_mask);
  }

  /// Notes what the lanes have done for these agents. It is stored in a copy of the group's columns, and read
  /// from there.
  [[gnu::noinline]] void note_verdicts(size_t first, Bits lanes, BatchTransfer trial, Movers movers,
                                       Cell* cells) {
    const size_t cold_cells = trial.cold_bytes / 4;
    room_.trial_columns.resize(trial.hot_words + cold_cells + trial.visible_bytes / 4 + 1);
    Cell* const hot = room_.trial_columns.data();
    const detail::Columns columns{reinterpret_cast<std::byte*>(hot + trial.hot_words + cold_cells),
                                  reinterpret_cast<std::byte*>(hot + trial.hot_words),
                                  reinterpret_cast<uint32_t*>(hot)};
    std::copy_n(batch_.columns.hot + first * trial.hot_words, width * trial.hot_words, columns.hot);
    const size_t cold_rows = std::min<size_t>(width, batch_.count - first);  // only `hot` holds whole groups
    std::copy_n(batch_.columns.cold + first * trial.cold_bytes, cold_rows * trial.cold_bytes, columns.cold);
    trial.now = trial.next = slots_from(static_cast<uint32_t>(batch_.first + first), width, columns);
    const detail::Outcomes& outcomes = *(trial.outcomes = &room_.trial_outcomes);
    movers.store(trial, 0, all_lanes, all_lanes, cells);

    for (; lanes != 0; lanes &= lanes - 1) {
      const size_t lane = std::countr_zero(lanes);
      Verdict& verdict = room_.verdicts[lane] = {Bytes(schema_.bytes),
                                                 {outcomes.x[lane], outcomes.y[lane], outcomes.z[lane]},
                                                 outcomes.dead[lane] != 0};
      kind_.record.join(columns, lane, verdict.record.data());
      for (const GroupServer::HeldAction& held : room_.server.actions()) {
        if ((held.lanes >> lane & 1) != 0)
          verdict.add(held.action, held.index, held.first[lane], held.second[lane]);
      }
    }
  }

  [[gnu::noinline]] void check(size_t agent, bool is_trial) {
    const Doing doing(Part::rule_singly, batch_.kind);
    count_for_profile(batch_.kind, Stepped::singly_as_check, 1);
    Verdict alone;
    RecordingHost host(*batch_.host, alone, is_trial);
    step_singly(agent, host, is_trial);
    const detail::Outcomes& outcomes = *batch_.outcomes;
    alone.record.append(room_.record);
    alone.target = {outcomes.x[agent], outcomes.y[agent], outcomes.z[agent]};
    alone.is_dead = outcomes.dead[agent] != 0;
    const std::string difference = alone.difference_from(room_.verdicts[agent % width], schema_);
    if (difference.empty()) return;
    throw ModelFailure(
        fmt::format("step {}: agent {} ({}) gets another result on lanes than alone, in {}. Look for "
                    "code that depends on the type or the size of a number",
                    batch_.step + 1, to_string(batch_.crowds[batch_.kind].ids[batch_.first + agent]),
                    schema_.name, difference));
  }

  const KindOnLanes& kind_;
  const World& world_;
  const Schema& schema_;
  detail::Batch& batch_;
  BatchRoom& room_;
  detail::Columns before_;      ///< the batch's, with the visible fields that the step began with
  detail::Batch one_ = batch_;  ///< for an agent that is stepped singly
  const size_t link_count_ = kind_.links.size();
  std::array<uint8_t, detail::batch_agents> singles_;
  size_t single_count_ = 0;
};

}  // namespace

void step_batch(const KindOnLanes& kind, const World& world, detail::Batch& batch, Simd simd) {
  thread_local const auto room = std::make_unique<BatchRoom>();
  BatchStep(kind, world, batch, *room).run(simd);
}

}  // namespace halo::on_lanes

#include "lanes/step_batch.hpp"

#include <fmt/format.h>

#include <bit>

#include "agents/moves.hpp"
#include "lanes/frame.hpp"
#include "lanes/group_server.hpp"
#include "lanes/sampled_check.hpp"

namespace halo::on_lanes {
namespace {

using detail::SlotState;

/// The lanes of a group whose state has this bit.
Bits lanes_with(SlotState state, const SlotState* states) {
  const auto eight = [&](size_t first) {
    const uint64_t ones =
        load<uint64_t>(reinterpret_cast<const std::byte*>(states + first)) / static_cast<uint8_t>(state) &
        0x0101010101010101;
    return static_cast<Bits>(ones * 0x0102040810204080 >> 56);
  };
  return eight(0) | eight(8) << 8;
}

/// What a thread keeps from one batch to the next, so as not to allocate it again.
struct BatchRoom {
  GroupServer server;
  Bytes record;
  std::vector<Id> links_before;
  std::vector<uint32_t> guesses = std::vector<uint32_t>(detail::batch_agents * detail::most_guesses);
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
  }

  void run(Simd simd) {
    const Plan& plan = kind_.plan_for(world_, batch_);
    if (const auto rule = kind_.rule.in(simd); rule != nullptr && plan.fits_lanes) {
      const FrameInUse in_use(plan.all_cells);
      const Kernels& kernels = kernels_for(simd);
      Sampler& sampler = Sampler::of_kind(kind_.serial);
      sampler.begin_batch();
      room_.server.begin_batch(world_, batch_, kind_, plan, kernels, in_use.frame);
      for (size_t first = 0; first < batch_.count; first += width)
        step_group(first, {plan, kernels, rule, in_use.frame, sampler});
    } else {
      for (size_t first = 0; first < batch_.count; first += width) leave_lanes(first, present_from(first));
    }
    for (const uint8_t agent : std::span(singles_).first(single_count_)) step_singly(agent, *batch_.host);
  }

 private:
  struct Tools {
    const Plan& plan;
    const Kernels& kernels;
    void (*rule)(const void*) noexcept;
    Frame& frame;
    Sampler& sampler;
  };

  Bits present_from(size_t first) const {
    return ~lanes_with(SlotState::skipped, batch_.states + first) &
           all_lanes >> (width - std::min(width, batch_.count - first));
  }

  GroupColumns columns_from(size_t first) const {
    const detail::Crowd& crowd = batch_.crowds[batch_.kind];
    const detail::Columns& all = batch_.columns;
    const uint32_t visible = schema_.visible_bytes, cold = kind_.record.cold_bytes(),
                   hot = kind_.record.hot_words();
    const size_t slot = batch_.first + first;
    return {crowd.ids + slot,
            static_cast<const std::byte*>(crowd.positions) + slot * batch_.space.position_bytes(),
            before_.visible + first * visible,
            {all.visible + first * visible, all.cold + first * cold, all.hot + first * hot,
             all.links + first * kind_.links.size()},
            visible,
            cold,
            hot};
  }

  void step_group(size_t first, const Tools& tools) {
    Frame& frame = tools.frame;
    const Bits present = frame.live = present_from(first);
    if (present == 0) return;
    batch_.cursor->agent = static_cast<uint32_t>(first + std::countr_zero(present));
    const GroupColumns group = columns_from(first);
    Cell* const cells = frame.cells();
    tools.kernels.load(tools.plan.own.in, group, batch_.space, cells);
    cells[detail::lanes::own::has_messages].words[0] =
        lanes_with(SlotState::has_messages, batch_.states + first);
    for (const uint32_t link : tools.plan.links) load_link_words(first, link, tools);

    frame.entered = {all_lanes};
    room_.server.begin_group(first);
    tools.rule(kind_.rule.subject);
    room_.server.end_group();

    const Bits checked = tools.sampler.choose(frame), kept = frame.live & ~checked;
    std::vector<Verdict> verdicts;
    if (checked != 0) verdicts = verdicts_of(checked, group, tools);
    tools.kernels.store(tools.plan.own.out, group, present, kept, cells, *batch_.outcomes, first);
    room_.server.carry_out_actions(kept);
    leave_lanes(first, present & ~frame.live);
    Bits left = checked;
    for (const Verdict& verdict : verdicts) {
      check(first + std::countr_zero(left), verdict);
      left &= left - 1;
    }
  }

  void load_link_words(size_t first, size_t link, const Tools& tools) {
    const size_t links = kind_.links.size(), soon = first + groups_ahead * width;
    const Cell* const words = reinterpret_cast<const Cell*>(batch_.columns.links) + first / width * links + link;
    detail::prefetch(words, 2 * groups_ahead * links * sizeof(Cell));
    if (kind_.guesses[0].kinds[0] == batch_.kind) {
      for (size_t agent = first == 0 ? 0 : soon; agent <= soon && agent < batch_.count; agent += width) {
        tools.kernels.prefetch_linked(words[(agent - first) / width * links], static_cast<uint32_t>(batch_.first + agent), batch_.crowds[batch_.kind], batch_.space.position_bytes(), schema_.visible_bytes);
      }
    }
    Cell& cell = tools.frame.cells()[kind_.links[link].cell];
    for (Bits unknown = tools.kernels.load_links(*words, cell) & tools.frame.live; unknown != 0; unknown &= unknown - 1)
      cell.words[std::countr_zero(unknown)] = look_up(first + std::countr_zero(unknown), link);
  }

  void leave_lanes(size_t first, Bits lanes) {
    for (; lanes != 0; lanes &= lanes - 1) {
      const size_t agent = singles_[single_count_++] = static_cast<uint8_t>(first + std::countr_zero(lanes));
      detail::prefetch(batch_.columns.cold, agent * kind_.record.cold_bytes(),
                       std::min(kind_.record.cold_bytes() + 63, 256U));
      detail::prefetch(batch_.crowds[batch_.kind].ids, (batch_.first + agent) * sizeof(Id));
    }
  }

  /// Finds the agent at the end of a link whose word is unknown, if it is near. Returns the new word.
  uint32_t look_up(size_t agent, size_t link) {
    const LinkField& field = kind_.links[link];
    kind_.record.join(before_, agent, room_.record.data());
    const auto id = load<Id>(room_.record.data() + field.offset);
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

  /// Leaves the agent's new record in room_.record.
  void step_singly(size_t agent, detail::Host& host) {
    std::byte* const record = room_.record.data();
    kind_.record.join(before_, agent, record);
    const std::vector<LinkField>& links = kind_.links;
    room_.links_before.clear();
    for (const LinkField& link : links) room_.links_before.push_back(load<Id>(record + link.offset));
    for (size_t word = 0; word < kind_.guesses.size(); ++word) {
      room_.guesses[detail::grouped_index(agent, word, kind_.guesses.size())] =
          word < links.size() ? kind_.link_word(batch_.columns, agent, word) : detail::unknown_link;
    }

    detail::Batch one = batch_;
    one.host = &host;
    one.first_agent = agent;
    one.count = agent + 1;
    one.columns = {.visible = batch_.columns.visible, .cold = record, .links = room_.guesses.data()};
    one.mostly_draws = false;
    kind_.singly.step(world_, one, Simd::scalar);

    kind_.record.split(record, batch_.columns, agent);
    for (size_t link = 0; link < links.size(); ++link) {
      const auto id = load<Id>(record + links[link].offset);
      uint32_t& word = kind_.link_word(batch_.columns, agent, link);
      if (id != room_.links_before[link] || leads_to_vacant_slot(word))
        word = id ? detail::unknown_link : detail::no_link;
    }
  }

  bool leads_to_vacant_slot(uint32_t word) const {
    return word < detail::unknown_link &&
           batch_.space.is_vacant(batch_.crowds[kind_.guesses[0].kinds[word >> detail::link_slot_bits]],
                                  word & detail::link_slot_mask);
  }

  /// What the lanes have done for these agents. It is stored in a copy of the group's columns, and read from
  /// there.
  std::vector<Verdict> verdicts_of(Bits lanes, const GroupColumns& group, const Tools& tools) {
    const size_t cold_cells = group.cold_bytes / 4;
    room_.trial_columns.resize(group.hot_words + cold_cells + group.visible_bytes / 4 + 1);
    Cell* const hot = room_.trial_columns.data();
    GroupColumns trial = group;
    trial.written = {reinterpret_cast<std::byte*>(hot + group.hot_words + cold_cells),
                     reinterpret_cast<std::byte*>(hot + group.hot_words), hot->words.data()};
    std::copy_n(reinterpret_cast<const Cell*>(group.written.hot), group.hot_words, hot);
    std::copy_n(group.written.cold, width * group.cold_bytes, trial.written.cold);
    detail::Outcomes& outcomes = room_.trial_outcomes;
    tools.kernels.store(tools.plan.own.out, trial, all_lanes, all_lanes, tools.frame.cells(), outcomes, 0);

    std::vector<Verdict> verdicts;
    for (; lanes != 0; lanes &= lanes - 1) {
      const size_t lane = std::countr_zero(lanes);
      Verdict& verdict = verdicts.emplace_back(Verdict{Bytes(schema_.bytes),
                                                       {outcomes.x[lane], outcomes.y[lane], outcomes.z[lane]},
                                                       outcomes.dead[lane] != 0});
      kind_.record.join(trial.written, lane, verdict.record.data());
      for (const GroupServer::HeldAction& held : room_.server.actions()) {
        if ((held.lanes >> lane & 1) != 0)
          verdict.add(held.action, held.index, held.first[lane], held.second[lane]);
      }
    }
    return verdicts;
  }

  void check(size_t agent, const Verdict& of_lanes) {
    Verdict alone;
    RecordingHost host(*batch_.host, alone);
    step_singly(agent, host);
    const detail::Outcomes& outcomes = *batch_.outcomes;
    alone.record.append(room_.record);
    alone.target = {outcomes.x[agent], outcomes.y[agent], outcomes.z[agent]};
    alone.is_dead = outcomes.dead[agent] != 0;
    const std::string difference = alone.difference_from(of_lanes, schema_);
    if (difference.empty()) return;
    throw ModelFailure(
        fmt::format("step {}: agent {} ({}) gets another result on lanes than alone, in {}. Look for "
                    "two random draws in one expression, or for code that depends on the type of a number",
                    batch_.step + 1, to_string(batch_.crowds[batch_.kind].ids[batch_.first + agent]),
                    schema_.name, difference));
  }

  const KindOnLanes& kind_;
  const World& world_;
  const Schema& schema_;
  detail::Batch& batch_;
  BatchRoom& room_;
  detail::Columns before_;  ///< the batch's, with the visible fields that the step began with
  std::array<uint8_t, detail::batch_agents> singles_;
  size_t single_count_ = 0;
};

}  // namespace

void step_batch(const KindOnLanes& kind, const World& world, detail::Batch& batch, Simd simd) {
  thread_local const auto room = std::make_unique<BatchRoom>();
  BatchStep(kind, world, batch, *room).run(simd);
}

}  // namespace halo::on_lanes

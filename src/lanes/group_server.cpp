#include "lanes/group_server.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

namespace halo::on_lanes {

using detail::lanes::Action;
using detail::lanes::Question;

namespace {

/// The lanes whose deposit the host might refuse. It must do so within their rule, which may catch that.
Bits doubtful_deposits(const World& world, const GroupServer::HeldAction& held) {
  constexpr double most = 1e100;
  const bool is_substance = std::ranges::any_of(
      world.substances, [&](const detail::SubstanceSpec& one) { return one.handle.index == held.index; });
  const double least = is_substance ? 0 : -most;
  Bits usual = 0;
  for (size_t lane = 0; lane < width; ++lane) {
    const double amount = held.first[lane], uptake = held.second[lane];
    usual |= Bits{amount >= least && amount <= most && uptake >= 0 && uptake <= most} << lane;
  }
  return held.lanes & ~usual;
}

/// Applies detail::loaded_dice to each lane of four cells.
[[gnu::noinline]] void load_dice(Cell* cells) {
  for (size_t lane = 0; lane < width; ++lane) {
    detail::RandomWords words{};
    for (size_t word = 0; word < words.size(); ++word) words[word] = cells[word].words[lane];
    words = detail::loaded_dice(words);
    for (size_t word = 0; word < words.size(); ++word) cells[word].words[lane] = words[word];
  }
}

}  // namespace

void GroupServer::begin_batch(const World& world, const detail::Batch& batch, const KindOnLanes& kind,
                              const Plan& plan, const Kernels& kernels, Frame& frame) {
  world_ = &world;
  batch_ = frame.batch = &batch;
  plan_ = &plan;
  kernels_ = &kernels;
  frame_ = &frame;
  frame.group = this;
  sums_ = {};
  counts_.clear();
  targets_.clear();
  if (plan.follows.empty()) return;

  const detail::Space& space = batch.space;
  const double longest = world.longest_links[batch.kind];
  const double near =
      std::min({world.radius, longest, 0.5 * space.period.x, 0.5 * space.period.y, 0.5 * space.period.z});
  const double side = std::max({world.size.x, world.size.y, world.size.z});
  const double near_units =
      space.resolution == 0 ? near : std::min(near / space.resolution, UINT32_MAX - side / space.resolution);
  constexpr double rounding = 1e-5;  // of a few operations on floats
  const auto square = static_cast<float>((1 - rounding) * near_units * std::max(near_units, 0.0));
  const float plainly_near = std::isnormal(square) ? square : 0;  // otherwise doubles decide for every link
  for (const Plan::Follow& follow : plan.follows) {
    const auto& choices = kind.guesses[0].kinds;
    const auto choice = static_cast<uint32_t>(std::ranges::find(choices, follow.kind) - choices.begin());
    if (choice == choices.size()) continue;
    targets_.push_back({follow.line, follow.kind, &follow.moves, batch.crowds[follow.kind], space,
                        world.kinds[follow.kind].visible_bytes, choice << detail::link_slot_bits,
                        world.radius * world.radius, longest * longest, plainly_near,
                        follow.moves.ids.empty() && world.kinds[follow.kind].visible_bytes % 4 == 0});
  }
}

Vec3 GroupServer::position(size_t lane) const {
  return batch_->space.position(batch_->crowds[batch_->kind], batch_->first + first_ + lane);
}

const Cell* GroupServer::ask(Question question, uint32_t index) noexcept {
  // Most draws find their word ready, and are made by just the lanes that have made all others.
  if (question == Question::random_word && drawn_in_step_ < words_ready_ &&
      ((frame_->active ^ in_step_) & frame_->live) == 0)
    return &random_[drawn_in_step_++];
  return work_out(question, index);
}

[[gnu::noinline]] const Cell* GroupServer::work_out(Question question, uint32_t index) noexcept {
  if (index == detail::unlisted) frame_->live &= ~frame_->active;  // the plain rule says what is wrong
  const Bits lanes = frame_->active & frame_->live;
  if (lanes == 0) return answer_.data();
  try {
    if (question == Question::random_word) return draw(lanes);
    if (question == Question::pair_sum) {
      if (sums_[index] == nullptr) sums_[index] = batch_->host->pair_sums(index);
      const Bits unfit = lanes & kernels_->load_sums(sums_[index] + first_, world_->pair_sums[index].quantum,
                                                     answer_.data());
      frame_->live &= ~unfit;
      if (unfit != 0) unfit_sums_ += static_cast<size_t>(std::popcount(unfit));
    } else {
      read_grid(question, index, lanes);
    }
  } catch (...) {
    failure_ = std::current_exception();
    frame_->live = 0;
  }
  return answer_.data();
}

/// Fills the `counts` that the batch's tell. Returns the other lanes, which must be asked for singly.
Bits GroupServer::take_counts_of_batch(detail::Sought sought, double range, Bits lanes, uint64_t* counts) {
  auto known = std::ranges::find_if(
      counts_, [&](const Counts& one) { return one.sought == sought && one.range == range; });
  if (known == counts_.end()) {
    if (std::popcount(lanes) < int{width / 2}) return lanes;
    known = counts_.insert(known, {sought, range});
    batch_->host->count_neighbours({batch_->states, batch_->count}, sought, range, known->listed.data());
  }
  const std::span listed = std::span(known->listed).subspan(first_, width);
  static constexpr Cell zeros{};
  if (std::memcmp(listed.data(), &zeros, sizeof zeros) == 0) return 0;
  Bits nonempty = 0;
  for (size_t lane = 0; lane < width; ++lane) nonempty |= Bits{(counts[lane] = listed[lane]) != 0} << lane;
  return sought.subpopulation == detail::Sought::whole_kind ? 0 : lanes & nonempty;
}

const Cell* GroupServer::count_neighbours(detail::Sought sought, std::optional<double> given_range) noexcept {
  const double range = given_range.value_or(world_->radius);
  const auto& subpopulations = world_->subpopulations;
  const bool is_whole_kind = sought.subpopulation == detail::Sought::whole_kind;
  if (!(range >= 0 && range <= world_->radius) ||
      !(is_whole_kind || (sought.subpopulation < subpopulations.size() &&
                          subpopulations[sought.subpopulation].kind == sought.kind)))
    frame_->live &= ~frame_->active;  // the plain rule says what is wrong
  auto* const counts = reinterpret_cast<uint64_t*>(answer_.data());
  answer_[0] = answer_[1] = {};
  try {
    for (Bits left = take_counts_of_batch(sought, range, frame_->active & frame_->live, counts); left != 0;
         left &= left - 1) {
      const size_t lane = std::countr_zero(left);
      const std::span slots = batch_->host->neighbours(first_ + lane, sought, range, detail::Order::any);
      counts[lane] = slots.size();
      const auto all_pass = [&] {
        return subpopulations[sought.subpopulation].test_again(batch_->crowds[sought.kind].visible, slots),
               true;
      };
      if (!is_whole_kind && !detail::unless_it_throws(all_pass, false)) frame_->live &= ~(Bits{1} << lane);
    }
  } catch (...) {
    failure_ = std::current_exception();
    frame_->live = 0;
  }
  return answer_.data();
}

void GroupServer::read_grid(Question question, uint32_t grid, Bits lanes) {
  auto* const answers = reinterpret_cast<double*>(answer_.data());
  for (; lanes != 0; lanes &= lanes - 1) {
    const size_t lane = std::countr_zero(lanes);
    if (question == Question::concentration) {
      answers[lane] = batch_->host->concentration(grid, position(lane));
    } else {
      const Vec3 gradient = batch_->host->gradient(grid, position(lane));
      for (size_t axis = 0; axis < 3; ++axis) answers[axis * width + lane] = gradient[axis];
    }
  }
}

void GroupServer::prepare_four_words() {
  if (random_.size() == words_ready_) random_.resize(random_.size() + 4);
  Cell* const cells = &random_[words_ready_];
  const Id* const ids = batch_->crowds[batch_->kind].ids;
  detail::prefetch(ids, (batch_->next_first + first_) * sizeof(Id), width * sizeof(Id));
  kernels_->draw(ids + batch_->first + first_, batch_->key + words_ready_ / 4, cells);
  if (is_trial_) load_dice(cells);
  words_ready_ += 4;
}

[[gnu::always_inline]] inline const Cell& GroupServer::random_words(uint32_t number) {
  while (words_ready_ <= number) prepare_four_words();
  return random_[number];
}

const Cell* GroupServer::draw(Bits lanes) {
  const Bits staying = (lanes & ~in_step_) == 0 ? lanes : 0;
  for (Bits left = std::exchange(in_step_, staying) & frame_->live & ~staying; left != 0; left &= left - 1)
    drawn_[std::countr_zero(left)] = drawn_in_step_;
  if (staying != 0) return &random_words(drawn_in_step_++);
  for (; lanes != 0; lanes &= lanes - 1) {
    const size_t lane = std::countr_zero(lanes);
    answer_[0].words[lane] = random_words(drawn_[lane]++).words[lane];
  }
  return answer_.data();
}

void GroupServer::act(Action action, uint32_t index, const Cell* first, const Cell* second) noexcept {
  if (index == detail::unlisted) frame_->live &= ~frame_->active;
  try {
    HeldAction& held = actions_.emplace_back(HeldAction{action, index, frame_->active});
    std::memcpy(held.first.data(), first, sizeof held.first);
    std::memcpy(held.second.data(), second, sizeof held.second);
    if (action == Action::deposit) frame_->live &= ~doubtful_deposits(*world_, held);
  } catch (...) {
    failure_ = std::current_exception();
  }
}

void GroupServer::carry_out_actions(Bits lanes) {
  detail::Host& host = *batch_->host;
  for (const HeldAction& held : actions_) {
    for (Bits left = lanes & held.lanes; left != 0; left &= left - 1) {
      const size_t lane = std::countr_zero(left);
      batch_->cursor->agent = static_cast<uint32_t>(first_ + lane);
      held.action == Action::observe
          ? host.observe(held.index, held.first[lane])
          : host.deposit(held.index, position(lane), held.first[lane], held.second[lane]);
    }
  }
}

const Cell* GroupServer::follow(const Cell& link_words, uint32_t kind, uint32_t line) noexcept {
  prefetch_wanted(share_of_lines_);
  const size_t first_cell = plan_->own_cells + frame_->depth * plan_->linked_cells;
  for (const LinkTarget& target : targets_) {
    if (target.line == line && target.kind == kind && first_cell < plan_->all_cells)
      return kernels_->follow(target, link_words, *frame_,
                              frame_->cells() + first_cell + LinkTarget::scratch_cells);
  }
  answer_[detail::lanes::linked::is_there].words[0] = 0;  // no link word can lead to this kind
  return answer_.data();
}

}  // namespace halo::on_lanes

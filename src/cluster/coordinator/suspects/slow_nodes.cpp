#include "cluster/coordinator/suspects/slow_nodes.hpp"

#include "cluster/timing.hpp"

namespace halo {
namespace {

/// Over the median node's time for an agent, and over the slower control's time for the test. Sound rented
/// machines are within a factor of two of their median.
constexpr double slowness_to_test = 2.5, slowness_to_fail = 4;
constexpr int tests_to_fail = 3;
/// A node that is busy for less of a step is timed too roughly.
constexpr double least_busy_share = 0.1;
/// These bound what tests cost a run whose regions differ in cost.
constexpr Duration time_between_suspicions = 1s, time_to_test_again = 60s;

double median_of(std::vector<const SlowNodes::Pace*> nodes, double SlowNodes::Pace::*figure) {
  const auto middle = nodes.begin() + std::ssize(nodes) / 2;
  std::ranges::nth_element(nodes, middle, {}, figure);
  return (*middle)->*figure;
}

}  // namespace

SlowNodes::Orders SlowNodes::review(std::span<const Pace> nodes, Duration now) {
  Orders orders;
  if (candidates_.empty()) {
    if (now >= not_before_) choose_candidates(nodes, now);
  } else if (!judge_tests(nodes, now, orders)) {
    return orders;
  }
  if (candidates_.empty()) return orders;
  not_before_ = now + time_between_suspicions;
  std::ranges::merge(candidates_, controls_, std::back_inserter(orders.tests));
  return orders;
}

double SlowNodes::unseen_slowness(const Pace& node) const {
  return std::max(node.stops_slowness, node.round_trip_seconds / harmless_round_trip_seconds_);
}

void SlowNodes::choose_candidates(std::span<const Pace> nodes, Duration now) {
  std::vector<const Pace*> stepping;
  double step_seconds = 0, waiting_threads = 0;
  for (const Pace& node : nodes) {
    if (node.busy_seconds <= 0 || suspects_.is_sentenced({Suspect::processor, node.name})) continue;
    stepping.push_back(&node);
    step_seconds = std::max(step_seconds, node.step_seconds);
  }
  const auto waiting_of = [&](const Pace& node) {
    return node.threads * (1 - node.busy_seconds / step_seconds);
  };
  for (const Pace* node : stepping) waiting_threads += waiting_of(*node);
  if (stepping.empty()) return;
  harmless_round_trip_seconds_ =
      std::max({least_slow_round_trip_seconds, median_of(stepping, &Pace::busy_seconds),
                median_of(stepping, &Pace::round_trip_seconds)});
  std::ranges::stable_sort(stepping, {},
                           [this](const Pace* node) { return node->cost() * unseen_slowness(*node); });
  const size_t median = (stepping.size() - 1) / 2;
  controls_ = {stepping[median]->name};
  if (median > 0) controls_.push_back(stepping[median - 1]->name);

  std::erase_if(tested_, [&](const auto& entry) { return now - entry.second.time > time_to_test_again; });
  for (const Pace* node : stepping) {
    if (unseen_slowness(*node) >= slowness_to_fail * unseen_slowness(*stepping[median])) {
      candidates_.push_back(node->name);
      continue;
    }
    const double slowness = node->cost() / stepping[median]->cost();
    const bool costs_more_than_it_gives = waiting_threads - waiting_of(*node) > node->threads / slowness;
    if (slowness < slowness_to_test || node->busy_seconds < least_busy_share * step_seconds ||
        !costs_more_than_it_gives || slowness < 2 * tested_[node->name].slowness)
      continue;
    tested_[node->name] = {slowness, now};
    seconds_to_match_.erase(node->name);
    candidates_.push_back(node->name);
  }
  for (const Pace& node : nodes) {
    const Suspect suspect{Suspect::processor, node.name};
    if (suspects_.is_sentenced(suspect) && !suspects_.term_of(suspect, now) &&
        !suspects_.is_sentenced({Suspect::slow_link, node.name}))
      candidates_.push_back(node.name);
  }
  std::ranges::sort(candidates_);
  std::ranges::sort(controls_);
  failed_tests_ = 0;
}

bool SlowNodes::judge_tests(std::span<const Pace> nodes, Duration now, Orders& orders) {
  std::map<std::string, double> results;
  double usual_seconds = 0;
  for (const Pace& node : nodes) {
    const bool is_control = std::ranges::binary_search(controls_, node.name);
    if (!is_control && !std::ranges::binary_search(candidates_, node.name)) continue;
    if (!node.test_seconds) return false;
    const double seconds = *node.test_seconds * unseen_slowness(node);
    if (is_control) usual_seconds = std::max(usual_seconds, seconds);
    if (!is_control) results[node.name] = seconds;
  }
  candidates_.clear();
  std::erase_if(controls_,
                [&](const auto& name) { return std::ranges::count(nodes, name, &Pace::name) == 0; });
  if (usual_seconds == 0) return true;  // The controls have gone.
  ++failed_tests_;
  for (const auto& [name, seconds] : results) {
    const auto earlier = seconds_to_match_.extract(name);
    const double to_match = earlier ? std::min(usual_seconds, earlier.mapped()) : usual_seconds;
    const bool passes = seconds < slowness_to_fail * to_match;
    if (passes || failed_tests_ == tests_to_fail) suspects_.note_use({Suspect::processor, name}, now);
    if (passes) continue;
    if (earlier || failed_tests_ == tests_to_fail) seconds_to_match_[name] = to_match;
    if (failed_tests_ < tests_to_fail) {
      candidates_.push_back(name);
    } else {
      const Pace& node = *std::ranges::find(nodes, name, &Pace::name);
      const bool is_for_link = node.round_trip_seconds / harmless_round_trip_seconds_ >
                               std::max(node.stops_slowness, slowness_to_test);
      orders.sentences[name] = is_for_link ? suspects_.sentence_for_link(name, now)
                                           : suspects_.sentence({Suspect::processor, name}, now);
      tested_.erase(name);
    }
  }
  return true;
}

}  // namespace halo

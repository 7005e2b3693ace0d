#include "cluster/coordinator/epochs/vanishings.hpp"

#include <fmt/ranges.h>

#include "cluster/metadata.hpp"

namespace halo {
namespace {

constexpr int epochs_to_suspect = 2, epochs_to_fail = 4;
constexpr Duration shortest_rest = 6s, longest_rest = 5min;
/// Kills from outside that are frequent enough to end the epochs are then likelier to fall into the rest.
constexpr int rest_per_time_at_work = 5;

/// What the members tell of the epoch. Plans come down a tree, so not all may have had the last.
std::optional<wire::Heartbeat::Part> part_in(uint64_t epoch, uint64_t run, const Membership& membership) {
  std::optional<wire::Heartbeat::Part> furthest;
  for (const auto& [name, member] : membership.members()) {
    const wire::Heartbeat::Part& part = member.latest.last_part();
    if (part.epoch() == epoch && part.run() == run && (!furthest || part.step() > furthest->step()))
      furthest = part;
  }
  return furthest;
}

/// Whether every call of this step has returned in some epoch, so that no rule can be fatal there.
bool has_completed(const RunMetadata& run, std::optional<uint64_t> reached, uint64_t step) {
  const auto was_later = [step](const Vanishing& loss) { return loss.is_exact() && loss.step() > step; };
  return reached >= step || std::ranges::any_of(run.vanishings(), was_later);
}

Duration rest_after(const wire::Heartbeat::Part& part) {
  const double seconds = std::min(seconds_of(longest_rest), rest_per_time_at_work * part.seconds());
  return std::max(shortest_rest, duration_cast<Duration>(std::max(0.0, seconds) * 1s));
}

/// Between that epoch and the next.
Duration pause_after(const wire::Heartbeat::Part& part) {
  // Nothing can be held before the first state is made.
  if (part.step() == 0) return rest_after(part);
  if (part.is_exact()) return shortest_rest;
  // The first rest only lets the voter and the copies of the loss before be replaced, which goes on beside
  // steps too.
  const double stepped = std::min(seconds_of(shortest_rest), part.stepping_seconds());
  return shortest_rest - duration_cast<Duration>(std::max(0.0, stepped) * 1s);
}

std::string names_in(const Vanishings& vanishings) {
  std::vector<std::string> names;
  for (const Vanishing& vanishing : vanishings) names.push_back(vanishing.node());
  return fmt::format("{}", fmt::join(names, ", "));
}

}  // namespace

VanishingWatch::Finding VanishingWatch::consider(const Metadata& metadata, const RunMetadata& run,
                                                 const Membership& membership,
                                                 std::optional<uint64_t> furthest_step, Duration now) {
  const std::optional<uint64_t> reached = std::max(furthest_step, last_saved_step(run));
  const auto is_absent = [&](const std::string& name) { return membership.find(name) == nullptr; };
  const std::vector<std::string> lost = membership.absent_from(metadata.epoch());
  const auto part = part_in(metadata.epoch(), run.id(), membership);
  const bool is_new = run.stepping() && !lost.empty();
  if (is_new && (!part || has_completed(run, reached, part->step()))) return {};

  Finding finding;
  Vanishings& vanishings = finding.vanishings;
  for (const Vanishing& earlier : run.vanishings()) {
    const bool is_past = reached >= earlier.step() ||
                         (part && earlier.step() < part->step() && (earlier.is_exact() || part->is_exact()));
    if (!is_past && is_absent(earlier.node())) *vanishings.Add() = earlier;
  }
  if (is_new) {
    Vanishing& latest = *vanishings.Add();
    latest.set_node(lost.front());
    latest.set_step(part->step());
    latest.set_is_exact(part->is_exact());
  }
  if (vanishings.size() > epochs_to_fail) vanishings.erase(vanishings.begin());
  if (vanishings.size() < epochs_to_suspect) return finding;
  const Vanishing& latest = *vanishings.rbegin();
  const Vanishing& previous = *std::next(vanishings.rbegin());
  finding.single_steps = {latest.step()};
  if (!is_new) return finding;

  if (vanishings.size() == epochs_to_fail && latest.is_exact() && previous.is_exact() &&
      latest.step() == previous.step()) {
    finding.fatal = fmt::format(
        "nodes {} were lost one after another on the way to step {}, and none has come back: look for what "
        "takes "
        "too much memory there. If nodes are started again as they end, the run names the agent",
        names_in(vanishings), latest.step());
    return finding;
  }
  const std::string purpose =
      fmt::format("to tell whether the model is the reason why nodes {} were lost", names_in(vanishings));
  if (latest.is_exact()) {
    finding.single_steps->rest = rest_after(*part);
    finding.single_steps->rest_reason = fmt::format("holding still for {:.0f} s before step {}, {}",
                                                    seconds_of(rest_after(*part)), latest.step(), purpose);
  }
  if (!rest_ || rest_->epoch != metadata.epoch()) {
    rest_ = {metadata.epoch(), now + pause_after(*part)};
    for (const auto& [name, member] : membership.members()) {
      if (!member.leaving) rest_->members.insert(name);
    }
  }
  if (std::ranges::any_of(rest_->members, is_absent)) return {};
  if (now < rest_->until) finding.waiting = "resting, " + purpose;
  return finding;
}

}  // namespace halo

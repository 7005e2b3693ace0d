#include "cluster/owners.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace halo {
namespace {

constexpr size_t most_runs_in_question = 10;

/// Empty if the request leaves the run as it is, or will be refused for another reason.
std::string_view harm_to(const RunMetadata& run, const wire::Request& request, const Metadata& metadata) {
  const bool is_active = run.phase() == RUN_ACTIVE;
  if (request.has_prepare() || request.has_submit()) {
    const bool forgets = request.prepare().forget_earlier_runs() || request.submit().forget_earlier_runs();
    return forgets && find_run(metadata)->phase() != RUN_ACTIVE ? "delete" : "";
  }
  if (request.run() != run.id()) return "";
  if (request.has_stop() && is_active) return "stop";
  if (request.has_forget() && !is_active) return "delete";
  // An earlier end cuts the run short, and a later one replaces its result.
  const uint64_t steps = request.resume().steps();
  return steps != 0 && steps != run.definition().steps() ? "change the last step of" : "";
}

}  // namespace

std::string name_for_uid(uint32_t uid) { return fmt::format("uid {}", uid); }

bool is_of_another(const RunDefinition& run, const wire::User& user) {
  if (run.owner().empty() || run.owner() == user.name()) return false;
  if (user.name().empty()) return true;
  const std::string nameless = name_for_uid(user.uid());
  return run.owner_uid() != user.uid() || (run.owner() != nameless && user.name() != nameless);
}

std::string name_and_owner(const RunDefinition& run) {
  std::vector<std::string> parts;
  if (!run.name().empty()) parts.push_back(fmt::format("named {:?}", run.name()));
  if (!run.owner().empty()) parts.push_back(fmt::format("submitted by {:?}", run.owner()));
  return fmt::to_string(fmt::join(parts, ", "));
}

std::optional<wire::Question> question_for(const wire::Request& request, const Metadata& metadata) {
  if (request.any_owner()) return std::nullopt;
  wire::Question question;
  std::string_view verb;
  std::vector<std::string> runs;
  for (const RunMetadata& run : metadata.runs()) {
    const std::string_view harm = harm_to(run, request, metadata);
    if (harm.empty() || !is_of_another(run.definition(), request.user()) ||
        std::ranges::count(request.agreed_runs(), run.id()) != 0)
      continue;
    verb = harm;
    question.add_runs(run.id());
    if (runs.size() < most_runs_in_question)
      runs.push_back(fmt::format("run {}, {}", run.id(), name_and_owner(run.definition())));
  }
  if (runs.empty()) return std::nullopt;
  const size_t unnamed = question.runs().size() - runs.size();
  if (unnamed != 0) runs.push_back(fmt::format("and {} more of other users", unnamed));
  question.set_deed(fmt::format("{} {}", verb, fmt::join(runs, "; ")));
  return question;
}

std::string refusal_for(const wire::Question& question) {
  return fmt::format("this would {}. To do that to another user's run, give --any-owner", question.deed());
}

}  // namespace halo

#include "cli/consent.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <iostream>

#include "base/utf8.hpp"
#include "cluster/owners.hpp"
#include "host/user.hpp"

namespace halo::cli {
namespace {

/// A command in the background of a terminal would be suspended if it read from it.
bool can_ask() { return isatty(STDERR_FILENO) != 0 && tcgetpgrp(STDIN_FILENO) == getpgrp(); }

void require_yes(const wire::Question& question) {
  if (!can_ask()) throw BadInput(refusal_for(question));
  fmt::print(stderr, "This would {}. Go ahead? [y/N] ", question.deed());
  std::string answer;
  std::getline(std::cin, answer);
  answer = CLI::detail::to_lower(CLI::detail::trim_copy(answer));
  if (answer != "y" && answer != "yes") throw BadInput("the answer was not yes, so nothing was changed");
}

}  // namespace

void add_any_owner_flag(CLI::App& command, bool& any_owner) {
  // Off, since a colleague's work is at stake. It changes no speed. Turn it on in a script that looks after
  // everybody's runs. See journal/owners.md.
  command.add_flag("--any-owner", any_owner, "Do not ask first if another user has submitted the run");
}

void with_consent(ClusterConnection& connection, bool any_owner, const std::function<void()>& ask) {
  if (any_owner) connection.act_for_any_owner();
  const auto agreed = std::make_shared<std::vector<uint64_t>>();
  connection.client().amend_requests([agreed, user = this_user()](wire::Request& request) {
    *request.mutable_user() = user;
    request.mutable_agreed_runs()->Assign(agreed->begin(), agreed->end());
  });
  while (true) {
    try {
      return ask();
    } catch (const NeedsConsent& refusal) {
      require_yes(refusal.question);
      agreed->insert(agreed->end(), refusal.question.runs().begin(), refusal.question.runs().end());
    }
  }
}

void require_consent_to_delete(const RunDefinition& run, const std::filesystem::path& folder) {
  if (!is_of_another(run, this_user())) return;
  wire::Question question;
  question.set_deed(fmt::format("delete the run in {}, {}", to_utf8(folder.string()), name_and_owner(run)));
  require_yes(question);
}

}  // namespace halo::cli

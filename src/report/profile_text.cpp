#include "report/profile_text.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <vector>

namespace halo {
namespace {

/// Smaller shares of the time are left out of the tables.
constexpr double least_shown_share = 0.005;
constexpr size_t most_shown_places = 12;

using Ranking = std::vector<std::pair<std::string, double>>;

Ranking ranked(const std::map<std::string, double>& seconds) {
  Ranking ranking(seconds.begin(), seconds.end());
  std::ranges::stable_sort(ranking, std::greater(), &Ranking::value_type::second);
  return ranking;
}

std::string shortened(const std::string& place) {
  std::error_code no_folder;
  const std::string here = std::filesystem::current_path(no_folder).string() + "/";
  return !no_folder && place.starts_with(here) ? place.substr(here.size()) : place;
}

std::string title_of(const Profile::Row& row) {
  return row.subject().empty() ? row.part() : row.part() + ": " + row.subject();
}

std::string updates_text(const Profile& profile) {
  std::string text;
  for (const Profile::Updates& all : profile.updates()) {
    if (!all.reason().empty()) continue;
    text += fmt::format("{}: {} updates\n", all.kind(), all.count());
    for (const Profile::Updates& some : profile.updates()) {
      if (some.kind() != all.kind() || some.reason().empty()) continue;
      const double share = static_cast<double>(some.count()) / static_cast<double>(all.count());
      text += fmt::format("{:6.1f}%  left the lanes, since {}\n", 100 * share, some.reason());
    }
  }
  return text.empty() ? "" : "\n" + text;
}

}  // namespace

std::string profile_text(const Profile& profile) {
  std::map<std::string, double> parts, places;
  double total = 0, updates = 0;
  for (const Profile::Row& row : profile.rows()) {
    total += row.seconds();
    parts[title_of(row)] += row.seconds();
    if (!row.place().empty())
      places[fmt::format("{} ({})", shortened(row.place()), title_of(row))] += row.seconds();
  }
  for (const Profile::Updates& all : profile.updates())
    updates += all.reason().empty() ? static_cast<double>(all.count()) : 0;
  std::string text = fmt::format("{:.1f} s on {} thread{}", profile.seconds(), profile.threads(),
                                 profile.threads() == 1 ? "" : "s");
  if (profile.stepping_nodes() > 1)
    text += fmt::format(", of {} of the {} nodes", profile.nodes(), profile.stepping_nodes());
  text += fmt::format(": {:.3g} million agent-updates a second\n", updates / profile.seconds() / 1e6);
  const auto add_table = [&](const char* heading, const Ranking& ranking, size_t most) {
    for (size_t row = 0; row < std::min(ranking.size(), most); ++row) {
      const auto& [title, seconds] = ranking[row];
      if (seconds < least_shown_share * total) break;
      if (row == 0) text += fmt::format("\n  Share  ns/update  {}\n", heading);
      text += fmt::format("{:6.1f}%  {:>9}  {}\n", 100 * seconds / total,
                          updates > 0 ? fmt::format("{:.1f}", 1e9 * seconds / updates) : "", title);
    }
  };
  add_table("Part", ranked(parts), SIZE_MAX);
  add_table("Place", ranked(places), most_shown_places);
  text += updates_text(profile);
  if (profile.other_threads_seconds() >= least_shown_share * total) {
    text += fmt::format("\nOther threads, such as the network's and the disk's, took another {:.1f}%.\n",
                        100 * profile.other_threads_seconds() / total);
  }
  if (profile.seconds() * profile.threads() < 1)
    text += "\nThat is too short for sure figures: profile more steps or agents.\n";
  return text;
}

std::string profile_json(const Profile& profile) {
  auto rows = nlohmann::ordered_json::array(), updates = rows;
  for (const Profile::Row& row : profile.rows())
    rows.push_back({{"part", row.part()},
                    {"subject", row.subject()},
                    {"place", row.place()},
                    {"seconds", row.seconds()}});
  for (const Profile::Updates& some : profile.updates())
    updates.push_back({{"kind", some.kind()}, {"reason", some.reason()}, {"count", some.count()}});
  return nlohmann::ordered_json{{"event", "profile"},
                                {"seconds", profile.seconds()},
                                {"nodes", profile.nodes()},
                                {"threads", profile.threads()},
                                {"other_threads_seconds", profile.other_threads_seconds()},
                                {"rows", rows},
                                {"updates", updates}}
             .dump() +
         "\n";
}

}  // namespace halo

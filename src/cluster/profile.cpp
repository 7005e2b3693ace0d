#include "cluster/profile.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/utf8.hpp"
#include "model/source_lines.hpp"

namespace halo {
namespace {

const char* name_of_part(Part part) {
  switch (part) {
    case Part::rule:
      return "rule";
    case Part::rule_singly:
      return "rule, off the lanes";
    case Part::neighbours:
      return "finding neighbours";
    case Part::links:
      return "following links";
    case Part::moving:
      return "moving agents";
    case Part::pair_sum:
      return "pair sum";
    case Part::grid_access:
      return "reading and depositing";
    case Part::substance:
      return "solving";
    case Part::grids:
      return "grids and reactions";
    case Part::search_index:
      return "indexing agents";
    case Part::arrivals:
      return "arrivals and sorting";
    case Part::exchange:
      return "exchange";
    case Part::balancing:
      return "balancing";
    case Part::saving:
      return "saving";
    case Part::scheduling:
    case Part::none:
      break;
  }
  return "scheduling";
}

constexpr std::array<const char*, static_cast<size_t>(Stepped::ways)> reasons_to_step_singly = {
    "", "they reached `rarely`", "a pair sum was too large for the lanes, or not a number",
    "in those steps the rule allocates memory, or changes or follows a link in a way that lanes cannot",
    "halo checks a sample against the lanes"};

}  // namespace

ProfileNames::ProfileNames(const Model& model) : off_lanes_(model.off_lanes.kinds) {
  for (const Schema& kind : model.world.kinds) kinds_.push_back(kind.name);
  for (const GridSettings& grid : model.world.grids) grids_.push_back(grid.name);
  for (const detail::PairSumSpec& sum : model.world.pair_sums) {
    std::set<std::string> kinds;
    for (const detail::PairTerm& term : sum.terms)
      kinds.insert({kinds_[term.self_kind], kinds_[term.other_kind]});
    pair_sums_.push_back(fmt::format("{} ({})", pair_sums_.size() + 1, fmt::join(kinds, ", ")));
  }
}

std::string ProfileNames::subject_of(Part part, uint16_t index) const {
  const auto among = [&](const std::vector<std::string>& names) {
    return index < names.size() ? names[index] : "";
  };
  if (part == Part::none || part > Part::substance) return "";
  return among(part <= Part::moving ? kinds_ : part == Part::pair_sum ? pair_sums_ : grids_);
}

Profile ProfileNames::describe(const Samples& samples, size_t threads) const {
  std::map<uintptr_t, std::string> places;
  for (const auto& [place, seconds] : samples.seconds) places[std::get<2>(place)];
  name_places(places);
  Profile raw;
  const auto add_row = [&](const std::string& part, const std::string& subject, const std::string& place,
                           double seconds) {
    Profile::Row& row = *raw.add_rows();
    row.set_part(part);
    row.set_subject(to_utf8(subject));
    row.set_place(to_utf8(place));
    row.set_seconds(seconds);
  };
  double waiting = samples.elapsed_seconds * static_cast<double>(threads);
  for (const auto& [place, seconds] : samples.seconds) {
    const auto [part, subject, address] = place;
    const bool runs_model = part == Part::rule || part == Part::rule_singly || part == Part::pair_sum;
    add_row(name_of_part(part), subject_of(part, subject), runs_model ? places[address] : "", seconds);
    waiting -= seconds;
  }
  add_row("waiting", "", "", std::max(waiting, 0.0));
  for (const auto& [kind, counts] : samples.updates) {
    const auto add_updates = [&, kind = kind](const std::string& reason, uint64_t count) {
      Profile::Updates& updates = *raw.add_updates();
      updates.set_kind(to_utf8(subject_of(Part::rule, static_cast<uint16_t>(kind))));
      updates.set_reason(to_utf8(reason));
      updates.set_count(count);
    };
    for (size_t way = 0; way < counts.size(); ++way) {
      if (counts[way] != 0) add_updates(reasons_to_step_singly[way], counts[way]);
    }
    if (off_lanes_.contains(kind)) add_updates(off_lanes_.at(kind), counts[0]);
  }
  raw.set_seconds(samples.elapsed_seconds);
  raw.set_nodes(1);
  raw.set_threads(static_cast<uint32_t>(threads));
  raw.set_other_threads_seconds(samples.other_threads_seconds);
  Profile merged;
  add_profile(merged, raw);
  return merged;
}

void add_profile(Profile& sum, const Profile& more) {
  std::map<std::array<std::string, 3>, Profile::Row*> rows;
  for (Profile::Row& row : *sum.mutable_rows()) rows[{row.part(), row.subject(), row.place()}] = &row;
  for (const Profile::Row& row : more.rows()) {
    Profile::Row*& same = rows[{row.part(), row.subject(), row.place()}];
    same != nullptr ? same->set_seconds(same->seconds() + row.seconds())
                    : (same = sum.add_rows())->CopyFrom(row);
  }
  for (const Profile::Updates& updates : more.updates()) {
    const auto same = std::ranges::find_if(*sum.mutable_updates(), [&](const Profile::Updates& known) {
      return known.kind() == updates.kind() && known.reason() == updates.reason();
    });
    same != sum.updates().end() ? same->set_count(same->count() + updates.count())
                                : sum.add_updates()->CopyFrom(updates);
  }
  sum.set_seconds(std::max(sum.seconds(), more.seconds()));
  sum.set_nodes(sum.nodes() + more.nodes());
  sum.set_threads(sum.threads() + more.threads());
  sum.set_other_threads_seconds(sum.other_threads_seconds() + more.other_threads_seconds());
}

}  // namespace halo

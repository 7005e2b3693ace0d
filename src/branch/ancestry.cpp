#include "branch/ancestry.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <climits>

#include "base/utf8.hpp"
#include "checkpoint/shard_format.hpp"
#include "cluster/upgrades.hpp"
#include "migrate/released_ancestry.hpp"
#include "model/description.hpp"
#include "model/sources.hpp"

namespace halo {
namespace {

using AncestryChange = Ancestry::Change;

std::string source_checksum(const RunIdentity& run) {
  return fmt::format("{:016x}", fingerprint_of(run, {RunIdentity::Part::code}));
}

/// Empty for a shipped model, and for a plug-in that was built by hand.
std::string compiler_in_words(const stored::Source& source) {
  const std::vector<std::string> options = options_of(source);
  return to_utf8(options.empty() ? source.compiler()
                                 : fmt::format("{} with {}", source.compiler(), fmt::join(options, " ")));
}

void add_changes(const RunIdentity& then, const RunIdentity& now, bool has_other_source,
                 Ancestry::Origin& origin) {
  const auto add = [&](AncestryChange::Of of, const std::string& before, const std::string& after) {
    if (before == after) return;
    AncestryChange& change = *origin.add_changes();
    change.set_of(of), change.set_before(before), change.set_after(after);
  };
  add(AncestryChange::RELEASE, then.release.version(), now.release.version());
  if (has_other_source) add(AncestryChange::SOURCE, source_checksum(then), source_checksum(now));
  if (compiler_version_of(then.source) != compiler_version_of(now.source) ||
      options_of(then.source) != options_of(now.source))
    add(AncestryChange::COMPILER, compiler_in_words(then.source), compiler_in_words(now.source));
  add(AncestryChange::SEED, fmt::to_string(then.seed), fmt::to_string(now.seed));
  const Settings changed = changed_values(then, now);
  Settings all = then.values;
  all.insert(now.values.begin(), now.values.end());
  for (const auto& [name, value] : all) {
    const bool was_there = then.values.contains(name), is_there = now.values.contains(name);
    if (was_there && is_there && !changed.contains(name)) continue;
    AncestryChange& change = *origin.add_changes();
    change.set_name(to_utf8(name));
    if (was_there) change.set_before(to_utf8(value));
    if (is_there) change.set_after(to_utf8(now.values.at(name)));
  }
}

std::string shown_text(std::string_view text) { return printable(text, NAME_MAX); }

/// Each after a comma, in order of name.
std::string values_in_words(const google::protobuf::Map<std::string, std::string>& values) {
  std::string text;
  for (const auto& [name, value] : Settings(values.begin(), values.end()))
    text += fmt::format(", {}={}", shown_text(name), shown_text(value));
  return text;
}

std::string change_in_words(const AncestryChange& change) {
  const std::string before = shown_text(change.before()), after = shown_text(change.after());
  if (change.of() == AncestryChange::COMPILER)
    return fmt::format("built by {} (was {})", after.empty() ? "an unknown compiler" : after,
                       before.empty() ? "unknown" : before);
  if (change.of() != AncestryChange::PARAMETER) {
    const char* const what = change.of() == AncestryChange::SEED     ? "seed"
                             : change.of() == AncestryChange::SOURCE ? "source"
                                                                     : "halo";
    return fmt::format("{} {} (was {})", what, after, before);
  }
  const std::string name = shown_text(change.name());
  if (!change.has_after()) return fmt::format("no {} (was {})", name, before);
  return fmt::format("{}={} ({})", name, after, change.has_before() ? "was " + before : "new");
}

/// Empty unless the steps before the upgrade had another compiler than the run has now.
std::string earlier_build_in_words(const Upgrade& upgrade, const RunDefinition& run) {
  const std::string& compiler = upgrade.earlier_compiler();
  return compiler.empty() || compiler == run.compiler() ? ""
                                                        : fmt::format(" (with {})", shown_text(compiler));
}

std::string beginning_in_words(const Ancestry& ancestry) {
  const std::string hash = shown_text(ancestry.import_hash());
  if (ancestry.beginning() == Ancestry::IMPORTED_FILE) return "an imported file, with the hash " + hash;
  return fmt::format("a state from another run or a file, with the hash {}", hash);
}

}  // namespace

void note_import(RunDefinition& run) {
  Ancestry& ancestry = *run.mutable_ancestry();
  ancestry.set_beginning(Ancestry::IMPORTED_FILE);
  ancestry.set_first_step(run.first_step());
  ancestry.set_import_hash(run.import_hash());
}

void note_origin(Submission& run, SavedRun& origin, const Manifest& state, const Likeness& likeness) {
  Ancestry& ancestry = *run.definition.mutable_ancestry() =
      migrate::ancestry_of(origin.definition(), description_of_run(origin.stored_model()));
  RunIdentity then(origin.stored_model(), origin.definition()), now(run.plugin, run.definition);
  std::string releases = then.release.version();
  for (const Upgrade& upgrade : origin.definition().upgrades()) {
    if (upgrade.first_step() > state.id.step) {
      then.source.set_compiler(upgrade.earlier_compiler());
      break;
    }
    releases += fmt::format("{}, then {} to make step {} and later ones",
                            earlier_build_in_words(upgrade, origin.definition()), upgrade.release(),
                            upgrade.first_step());
    then.release.set_version(upgrade.release());
  }
  Ancestry::Origin added;
  add_changes(
      then, now,
      std::ranges::count(likeness.differences, RunIdentity::Part::code, &Likeness::Difference::part) != 0,
      added);
  if (added.changes().empty() && releases == then.release.version())
    return migrate::admit_unknown_releases(origin.definition(), ancestry);
  added.set_model_name(origin.definition().model_name());
  added.set_source(source_checksum(then));
  added.set_release(releases);
  added.set_seed(then.seed);
  if (ancestry.origins().empty()) {
    added.set_compiler(compiler_in_words(then.source));
    for (const auto& [name, value] : then.values) (*added.mutable_values())[to_utf8(name)] = to_utf8(value);
  }
  added.set_step(state.id.step);
  added.set_digest(state.digest.hex());
  *ancestry.add_origins() = std::move(added);
  migrate::admit_unknown_releases(origin.definition(), ancestry);
}

void keep_earlier_models(Submission& run, SavedRun& origin, EventPrinter& printer) {
  if (run.definition.ancestry().origins().empty()) return;
  stored::Description earlier = description_of_run(origin.stored_model()),
                      own = description_of_run(run.plugin);
  stored::EarlierSource& last = *earlier.add_earlier_sources();
  last.set_checksum(source_checksum({origin.stored_model(), origin.definition()}));
  *last.mutable_source() = earlier.source();
  earlier.mutable_earlier_datasets()->MergeFrom(earlier.datasets());

  std::set<std::string> held{source_checksum({run.plugin, run.definition})};
  for (const stored::Dataset& dataset : own.datasets()) held.insert(dataset.name());
  for (const stored::EarlierSource& source : earlier.earlier_sources()) {
    if (held.insert(source.checksum()).second) *own.add_earlier_sources() = source;
  }
  for (const stored::Dataset& dataset : earlier.earlier_datasets()) {
    if (held.insert(dataset.name()).second) *own.add_earlier_datasets() = dataset;
  }
  if (own.earlier_sources().empty() && own.earlier_datasets().empty()) return;
  Bytes whole = with_description(run.plugin, own);
  if (whole.size() > max_blob_bytes) {
    printer.warning(
        "the origins' sources, tables and images are too large to store with this run, which names them "
        "only by their checksums. Keep the origins, to be able to repeat it.");
    return;
  }
  run.plugin = std::move(whole);
}

Ancestry whole_ancestry(const RunDefinition& run, const stored::Description& description) {
  Ancestry whole = migrate::ancestry_of(run, description);
  migrate::admit_unknown_releases(run, whole);
  for (int index = 1; index < whole.origins_size(); ++index) {
    const Ancestry::Origin& before = whole.origins(index - 1);
    Ancestry::Origin& origin = *whole.mutable_origins(index);
    auto& values = *origin.mutable_values() = before.values();
    origin.set_compiler(before.compiler());
    for (const AncestryChange& change : before.changes()) {
      if (change.of() == AncestryChange::COMPILER) origin.set_compiler(change.after());
      if (change.of() != AncestryChange::PARAMETER) continue;
      if (change.has_after()) {
        values[change.name()] = change.after();
      } else {
        values.erase(change.name());
      }
    }
  }
  return whole;
}

std::string ancestry_text(const Ancestry& whole, std::string_view indent) {
  std::vector<std::string> lines;
  if (!whole.origins().empty()) {
    const Ancestry::Origin& first = whole.origins(0);
    lines.emplace_back(
        "a branch: to repeat it, make the first run below, and branch with --from-here at each change");
    lines.push_back(fmt::format("  from step {}: {}, source {}, halo {}{}, seed {}{}", whole.first_step(),
                                shown_text(first.model_name()), shown_text(first.source()),
                                shown_text(first.release()),
                                first.compiler().empty() ? "" : ", built by " + shown_text(first.compiler()),
                                first.seed(), values_in_words(first.values())));
  }
  for (const Ancestry::Origin& origin : whole.origins()) {
    std::vector<std::string> changes;
    std::ranges::transform(origin.changes(), std::back_inserter(changes), change_in_words);
    if (changes.empty()) changes.emplace_back("no change");
    lines.push_back(fmt::format("  from step {}, whose digest is {}: {}", origin.step(),
                                shown_text(origin.digest()), fmt::join(changes, ", ")));
  }
  if (whole.beginning() != Ancestry::OWN_FIRST_STATE)
    lines.push_back(fmt::format("step {} is {}", whole.first_step(), beginning_in_words(whole)));
  if (whole.beginning() == Ancestry::NOT_RECORDED) {
    if (whole.has_root()) {
      lines.push_back(fmt::format(
          "that goes back to a run from step 0 with seed {}{}, and otherwise its model's defaults",
          whole.root().seed(), values_in_words(whole.root().settings())));
    }
    lines.push_back(
        fmt::format("an earlier release was given that state, and did not record what had been changed up to "
                    "step {}, or when",
                    whole.first_step()));
  }
  std::string text;
  for (const std::string& line : lines) text += fmt::format("{}{}\n", indent, line);
  return text;
}

std::string upgrades_text(const RunDefinition& run, std::string_view indent) {
  std::string text;
  for (const Upgrade& upgrade : run.upgrades()) {
    if (upgrade.first_step() == 0) continue;
    const uint64_t last = upgrade.first_step() - 1;
    text += fmt::format("{}halo {}{} made the steps up to {}, and halo {} took over from there\n", indent,
                        shown_text(release_of_step(run, last)), earlier_build_in_words(upgrade, run), last,
                        shown_text(upgrade.release()));
  }
  return text;
}

}  // namespace halo

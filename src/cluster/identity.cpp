#include "cluster/identity.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <charconv>

#include "base/checksum.hpp"
#include "checkpoint/manifest.hpp"
#include "cluster/metadata.hpp"
#include "model/description.hpp"
#include "model/plain_build.hpp"
#include "model/sources.hpp"
#include "recording/options.hpp"

namespace halo {
namespace {

using IdentityPart = RunIdentity::Part;

/// The contents of the files and the options, in order. Where the files lie does not count.
std::string code_text(const RunIdentity& run) {
  if (!has_files(run.source)) return run.plugin_hash;
  return fmt::format("{} {} {}", checksums_of(run.source), options_of(run.source), run.linked.value_or(0));
}

/// Unlike the whole plug-in, these sections do not tell where it was built.
std::optional<uint64_t> linked_into(ByteView plugin, const stored::Source& source) {
  if (source.has_text_checksum() || !source.shipped().empty() || !has_files(source)) return std::nullopt;
  Bytes all;
  for (const char* name : {".text", ".rodata", ".data"})
    all.append(section_in(plugin, name).value_or(Bytes()));
  return checksum(all);
}

/// A plug-in's bytes have the paths of its sources, so they serve only where halo has not built it.
std::string build_text(const RunIdentity& run) {
  if (!run.source.has_text_checksum()) return run.plugin_hash;
  return fmt::format("{} {}", run.source.text_checksum(), compiler_version_of(run.source));
}

std::string values_text(const RunIdentity& run) {
  Settings values = run.values;
  for (auto& [name, value] : values) {
    if (run.rows.contains(name)) value = fmt::format("rows {}", run.rows.at(name));
  }
  return fmt::format("{}", values);
}

/// Both must have the parameter.
bool has_same_value(const RunIdentity& held, const RunIdentity& wanted, const std::string& name) {
  const std::string &was = held.values.at(name), &is = wanted.values.at(name);
  if (was == is) return true;
  // Earlier releases stated a float as it was given.
  if (held.release.results() < wanted.release.results() && held.given.contains(name) &&
      wanted.given.contains(name) && held.given.at(name) == wanted.given.at(name))
    return true;
  if (held.rows.contains(name) && wanted.rows.contains(name))
    return held.rows.at(name) == wanted.rows.at(name);
  // The first release stated the default of a float with all the digits of a double.
  float narrow = 0;
  return held.release.results() == 0 && !held.given.contains(name) &&
         std::from_chars(is.data(), is.data() + is.size(), narrow).ec == std::errc() &&
         was == fmt::to_string(double{narrow});
}

/// Equal texts mean that the part is the same.
std::string text_of_part(const RunIdentity& run, IdentityPart part) {
  switch (part) {
    case IdentityPart::code:
      return code_text(run);
    case IdentityPart::build:
      return run.release.SerializeAsString() + build_text(run);
    case IdentityPart::values:
      return values_text(run);
    case IdentityPart::seed:
      return fmt::to_string(run.seed);
    case IdentityPart::first_state:
      return fmt::format("{} {} {}", run.import_hash, run.first_step, run.salt.value_or(0));
    case IdentityPart::past:
      return fmt::to_string(run.past);
    case IdentityPart::recording:
      break;
  }
  return run.recording.SerializeAsString();
}

/// Says how two parts with unequal texts differ. They need not, if a release recorded less than another.
class DifferenceFinder {
 public:
  DifferenceFinder(const RunIdentity& held, const RunIdentity& wanted, IdentityPart part)
      : held_(held), wanted_(wanted), part_(part) {}

  using Found = std::optional<Likeness::Difference>;

  Found find() const {
    switch (part_) {
      case IdentityPart::code:
        return in_code();
      case IdentityPart::build:
        return in_build();
      case IdentityPart::values:
        return in_values();
      case IdentityPart::seed:
        return another("seed", {fmt::format("its seed is {}", held_.seed)});
      case IdentityPart::first_state:
        return in_first_state();
      case IdentityPart::past:
        return another("past", {"it has other observables or times up to its first step"});
      case IdentityPart::recording:
        break;
    }
    const std::string flags = record_flags_of(held_.recording);
    return another("recording",
                   {"it has " + (flags.empty() ? "none, beyond any tables of the model" : flags)});
  }

 private:
  Found another(const std::string& what, const std::vector<std::string>& details,
                bool is_certain = true) const {
    if (details.empty()) return std::nullopt;
    return Likeness::Difference{part_, what, fmt::to_string(fmt::join(details, ", ")), is_certain};
  }

  bool is_one_release() const {
    return held_.release.SerializeAsString() == wanted_.release.SerializeAsString();
  }

  Found in_code() const {
    const stored::Source &then = held_.source, &now = wanted_.source;
    if (held_.plugin_hash == wanted_.plugin_hash && !(has_files(then) && has_files(now))) return std::nullopt;
    const bool was_shipped = !then.shipped().empty(), is_shipped = !now.shipped().empty();
    if (was_shipped && then.shipped() == now.shipped()) return std::nullopt;
    if (has_files(then) && has_files(now) && !(was_shipped && is_shipped)) {
      const Found in_sources = another("model", differences_between(then, now));
      return in_sources ? in_sources : in_what_is_linked();
    }
    if (was_shipped) return another("model", {"the run's model is " + then.shipped()});
    if (is_one_release()) return another("model", {"its plug-in differs"});
    if (has_files(then) && is_shipped) return another("model", {"the run's model is not a shipped one"});
    return another("model", {"the sources cannot be compared"}, /*is_certain=*/false);
  }

  /// Another release's headers always give other machine code, and another compiler may.
  Found in_what_is_linked() const {
    if (!held_.linked || !wanted_.linked || held_.linked == wanted_.linked ||
        held_.release.abi() != wanted_.release.abi())
      return std::nullopt;
    return another("model", {"its plug-in has the same sources, but was linked with other code"},
                   /*is_certain=*/compiler_version_of(held_.source) == compiler_version_of(wanted_.source));
  }

  Found in_build() const {
    if (!is_one_release()) return another("version of halo", {"it is of " + held_.release.version()});
    if (held_.plugin_hash == wanted_.plugin_hash || in_code()) return std::nullopt;
    const std::string& compiler = held_.source.compiler();
    if (!compiler.empty() && compiler_version_of(held_.source) != compiler_version_of(wanted_.source))
      return another("compiler", {"it was built by " + compiler});
    return another("model", {"its plug-in differs"});
  }

  /// A parameter that only one model has is a difference of the code, until somebody sets it.
  Found in_values() const {
    std::vector<std::string> details;
    for (const auto& [name, value] : held_.values) {
      if (wanted_.values.contains(name) ? !has_same_value(held_, wanted_, name) : held_.given.contains(name))
        details.push_back(fmt::format("it has {}={}", name, value));
    }
    for (const auto& [name, text] : wanted_.given) {
      if (!held_.values.contains(name)) details.push_back("it has no " + name);
    }
    return another("choice of parameters", details);
  }

  Found in_first_state() const {
    if (held_.import_hash == wanted_.import_hash && held_.first_step == wanted_.first_step &&
        !(held_.salt && wanted_.salt))
      return std::nullopt;
    if (held_.import_hash.empty()) return another("first state", {"it began with the model's own"});
    return another("first state", {fmt::format("it was given one for step {}", held_.first_step)});
  }

  const RunIdentity &held_, &wanted_;
  IdentityPart part_;
};

}  // namespace

RunIdentity::Parts RunIdentity::all_parts() {
  return {Part::code, Part::build, Part::values, Part::seed, Part::first_state, Part::past, Part::recording};
}

RunIdentity::RunIdentity(ByteView model, const RunDefinition& run)
    : plugin_hash(sha256_hex(plugin_in(model))),
      values(settings_of(run)),
      given(values),
      seed(run.seed()),
      import_hash(run.import_hash()),
      first_step(run.first_step()),
      recording(run.recording()) {
  const stored::Description description = description_in(model).value_or(stored::Description());
  source = description.source();
  release = description.release();
  linked = linked_into(plugin_in(model), source);
  // A model that is built again does not change what computed the first steps.
  if (!run.engine_version().empty()) release.set_version(run.engine_version());
  for (const stored::Parameter& parameter : description.schema().parameters()) {
    values[parameter.name()] = parameter.value();
    if (parameter.has_rows_checksum()) rows[parameter.name()] = parameter.rows_checksum();
  }
  if (run.has_salt()) salt = run.salt();
  std::string earlier = fmt::to_string(checksum(view_of(description.past())));
  for (const stored::TimeSpan& span : description.earlier_spans())
    earlier += fmt::format(" {} {}", span.last_step(), span.time_step());
  past = checksum(view_of(earlier));
}

RunIdentity::RunIdentity(ByteView plugin, stored::Source its_source)
    : source(std::move(its_source)),
      release(this_release()),
      plugin_hash(sha256_hex(plugin_in(plugin))),
      linked(linked_into(plugin_in(plugin), source)) {}

RunIdentity RunIdentity::of_chain(const RunDefinition& run, ByteView model) {
  RunIdentity chain(model, run);
  chain.plugin_hash = run.model_hash();
  chain.import_hash = run.job_origin().hash();
  chain.first_step = run.job_origin().step();
  chain.salt.reset();  // It follows from the first state, or is given in the course of the chain.
  return chain;
}

Likeness::Is Likeness::verdict() const {
  if (differences.empty()) return Is::same;
  return std::ranges::any_of(differences, &Difference::is_certain) ? Is::different : Is::unknown;
}

std::string Likeness::text() const {
  std::string all;
  for (const Difference& one : differences) {
    all += fmt::format("{}{}another {}: {}", all.empty() ? "" : "; and ", one.is_certain ? "" : "perhaps ",
                       one.what, one.detail);
  }
  return all;
}

Likeness compare(const RunIdentity& held, const RunIdentity& wanted, const RunIdentity::Parts& parts) {
  Likeness likeness;
  for (const IdentityPart part : parts) {
    if (text_of_part(held, part) == text_of_part(wanted, part)) continue;
    if (auto found = DifferenceFinder(held, wanted, part).find())
      likeness.differences.push_back(std::move(*found));
  }
  return likeness;
}

Settings changed_values(const RunIdentity& held, const RunIdentity& wanted) {
  Settings changed = held.values;
  std::erase_if(changed, [&](const auto& value) {
    return !wanted.values.contains(value.first) || has_same_value(held, wanted, value.first);
  });
  return changed;
}

std::vector<std::string> respelt_by(const RunDefinition& held, const RunDefinition& wanted) {
  std::set<std::string> names(wanted.respelt().begin(), wanted.respelt().end());
  for (const auto& [one, other] : {std::pair(&held, &wanted), std::pair(&wanted, &held)}) {
    for (const auto& [name, text] : one->settings()) {
      if (!other->settings().contains(name)) names.insert(name);
    }
  }
  for (const std::string& known : held.respelt()) names.erase(known);
  return {names.begin(), names.end()};
}

void note_respelt(const std::string& name, RunDefinition& run) {
  if (std::ranges::count(run.respelt(), name) == 0) run.add_respelt(name);
}

std::vector<std::string> changed_defaults(const RunIdentity& held, const RunIdentity& wanted) {
  std::vector<std::string> changes;
  for (const auto& [name, was] : changed_values(held, wanted)) {
    if (!wanted.given.contains(name))
      changes.push_back(fmt::format("its {} is {}, and was {}", name, wanted.values.at(name), was));
  }
  return changes;
}

uint64_t fingerprint_of(const RunIdentity& run, const RunIdentity::Parts& parts) {
  std::string all;
  for (const IdentityPart part : parts)
    all += fmt::format("{}:{} ", static_cast<int>(part), checksum(view_of(text_of_part(run, part))));
  return checksum(view_of(all));
}

RunDefinition without_identity(RunDefinition run) {
  run.clear_owner();
  run.clear_owner_uid();
  run.clear_model_name();
  run.clear_model_hash();
  run.clear_compiler();
  run.clear_settings();
  run.clear_respelt();
  run.clear_seed();
  run.clear_import_hash();
  run.clear_first_step();
  run.clear_salt();
  run.clear_recording();
  run.clear_ancestry();
  return run;
}

}  // namespace halo

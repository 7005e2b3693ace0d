#include "upgrade/stored_model.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <google/protobuf/util/message_differencer.h>

#include "checkpoint/shard_format.hpp"
#include "cluster/identity.hpp"
#include "model/description.hpp"
#include "model/load.hpp"
#include "model/rebuild.hpp"
#include "model/resolve.hpp"
#include "model/schema.hpp"
#include "model/sources.hpp"
#include "output/tables/table.hpp"
#include "report/reported_build.hpp"

namespace halo {
namespace {

Likeness compare_code(ByteView model, const BuiltModel& named) {
  return compare(RunIdentity(model, RunDefinition()), RunIdentity(read_file(named.plugin), named.source),
                 {RunIdentity::Part::code});
}

/// Why the saved steps and the history of one model cannot be those of another. Empty if they can.
std::string misfit(const stored::Schema& then, const stored::Schema& now) {
  std::string shape = difference_in_shape(model_to_read(then)->world, model_to_read(now)->world);
  if (!shape.empty()) return shape;
  const auto same = [](const auto& a, const auto& b) {
    return std::ranges::equal(a, b, google::protobuf::util::MessageDifferencer::Equals);
  };
  if (then.fixed_point_bits() != now.fixed_point_bits()) return "their positions differ in precision";
  if (!same(then.observables(), now.observables())) return "their observables differ";
  if (!same(then.readings(), now.readings()) || !same(then.conditions(), now.conditions()))
    return "their readings or conditions differ";
  return "";
}

/// It is read before `main`, since --other-compiler sets $HALO_CXX too, and says nothing of options.
const bool has_stated_options = is_compiler_chosen();

/// Nothing can tell an option that matters only in a step to come, so the user is always asked. A shipped
/// model has none, and those of a plug-in that was built by hand are the user's own.
void require_stated_options(const stored::Source& now) {
  if (has_stated_options || !now.shipped().empty() || now.units().empty()) return;
  const bool is_built = !now.given_plugin().path().empty();
  throw BadInput(fmt::format(
      "the run has no record of its compiler's options, such as -D or -include. State them this once, as in "
      "HALO_CXX='{0} -DRATE=2'{1}. If there were none: HALO_CXX={0}",
      now.compiler_command(), is_built ? ", and build the plug-in with them" : ""));
}

}  // namespace

Bytes model_to_store(ByteView plugin, const stored::Source& source, const Model& model,
                     const stored::Description& replaced) {
  stored::Description description;
  description.set_caution(replaced.caution());
  description.set_past(replaced.past());
  if (replaced.has_root()) *description.mutable_root() = replaced.root();
  *description.mutable_earlier_spans() = replaced.earlier_spans();
  *description.mutable_earlier_sources() = replaced.earlier_sources();
  *description.mutable_earlier_datasets() = replaced.earlier_datasets();
  *description.mutable_schema() = schema_of(model);
  *description.mutable_source() = source;
  *description.mutable_release() = this_release();
  for (const auto& [name, frame] : model.datasets) {
    stored::Dataset& dataset = *description.add_datasets();
    dataset.set_name(name);
    dataset.set_frame(*frame);
  }
  Bytes stored = with_description(plugin, description);
  if (!model.datasets.empty() && stored.size() > max_blob_bytes) {
    throw BadInput(fmt::format(
        "the model with its tables and images compresses to {} MiB, and a run stores at most {}. Round an "
        "image to fewer levels, or give it fewer voxels; a grid's first values can come from --import",
        (stored.size() >> 20) + 1, max_blob_bytes >> 20));
  }
  return stored;
}

void refuse_if_edited(const stored::Description& description, const std::string& choices) {
  const std::vector<std::string> edited = edited_files(description.source());
  if (edited.empty()) return;
  throw BadInput(fmt::format("{} changed after the run began, so either model may be meant. {}",
                             fmt::join(edited, " and "), choices));
}

bool contradicts_stored_model(const Likeness& code, ByteView model) {
  return is_for_this_release(description_of_run(model)) ? !code.is_same() : code.is_different();
}

void refuse_if_defective(const stored::Description& description) {
  if (description.is_defective()) throw BadInput("the run cannot go on: " + description.caution());
}

void check_rebuilt_model(ByteView model, const BuiltModel& built, EventPrinter& printer, ModelUse use) {
  const stored::Description description = description_of_run(model);
  const stored::Source &then = description.source(), &now = built.source;
  std::vector<std::string> reasons;
  if (description.release().results() != results_version)
    reasons.emplace_back("this version computes some models differently (see CHANGELOG.md)");
  if (!has_files(then) || !has_files(now)) {
    reasons.emplace_back("the model's sources cannot be compared");
  } else if (!differences_between(then, now).empty()) {
    reasons.emplace_back("the model's sources have changed");
  } else if (const auto lost = lost_libraries(plugin_in(model), then, built); !lost.empty()) {
    throw BadInput(fmt::format(
        "the run's plug-in is for halo {}, and was linked with {}, which the run has not stored. Build a "
        "plug-in with that for this version, and name it as the model",
        description.release().version(), fmt::join(lost, ", ")));
  }
  if (then.shipped().empty() && then.units().empty()) {
    if (use == ModelUse::to_go_on) require_stated_options(now);
    reasons.emplace_back("its compiler's options were not recorded");
  }
  if (!then.compiler().empty() && compiler_version_of(then) != compiler_version_of(now))
    reasons.push_back(fmt::format("the compiler was {}", then.compiler()));
  const std::string origin =
      fmt::format("the run's plug-in was for halo {}, so its model has been built again",
                  description.release().version());
  if (reasons.empty()) return printer.note(fmt::format("Note: {}. Its results stay the same.", origin));
  printer.warning(fmt::format("{}. Results may differ from those of that version, since {}.", origin,
                              fmt::join(reasons, ", and ")));
}

BuiltModel rebuild(const stored::Description& description, const std::string& how_to_name,
                   EventPrinter& printer) {
  std::string obstacle = "the run has not stored all that it takes to build it again";
  for (const stored::File& file : description.source().files()) {
    if (is_source(file.path())) obstacle += fmt::format(". It was built from {}", file.path());
  }
  try {
    if (can_rebuild(description.source())) {
      const CompileTimer timer;
      BuiltModel built = rebuild_model(description.source());
      if (!built.warnings.empty()) printer.warning(built.warnings);
      return built;
    }
  } catch (const BadInput& error) {
    obstacle = error.what();
  }
  throw BadInput(
      fmt::format("the run's plug-in is for halo {}, and {}\nName the model's source, or a plug-in that is "
                  "built for this version: {}",
                  description.release().version(), obstacle, how_to_name));
}

std::optional<Bytes> renewed_model(ByteView model, const RunDefinition& run, const std::string& named,
                                   EventPrinter& printer, ModelUse use) {
  const stored::Description description = description_of_run(model);
  refuse_if_defective(description);
  const std::string branch =
      "`halo run MODEL --from` this run starts a new one with it, at the last saved step";
  const auto refuse_any = [&](const std::vector<std::string>& differences) {
    if (differences.empty()) return;
    throw BadInput(fmt::format("{} is not the run's model: {}. A run keeps its model, but {}",
                               named.empty() ? "the model as it is built now" : named,
                               fmt::join(differences, ", "), branch));
  };
  std::optional<BuiltModel> built;
  if (!named.empty()) {
    built = build_and_report(named, printer, compiler_for(description.source()));
    if (const Likeness code = compare_code(model, *built); contradicts_stored_model(code, model))
      refuse_any({code.differences[0].detail});
  }
  if (is_for_this_release(description)) return std::nullopt;
  if (!built) built = rebuild(description, "give --model FILE", printer);
  const Bytes plugin = read_file(built->plugin);
  const ModelPtr loaded = load_model(plugin, settings_of(run), datasets_in(model));
  const stored::Schema schema = schema_of(*loaded);
  if (const std::string why = misfit(description.schema(), schema); !why.empty()) {
    throw BadInput(fmt::format(
        "the model, as it is built now, does not fit the saved one: {}. Export the run, and --import that",
        why));
  }
  Bytes renewed = model_to_store(plugin, built->source, *loaded, description);
  refuse_any(changed_defaults(RunIdentity(model, run), RunIdentity(renewed, run)));
  check_rebuilt_model(model, *built, printer, use);
  return renewed;
}

}  // namespace halo

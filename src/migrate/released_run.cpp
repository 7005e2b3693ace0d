#include "migrate/released_run.hpp"
#include "cluster/upgrades.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "agents/moves.hpp"
#include "base/checksum.hpp"
#include "base/presence.hpp"
#include "migrate/released_plugin.hpp"
#include "migrate/schema_reader.hpp"
#include "model/description.hpp"
#include "model/plain_build.hpp"
#include "output/import/duplicate_finder.hpp"
#include "output/import/import.hpp"
#include "output/late_salt.hpp"

namespace halo::migrate {
namespace {

/// For a plug-in that the user had built, the release listed that in place of its sources.
void add_checksums_of_sources(const std::filesystem::path& folder, ByteView plugin, stored::Source& source) {
  const std::optional<Bytes> text = folder.empty() ? std::nullopt : read_if_there(folder / "sources.json");
  if (!text) return;
  const auto checksums = nlohmann::json::parse(text_of(*text), nullptr, /*allow_exceptions=*/false);
  if (!checksums.is_object()) return;
  for (const auto& item : checksums.items()) {
    if (!item.value().is_number_unsigned() || item.value() == checksum(plugin)) continue;
    stored::File& file = *source.add_files();
    file.set_path(item.key());
    file.set_checksum(item.value());
  }
}

/// No release recorded its compiler, but clang++ leaves its version in the plug-in. So does g++, even in
/// those that clang++ has built, through the C library's objects.
std::string clang_version_in(ByteView plugin) {
  std::istringstream comments(string_of(section_in(plugin, ".comment").value_or(Bytes())));
  for (std::string comment; std::getline(comments, comment, '\0');) {
    if (comment.find("clang version") != std::string::npos) return comment;
  }
  return "";
}

ReleasedSchema schema_of_plugin(ByteView plugin, const Settings& settings, const Clues& clues) {
  try {
    return clues.is_trusted ? read_released_schema(plugin, settings) : read_schema_confined(plugin, settings);
  } catch (const BadInput& error) {
    if (clues.schema_from_source) return {clues.schema_from_source(settings)};
    throw BadInput(fmt::format(
        "the run is of halo {}, which stored no schema, and {}. {} the model's source: `halo "
        "migrate PATH MODEL`",
        released_version, error.what(),
        clues.is_trusted ? "Name" : "If you trust whoever made it, give `halo migrate PATH`, or name"));
  }
}

/// Returns false, perhaps after some visits, if a shard of the state is lost.
bool for_each_id(SavedRun& run, const Manifest& state, const std::function<void(Id)>& visit) {
  const World& world = run.model()->world;
  ChunkStream chunks(run, state.shards);
  while (true) {
    Bytes chunk;
    try {
      chunk = chunks.next();
    } catch (const std::runtime_error&) {
      return false;
    }
    if (chunk.empty()) return true;
    const ChunkView view = unpack(world, chunk);
    for (const AgentColumns& agents : view.kinds) std::for_each_n(agents.ids, agents.count, visit);
  }
}

/// Whether a state has only ids that no run makes. Nothing if it cannot be read.
std::optional<bool> has_only_plain_numbers(SavedRun& run, const SaveId& state) try {
  FreshSalt salt;
  const bool is_whole = for_each_id(run, run.listing(state).manifest, [&](Id id) { salt.add(id); });
  return is_whole || salt.value() != 0 ? std::optional(salt.value() == 0) : std::nullopt;
} catch (const LostManifest&) {
  return std::nullopt;
}

/// For a run that began with an import and no salt. Nothing if a state that would tell is damaged. An archive
/// has no first state, so there any may have been imported.
std::optional<bool> needs_salt(SavedRun& run) {
  const std::optional<SaveId> import = import_of(run.metadata());
  const std::optional<bool> began_plain = import ? has_only_plain_numbers(run, *import) : false;
  if (began_plain == true || has_only_plain_numbers(run, run.state_id()) == true) return false;
  return began_plain.has_value() ? std::optional(true) : std::nullopt;
}

void examine_ids(SavedRun& run, stored::Description& description) {
  for (const Manifest* state : run.states()) {
    DuplicateFinder finder;
    for_each_id(run, *state, [&](Id id) { finder.add({id}); });
    if (const auto twice = std::move(finder).find()) {
      description.set_is_defective(true);
      return description.set_caution(fmt::format(
          "two agents of step {} have the id {}, so the run's results are wrong. halo {} did that to runs "
          "that imported another run's agents. Run it again from the imported file",
          state->id.step, to_string(twice->first.id), released_version));
    }
  }
  if (description.is_defective()) return;
  description.set_caution(fmt::format(
      "halo {} began this run with no salt, and {}with another run's agents. After step {} it has one, and "
      "draws other random numbers than that release would. No step that it holds has an id twice. But if it "
      "goes back to an --import of agents that had grown with the same seed, the steps between may have had: "
      "run it again from that file",
      released_version, run.metadata().has_imported() ? "" : "perhaps ", run.state_id().step));
}

}  // namespace

Bytes described(ByteView model, const RunDefinition& definition, const Clues& clues) {
  if (description_in(model)) return Bytes(model);
  ReleasedSchema read = schema_of_plugin(model, settings_of(definition), clues);
  stored::Description description;
  *description.mutable_schema() = std::move(read.schema);
  description.mutable_release()->set_version(std::string(released_version));
  description.mutable_release()->set_abi(read.abi_stamp);
  description.mutable_source()->set_shipped(shipped_name_of(model));
  description.mutable_source()->set_compiler(clang_version_in(model));
  add_checksums_of_sources(clues.folder, model, *description.mutable_source());
  if (!read.bit_fields.empty()) {
    description.set_is_defective(true);
    description.set_caution(
        fmt::format("the bit-fields {} are left out, since neither the run's plug-in nor its digests know "
                    "where they are. "
                    "To go on, make them ordinary members, and --import an export of the run",
                    fmt::join(read.bit_fields, ", ")));
  }
  return with_description(model, description);
}

std::string describe(SavedRun& run, const Clues& clues) {
  const RunDefinition& definition = run.definition();
  const bool is_released = definition.engine_version() == released_version;
  // Any other run has a caution only in an archive that lacks an earlier release's observables.
  if (!is_released &&
      (run.is_on_cluster() || !is_of_earlier_release(definition, definition.first_step() + 1)))
    return "";
  try {
    const Bytes& model = run.stored_model();
    if (!is_released) return description_of_run(model).caution();
  } catch (const std::runtime_error&) {
    return "";  // Whoever needs the model meets this again, and can say more.
  }
  if (!description_in(run.stored_model())) run.amend(described(run.stored_model(), definition, clues));
  stored::Description description = description_of_run(run.stored_model());
  const std::optional<bool> is_salted = lacks_salt(definition) ? needs_salt(run) : std::nullopt;
  if (is_salted == false) run.give_salt(0, 0);
  if (is_salted != true) return description.caution();
  examine_ids(run, description);
  run.amend(with_description(run.stored_model(), description));
  const RunMetadata& metadata = run.metadata();
  run.give_salt(
      salt_from(metadata.has_last_saved() ? metadata.last_saved().digest() : metadata.imported().digest()),
      run.state_id().step + 1);
  return description.caution();
}

void require_recorded_digest(SavedRun& run) {
  std::vector<const Manifest*> states = run.states();
  std::ranges::reverse(states);
  for (const Manifest* state : states) {
    const CheckResult check = run.verify(state->shards);
    if (!check.unreadable.empty()) continue;
    if (check.digest == state->digest) return;
    throw BadInput(fmt::format("step {} was saved with the digest {}, but reads as {} with this model",
                               state->id.step, state->digest.hex(), check.digest.hex()));
  }
}

std::string convert_definition(const std::string& json) {
  auto definition = nlohmann::ordered_json::parse(json, nullptr, /*allow_exceptions=*/false);
  if (!definition.is_object() || definition.erase("solver_version") == 0) return json;
  return definition.dump(1) + "\n";
}

}  // namespace halo::migrate

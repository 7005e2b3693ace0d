#include "migrate/released_run.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "agents/moves.hpp"
#include "base/checksum.hpp"
#include "base/presence.hpp"
#include "migrate/released_plugin.hpp"
#include "model/description.hpp"
#include "model/plain_build.hpp"
#include "output/import/duplicate_finder.hpp"
#include "output/import/import.hpp"

namespace halo::migrate {
namespace {

/// All three releases called themselves so.
constexpr std::string_view released_version = "0.1.0";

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
    return read_released_schema(plugin, settings);
  } catch (const BadInput& error) {
    if (clues.schema_from_source) return {clues.schema_from_source(settings)};
    throw BadInput(
        fmt::format("the run is of halo {}, which stored no schema, and {}. Name the model's source: `halo "
                    "migrate PATH MODEL`",
                    released_version, error.what()));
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

/// No run makes such ids, so a run that began with them needs no salt.
bool began_with_plain_numbers(SavedRun& run) {
  const std::optional<SaveId> import = import_of(run.metadata());
  FreshSalt salt;
  return import && for_each_id(run, run.listing(*import).manifest, [&](Id id) { salt.add(id); }) &&
         salt.value() == 0;
}

/// For a run that began with an import and no salt. Returns the salt with which it makes no id again.
uint64_t examine_ids(SavedRun& run, stored::Description& description) {
  if (began_with_plain_numbers(run)) return 0;
  FreshSalt salt;
  for (const Manifest* state : run.states()) {
    DuplicateFinder finder;
    const auto take = [&](Id id) { salt.add(id), finder.add({id}); };
    if (!for_each_id(run, *state, take)) salt.add({state->digest.high, state->digest.low});
    if (const auto twice = std::move(finder).find()) {
      description.set_is_defective(true);
      description.set_caution(fmt::format(
          "two agents of step {} have the id {}, so the run's results are wrong. halo {} did that to runs "
          "that imported another run's agents. Run it again from the imported file",
          state->id.step, to_string(twice->first.id), released_version));
      return salt.value();
    }
  }
  if (salt.value() == 0 || description.is_defective()) return salt.value();
  description.set_caution(fmt::format(
      "halo {} began this run with another run's agents, and with no salt. It goes on with one, and "
      "draws "
      "other random numbers than that release would. No step that it holds has an id twice. But if it goes "
      "back "
      "to an --import of agents that had grown with the same seed, the steps between may have had: run it "
      "again from that file",
      released_version));
  return salt.value();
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
  if (definition.engine_version() != released_version) return "";
  try {
    if (const auto description = description_in(run.stored_model())) return description->caution();
  } catch (const std::runtime_error&) {
    return "";  // Whoever needs the model meets this again, and can say more.
  }
  run.amend(described(run.stored_model(), definition, clues), std::nullopt);
  stored::Description description = description_of_run(run.stored_model());
  if (!definition.import_hash().empty() && !definition.has_salt()) {
    const uint64_t salt = examine_ids(run, description);
    run.amend(with_description(run.stored_model(), description), salt);
  }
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

#include "cluster/metadata.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <zstd.h>

#include <algorithm>
#include <memory>

#include "base/utf8.hpp"
#include "checkpoint/checkpoint_store.hpp"
#include "cluster/costs.hpp"

namespace halo {
namespace {

constexpr char format_version = 3;
constexpr size_t most_text_bytes = 1000;

}  // namespace

std::string canonical_bytes(const google::protobuf::MessageLite& message) {
  std::string bytes;
  {
    google::protobuf::io::StringOutputStream stream(&bytes);
    google::protobuf::io::CodedOutputStream coded(&stream);
    coded.SetSerializationDeterministic(true);
    message.SerializeToCodedStream(&coded);
  }
  return bytes;
}

std::string fit_for_metadata(std::string_view text) {
  const std::string valid = to_utf8(text.substr(0, most_text_bytes));
  return text.size() > most_text_bytes ? valid + " [...]" : valid;
}

std::string encode_metadata(const Metadata& metadata) {
  std::string value = compress_metadata(canonical_bytes(metadata));
  decode_metadata(value);
  return value;
}

Metadata decode_metadata(const std::string& value) { return parse_metadata(expand_metadata(value)); }

std::string compress_metadata(const std::string& plain) {
  std::string value(1 + ZSTD_compressBound(plain.size()), format_version);
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), &ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  const size_t size =
      ZSTD_compress2(context.get(), value.data() + 1, value.size() - 1, plain.data(), plain.size());
  HALO_CHECK(!ZSTD_isError(size));
  value.resize(1 + size);
  return value;
}

std::string expand_metadata(const std::string& value) {
  if (value.empty()) return {};
  if (value[0] != format_version)
    throw Corrupt("the metadata is of another release of halo; `halo migrate` converts an earlier one's");
  return decompress_metadata(value);
}

std::string decompress_metadata(const std::string& value) {
  const auto size = ZSTD_getFrameContentSize(value.data() + 1, value.size() - 1);
  if (size > max_plain_metadata_bytes) throw Corrupt("the cluster's metadata has no sound size");
  std::string plain(size, '\0');
  if (ZSTD_decompress(plain.data(), plain.size(), value.data() + 1, value.size() - 1) != size)
    throw Corrupt("the cluster's metadata is damaged");
  return plain;
}

Metadata parse_metadata(const std::string& plain) {
  Metadata metadata;
  if (!metadata.ParseFromString(plain)) throw Corrupt("the cluster's metadata is damaged");
  return metadata;
}

const RunMetadata* find_run(const Metadata& metadata, uint64_t id) {
  const auto& runs = metadata.runs();
  const auto found = std::find_if(runs.rbegin(), runs.rend(),
                                  [&](const RunMetadata& run) { return id == 0 || run.id() == id; });
  return found == runs.rend() ? nullptr : &*found;
}

Seed seed_of(const RunDefinition& definition) {
  return {definition.seed(), definition.salt(), definition.first_salted_step()};
}

Settings settings_of(const RunDefinition& definition) {
  return {definition.settings().begin(), definition.settings().end()};
}

Redundancy redundancy_of(const RunDefinition& definition, size_t nodes) {
  const uint32_t wanted = definition.copies() == 0 ? 2 : definition.copies();
  if (!definition.share_machines()) return {wanted, false};
  return {static_cast<uint32_t>(std::clamp<size_t>(nodes, 1, wanted)), true};
}

bool keeps(const RunDefinition& definition, uint64_t step) {
  return (definition.keep_every() != 0 && step % definition.keep_every() == 0) ||
         std::ranges::find(definition.keep_steps(), step) != definition.keep_steps().end() ||
         // No earlier step need lead to the later ones.
         std::ranges::count(definition.upgrades(), step + 1, &Upgrade::first_step) != 0;
}

uint32_t most_shards_of(const RunDefinition& definition, uint64_t step, size_t nodes) {
  constexpr uint64_t most_split_parts = 100'000;
  const uint64_t multiples = definition.keep_every() == 0
                                 ? 0
                                 : (definition.steps() - definition.first_step()) / definition.keep_every();
  const bool keeps_many = multiples + definition.keep_steps_size() > most_split_parts / nodes;
  return keeps_many && keeps(definition, step) ? 1 : most_shards_of_part;
}

void end_at(RunDefinition& definition, uint64_t step) {
  definition.set_asked_steps(definition.steps());
  definition.set_steps(step);
}

uint64_t asked_steps_of(const RunDefinition& definition) {
  return definition.has_asked_steps() ? definition.asked_steps() : definition.steps();
}

std::optional<uint64_t> last_saved_step(const RunMetadata& run) {
  return run.has_last_saved() ? std::optional(run.last_saved().step()) : std::nullopt;
}

int64_t rollbacks_in_a_row(const History& history) {
  const auto& recent = history.recent();
  return std::find_if(recent.rbegin(), recent.rend(), std::mem_fn(&RunEvent::has_saved)) - recent.rbegin();
}

uint64_t events_in(const History& history) {
  return (history.log_segments().empty() ? 0 : history.log_segments().rbegin()->end()) +
         history.recent_size();
}

RunStatus status_of(const RunMetadata& run) {
  RunStatus status;
  status.set_run(run.id());
  *status.mutable_definition() = run.definition();
  status.set_phase(run.phase());
  status.set_reason(run.reason());
  status.set_step(last_saved_step(run).value_or(run.definition().first_step()));
  if (run.has_last_saved()) {
    status.set_saved_step(run.last_saved().step());
    status.set_agents(run.last_saved().agents());
    status.set_digest(run.last_saved().digest());
    status.set_copies(run.last_saved().copies());
    status.set_machines(run.last_saved().machines());
    status.set_storage(run.last_saved().storage());
  }
  for (const SaveId& save : saves_of(run)) status.add_kept_steps(save.step);
  if (run.has_recording()) status.set_recorded_from(run.recording().first_step());
  *status.mutable_figures() = figures_of(run.costs());
  status.set_announcements(events_in(run.history()));
  return status;
}

}  // namespace halo

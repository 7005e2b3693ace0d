#include "checkpoint/manifest.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/sha.h>
#include <zstd.h>

#include <array>
#include <charconv>
#include <memory>

#include "base/checksum.hpp"
#include "checkpoint/shard_format.hpp"
#include "checkpoint/wire.hpp"

namespace halo {
namespace {

constexpr size_t max_manifest_bytes = size_t{64} << 20;
constexpr int zstd_level = 1;

/// Overwrites `wire`, and uses its memory again.
void write_shard(const Shard& shard, checkpoint_wire::Shard& wire) {
  wire.set_name(shard.name);
  wire.set_bytes(shard.bytes);
  wire.set_index_checksum(shard.index_checksum);
  *wire.mutable_box() = checkpoint_wire::to_wire(shard.box);
  wire.mutable_replicas()->Assign(shard.replicas.begin(), shard.replicas.end());
}

Shard shard_in(const checkpoint_wire::Shard& wire) {
  if (!id_in_name(wire.name())) throw Corrupt("a shard has an impossible name");
  return {wire.name(),
          wire.bytes(),
          wire.index_checksum(),
          from_wire(wire.box()),
          {wire.replicas().begin(), wire.replicas().end()}};
}

/// Takes a hexadecimal or decimal number, and the character that must follow it, off the front.
bool take_number(std::string_view& text, int base, char next, uint64_t& number) {
  const char* const end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data(), end, number, base);
  if (error != std::errc() || stop == end || *stop != next) return false;
  text = {stop + 1, end};
  return true;
}

}  // namespace

uint64_t Manifest::bytes() const {
  uint64_t sum = 0;
  for (const Shard& shard : shards) sum += shard.bytes;
  return sum;
}

void Manifest::merge(const Manifest& part) {
  agents += part.agents;
  digest += part.digest;
  shards.insert(shards.end(), part.shards.begin(), part.shards.end());
}

Bytes Manifest::serialise() const {
  checkpoint_wire::Manifest wire;
  wire.set_version(checkpoint_version);
  wire.set_run(id.run);
  wire.set_step(id.step);
  wire.set_epoch(id.epoch);
  wire.set_agents(agents);
  *wire.mutable_digest() = checkpoint_wire::to_wire(digest);
  std::string plain = wire.SerializeAsString();
  // Concatenated messages parse as one. So the shards go one at a time, in the order of the fields' numbers,
  // and tens of thousands of them need no message each.
  checkpoint_wire::Manifest part;
  part.add_shards();
  for (const Shard& shard : shards) {
    write_shard(shard, *part.mutable_shards(0));
    part.AppendToString(&plain);
  }
  part.clear_shards();
  part.set_is_recording(id.is_recording);
  part.AppendToString(&plain);

  Bytes out(ZSTD_compressBound(plain.size()));
  const size_t size = ZSTD_compress(out.data(), out.size(), plain.data(), plain.size(), zstd_level);
  HALO_CHECK(ZSTD_isError(size) == 0);
  out.resize(size);
  put(out, checksum(out));
  return out;
}

Manifest Manifest::parse(ByteView bytes) {
  Reader in(bytes);
  const ByteView frame = in.take(bytes.size() - sizeof(uint64_t));
  if (in.get<uint64_t>() != checksum(frame)) throw Corrupt("a manifest is damaged");
  const auto size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > max_manifest_bytes) throw Corrupt("a manifest has an impossible length");
  Bytes plain(size);
  checkpoint_wire::Manifest wire;
  // Making a context takes longer than a small manifest does, and a run may keep thousands.
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  &ZSTD_freeDCtx);
  if (ZSTD_decompressDCtx(context.get(), plain.data(), size, frame.data(), frame.size()) != size ||
      !wire.ParseFromArray(plain.data(), static_cast<int>(size))) {
    throw Corrupt("a manifest cannot be read");
  }
  check_version(wire.version(), checkpoint_version);

  Manifest manifest{
      {wire.run(), wire.step(), wire.epoch(), wire.is_recording()}, wire.agents(), from_wire(wire.digest())};
  for (const checkpoint_wire::Shard& shard : wire.shards()) manifest.shards.push_back(shard_in(shard));
  return manifest;
}

Bytes serialise(const Shard& shard) {
  checkpoint_wire::Shard wire;
  write_shard(shard, wire);
  return bytes_of(wire.SerializeAsString());
}

Shard parse_shard(ByteView bytes) {
  checkpoint_wire::Shard wire;
  if (!wire.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw Corrupt("the description of a shard cannot be read");
  }
  return shard_in(wire);
}

std::string run_folder(uint64_t run) { return fmt::format("{}/{:016x}", checkpoint_store_folder, run); }

std::string name_prefix(const SaveId& id) {
  return fmt::format("{}/{}{}-{}-", run_folder(id.run), id.is_recording ? "r" : "", id.step, id.epoch);
}

std::string shard_name(const SaveId& id, uint32_t part, uint32_t index) {
  return fmt::format("{}{}-{}.piece", name_prefix(id), part, index);
}

std::string sha256_hex(ByteView content) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(content.data()), content.size(), hash.data());
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

std::string blob_name(const SaveId& id, ByteView content) {
  return name_prefix(id) + sha256_hex(content) + ".blob";
}

std::string manifest_name(const SaveId& id, ByteView content) {
  return name_prefix(id) + sha256_hex(content) + ".manifest";
}

std::string sketch_name(uint64_t run, uint64_t changes, ByteView content) {
  return fmt::format("{}{}-{}.sketch", name_prefix({run}), changes, sha256_hex(content));
}

std::optional<SaveId> id_in_name(std::string_view name) {
  if (!name.starts_with(std::string(checkpoint_store_folder) + '/') || name.size() > 200) return std::nullopt;
  name.remove_prefix(checkpoint_store_folder.size() + 1);
  SaveId id;
  if (!take_number(name, 16, '/', id.run)) return std::nullopt;
  id.is_recording = name.starts_with('r');
  name.remove_prefix(id.is_recording ? 1 : 0);
  if (!take_number(name, 10, '-', id.step) || !take_number(name, 10, '-', id.epoch)) return std::nullopt;
  const std::string_view ending =
      name.substr(std::min(name.size(), name.find_first_not_of("0123456789abcdef-")));
  if (ending != ".piece" && ending != ".blob" && ending != ".manifest" && ending != ".sketch")
    return std::nullopt;
  return id;
}

}  // namespace halo

#include "cluster/node/drain_mark.hpp"

#include <charconv>

namespace halo {
namespace {

constexpr Duration pause_after_error = std::chrono::seconds(5);
constexpr std::string_view advice =
    "This node has been drained. To use it again, remove this file and restart the node.\n";

/// The last line of either file. The complement shows damage.
std::string line_of(uint64_t id) { return fmt::format("{:016x} {:016x}\n", id, ~id); }

std::optional<uint64_t> id_in(ByteView file) {
  std::string_view line = text_of(file);
  line.remove_prefix(line.size() - std::min(line.size(), line_of(0).size()));
  uint64_t id = 0;
  std::from_chars(line.data(), line.data() + line.size(), id, 16);
  return id != 0 && line == line_of(id) ? std::optional(id) : std::nullopt;
}

}  // namespace

FolderFiles FolderFiles::open(const Read& read, const Write& write, uint64_t random_bits) {
  const std::optional<Bytes> mark = read(std::string(drain_mark_path));
  FolderFiles found{.is_drained = mark.has_value(), .id = mark ? id_in(*mark) : std::nullopt};
  if (found.id) return found;
  if (const std::optional<Bytes> file = read(std::string(folder_id_path))) {
    found.id = id_in(*file);
  } else if (const uint64_t id = random_bits | 1; write(std::string(folder_id_path), bytes_of(line_of(id)))) {
    found.id = id;
  }
  return found;
}

DrainMark::DrainMark(const Services& services, Disk& disk, const FolderFiles& found, uint64_t random_bits)
    : services_(services), disk_(disk), folder_id_(found.id.value_or(0)), next_id_(~random_bits | 1) {}

void DrainMark::write() {
  const auto marked = [this](std::error_code error) {
    if (error) return settle(error);
    disk_.replace(std::string(folder_id_path), bytes_of(line_of(next_id_)),
                  lifetime_.guard([this](std::error_code id_error) { settle(id_error); }));
  };
  disk_.replace(std::string(drain_mark_path), bytes_of(std::string(advice) + line_of(folder_id_)),
                lifetime_.guard(marked));
}

void DrainMark::settle(std::error_code error) {
  is_synced_ = !error;
  if (!std::exchange(is_settled_, true) && error)
    services_.log("cannot note that it is drained, so the cluster's record will: {}", error.message());
  if (error) services_.loop.after(pause_after_error, lifetime_.guard([this] { write(); }));
}

}  // namespace halo

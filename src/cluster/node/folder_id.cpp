#include "cluster/node/folder_id.hpp"

#include <charconv>

#include "cluster/node_table.hpp"

namespace halo {
namespace {

constexpr Duration pause_after_error = std::chrono::seconds(5);
constexpr std::string_view advice =
    "This node has been drained. To use it again, remove this file and restart the node.\n";

/// The last line of either file. The complement shows damage.
std::string line_of(uint64_t id) { return fmt::format("{:016x} {:016x}\n", id, ~id); }

uint64_t id_in(const std::optional<Bytes>& file) {
  std::string_view line = file ? text_of(*file) : "";
  line.remove_prefix(line.size() - std::min(line.size(), line_of(0).size()));
  uint64_t id = 0;
  std::from_chars(line.data(), line.data() + line.size(), id, 16);
  return line == line_of(id) ? id : 0;
}

}  // namespace

Bytes new_folder_id_file(uint64_t random_bits) { return bytes_of(line_of(new_folder_id(random_bits))); }

FolderFiles FolderFiles::open(const Read& read, const Write& write, bool has_metadata_files,
                              uint64_t random_bits) {
  const std::optional<Bytes> mark = read(std::string(drain_mark_path));
  if (id_in(mark) != 0) return {true, id_in(mark)};
  const std::optional<Bytes> file = read(std::string(folder_id_path));
  const uint64_t copied = id_in(read(std::string(folder_id_copy_path)));
  const bool is_new = !file && !has_metadata_files;
  const uint64_t id = is_new ? new_folder_id(random_bits) : id_in(file) != 0 ? id_in(file) : copied;
  if (id != id_in(file) && !write(std::string(folder_id_path), bytes_of(line_of(id))) && is_new)
    return {.is_drained = mark.has_value(), .is_blank = !mark};
  if (id != copied) write(std::string(folder_id_copy_path), bytes_of(line_of(id)));
  return {mark.has_value(), id};
}

FolderId::FolderId(const Services& services, Disk& disk, const FolderFiles& found, uint64_t random_bits)
    : services_(services), disk_(disk), id_(found.id), spare_bits_(~random_bits), is_blank_(found.is_blank) {}

void FolderId::replace(uint64_t id) {
  if (!is_drained_ && std::exchange(id_, id) != id) write();
}

void FolderId::mark_drained() {
  is_drained_ = true;
  write();
}

void FolderId::write() {
  if (std::exchange(is_writing_, true)) return;
  const std::function<void(std::error_code)> done =
      lifetime_.guard([this, wanted = std::pair(id_, is_drained_)](std::error_code error) {
        is_writing_ = false;
        if (!error) is_blank_ = false;
        if (wanted != std::pair(id_, is_drained_)) return write();
        is_marked_ = is_drained_ && !error;
        if (!error) return;
        if (is_drained_ && !std::exchange(is_refused_, true))
          services_.log("cannot write its file {}, and stays drained all the same: {}", drain_mark_path,
                        error.message());
        services_.loop.after(pause_after_error, lifetime_.guard([this] { write(); }));
      });
  const auto write_id = [this, done](uint64_t id) {
    disk_.replace(std::string(folder_id_path), bytes_of(line_of(id)),
                  lifetime_.guard([this, done, id](std::error_code error) {
                    error ? done(error)
                          : disk_.replace(std::string(folder_id_copy_path), bytes_of(line_of(id)), done);
                  }));
  };
  if (!is_drained_) return write_id(id_);
  disk_.replace(std::string(drain_mark_path), bytes_of(std::string(advice) + line_of(id_)),
                lifetime_.guard([this, done, write_id](std::error_code error) {
                  error ? done(error) : write_id(new_folder_id(spare_bits_));
                }));
}

}  // namespace halo

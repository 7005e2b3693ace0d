#include "output/import/duplicate_finder.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <queue>
#include <system_error>

namespace halo {
namespace {

constexpr uint64_t rows_in_one_read = 512;

[[noreturn]] void fail() {
  throw std::system_error(
      errno, std::generic_category(),
      "cannot keep the imported ids in a temporary file; set TMPDIR to a folder with room");
}

std::FILE* open_unnamed_file() {
  std::string path = std::filesystem::temp_directory_path() / "halo-ids-XXXXXX";
  const int descriptor = mkostemp(path.data(), O_CLOEXEC);
  if (descriptor < 0) fail();
  unlink(path.c_str());
  std::FILE* file = fdopen(descriptor, "w+");
  if (file == nullptr) fail();
  return file;
}

}  // namespace

void DuplicateFinder::add(const Row& row) {
  if (latest_.size() == batch_rows_) spill();
  latest_.push_back(row);
}

void DuplicateFinder::spill() {
  if (!file_) file_.reset(open_unnamed_file());
  std::ranges::sort(latest_);
  if (std::fwrite(latest_.data(), sizeof(Row), batch_rows_, file_.get()) != batch_rows_) fail();
  const uint64_t first = batches_.size() * batch_rows_;
  batches_.push_back({{}, first, first + batch_rows_});
  latest_.clear();
}

void DuplicateFinder::load_more(Batch& batch) {
  const size_t rows = std::min(rows_in_one_read, batch.end_in_file - batch.next_in_file);
  if (rows == 0) return;
  batch.loaded.resize(rows);
  if (fseeko(file_.get(), static_cast<off_t>(batch.next_in_file * sizeof(Row)), SEEK_SET) != 0) fail();
  if (std::fread(batch.loaded.data(), sizeof(Row), rows, file_.get()) != rows) fail();
  std::ranges::reverse(batch.loaded);
  batch.next_in_file += rows;
}

std::optional<std::pair<DuplicateFinder::Row, DuplicateFinder::Row>> DuplicateFinder::find() && {
  std::ranges::sort(latest_, std::greater());
  batches_.push_back({std::move(latest_)});

  using Head = std::pair<Row, size_t>;
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads;
  const auto offer_next_of = [&](size_t index) {
    Batch& batch = batches_[index];
    if (batch.loaded.empty()) load_more(batch);
    if (batch.loaded.empty()) return;
    heads.emplace(batch.loaded.back(), index);
    batch.loaded.pop_back();
  };
  for (size_t index = 0; index < batches_.size(); ++index) offer_next_of(index);
  std::optional<Row> owner;  // of the latest id
  while (!heads.empty()) {
    const auto [row, index] = heads.top();
    heads.pop();
    offer_next_of(index);
    const bool is_owned = owner && owner->id == row.id;
    if (row.link != nullptr && !is_owned) return std::pair(row, row);
    if (row.link == nullptr && is_owned) return std::pair(*owner, row);
    if (row.link == nullptr) owner = row;
  }
  return std::nullopt;
}

}  // namespace halo

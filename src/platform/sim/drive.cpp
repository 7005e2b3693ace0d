#include "platform/sim/drive.hpp"

#include <algorithm>

namespace halo::sim {
namespace {

constexpr size_t sector_bytes = 512;

void overwrite(Bytes& file, uint64_t offset, ByteView bytes) {
  if (bytes.empty()) return;
  if (file.size() < offset + bytes.size()) file.resize(offset + bytes.size(), std::byte{});
  std::ranges::copy(bytes, file.begin() + offset);
}

void overwrite_some_sectors(Bytes& file, uint64_t offset, ByteView bytes, Random& random) {
  for (size_t at = 0; at < bytes.size(); at += sector_bytes) {
    const ByteView sector = bytes.subspan(at, std::min(sector_bytes, bytes.size() - at));
    if (random.chance(0.5)) overwrite(file, offset + at, sector);
  }
}

}  // namespace

std::error_code Drive::write(const std::string& path, uint64_t offset, std::shared_ptr<const Bytes> bytes) {
  File& file = files_[path];
  if (bytes->empty()) return {};
  const uint64_t size = file.contents().size();
  const uint64_t growth = std::max(size, offset + bytes->size()) - size;
  if (growth > free_bytes()) {
    file.write_failed = true;
    return make_error_code(std::errc::no_space_on_device);
  }
  if (file.unsynced.empty() && file.synced) file.cached = *file.synced;
  overwrite(file.cached, offset, *bytes);
  file.unsynced.push_back({offset, std::move(bytes)});
  used_bytes_ += growth;
  return {};
}

std::error_code Drive::sync(const std::string& path) {
  const auto found = files_.find(path);
  if (found == files_.end()) return make_error_code(std::errc::no_such_file_or_directory);
  File& file = found->second;
  if (file.write_failed) return make_error_code(std::errc::io_error);
  if (!file.synced || !file.unsynced.empty())
    file = {.synced = std::make_shared<Bytes>(std::move(file.cached))};
  return {};
}

std::error_code Drive::replace(const std::string& path, Bytes bytes) {
  if (bytes.size() > free_bytes()) return make_error_code(std::errc::no_space_on_device);
  remove(path);
  used_bytes_ += bytes.size();
  files_[path] = {.synced = std::make_shared<Bytes>(std::move(bytes))};
  return {};
}

std::error_code Drive::rename(const std::string& from, const std::string& to) {
  auto moved = files_.extract(from);
  if (moved.empty()) return make_error_code(std::errc::no_such_file_or_directory);
  remove(to);
  files_[to] = std::move(moved.mapped());
  return {};
}

void Drive::spoil(const std::string& path) {
  const auto found = files_.find(path);
  if (found != files_.end()) found->second.write_failed = true;
}

void Drive::remove(const std::string& path) {
  if (on_removal && files_.contains(path)) on_removal(path);
  const auto removed = files_.extract(path);
  if (!removed.empty()) used_bytes_ -= removed.mapped().contents().size();
}

const Bytes* Drive::find(const std::string& path) const {
  const auto found = files_.find(path);
  return found == files_.end() ? nullptr : &found->second.contents();
}

std::vector<Disk::Entry> Drive::list(const std::string& folder) const {
  const std::string prefix = folder.empty() || folder.ends_with('/') ? folder : folder + '/';
  std::vector<Disk::Entry> entries;
  for (auto at = files_.lower_bound(prefix); at != files_.end() && at->first.starts_with(prefix); ++at) {
    entries.push_back({at->first, at->second.contents().size()});
  }
  return entries;
}

Drive::Image Drive::durable() const {
  Image image;
  for (const auto& [path, file] : files_) {
    if (file.synced) image.emplace_hint(image.end(), path, file.synced);
  }
  return image;
}

std::shared_ptr<const Bytes> Drive::durable(const std::string& path) const {
  const auto found = files_.find(path);
  return found == files_.end() ? nullptr : found->second.synced;
}

void Drive::restore(const Image& image) {
  files_.clear();
  used_bytes_ = 0;
  for (const auto& [path, contents] : image) {
    files_[path] = {.synced = contents};
    used_bytes_ += contents->size();
  }
}

void Drive::lose_power(Random& random) {
  Image image = durable();
  for (const auto& [path, file] : files_) {
    if (file.synced ? file.unsynced.empty() : random.chance(0.5)) continue;
    Bytes left = file.synced ? *file.synced : Bytes();
    for (const Write& write : file.unsynced) {
      const uint64_t fate = random.below(3);
      if (fate == 0) overwrite(left, write.offset, *write.bytes);
      if (fate == 1) overwrite_some_sectors(left, write.offset, *write.bytes, random);
    }
    // The new length may have reached the medium without the data.
    if (random.chance(0.5)) left.resize(file.contents().size(), std::byte{});
    image[path] = std::make_shared<Bytes>(std::move(left));
  }
  restore(image);
}

std::error_code Drive::read_error(const std::string& path) const {
  const auto file = files_.find(path);
  return file == files_.end() ? make_error_code(std::errc::no_such_file_or_directory)
                              : file->second.read_error;
}

bool Drive::flip_bit(const std::string& path, Random& random) {
  const Bytes* contents = find(path);
  if (contents == nullptr || contents->empty()) return false;
  const uint64_t bit = random.below(contents->size() * 8);
  const auto flipped = [bit](Bytes bytes) {
    if (bit / 8 < bytes.size()) bytes[bit / 8] ^= std::byte{1} << (bit % 8);
    return bytes;
  };
  File& file = files_.at(path);
  file.cached = flipped(std::move(file.cached));
  if (file.synced) file.synced = std::make_shared<Bytes>(flipped(*file.synced));
  return true;
}

}  // namespace halo::sim

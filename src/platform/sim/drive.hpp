// What a simulated machine's disk holds, and which part of that would outlive a power cut.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <system_error>
#include <vector>

#include "platform/disk.hpp"
#include "platform/sim/random.hpp"

namespace halo::sim {

class Drive {
 public:
  /// Files by path. The contents are shared and never change, so an image is cheap.
  using Image = std::map<std::string, std::shared_ptr<const Bytes>>;

  std::error_code write(const std::string& path, uint64_t offset, std::shared_ptr<const Bytes> bytes);
  std::error_code sync(const std::string& path);
  std::error_code replace(const std::string& path, Bytes bytes);
  std::error_code rename(const std::string& from, const std::string& to);
  /// A write or sync has failed, so that no later sync of the file can succeed.
  void spoil(const std::string& path);
  void remove(const std::string& path);
  /// nullptr if there is no such file. Valid until the drive next changes.
  const Bytes* find(const std::string& path) const;
  std::vector<Disk::Entry> list(const std::string& folder) const;
  uint64_t used_bytes() const { return used_bytes_; }
  uint64_t free_bytes() const { return capacity_bytes - std::min(capacity_bytes, used_bytes_); }

  /// All that is certain to outlive a power cut now.
  Image durable() const;
  /// The same of one file; nullptr if it was never synced.
  std::shared_ptr<const Bytes> durable(const std::string& path) const;
  /// Swaps the contents: an earlier durable() makes an old disk, and {} an empty one.
  void restore(const Image& image);
  /// Each write since its file's last sync is kept, lost or torn; a file never synced may vanish.
  void lose_power(Random& random);
  /// Flips one bit of a file, on the medium too. Returns false if it is missing or empty.
  bool flip_bit(const std::string& path, Random& random);

  /// Makes every read of an existing file fail with `error`, until the file is replaced or the power is cut.
  /// An empty code ends that.
  void refuse_reads(const std::string& path, std::error_code error) { files_.at(path).read_error = error; }
  /// What a read of the file fails with now, if anything.
  std::error_code read_error(const std::string& path) const;

  /// Lower it to fill the disk.
  uint64_t capacity_bytes = uint64_t{8} << 30;
  /// If set, is told of each file just before `remove` takes it.
  std::function<void(const std::string& path)> on_removal;

 private:
  struct Write {
    uint64_t offset;
    std::shared_ptr<const Bytes> bytes;
  };
  struct File {
    std::shared_ptr<const Bytes> synced;  ///< nullptr if it never was
    std::vector<Write> unsynced;
    Bytes cached;  ///< `synced` with `unsynced` applied; unused while `unsynced` is empty
    bool write_failed = false;
    std::error_code read_error;
    const Bytes& contents() const { return unsynced.empty() && synced ? *synced : cached; }
  };

  std::map<std::string, File> files_;
  uint64_t used_bytes_ = 0;
};

}  // namespace halo::sim

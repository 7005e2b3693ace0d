// A node's data folder. Paths are relative to it, with '/' between folders.
//
// Operations run off the loop, one after another in the order given, and call back on the loop. Only a
// write may overtake, and only writes to other files.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <system_error>
#include <vector>

#include "base/bytes.hpp"
#include "platform/medium.hpp"

namespace halo {

class Disk {
 public:
  using Done = std::function<void(std::error_code)>;
  struct Entry {
    std::string path;
    uint64_t bytes = 0;
  };
  virtual ~Disk() = default;

  /// Writes at `offset`, making the file and its folders if need be. Nothing is durable until `sync`.
  /// At an offset that is a multiple of 4,096 a large write goes past the page cache.
  virtual void write(const std::string& path, uint64_t offset, std::shared_ptr<const Bytes> bytes,
                     Done done) = 0;

  /// Makes the file durable, and every folder from the data folder down to it.
  /// Fails if any write to the file has failed since it was made.
  virtual void sync(const std::string& path, Done done) = 0;

  /// Replaces a small file durably. After a crash it holds either the old bytes or the new.
  virtual void replace(const std::string& path, Bytes bytes, Done done) = 0;

  /// Gives a synced file another name, durably, making folders if need be. A file of that name is replaced
  /// in one step.
  virtual void rename(const std::string& from, const std::string& to, Done done) = 0;

  /// Reads up to `count` bytes from `offset`; fewer if the file ends. A large read goes past the page cache.
  virtual void read(const std::string& path, uint64_t offset, uint64_t count,
                    std::function<void(std::error_code, Bytes)> done) = 0;

  /// Has the next reads of the file go to the medium, as far as the system allows.
  virtual void drop_from_cache(const std::string& /*path*/) {}

  /// Every file below `folder`, sorted by path. A folder that is missing is empty. With an error, the
  /// files are only those that could be looked at, and there may be others.
  virtual void list(const std::string& folder,
                    std::function<void(std::error_code, std::vector<Entry>)> done) = 0;

  /// Removes a file or a whole folder, durably; a crash may leave part of a folder. One that is missing is no
  /// error.
  virtual void remove(const std::string& path, Done done) = 0;

  /// On shared storage: makes a synced copy, under the same name, of another node's file `path`, whose last
  /// part may have a `*`. Passes over the first `skipped` such files, and fails if there is no other.
  virtual void copy_from_neighbour(const std::string& path, size_t skipped, Done done) = 0;

  virtual uint64_t free_bytes() const = 0;
  virtual Medium medium() const { return Medium::disk; }
};

}  // namespace halo

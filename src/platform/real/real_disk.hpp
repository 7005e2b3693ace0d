// The Disk as a folder of the file system, worked on by a thread of its own.
#pragma once

#include <filesystem>
#include <memory>

#include "platform/disk.hpp"
#include "platform/real/real_loop.hpp"

namespace halo {

class RealDisk final : public Disk {
 public:
  struct Storage {
    Medium medium = Medium::disk;
    /// If not empty, the folder that holds this node's folder and those of other nodes.
    std::filesystem::path neighbours;
    /// If not 0, `free_bytes` is at most what the files in the folders `counted` leave of this.
    uint64_t capacity_bytes = 0;
    std::vector<std::string> counted;
    std::string reserved_file = {};  ///< see reserve_file.hpp
  };

  /// Makes the folder if need be; throws BadInput if it cannot.
  RealDisk(RealLoop& loop, const std::filesystem::path& folder, Storage storage);
  RealDisk(RealLoop& loop, const std::filesystem::path& folder) : RealDisk(loop, folder, {}) {}
  /// Waits for the operation in progress, and drops the rest and all callbacks.
  ~RealDisk() override;

  void write(const std::string& path, uint64_t offset, std::shared_ptr<const Bytes> bytes,
             Done done) override;
  void sync(const std::string& path, Done done) override;
  void replace(const std::string& path, Bytes bytes, Done done) override;
  void rename(const std::string& from, const std::string& to, Done done) override;
  void read(const std::string& path, uint64_t offset, uint64_t count,
            std::function<void(std::error_code, Bytes)> done) override;
  void drop_from_cache(const std::string& path) override;
  void list(const std::string& folder,
            std::function<void(std::error_code, std::vector<Entry>)> done) override;
  void remove(const std::string& path, Done done) override;
  void copy_from_neighbour(const std::string& path, size_t skipped, Done done) override;
  uint64_t free_bytes() const override;
  Medium medium() const override;
  /// Whether the `reserved_file` could be replaced even if the disk were full.
  bool has_reserve() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace halo

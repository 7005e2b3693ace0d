// The Disk as a folder of the file system, worked on by a thread of its own.
#pragma once

#include <filesystem>
#include <memory>

#include "platform/disk.hpp"
#include "platform/real/real_loop.hpp"

namespace halo {

class RealDisk final : public Disk {
 public:
  /// Makes the folder if need be; throws BadInput if it cannot.
  RealDisk(RealLoop& loop, const std::filesystem::path& folder);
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
  uint64_t free_bytes() const override;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace halo

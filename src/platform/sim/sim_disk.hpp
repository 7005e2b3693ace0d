// The Disk of a simulated process: operations on its machine's Drive, each taking a drawn time.
#pragma once

#include <deque>

#include "platform/disk.hpp"
#include "platform/loop.hpp"

namespace halo::sim {

class Drive;
class Process;

/// An operation takes effect some time before its callback, so a crash can fall between the two.
class SimDisk final : public Disk {
 public:
  explicit SimDisk(Process& process);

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

 private:
  struct Operation {
    uint64_t bytes;
    Loop::Task task;
    double share;  ///< of the usual time
  };

  std::error_code injected_read_error(const std::string& path) const;
  void enqueue(uint64_t bytes, Loop::Task task, double share = 1);
  void begin_next();
  void end_first();
  void enqueue_change(const std::string& path, uint64_t bytes, std::function<std::error_code()> change,
                      Done done, double share = 1);

  Process& process_;
  Drive& drive_;
  std::deque<Operation> queue_;
};

}  // namespace halo::sim

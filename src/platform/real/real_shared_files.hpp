// SharedFiles on this machine's file systems, with threads of their own, so that a mount that hangs holds up
// nothing else.
#pragma once

#include "platform/real/real_loop.hpp"
#include "platform/real/work_thread.hpp"
#include "platform/shared_files.hpp"

namespace halo {

class RealSharedFiles final : public SharedFiles {
 public:
  explicit RealSharedFiles(RealLoop& loop);

  void read(const std::string& path, uint64_t offset, uint64_t count,
            std::function<void(std::error_code, Bytes)> done) override;
  void append(const std::string& draft, uint64_t offset, Bytes bytes, Done done) override;
  void work_on(const std::string& draft, std::function<void(const std::string& path)> work,
               std::function<void(std::string failure)> done) override;
  void sync(const std::string& draft, Done done) override;

 private:
  void run(Loop::Task operation, Done done);

  RealLoop& loop_;
  Lifetime lifetime_;
  WorkThread threads_{"halo-shared"};
};

}  // namespace halo

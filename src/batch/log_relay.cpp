#include "batch/log_relay.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include <array>

namespace halo::batch {
namespace {

constexpr std::chrono::milliseconds relay_period{20};

void relay(const std::stop_token& stop, int buffer, const std::filesystem::path& log) {
  std::array<char, 65536> text{};
  Descriptor file;
  off_t passed = 0;
  for (bool is_last = false; !is_last;) {
    std::this_thread::sleep_for(relay_period);
    is_last = stop.stop_requested();
    for (ssize_t count = 0; (count = pread(buffer, text.data(), text.size(), passed)) > 0;) {
      if (!file.is_open())
        file = Descriptor(::open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
      if (write(file.number(), text.data(), count) != count) file = Descriptor();
      passed += count;
      fallocate(buffer, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, passed);
    }
  }
}

}  // namespace

LogRelay::LogRelay(const std::filesystem::path& log) : buffer_(memfd_create("halo-log", MFD_CLOEXEC)) {
  if (!buffer_.is_open()) throw std::system_error(errno, std::generic_category(), "cannot keep a log");
  thread_ = std::jthread(relay, buffer_.number(), log);
}

std::filesystem::path LogRelay::entrance() const {
  return "/proc/self/fd/" + std::to_string(buffer_.number());
}

}  // namespace halo::batch

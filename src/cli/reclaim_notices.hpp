// Asks a cloud's metadata service whether it is about to take this machine back. docs/spot-machines.md has
// the requests and their answers.
#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace halo::cli {

struct NoticeForm;
class NoticeService;

class ReclaimNotices {
 public:
  static std::vector<std::string> clouds();

  /// With a `cloud`, `url` takes the place of its service's address. With none, `url` itself answers with the
  /// seconds that are left. Asks nothing yet. Throws BadInput.
  ReclaimNotices(const std::optional<std::string>& cloud, const std::optional<std::string>& url);
  ~ReclaimNotices();

  const std::string& url() const { return url_; }
  /// The time that the machine has left, which may be negative, or nothing if there is no notice. Throws if
  /// there is no answer, or none that can be understood.
  std::optional<std::chrono::duration<double>> ask();

 private:
  const NoticeForm* form_;
  std::string url_;
  std::unique_ptr<NoticeService> service_;
};

}  // namespace halo::cli

#include "cluster/node/drain_mark.hpp"

namespace halo {
namespace {

constexpr Duration pause_after_error = std::chrono::seconds(5);
constexpr std::string_view text =
    "This node has been drained. To use it again, remove this file and restart the node.\n";

}  // namespace

DrainMark::DrainMark(const Services& services, Disk& disk, Loop::Task found)
    : services_(services), disk_(disk), found_(std::move(found)) {
  look();
}

void DrainMark::look() {
  disk_.read(std::string(drain_mark_path), 0, 1, lifetime_.guard([this](std::error_code error, const Bytes&) {
    if (error == std::errc::no_such_file_or_directory) return;
    if (error) return services_.loop.after(pause_after_error, lifetime_.guard([this] { look(); }));
    services_.log("stays drained: to use it again, remove the file {} from its data folder and restart it",
                  drain_mark_path);
    found_();
  }));
}

void DrainMark::write() {
  disk_.replace(std::string(drain_mark_path), bytes_of(text), lifetime_.guard([this](std::error_code error) {
    if (!std::exchange(is_settled_, true) && error)
      services_.log("cannot note that it is drained, so do not restart it: {}", error.message());
    if (error) services_.loop.after(pause_after_error, lifetime_.guard([this] { write(); }));
  }));
}

}  // namespace halo

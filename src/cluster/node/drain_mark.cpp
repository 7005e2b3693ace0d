#include "cluster/node/drain_mark.hpp"

namespace halo {
namespace {

constexpr Duration pause_after_error = std::chrono::seconds(5);
constexpr std::string_view text =
    "This node has been drained. To use it again, remove this file and restart the node.\n";

}  // namespace

void DrainMark::write() {
  disk_.replace(std::string(drain_mark_path), bytes_of(text), lifetime_.guard([this](std::error_code error) {
    is_synced_ = !error;
    if (!std::exchange(is_settled_, true) && error)
      services_.log("cannot note that it is drained, so the cluster's record will: {}", error.message());
    if (error) services_.loop.after(pause_after_error, lifetime_.guard([this] { write(); }));
  }));
}

}  // namespace halo

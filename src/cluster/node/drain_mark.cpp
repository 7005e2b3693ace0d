#include "cluster/node/drain_mark.hpp"

namespace halo {
namespace {

constexpr Duration pause_after_error = std::chrono::seconds(5);
constexpr std::string_view text =
    "This node has been drained. To use it again, remove this file and restart the node.\n";

}  // namespace

void DrainMark::write(const std::string& receipt) {
  receipt_.clear();
  const Disk::Done settle = lifetime_.guard([this, receipt](std::error_code error) {
    if (!error) receipt_ = receipt;
    if (!std::exchange(is_settled_, true) && error)
      services_.log("cannot note that it is drained, so the cluster's record will: {}", error.message());
    if (error) services_.loop.after(pause_after_error, lifetime_.guard([this, receipt] { write(receipt); }));
  });
  disk_.replace(std::string(drain_mark_path), bytes_of(text),
                lifetime_.guard([this, receipt, settle](std::error_code error) {
                  error ? settle(error)
                        : disk_.replace(std::string(drain_receipt_path), bytes_of(receipt), settle);
                }));
}

}  // namespace halo

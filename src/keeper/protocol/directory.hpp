// The steward's list of the nodes that have been in the cluster, kept in the record.
//
// A node finds the cluster through the file's keepers, or the witnesses that it last knew. If all of those
// were replaced while it was away, it cannot, and so the steward calls on the nodes that nobody hears from.
#pragma once

#include <map>
#include <optional>

#include "keeper/protocol/context.hpp"

namespace halo::keeping {

class Directory {
 public:
  explicit Directory(Context& context) : context_(context), planned_at_(context.loop.now()) {}

  /// Notes the node and its followers.
  void heard(const Address& from, const Status& status);
  /// Adds the new nodes to `record` if it is to be written anyway, or they have waited. True if it did.
  bool plan(Record& record, bool is_changed);
  /// The next node of `record` in turn that has not been heard of lately.
  std::optional<Address> next_absent(const Record& record);

 private:
  Context& context_;
  std::map<Address, Duration> heard_at_;
  std::vector<Address> unplanned_;
  Duration planned_at_;
  size_t turn_ = 0;
};

}  // namespace halo::keeping

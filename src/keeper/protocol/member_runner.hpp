// Runs the etcd member that the register state orders this node to run, and watches its health.
//
// An order names one life of the node and is carried out once. So no member ever starts on a folder
// that an earlier one wrote, and nothing that a member has promised in etcd's own votes is forgotten.
#pragma once

#include <set>

#include "keeper/protocol/context.hpp"

namespace halo::keeping {

class MemberRunner {
 public:
  /// `changed` is called when the member's health changes, or it ends.
  MemberRunner(Context& context, Loop::Task changed);
  ~MemberRunner() { context_.etcd.stop(); }

  void follow(const RegisterState& register_state);
  const MemberStatus& status() const { return status_; }

 private:
  void start(const Member& member, uint64_t token);
  void ended(const std::string& why);
  void probe();

  Context& context_;
  Loop::Task changed_;
  MemberStatus status_;
  std::set<uint64_t> used_tickets_;
  bool has_served_ = false;
  Lifetime running_;
  Lifetime lifetime_;
};

}  // namespace halo::keeping

// Keeps nodes that fail again and again out of the epochs, for longer each time.
//
// A node's first failure is forgiven. After a second it must stay a member for a term, without a break,
// before it gets work again, and each failure after that doubles the term. So a node that fails regularly
// is soon left out for as long as that goes on, and never for much longer than it had just lasted.
// Failures are forgotten only when a step has been saved, however far apart saves are.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "platform/loop.hpp"

namespace halo {

class Quarantine {
 public:
  struct Sentence {
    std::string node;
    Duration term{};
  };

  /// The node was lost while it had a part in an epoch.
  std::optional<Sentence> note_loss(const std::string& node, Duration now);
  /// An epoch ended because `accuser` lost its link to `accused`, which no test shows to be broken. That is
  /// one failure of each. Never sentences `coordinator`.
  std::optional<Sentence> note_broken_link(const std::string& accuser, const std::string& accused,
                                           const std::string& coordinator, Duration now);

  /// A fault has ceased while the node was left out.
  void convict(const std::string& node, Duration now);
  /// `node` may be `predecessor` under a new name, so it takes over those failures, unless it has its own.
  void inherit(const std::string& node, const std::string& predecessor);

  /// The node has been given a part in an epoch, perhaps only because it was needed.
  void note_work(const std::string& node, Duration joined, Duration now);
  /// A step has been saved with the node's help.
  void note_save(const std::string& node, Duration now);

  /// Whether the node has failures that are not forgiven.
  bool remembers(const std::string& node) const { return failures_.contains(node); }
  /// The term that the node is serving, if it is. It has been a member since `joined`.
  std::optional<Duration> term_of(const std::string& node, Duration joined, Duration now) const;

 private:
  struct Failures {
    uint32_t count = 0;
    Duration term{};
    Duration since{};    ///< the last failure, or the end of its term
    bool served = true;  ///< until it is, a failure does not lengthen the term
  };

  uint32_t count_failure(const std::string& node, Duration now);
  Sentence sentence(const std::string& node);

  std::map<std::string, Failures> failures_;
};

}  // namespace halo

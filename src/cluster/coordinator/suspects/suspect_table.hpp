// The one table of what is not trusted, and the one back-off by which it is tried again. It does no I/O.
//
//   clean --accuse--> accused --accuse--> sentenced --the term passes; note_use--> on trial --note_save-->
//   clean
//                                             ^------------- accuse: twice the term ----'
//
// A term counts only time in which the suspect is sound, as far as that shows without using it: see
// `restart_term`. So what fails regularly stays out at no cost once its term is longer than its period.
// Failures are forgotten only when a step is saved, however far apart saves are.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "platform/loop.hpp"

namespace halo {

struct Suspect {
  enum Kind : uint8_t {
    node,       ///< was lost, or brought a fault: it gets no region
    processor,  ///< is far slower than the others: its node gets no region
    slow_link,  ///< is why that node was found so slow: its processor is not tested again until this has been
    link,       ///< has ended an epoch: only one of its ends gets a region
    disk,       ///< refuses shards, or is slow: it gets only the copies that can go nowhere else
    model,      ///< has been sent to the node, and is not loaded there: it is not sent again
  };
  Kind kind = node;
  std::string name;        ///< of a node
  std::string other = {};  ///< a link's other end, which has the higher name; or the run of a model

  auto operator<=>(const Suspect&) const = default;
};

class SuspectTable {
 public:
  /// Counts a failure that may be chance, and returns how many are not forgiven.
  uint32_t count_failure(const Suspect& suspect, Duration now);
  /// Begins a term, and returns it. It is twice the last only if that was served.
  Duration sentence(const Suspect& suspect, Duration now, Duration least_term = {});
  /// The same for a node that is slow because its link is.
  Duration sentence_for_link(const std::string& node, Duration now) {
    sentence({Suspect::slow_link, node}, now);
    return sentence({Suspect::processor, node}, now);
  }
  /// Counts a failure, and sentences the suspect unless it is the first.
  std::optional<Duration> accuse(const Suspect& suspect, Duration now, Duration least_term = {});
  /// The suspect was absent or unsound until `time`, so a term that it has not served runs from then.
  void restart_term(const Suspect& suspect, Duration time);
  /// The suspect is in use. If its term has passed, that is now served; otherwise it was only needed.
  void note_use(const Suspect& suspect, Duration now);
  /// A step has been saved. Forgives what has long been sound, but a node only if it `has_stepped`.
  void note_save(Duration now, const std::function<bool(const std::string&)>& has_stepped);

  void acquit(const Suspect& suspect) { rows_.erase(suspect); }
  /// Only disks are as suspect for the next run.
  void forget_run();

  /// `node` may be `predecessor` under a new name, so it takes over those failures, unless it has its own.
  void inherit(const std::string& node, const std::string& predecessor);
  /// `node` has proved to be another, so it loses those failures, unless it has added to them.
  void disinherit(const std::string& node);

  /// Whether all the failures of `node` are another's.
  bool has_inherited(const std::string& node) const {
    return remembers({Suspect::node, node}) && rows_.at({Suspect::node, node}).is_inherited;
  }
  /// Ends the term early. The next is twice as long, as if it had been served.
  void release(const Suspect& suspect, Duration now);

  /// The term that the suspect is serving, if it is.
  std::optional<Duration> term_of(const Suspect& suspect, Duration now) const;
  /// Unlike `term_of`, this lasts beyond the term, until `note_use`.
  bool is_sentenced(const Suspect& suspect) const;
  bool remembers(const Suspect& suspect) const { return rows_.contains(suspect); }
  bool has_had_term(const Suspect& suspect) const {
    return remembers(suspect) && rows_.at(suspect).term > Duration();
  }
  std::vector<Suspect> all(Suspect::Kind kind) const;

 private:
  struct Row {
    uint32_t failures = 0;
    Duration term{};
    Duration since{};  ///< the start of the term; once that is served, of the sound work after it
    bool is_served = true;
    bool is_inherited = false;
  };

  std::map<Suspect, Row> rows_;
};

}  // namespace halo

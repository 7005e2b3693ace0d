// Reads a run's history for the clients that watch it: from its chapters, and then from the record.
//
// A client's place is the number of its next announcement, and the last saved step before that. After a stale
// record the run may have another history than the one that the client has followed, and then the two do not
// fit. The client goes on from the first later saved step, so that it sees no step or row of the ledger
// twice.
#pragma once

#include <functional>
#include <map>

#include "cluster/coordinator/facts/custodian.hpp"

namespace halo {

class Chronicle {
 public:
  Chronicle(const Services& services, Custodian& custodian, std::function<void()> changed);

  struct Reading {
    bool done = false;                ///< if not, the announcements are being fetched
    bool has_all = false;             ///< no announcement is left for the client
    std::optional<int> lost_chapter;  ///< or no member has them
  };
  /// Adds the next few announcements to `response`, and where to go on from.
  Reading read(const RunRecord& run, const wire::Request::Watch& watch, wire::Response& response);

 private:
  struct Chapter {
    Vault::JobPtr fetching;
    std::optional<Announcements> content;
    Duration used{};
  };

  Reading read_from(const RunRecord& run, const wire::Request::Watch& watch, wire::Response& response);
  const Chapter& open(const History::Chapter& listed);

  const Services& services_;
  Custodian& custodian_;
  std::function<void()> changed_;
  std::map<std::string, Chapter> chapters_;  ///< those read lately, by name
};

}  // namespace halo

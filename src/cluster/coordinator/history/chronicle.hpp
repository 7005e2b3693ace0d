// Reads a run's history for the clients that watch it: from its chapters, and then from the record.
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

  const Chapter& open(const History::Chapter& listed);

  const Services& services_;
  Custodian& custodian_;
  std::function<void()> changed_;
  std::map<std::string, Chapter> chapters_;  ///< those read lately, by name
};

}  // namespace halo

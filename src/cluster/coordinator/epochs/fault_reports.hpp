// The faults that the coordinator finds itself, in the form in which nodes report theirs.
#pragma once

#include <string>

#include "cluster/wire.pb.h"

namespace halo {

inline wire::FaultReport fault_of_kind(wire::FaultReport::Kind kind, const std::string& text) {
  wire::FaultReport report;
  report.set_kind(kind);
  report.set_text(text);
  return report;
}

inline wire::FaultReport passing_fault(const std::string& text) {
  return fault_of_kind(wire::FaultReport::PASSING, text);
}

inline wire::FaultReport unexplained_fault(const std::string& text) {
  return fault_of_kind(wire::FaultReport::UNEXPLAINED, text);
}

inline wire::FaultReport fatal_fault(const std::string& text) {
  return fault_of_kind(wire::FaultReport::FATAL, text);
}

}  // namespace halo

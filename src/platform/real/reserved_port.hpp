// A free port on loopback that stays free for one program, however often that is restarted.
#pragma once

#include "platform/network.hpp"

namespace halo {

/// Holds the port bound, without listening. The kernel then gives it to nobody who asks for any port,
/// but lets a program that names it, with SO_REUSEADDR, listen there.
class ReservedPort {
 public:
  /// Throws std::system_error.
  ReservedPort();
  ReservedPort(const ReservedPort&) = delete;
  ReservedPort& operator=(const ReservedPort&) = delete;
  ~ReservedPort();

  const Address& address() const { return address_; }

 private:
  int socket_;
  Address address_;
};

}  // namespace halo

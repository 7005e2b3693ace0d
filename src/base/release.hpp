// Which release of halo this is. Releases tell each other apart by a number that follows from the version, so
// there is none that somebody could forget to raise. See journal/bugs/releases-accept-each-other.md.
#pragma once

#include <cstdint>
#include <string>

namespace halo {

/// Such as "0.5.0".
extern const char* const halo_version;

/// 1,002,003 for version 1.2.3. It is the version of the protocol, and the format in a folder's stamp.
uint32_t release_number();

/// Such as "halo 1.2.3". The releases up to 0.4.0 shared a few small numbers.
std::string release_with_number(uint32_t number);

}  // namespace halo

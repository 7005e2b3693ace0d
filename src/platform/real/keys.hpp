// The cluster's keys. Whoever holds them is fully trusted (SECURITY.md).
#pragma once

#include <filesystem>
#include <string>

namespace halo {

/// Paths of PEM files.
struct Keys {
  std::filesystem::path authority;  ///< the certificate that a peer's must be, or be signed by
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};

/// The files that generate_keys writes into `folder`.
Keys keys_in(const std::filesystem::path& folder);

/// Makes a new cluster's keys: one certificate, shared by all, that is its own authority.
Keys generate_keys(const std::filesystem::path& folder);

/// Writes into `folder` a certificate that names `host` (a name or an IP address), signed with the
/// cluster's key. An etcd member needs one, because its peers check names. halo itself does not.
Keys keys_for_host(const Keys& cluster, const std::string& host, const std::filesystem::path& folder);

}  // namespace halo

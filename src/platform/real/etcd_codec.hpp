// Store's requests and replies in etcd's JSON, where bytes are base64, 64-bit numbers are strings, and
// fields that are zero are left out. Each reader throws Corrupt on anything else, errors included.
#pragma once

#include <nlohmann/json.hpp>

#include "platform/store.hpp"

namespace halo::etcd {

using Json = nlohmann::json;

/// The fields that select every key under a prefix, in a range or a watch.
Json range_of(const std::string& prefix);
Json request_of(const Store::Transaction& transaction);

Json parse(std::string_view body);
/// Empty if the reply is not an error.
std::string error_of(const Json& reply);
/// 0 if the reply does not say.
uint64_t cluster_id_of(const Json& reply);

Store::Listing read_listing(const Json& reply);
Store::Outcome read_outcome(const Json& reply);
Store::LeaseId read_granted(const Json& reply);
bool read_renewed(const Json& reply);
bool read_revoked(const Json& reply);

}  // namespace halo::etcd

// Every reader of etcd's replies.
#include "base/error.hpp"
#include "platform/real/etcd_codec.hpp"

using namespace halo;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto attempt = [body = std::string_view(reinterpret_cast<const char*>(data), size)](auto read) {
    try {
      read(etcd::parse(body));
    } catch (const Corrupt&) {
    }
  };
  attempt(etcd::cluster_id_of);
  attempt(etcd::read_listing);
  attempt(etcd::read_outcome);
  attempt(etcd::read_granted);
  attempt(etcd::read_renewed);
  attempt(etcd::read_revoked);
  return 0;
}

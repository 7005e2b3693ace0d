#include "platform/real/etcd_codec.hpp"

#include <openssl/evp.h>

#include <charconv>

#include "base/error.hpp"

namespace halo::etcd {
namespace {

constexpr int max_depth = 32;

const unsigned char* unsigned_data(const std::string& text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}
unsigned char* unsigned_data(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

std::string to_base64(const std::string& bytes) {
  std::string text(bytes.size() / 3 * 4 + 5, '\0');
  text.resize(EVP_EncodeBlock(unsigned_data(text), unsigned_data(bytes), static_cast<int>(bytes.size())));
  return text;
}

std::string from_base64(const std::string& text) {
  std::string bytes(text.size() / 4 * 3 + 3, '\0');
  const int padded =
      EVP_DecodeBlock(unsigned_data(bytes), unsigned_data(text), static_cast<int>(text.size()));
  const int padding = int{text.ends_with("=")} + int{text.ends_with("==")};
  if (padded < padding) throw Corrupt("etcd sent bad base64");
  bytes.resize(padded - padding);
  return bytes;
}

/// null if it is absent.
const Json& field(const Json& object, const char* name) {
  static const Json absent;
  const auto found = object.find(name);
  return found == object.end() ? absent : *found;
}

std::string text_in(const Json& object, const char* name) {
  const Json& value = field(object, name);
  if (value.is_null()) return {};
  if (!value.is_string()) throw Corrupt(std::string("etcd sent a bad ") + name);
  return value.get<std::string>();
}

template <class Number = int64_t>
Number number_in(const Json& object, const char* name) {
  const std::string text = text_in(object, name);
  Number number = 0;
  const auto [stop, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (!text.empty() && (error != std::errc() || *stop != '\0')) throw Corrupt("etcd sent a bad number");
  return number;
}

const Json& header_of(const Json& reply) {
  const Json& header = field(reply, "header");
  if (!header.is_object()) throw Corrupt("etcd answered: " + error_of(reply));
  return header;
}

bool lease_is_gone(const Json& reply) { return error_of(reply).ends_with("lease not found"); }

}  // namespace

Json range_of(const std::string& prefix) {
  const std::string unbounded(1, '\0');
  std::string end = prefix;
  while (end.ends_with('\xff')) end.pop_back();
  if (!end.empty()) ++end.back();
  return {{"key", to_base64(prefix.empty() ? unbounded : prefix)},
          {"range_end", to_base64(end.empty() ? unbounded : end)}};
}

Json request_of(const Store::Transaction& transaction) {
  Json request = {{"compare", Json::array()}, {"success", Json::array()}};
  for (const auto& [key, revision] : transaction.conditions) {
    request["compare"].push_back({{"key", to_base64(key)},
                                  {"target", "MOD"},
                                  {"result", "EQUAL"},
                                  {"mod_revision", std::to_string(revision)}});
  }
  for (const auto& [key, value, lease] : transaction.puts) {
    request["success"].emplace_back()["request_put"] = {
        {"key", to_base64(key)}, {"value", to_base64(value)}, {"lease", std::to_string(lease)}};
  }
  for (const auto& key : transaction.removals) {
    request["success"].emplace_back()["request_delete_range"]["key"] = to_base64(key);
  }
  return request;
}

Json parse(std::string_view body) {
  const auto is_shallow = [](int depth, auto /*event*/, Json& /*value*/) { return depth < max_depth; };
  Json reply = Json::parse(body, is_shallow, /*allow_exceptions=*/false);
  if (!reply.is_object()) throw Corrupt("etcd's answer is not JSON");
  return reply;
}

std::string error_of(const Json& reply) {
  // A stream wraps its error. Otherwise etcd 3.4 and 3.5 give the text as "error" too, and 3.6 does not.
  const Json& error = field(reply, "error");
  return text_in(error.is_object() ? error : reply, error.is_string() ? "error" : "message");
}

uint64_t cluster_id_of(const Json& reply) {
  const Json& answer = reply.contains("result") ? reply["result"] : reply;
  return number_in<uint64_t>(field(answer, "header"), "cluster_id");
}

Store::Listing read_listing(const Json& reply) {
  Store::Listing listing{.revision = number_in(header_of(reply), "revision")};
  for (const Json& entry : field(reply, "kvs")) {
    listing.entries.push_back({from_base64(text_in(entry, "key")), from_base64(text_in(entry, "value")),
                               number_in(entry, "mod_revision"), number_in(entry, "lease")});
  }
  return listing;
}

Store::Outcome read_outcome(const Json& reply) {
  if (lease_is_gone(reply)) return {};
  return {.applied = field(reply, "succeeded") == true, .revision = number_in(header_of(reply), "revision")};
}

Store::LeaseId read_granted(const Json& reply) {
  const Store::LeaseId lease = number_in(reply, "ID");
  if (lease == 0) throw Corrupt("etcd granted no lease: " + error_of(reply));
  return lease;
}

bool read_renewed(const Json& reply) {
  const Json& result = field(reply, "result");
  if (!result.is_object()) throw Corrupt("etcd answered: " + error_of(reply));
  return number_in(result, "TTL") > 0;
}

bool read_revoked(const Json& reply) { return !lease_is_gone(reply) && header_of(reply).is_object(); }

}  // namespace halo::etcd

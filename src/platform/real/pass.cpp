#include "platform/real/pass.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/core_names.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <charconv>

#include "base/error.hpp"

namespace halo {
namespace {

using Secret = std::array<unsigned char, 128>;

constexpr std::string_view mark = "halo-";
constexpr size_t ticket_digits = 8, number_digits = 16, hash_digits = 32;
constexpr size_t hashed_bytes = mark.size() + ticket_digits + number_digits;
constexpr size_t pass_bytes = hashed_bytes + hash_digits;
/// A record of TLS that ends a handshake.
constexpr std::string_view alert("\x15\x03\x03\x00\x02\x02\x50", 7);

Secret secret_of(const SSL_CTX* tls) {
  Secret secret{};
  BIGNUM* number = nullptr;
  if (EVP_PKEY_get_bn_param(SSL_CTX_get0_privatekey(tls), OSSL_PKEY_PARAM_PRIV_KEY, &number) == 1)
    BN_bn2binpad(number, secret.data(), secret.size());
  BN_clear_free(number);
  return secret;
}

std::string keyed_hash(const Secret& secret, std::string_view text) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
       reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data(), nullptr);
  return fmt::format("{:02x}", fmt::join(digest.begin(), digest.begin() + hash_digits / 2, ""));
}

uint64_t random_number() {
  uint64_t number = 0;
  HALO_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&number), sizeof number) == 1);
  return number;
}

std::string valid_at(std::string_view address, std::string_view ticket) {
  return fmt::format("ticket {} of {}", ticket, address);
}

std::string as_shown(const Secret& secret, std::string_view ticket) {
  return keyed_hash(secret, ticket).substr(0, ticket_digits);
}

std::string make_pass(const SSL_CTX* tls, std::string_view ticket) {
  Secret secret = secret_of(tls);
  std::string pass = fmt::format("{}{}{:016x}", mark, as_shown(secret, ticket), random_number());
  pass += keyed_hash(secret, pass);
  OPENSSL_cleanse(secret.data(), secret.size());
  return pass;
}

}  // namespace

std::string pass_for(asio::ssl::context& tls, std::string_view ticket) {
  return make_pass(tls.native_handle(), ticket);
}

/// It goes as the server's name, which TLS sends first and in the clear.
void show_pass(TlsStream& tls, std::string_view ticket) {
  std::string pass = make_pass(SSL_get_SSL_CTX(tls.native_handle()), ticket);
  SSL_ctrl(tls.native_handle(), SSL_CTRL_SET_TLSEXT_HOSTNAME, TLSEXT_NAMETYPE_host_name, pass.data());
}

std::string ticket_in(std::string_view answer, std::string_view called) {
  const size_t start = answer.find(mark);
  if (start == std::string_view::npos) return {};
  const std::string_view ticket = answer.substr(start + mark.size());
  const bool is_sound = ticket.size() == ticket_digits &&
                        ticket.find_first_not_of("0123456789abcdef") == std::string_view::npos;
  return is_sound ? valid_at(called, ticket) : "";
}

/// TLS has read no further than the alert.
std::string ticket_in(TlsStream& tls, std::string_view called) {
  std::array<char, 64> rest{};
  size_t count = 0;
  BIO_read_ex(SSL_get_rbio(tls.native_handle()), rest.data(), rest.size(), &count);
  return ticket_in({rest.data(), count}, called);
}

PassChecker::Period::Period() : salt(random_number()) {}

PassChecker::PassChecker(asio::ssl::context& tls, std::string address)
    : secret_(secret_of(tls.native_handle())), address_(std::move(address)) {}

PassChecker::Verdict PassChecker::check(std::string_view first_bytes, const asio::ip::address& host) {
  const size_t start = first_bytes.find(mark);
  if (start == std::string_view::npos || first_bytes.size() - start < pass_bytes) return {};
  const std::string_view pass = first_bytes.substr(start, pass_bytes);
  const std::string hash = keyed_hash(secret_, pass.substr(0, hashed_bytes));
  if (CRYPTO_memcmp(hash.data(), &pass[hashed_bytes], hash_digits) != 0) return {};

  const std::string_view ticket = pass.substr(mark.size(), ticket_digits);
  uint64_t number = 0;
  std::from_chars(&pass[hashed_bytes - number_digits], &pass[hashed_bytes], number, 16);
  const auto is_of = [&](const Period& period) {
    return ticket == as_shown(secret_, valid_at(address_, ticket_for(host, period)));
  };
  const bool has_ticket = is_of(latest_) || is_of(earlier_);
  return {has_ticket && is_new(number) ? Pass::fresh : Pass::stale, start == 0 ? pass_bytes : 0};
}

std::string PassChecker::refusal_for(const asio::ip::address& host) const {
  return fmt::format("{}{}{}", alert, mark, ticket_for(host, latest_));
}

std::string PassChecker::ticket_for(const asio::ip::address& host, const Period& period) const {
  return keyed_hash(secret_, fmt::format("{} {}", period.salt, host.to_string())).substr(0, ticket_digits);
}

bool PassChecker::is_new(uint64_t number) {
  if (earlier_.numbers.contains(number) || !latest_.numbers.insert(number).second) return false;
  if (latest_.numbers.size() == remembered) earlier_ = std::exchange(latest_, Period());
  return true;
}

}  // namespace halo

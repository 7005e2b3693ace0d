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
constexpr size_t address_digits = 8, number_digits = 16, hash_digits = 32;
constexpr size_t hashed_bytes = mark.size() + address_digits + number_digits;
constexpr size_t pass_bytes = hashed_bytes + hash_digits;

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

/// A port on "::" sees its IPv4 address in the form of IPv6.
std::string hashed_address(const Secret& secret, const Tcp::endpoint& endpoint) {
  const asio::ip::address host = endpoint.address();
  const auto wide =
      host.is_v6() ? host.to_v6() : asio::ip::make_address_v6(asio::ip::v4_mapped, host.to_v4());
  const std::string text = fmt::format("{:02x}:{}", fmt::join(wide.to_bytes(), ""), endpoint.port());
  return keyed_hash(secret, text).substr(0, address_digits);
}

std::string make_pass(const SSL_CTX* tls, const Tcp::endpoint& called) {
  uint64_t number = 0;
  HALO_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&number), sizeof number) == 1);
  Secret secret = secret_of(tls);
  std::string pass = fmt::format("{}{}{:016x}", mark, hashed_address(secret, called), number);
  pass += keyed_hash(secret, pass);
  OPENSSL_cleanse(secret.data(), secret.size());
  return pass;
}

}  // namespace

std::string pass_for(asio::ssl::context& tls, const Tcp::endpoint& called) {
  return make_pass(tls.native_handle(), called);
}

/// It goes as the server's name, which TLS sends first and in the clear.
void show_pass(TlsStream& tls) {
  SocketError ignored;  // the handshake will meet it
  std::string pass =
      make_pass(SSL_get_SSL_CTX(tls.native_handle()), tls.next_layer().remote_endpoint(ignored));
  SSL_ctrl(tls.native_handle(), SSL_CTRL_SET_TLSEXT_HOSTNAME, TLSEXT_NAMETYPE_host_name, pass.data());
}

PassChecker::PassChecker(asio::ssl::context& tls) : secret_(secret_of(tls.native_handle())) {}

PassChecker::Verdict PassChecker::check(std::string_view first_bytes, const Tcp::endpoint& local) {
  const size_t start = first_bytes.find(mark);
  if (start == std::string_view::npos || first_bytes.size() - start < pass_bytes) return {};
  const std::string_view pass = first_bytes.substr(start, pass_bytes);
  const std::string hash = keyed_hash(secret_, pass.substr(0, hashed_bytes));
  if (CRYPTO_memcmp(hash.data(), &pass[hashed_bytes], hash_digits) != 0) return {};

  Verdict verdict{.bytes_before_tls = start == 0 ? pass_bytes : 0,
                  .called = std::string(pass.substr(mark.size(), address_digits))};
  uint64_t number = 0;
  std::from_chars(&pass[hashed_bytes - number_digits], &pass[hashed_bytes], number, 16);
  const bool is_for_here =
      own_addresses_.contains(verdict.called) || verdict.called == hashed_address(secret_, local);
  verdict.counts = is_for_here && is_new(number);
  return verdict;
}

void PassChecker::confirm(const Verdict& verdict) {
  if (!verdict.called.empty()) own_addresses_.insert(verdict.called);
}

bool PassChecker::is_new(uint64_t number) {
  if (earlier_.contains(number) || !latest_.insert(number).second) return false;
  if (latest_.size() == remembered) earlier_ = std::exchange(latest_, {});
  return true;
}

}  // namespace halo

#include "platform/real/keys.hpp"

#include <arpa/inet.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <functional>
#include <memory>

#include "base/error.hpp"
#include "platform/real/files.hpp"

namespace halo {
namespace {

using Bio = std::unique_ptr<BIO, decltype(&BIO_free)>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;
using PrivateKey = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;

void expect(bool succeeded) {
  if (!succeeded) throw std::runtime_error("OpenSSL could not make a certificate");
}

void add_extension(X509* certificate, int id, const std::string& value) {
  X509V3_CTX context;
  X509V3_set_ctx(&context, certificate, certificate, nullptr, nullptr, 0);
  const std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)> extension(
      X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()), X509_EXTENSION_free);
  expect(extension && X509_add_ext(certificate, extension.get(), -1));
}

/// Valid at all times, since nothing may depend on clocks agreeing.
Certificate draft_certificate(const std::string& name, EVP_PKEY* key) {
  Certificate owned(X509_new(), X509_free);
  X509* certificate = owned.get();
  uint64_t serial = 0;
  expect(certificate && RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1 &&
         X509_set_version(certificate, X509_VERSION_3) && X509_set_pubkey(certificate, key) &&
         ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) &&
         ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z") &&
         ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") &&
         X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                    reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0));
  add_extension(certificate, NID_ext_key_usage, "serverAuth,clientAuth");
  return owned;
}

void sign(X509* certificate, X509* issuer, EVP_PKEY* key) {
  expect(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) &&
         X509_sign(certificate, key, EVP_sha256()) > 0);
}

void write_pem(const std::filesystem::path& path, const std::function<int(BIO*)>& encode) {
  const Bio text(BIO_new(BIO_s_mem()), BIO_free);
  expect(text && encode(text.get()));
  const std::byte* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(text.get(), &data));
  try {
    replace_file(path, {data, size}, only_owner);
  } catch (const std::system_error& error) {
    throw BadInput("cannot write " + path.string() + ": " + error.code().message());
  }
}

bool is_ip_address(const std::string& host) {
  in6_addr parsed{};
  return inet_pton(AF_INET, host.c_str(), &parsed) == 1 || inet_pton(AF_INET6, host.c_str(), &parsed) == 1;
}

}  // namespace

Keys keys_in(const std::filesystem::path& folder) {
  return {folder / "cluster.crt", folder / "cluster.crt", folder / "cluster.key"};
}

Keys generate_keys(const std::filesystem::path& folder) {
  const PrivateKey key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  expect(key != nullptr);
  const Certificate certificate = draft_certificate("halo cluster", key.get());
  add_extension(certificate.get(), NID_basic_constraints, "critical,CA:TRUE");
  add_extension(certificate.get(), NID_key_usage, "critical,digitalSignature,keyCertSign");
  sign(certificate.get(), certificate.get(), key.get());

  const Keys keys = keys_in(folder);
  write_pem(keys.certificate, [&](BIO* out) { return PEM_write_bio_X509(out, certificate.get()); });
  write_pem(keys.private_key, [&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  return keys;
}

Keys keys_for_host(const Keys& cluster, const std::string& host, const std::filesystem::path& folder) {
  const Bio issuer_file(BIO_new_file(cluster.authority.c_str(), "r"), BIO_free);
  const Bio key_file(BIO_new_file(cluster.private_key.c_str(), "r"), BIO_free);
  const Certificate issuer(PEM_read_bio_X509(issuer_file.get(), nullptr, nullptr, nullptr), X509_free);
  const PrivateKey key(PEM_read_bio_PrivateKey(key_file.get(), nullptr, nullptr, nullptr), EVP_PKEY_free);
  if (!issuer || !key) throw BadInput("cannot read the cluster's keys beside " + cluster.authority.string());

  // Every holder of the cluster's key is trusted alike, so a key of the host's own would add nothing.
  const Certificate certificate = draft_certificate("halo etcd member", key.get());
  add_extension(certificate.get(), NID_subject_alt_name, (is_ip_address(host) ? "IP:" : "DNS:") + host);
  sign(certificate.get(), issuer.get(), key.get());

  const Keys keys{cluster.authority, folder / "host.crt", cluster.private_key};
  write_pem(keys.certificate, [&](BIO* out) { return PEM_write_bio_X509(out, certificate.get()); });
  return keys;
}

}  // namespace halo

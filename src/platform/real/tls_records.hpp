// TLS after the handshake, with no I/O of its own.
//
// Asio's TLS stream makes a system call, and so at least one packet, for each record of 16 KiB.
// This makes and takes many records at a time.
#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <span>

#include "base/bytes.hpp"

namespace halo {

class TlsRecords {
 public:
  /// Takes over a session that has nothing left unread or unwritten.
  explicit TlsRecords(SSL* session);
  TlsRecords(const TlsRecords&) = delete;

  /// Only while output() is empty. Encrypts a batch from the front of `plain`; returns how many bytes.
  size_t seal(std::span<const ByteView> plain);
  ByteView output() const { return ByteView(output_).subspan(output_taken_); }
  void taken(size_t count) { output_taken_ += count; }

  /// Where the next bytes from the socket belong, once `open` has returned 0.
  std::span<std::byte> space() { return input_; }
  void filled(size_t count) { unread_ = ByteView(input_).first(count); }
  /// Decrypts some of what has come; returns how many bytes. Throws Corrupt.
  size_t open(std::span<std::byte> into);

 private:
  static const BIO_METHOD* buffers_as_bio();
  void seal_record(ByteView plain);

  std::unique_ptr<SSL, decltype(&SSL_free)> session_;
  Bytes sealing_;  ///< apart from the output, which must not move: reading can make OpenSSL write too
  Bytes output_;
  size_t output_taken_ = 0;
  Bytes input_;
  ByteView unread_;
};

}  // namespace halo

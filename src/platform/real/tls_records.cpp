#include "platform/real/tls_records.hpp"

#include <openssl/err.h>

namespace halo {
namespace {

constexpr size_t record_bytes = 16 << 10;
/// Small enough to stay in the cache.
constexpr size_t batch_bytes = 16 * record_bytes;
/// The input buffer doubles whenever a read fills it, up to a batch. Most of a coordinator's thousands of
/// connections carry only heartbeats, and on huge pages even untouched bytes take memory.
constexpr size_t first_input_bytes = 4 << 10;

}  // namespace

TlsRecords::TlsRecords(SSL* session) : session_(session, SSL_free), input_(first_input_bytes) {
  SSL_up_ref(session);
  BIO* bio = BIO_new(buffers_as_bio());
  HALO_CHECK(bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session, bio, bio);
}

const BIO_METHOD* TlsRecords::buffers_as_bio() {
  static const BIO_METHOD* const shared = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "halo");
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int count) {
      static_cast<TlsRecords*>(BIO_get_data(bio))->sealing_.append(std::as_bytes(std::span(data, count)));
      return count;
    });
    BIO_meth_set_read(method, [](BIO* bio, char* data, int wanted) {
      ByteView& unread = static_cast<TlsRecords*>(BIO_get_data(bio))->unread_;
      BIO_clear_retry_flags(bio);
      if (unread.empty()) {
        BIO_set_retry_read(bio);
        return -1;
      }
      const size_t count = std::min<size_t>(wanted, unread.size());
      std::memcpy(data, unread.data(), count);
      unread = unread.subspan(count);
      return static_cast<int>(count);
    });
    BIO_meth_set_ctrl(method,
                      [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return shared;
}

size_t TlsRecords::seal(std::span<const ByteView> plain) {
  output_.clear();
  if (sealing_.empty()) sealing_.swap(output_);
  std::array<std::byte, record_bytes> joined;  // so that lengths and small messages share records
  size_t joined_bytes = 0;
  size_t sealed = 0;
  for (ByteView rest : plain) {
    while (!rest.empty() && sealed < batch_bytes) {
      const ByteView part = rest.first(std::min(rest.size(), record_bytes - joined_bytes));
      if (part.size() == record_bytes) {
        seal_record(part);
      } else {
        std::copy_n(part.data(), part.size(), &joined[joined_bytes]);
        joined_bytes = (joined_bytes + part.size()) % record_bytes;
        if (joined_bytes == 0) seal_record(joined);
      }
      sealed += part.size();
      rest = rest.subspan(part.size());
    }
  }
  if (joined_bytes > 0) seal_record(ByteView(joined).first(joined_bytes));
  output_.swap(sealing_);
  output_taken_ = 0;
  return sealed;
}

void TlsRecords::seal_record(ByteView plain) {
  for (size_t count = 0; !plain.empty(); plain = plain.subspan(count)) {
    const bool written = SSL_write_ex(session_.get(), plain.data(), plain.size(), &count) == 1;
    HALO_CHECK(written);  // a session that has failed was closed by whoever read from it
  }
}

size_t TlsRecords::open(std::span<std::byte> into) {
  size_t count = 0;
  if (SSL_read_ex(session_.get(), into.data(), into.size(), &count) == 1) return count;
  if (SSL_want_read(session_.get()) && unread_.empty()) {
    const bool was_full = std::exchange(unread_, {}).data() == input_.data() + input_.size();
    if (was_full && input_.size() < batch_bytes) input_ = Bytes(2 * input_.size());
    return 0;
  }
  ERR_clear_error();
  throw Corrupt("it sent something that does not decrypt");
}

}  // namespace halo

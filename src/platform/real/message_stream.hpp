// The messages of one open connection, both ways: in the clear, or through TlsRecords.
#pragma once

#include <atomic>

#include "platform/real/asio.hpp"
#include "platform/real/tls_records.hpp"
#include "platform/real/wire.hpp"

namespace halo {

/// It belongs to the thread of its socket, and calls back on that thread.
class MessageStream : public std::enable_shared_from_this<MessageStream> {
 public:
  /// Never called once the stream is closed.
  struct Listener {
    std::function<void(Bytes message)> received;
    std::function<void(size_t bytes)> wrote;
    /// `misdeed` is empty unless the peer did something that the operator should hear of.
    std::function<void(const std::string& misdeed)> failed;
  };

  /// `records` is null in the clear.
  MessageStream(Tcp::socket socket, Lane lane, std::unique_ptr<TlsRecords> records, SendQueue outbox,
                Listener listener);

  void start();
  void send(Bytes message);
  void close();

  /// Any thread may ask.
  size_t queued_bytes() const { return queued_bytes_; }
  size_t arriving_bytes() const { return arriving_bytes_; }

 private:
  void fail(const std::string& misdeed);
  void read();
  std::vector<Bytes> messages_in(size_t count);
  void write();
  void count_queued();

  Tcp::socket socket_;
  Lane lane_;
  std::unique_ptr<TlsRecords> records_;
  SendQueue outbox_;
  Reassembler inbox_{lane_};
  Listener listener_;
  std::atomic<size_t> queued_bytes_;
  std::atomic<size_t> arriving_bytes_ = 0;  ///< since the last read that ended a message
  bool writing_ = false, closed_ = false;
};

}  // namespace halo

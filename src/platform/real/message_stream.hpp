// The messages of one open connection, both ways: in the clear, or through TlsRecords.
#pragma once

#include <atomic>
#include <mutex>

#include "platform/real/asio.hpp"
#include "platform/real/tls_records.hpp"
#include "platform/real/wire.hpp"

namespace halo {

/// Any thread may call it. It reads on the thread that serves its socket.
class MessageStream : public std::enable_shared_from_this<MessageStream> {
 public:
  /// `received` and `failed` are called on that thread, and may be under way when another closes the stream.
  /// `wrote` is called by whichever thread wrote, and never once the stream is closed.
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
  /// The calling thread encrypts and writes the first few hundred kB, and the socket's thread the rest.
  void send(Bytes message);
  /// Leaves all of that to the socket's thread.
  void queue(Bytes message);
  void close();

  size_t queued_bytes() const { return queued_bytes_; }
  size_t arriving_bytes() const { return arriving_bytes_; }

 private:
  void fail(const std::string& misdeed);
  void write_on(size_t count);

  // These need the mutex.
  void read();
  std::vector<Bytes> messages_in(size_t count);
  std::vector<asio::const_buffer> next_batch();
  void written(size_t count);
  void write();
  void count_queued();

  std::mutex mutex_;
  Tcp::socket socket_;
  Lane lane_;
  std::unique_ptr<TlsRecords> records_;
  SendQueue outbox_;
  Reassembler inbox_{lane_};
  Listener listener_;
  std::atomic<size_t> queued_bytes_;
  std::atomic<size_t> arriving_bytes_ = 0;  ///< since the last read that ended a message
  std::atomic<bool> closed_ = false;
  bool writing_ = false;     ///< the socket's thread will call `write_on`
  bool is_damaged_ = false;  ///< a TLS session that has failed must not be written to
};

}  // namespace halo

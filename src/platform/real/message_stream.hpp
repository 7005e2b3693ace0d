// The messages of one open connection, both ways: in the clear, or through TlsRecords.
//
// An idle connection ends without loss in three moves: one end says goodbye, the other says so too behind
// whatever it has queued, and the first then closes the socket.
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
    std::function<void()> parted;  ///< in place of `failed`, after both goodbyes
  };

  /// `records` is null in the clear.
  MessageStream(Tcp::socket socket, Lane lane, std::unique_ptr<TlsRecords> records, SendQueue outbox,
                Listener listener);

  void start();
  /// The calling thread encrypts and writes the first few hundred kB, and the socket's thread the rest.
  /// After this end's goodbye it returns false, and leaves the message.
  bool send(Bytes& message);
  /// Leaves all of that to the socket's thread.
  bool queue(Bytes& message);
  /// Says goodbye if nothing has been sent or read since the last call. Only one of the two ends may call it.
  void part_if_idle();
  void close();

  bool has_heard_goodbye() const { return has_heard_goodbye_; }
  size_t queued_bytes() const { return queued_bytes_; }
  size_t arriving_bytes() const { return arriving_bytes_; }

 private:
  void fail(const std::string& misdeed);
  void part();
  void on_read(SocketError error, size_t count);
  void write_on(size_t count);

  // These need the mutex.
  void read();
  bool push(Bytes& message);
  void say_goodbye();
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
  std::atomic<bool> closed_ = false, has_heard_goodbye_ = false;
  bool was_used_ = true, has_said_goodbye_ = false;
  bool writing_ = false;     ///< the socket's thread will call `write_on`
  bool is_damaged_ = false;  ///< a TLS session that has failed must not be written to
};

}  // namespace halo

#include "platform/real/message_stream.hpp"

namespace halo {
namespace {

constexpr size_t max_gathered_buffers = 64;

}  // namespace

MessageStream::MessageStream(Tcp::socket socket, Lane lane, std::unique_ptr<TlsRecords> records,
                             SendQueue outbox, Listener listener)
    : socket_(std::move(socket)),
      lane_(lane),
      records_(std::move(records)),
      outbox_(std::move(outbox)),
      listener_(std::move(listener)),
      queued_bytes_(outbox_.bytes()) {}

void MessageStream::start() {
  read();
  write();
}

void MessageStream::close() {
  closed_ = true;
  SocketError ignored;
  socket_.close(ignored);
}

void MessageStream::fail(const std::string& misdeed) {
  close();
  listener_.failed(misdeed);
}

void MessageStream::count_queued() {
  queued_bytes_ = outbox_.bytes() + (records_ ? records_->output().size() : 0);
}

void MessageStream::read() {
  const auto [first, second] =
      records_ ? std::array{records_->space(), std::span<std::byte>()} : inbox_.space();
  const std::array buffers{asio::buffer(first.data(), first.size()),
                           asio::buffer(second.data(), second.size())};
  socket_.async_read_some(buffers, [this, self = shared_from_this()](SocketError error, size_t count) {
    if (closed_) return;
    if (error) return fail("");
    std::vector<Bytes> messages;
    try {
      messages = messages_in(count);
    } catch (const Corrupt& damage) {
      return fail(damage.what());
    }
    arriving_bytes_ = messages.empty() ? arriving_bytes_ + count : 0;
    for (Bytes& message : messages) {
      listener_.received(std::move(message));
      if (closed_) return;
    }
    read();
  });
}

std::vector<Bytes> MessageStream::messages_in(size_t count) {
  if (!records_) return inbox_.filled(count);
  records_->filled(count);
  std::vector<Bytes> messages;
  while (true) {
    const auto [direct, staging] = inbox_.space();
    const size_t opened = records_->open(direct.empty() ? staging : direct);
    if (opened == 0) return messages;
    std::ranges::move(inbox_.filled(opened), std::back_inserter(messages));
  }
}

void MessageStream::send(Bytes message) {
  outbox_.push(std::move(message), lane_);
  write();
}

void MessageStream::write() {
  count_queued();
  if (closed_ || writing_ || queued_bytes() == 0) return;
  writing_ = true;
  std::vector<ByteView> views = outbox_.front(max_gathered_buffers);
  if (records_) {
    if (records_->output().empty()) outbox_.taken(records_->seal(views));
    views = {records_->output()};
  }
  std::vector<asio::const_buffer> buffers;
  for (const ByteView view : views) buffers.emplace_back(view.data(), view.size());
  socket_.async_write_some(buffers, [this, self = shared_from_this()](SocketError error, size_t count) {
    if (closed_) return;
    if (error) return fail("");
    records_ ? records_->taken(count) : outbox_.taken(count);
    listener_.wrote(count);
    writing_ = false;
    write();
  });
}

}  // namespace halo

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
      queued_bytes_(outbox_.bytes()) {
  SocketError ignored;
  socket_.non_blocking(true, ignored);
}

void MessageStream::start() {
  const std::scoped_lock lock(mutex_);
  read();
  write();
}

void MessageStream::close() {
  const std::scoped_lock lock(mutex_);
  closed_ = true;
  SocketError ignored;
  socket_.close(ignored);
}

void MessageStream::fail(const std::string& misdeed) {
  if (closed_.exchange(true)) return;
  close();
  listener_.failed(misdeed);
}

void MessageStream::part() {
  if (closed_.exchange(true)) return;
  close();
  listener_.parted();
}

void MessageStream::part_if_idle() {
  const std::scoped_lock lock(mutex_);
  if (!std::exchange(was_used_, false) && queued_bytes() == 0 && !has_said_goodbye_) say_goodbye();
}

void MessageStream::say_goodbye() {
  has_said_goodbye_ = true;
  outbox_.push_goodbye();
  write();
}

void MessageStream::count_queued() {
  queued_bytes_ = outbox_.bytes() + (records_ ? records_->output().size() : 0);
}

void MessageStream::read() {
  if (closed_) return;
  const auto [first, second] =
      records_ ? std::array{records_->space(), std::span<std::byte>()} : inbox_.space();
  const std::array buffers{asio::buffer(first.data(), first.size()),
                           asio::buffer(second.data(), second.size())};
  socket_.async_read_some(buffers, std::bind_front(&MessageStream::on_read, shared_from_this()));
}

void MessageStream::on_read(SocketError error, size_t count) {
  if (error == asio::error::eof && has_heard_goodbye_) return part();
  if (error || closed_) return fail("");
  std::vector<Bytes> messages;
  std::unique_lock lock(mutex_);
  was_used_ = true;
  try {
    messages = messages_in(count);
  } catch (const std::exception& damage) {  // Corrupt, or no memory for the message
    is_damaged_ = true;
    lock.unlock();
    return fail(damage.what());
  }
  lock.unlock();
  arriving_bytes_ = messages.empty() ? arriving_bytes_ + count : 0;
  for (Bytes& message : messages) {
    if (closed_) return;
    listener_.received(std::move(message));
  }
  lock.lock();
  if (inbox_.has_heard_goodbye() && !has_heard_goodbye_.exchange(true)) {
    if (has_said_goodbye_) {
      lock.unlock();
      return part();
    }
    say_goodbye();
  }
  read();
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

bool MessageStream::push(Bytes& message) {
  if (has_said_goodbye_) return false;
  was_used_ = true;
  outbox_.push(std::move(message), lane_);
  count_queued();
  return true;
}

bool MessageStream::send(Bytes& message) {
  const std::scoped_lock lock(mutex_);
  if (!push(message)) return false;
  write();
  return true;
}

bool MessageStream::queue(Bytes& message) {
  const std::scoped_lock lock(mutex_);
  if (!push(message)) return false;
  if (!closed_ && !std::exchange(writing_, true))
    asio::post(socket_.get_executor(), [self = shared_from_this()] { self->write_on(0); });
  return true;
}

std::vector<asio::const_buffer> MessageStream::next_batch() {
  std::vector<ByteView> views = outbox_.front(max_gathered_buffers);
  if (records_) {
    if (records_->output().empty()) outbox_.taken(records_->seal(views));
    views = {records_->output()};
  }
  std::vector<asio::const_buffer> buffers;
  for (const ByteView view : views) buffers.emplace_back(view.data(), view.size());
  return buffers;
}

void MessageStream::written(size_t count) {
  records_ ? records_->taken(count) : outbox_.taken(count);
  listener_.wrote(count);
  count_queued();
}

// A message that the socket takes whole wakes no thread. An error is found again by the second write.
void MessageStream::write() {
  count_queued();
  if (closed_ || is_damaged_ || writing_ || queued_bytes() == 0) return;
  SocketError ignored;
  written(socket_.write_some(next_batch(), ignored));
  if (queued_bytes() == 0) return;
  writing_ = true;
  socket_.async_write_some(next_batch(), [self = shared_from_this()](SocketError error, size_t count) {
    error ? self->fail("") : self->write_on(count);
  });
}

void MessageStream::write_on(size_t count) {
  const std::scoped_lock lock(mutex_);
  if (closed_) return;
  written(count);
  writing_ = false;
  write();
}

}  // namespace halo

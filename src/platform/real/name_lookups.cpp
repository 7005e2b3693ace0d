#include "platform/real/name_lookups.hpp"

#include <thread>

namespace halo {
namespace {

constexpr size_t most_threads = 64;

asio::ip::address resolve(const std::string& host, SocketError& error) {
  asio::io_context context;
  const auto endpoints = Tcp::resolver(context).resolve(Tcp::v4(), host, "0", error);
  return error ? asio::ip::address() : endpoints.begin()->endpoint().address();
}

}  // namespace

void NameLookups::look_up(const Executor& executor, const std::string& host, Done done) {
  const auto [entry, is_new] = waiting_.try_emplace(host);
  entry->second.push_back(std::move(done));
  if (is_new) queued_.push_back(host);
  begin_next(executor);
}

void NameLookups::begin_next(const Executor& executor) {
  if (queued_.empty() || waiting_.size() - queued_.size() >= most_threads) return;
  const auto answer = [this, executor, way_back = way_back_, host = queued_.front()](
                          SocketError error, const asio::ip::address& ip) {
    const std::scoped_lock lock(way_back->mutex);
    if (way_back->is_open) asio::post(executor, [=, this] { end(executor, host, error, ip); });
  };
  try {
    std::thread([answer, host = queued_.front()] {
      SocketError error;
      const asio::ip::address ip = resolve(host, error);
      answer(error, ip);
    }).detach();
  } catch (const std::system_error&) {
    answer(asio::error::try_again, {});
  }
  queued_.pop_front();
}

void NameLookups::end(const Executor& executor, const std::string& host, SocketError error,
                      const asio::ip::address& ip) {
  const auto ended = waiting_.extract(host);
  begin_next(executor);
  for (const Done& done : ended.mapped()) done(error, ip);
}

void NameLookups::shutdown() {
  {
    const std::scoped_lock lock(way_back_->mutex);
    way_back_->is_open = false;
  }
  waiting_.clear();
}

}  // namespace halo

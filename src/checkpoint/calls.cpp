#include "checkpoint/calls.hpp"

#include <spdlog/spdlog.h>

namespace halo {
namespace {

using checkpoint_wire::Reply;

constexpr int ticks_of_patience = 8;
constexpr int ticks_with_no_other_hope = 4 * ticks_of_patience;
constexpr int longest_call_ticks = 8 * ticks_of_patience;
constexpr size_t most_senders_of_damage = 8;
constexpr size_t long_blob_bytes = size_t{1} << 20;

}  // namespace

Calls::Calls(Loop& loop, Network& network, CheckpointSettings settings, Server server)
    : loop_(loop), network_(network), settings_(std::move(settings)), server_(std::move(server)) {
  network_.listen(Lane::bulk, {.received = lifetime_.guard([this](const Address& from, Bytes bytes) {
                                 receive(from, std::move(bytes));
                               }),
                               .broken = lifetime_.guard([this](const Address& peer) {
                                 give_up_if([&](const Pending& call) { return call.address == peer; },
                                            "cannot be reached");
                                 if (broken_) broken_(peer);
                               })});
}

void Calls::call(const Replica& replica, checkpoint_wire::Request request, Bytes payload, Answer answer,
                 bool last_resort, std::shared_ptr<const bool> no_other_hope) {
  request.set_serial(new_serial());
  request.set_replica(replica.name);
  // A blob comes in one message, however long it is.
  const bool awaits_long_blob = is_blob(request.shard()) && request.read().entries_size() == 1 &&
                                request.read().entries(0).stored_bytes() > long_blob_bytes;
  checkpoint_wire::Envelope envelope;
  *envelope.mutable_request() = std::move(request);
  Bytes bytes = encode(envelope, std::move(payload));
  const Address& address = replica.name == settings_.name ? network_.address() : replica.address;
  pending_.emplace(checkpoint_wire::checksum_in(bytes),
                   Pending{address, std::move(answer), last_resort, std::move(no_other_hope),
                           settings_.name.empty() || awaits_long_blob});
  network_.send(address, Lane::bulk, std::move(bytes));
  schedule_tick();
}

void Calls::receive(const Address& from, Bytes bytes) {
  checkpoint_wire::Message message;
  try {
    message = checkpoint_wire::decode(std::move(bytes));
  } catch (const Corrupt& error) {
    spdlog::warn("ignoring a message from {}: {}", from, error.what());
    ++damage_.count;
    damage_.latest_senders.insert(damage_.latest_senders.begin(), from);
    if (damage_.latest_senders.size() > most_senders_of_damage) damage_.latest_senders.pop_back();
    return;
  }
  silent_.erase(from);
  if (message.envelope.has_request()) return serve(from, std::move(message));

  Reply& reply = *message.envelope.mutable_reply();
  const auto answered = pending_.find(reply.request());
  if (answered == pending_.end()) return;
  // BUSY comes from a timer, so it says nothing of a disk that may hang.
  for (auto& [key, call] : pending_) {
    if (call.address != answered->second.address || reply.status() == Reply::BUSY) continue;
    call.silent_ticks = 0;
    // On a client's slow link, a request may still be queued behind the one that is now done.
    if (settings_.name.empty() && reply.status() == Reply::DONE) call.ticks = 0;
  }
  if (reply.status() == Reply::WORKING) {
    if (answered->second.last_resort || answered->second.insists()) answered->second.ticks = 0;
    return;
  }
  pending_.extract(answered).mapped().answer(std::move(reply), std::move(message.payload));
}

void Calls::show_progress() {
  const Duration now = loop_.now();
  for (auto& [key, serving] : serving_) {
    if (now - serving.last_word < settings_.patience / ticks_of_patience) continue;
    serving.last_word = now;
    send_reply(serving.from, key, reply_of(Reply::WORKING), {});
  }
}

void Calls::send_reply(const Address& to, uint64_t request, Reply reply, Bytes payload) {
  reply.set_request(request);
  checkpoint_wire::Envelope envelope;
  *envelope.mutable_reply() = std::move(reply);
  network_.send(to, Lane::bulk, encode(envelope, std::move(payload)));
}

void Calls::serve(const Address& from, checkpoint_wire::Message message) {
  serving_[message.checksum] = {from, loop_.now()};
  Answer answer = lifetime_.guard([this, from, key = message.checksum](Reply reply, Bytes payload) {
    serving_.erase(key);
    send_reply(from, key, std::move(reply), std::move(payload));
  });
  checkpoint_wire::Request& request = *message.envelope.mutable_request();
  if (request.replica() != settings_.name) {
    return answer(reply_of(Reply::SILENT, "has left its address to another node"), {});
  }
  server_(from, std::move(request), std::move(message.payload), std::move(answer));
}

void Calls::give_up_if(const std::function<bool(Pending&)>& hopeless, const std::string& reason) {
  for (auto call = pending_.begin(); call != pending_.end();) {
    if (!hopeless(call->second)) {
      ++call;
      continue;
    }
    loop_.after({}, lifetime_.guard([answer = std::move(call->second.answer), reason] {
      answer(reply_of(Reply::SILENT, reason), {});
    }));
    if (settings_.name.empty()) silent_.insert(call->second.address);
    call = pending_.erase(call);
    ++unanswered_;
  }
}

/// Returns whether the call is to be given up.
bool Calls::tick(Pending& call) const {
  const size_t arriving = call.counts_arriving_bytes ? network_.arriving_bytes(call.address, Lane::bulk) : 0;
  if (std::exchange(call.arriving_bytes, arriving) != arriving && arriving != 0)
    call.silent_ticks = call.ticks = 0;
  const int most_silent_ticks = call.insists() ? ticks_with_no_other_hope : ticks_of_patience;
  return ++call.silent_ticks >= most_silent_ticks || ++call.ticks >= longest_call_ticks;
}

void Calls::schedule_tick() {
  if (ticking_ || pending_.empty()) return;
  ticking_ = true;
  loop_.after(settings_.patience / ticks_of_patience, lifetime_.guard([this] {
    give_up_if([this](Pending& call) { return tick(call); }, "does not answer");
    ticking_ = false;
    schedule_tick();
  }));
}

}  // namespace halo

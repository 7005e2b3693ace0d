#include "exchange/links.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "platform/network.hpp"

namespace halo {

Links::Links(const FrameHeader& own, Send send) : own_(own), send_(std::move(send)), epoch_(own.epoch) {}

Links::Link& Links::link_to(StepperId peer) {
  const std::scoped_lock lock(mutex_);
  const auto [link, is_new] = links_.try_emplace(peer);
  if (is_new && is_held_) link->second.out.state = Outlet::State::paused;
  return link->second;
}

void Links::for_each_outlet(const auto& visit) {
  std::vector<std::pair<StepperId, Outlet*>> outlets;
  {
    const std::scoped_lock lock(mutex_);
    for (auto& [peer, link] : links_) outlets.emplace_back(peer, &link.out);
  }
  for (const auto& [peer, out] : outlets) {
    const std::scoped_lock lock(out->mutex);
    visit(peer, *out);
  }
}

void Links::change_log(Outlet& out, const auto& change) {
  const uint64_t before = out.log.bytes();
  change(out.log);
  logged_bytes_ += out.log.bytes() - before;
}

FrameHeader Links::header_for(StepperId to, Round round) const {
  FrameHeader header = own_;
  header.epoch = epoch_;
  header.round = round;
  header.to_stepper = to;
  return header;
}

void Links::add(const TakeOver& take_over) {
  const std::scoped_lock lock(mutex_);
  take_overs_.emplace(take_over.node, take_over);
}

StepperId Links::stepper_of(NodeIndex node, uint64_t state) const {
  const std::scoped_lock lock(mutex_);
  StepperId stepper = node;
  for (auto [entry, end] = take_overs_.equal_range(node); entry != end; ++entry) {
    if (entry->second.first_state <= state) stepper = entry->second.stepper;
  }
  return stepper;
}

std::optional<StepperId> Links::heir_of(NodeIndex node, uint64_t state) const {
  const std::scoped_lock lock(mutex_);
  const auto heir = std::ranges::find(heirs_, node, &Heir::node);
  return heir != heirs_.end() && state > heir->saved_state ? std::optional(heir->id) : std::nullopt;
}

void Links::set_heirs(const std::vector<Heir>& heirs) {
  const auto has = [](const std::vector<Heir>& some, StepperId id) {
    return std::ranges::count(some, id, &Heir::id) != 0;
  };
  for (const Heir& heir : heirs) {
    Outlet& out = link_to(heir.id).out;
    const std::scoped_lock lock(out.mutex);
    if (!has(heirs_, heir.id)) out.state = Outlet::State::paused;
    if (heir.is_listening && out.state == Outlet::State::paused) open(heir.id, out, out.sent);
  }
  for (const Heir& heir : heirs_) {
    // One that has taken over is no longer listed either, and its link goes on.
    if (!has(heirs, heir.id) && stepper_of(heir.node, UINT64_MAX) != heir.id) abandon(heir.id);
  }
  const std::scoped_lock lock(mutex_);
  heirs_ = heirs;
}

void Links::abandon(StepperId heir) {
  Outlet& out = link_to(heir).out;
  const std::scoped_lock lock(out.mutex);
  out.state = Outlet::State::abandoned;
  change_log(out, [](FrameLog& log) { log.drop(UINT64_MAX, log.end()); });
}

std::vector<StepperId> Links::abandoned_heirs() {
  std::vector<StepperId> abandoned;
  for (const Heir& heir : heirs_) {
    Outlet& out = link_to(heir.id).out;
    const std::scoped_lock lock(out.mutex);
    if (out.state == Outlet::State::abandoned) abandoned.push_back(heir.id);
  }
  return abandoned;
}

void Links::hold() {
  {
    const std::scoped_lock lock(mutex_);
    is_held_ = true;
  }
  for_each_outlet([](StepperId, Outlet& out) {
    if (out.state != Outlet::State::abandoned) out.state = Outlet::State::paused;
  });
}

void Links::resume(uint64_t epoch, const std::set<StepperId>& steppers) {
  epoch_ = epoch;
  {
    const std::scoped_lock lock(mutex_);
    is_held_ = false;
  }
  for_each_outlet([&](StepperId peer, Outlet& out) {
    if (!steppers.contains(peer) || out.state == Outlet::State::open) return;
    if (out.state == Outlet::State::abandoned) throw Corrupt("a node lacked the memory to keep its frames");
    if (out.sent == 0 || out.log.last_state() <= delivered_state_) return open(peer, out, out.sent);
    out.state = Outlet::State::asking;
    send_count(peer, Round::ask, 0);
  });
}

void Links::redirect(NodeIndex node, StepperId heir, uint64_t first_state) {
  const std::unique_lock no_sends(redirecting_);
  Outlet &old = link_to(stepper_of(node, UINT64_MAX)).out, &out = link_to(heir).out;
  if (&old == &out) throw Corrupt("an heir has the id of the stepper that it replaces");
  add({node, heir});
  const std::scoped_lock locks(old.mutex, out.mutex);
  if (old.state == Outlet::State::abandoned || old.log.first_whole_state() > first_state)
    throw Corrupt("a node lacked the memory to keep the frames that a replay needs");
  out.log = FrameLog(first_state);
  for (uint64_t part = old.log.begin(); part < old.log.end(); ++part) {
    FrameHeader header = peek_frame(old.log[part]);
    if (header.step < first_state) continue;
    Bytes fragment = old.log[part];
    header.part = out.log.end();
    header.to_stepper = heir;
    seal_frame(header, fragment);
    change_log(out, [&](FrameLog& log) { log.add(std::move(fragment)); });
  }
  change_log(old, [](FrameLog& log) { log = FrameLog(UINT64_MAX); });
  old.sent = 0;
}

void Links::send_count(StepperId to, Round round, uint64_t fragments) {
  FrameHeader header = header_for(to, round);
  header.part = fragments;
  Bytes frame = new_frame();
  seal_frame(header, frame);
  send_(to, std::move(frame));
}

void Links::mend(ByteView frame) {
  const FrameHeader header = peek_frame(frame);
  {
    // The frame has waited for this thread, while the epoch may have ended.
    const std::scoped_lock lock(mutex_);
    if (is_held_ || header.epoch != epoch_) return;
  }
  Link& link = link_to(header.from_stepper);
  if (header.round == Round::ask) {
    std::unique_lock lock(link.in.mutex);
    const uint64_t fragments = link.in.fragments;
    lock.unlock();
    return send_count(header.from_stepper, Round::answer, fragments);
  }
  const std::scoped_lock lock(link.out.mutex);
  if (link.out.state != Outlet::State::asking || header.part < link.out.log.begin() ||
      header.part > link.out.sent)
    throw Corrupt(fmt::format("node {} lacks frames that there was no memory to keep", header.sender));
  open(header.from_stepper, link.out, header.part);
}

void Links::open(StepperId to, Outlet& out, uint64_t first_part) {
  out.state = Outlet::State::open;
  for (out.sent = first_part; out.sent < out.log.end(); ++out.sent) {
    Bytes fragment = out.log[out.sent];
    FrameHeader header = peek_frame(fragment);
    if (std::exchange(header.epoch, epoch_) != epoch_) seal_frame(header, fragment);
    send_(to, std::move(fragment));
  }
}

void Links::trim_logs(uint64_t state) {
  for_each_outlet(
      [&](StepperId, Outlet& out) { change_log(out, [&](FrameLog& log) { log.drop(state, out.sent); }); });
}

uint64_t Links::first_logged_state(const std::set<StepperId>& steppers) {
  uint64_t state = 0;
  for_each_outlet([&](StepperId peer, Outlet& out) {
    if (!steppers.contains(peer)) return;
    state = std::max(state, out.state == Outlet::State::abandoned ? UINT64_MAX : out.log.first_whole_state());
  });
  return state;
}

void Links::limit_logs(uint64_t bytes) {
  most_logged_bytes_ = bytes;
  shed_logs();
}

void Links::shed_logs() {
  while (logged_bytes_ > most_logged_bytes_) {
    uint64_t oldest_sent = UINT64_MAX;
    std::pair<uint64_t, StepperId> longest;
    for_each_outlet([&](StepperId peer, Outlet& out) {
      if (out.log.bytes() == 0) return;
      if (out.log.begin() < out.sent) oldest_sent = std::min(oldest_sent, out.log.oldest_state());
      longest = std::max(longest, {out.log.bytes(), peer});
    });
    if (longest.first == 0) return;  // Another thread has made room.
    if (oldest_sent != UINT64_MAX) {
      trim_logs(oldest_sent);
      continue;
    }
    Outlet& out = link_to(longest.second).out;
    const std::scoped_lock lock(out.mutex);
    if (out.state == Outlet::State::open) continue;  // It has been opened meanwhile.
    out.state = Outlet::State::abandoned;
    change_log(out, [](FrameLog& log) { log.drop(UINT64_MAX, log.end()); });
  }
}

void Links::pass(StepperId to, Outlet& out, Bytes fragment) {
  if (out.state == Outlet::State::abandoned) return;
  if (out.state != Outlet::State::open)
    return change_log(out, [&](FrameLog& log) { log.add(std::move(fragment)); });
  change_log(out, [&](FrameLog& log) {
    fragment.size() > most_logged_bytes_ ? log.skip(peek_frame(fragment).step)
                                         : log.add(Bytes(ByteView(fragment)));
  });
  ++out.sent;
  send_(to, std::move(fragment));
}

size_t Links::send(NodeIndex to, Round round, uint64_t step, Bytes frame) {
  const size_t bytes = frame.size();
  if (step < first_sent_state_) return bytes;
  const std::shared_lock no_redirection(redirecting_);
  const StepperId stepper = stepper_of(to, step), heir = heir_of(to, step).value_or(stepper);
  Bytes copy = heir != stepper ? frame : Bytes();
  send_to_stepper(stepper, round, step, std::move(frame));
  if (heir != stepper) send_to_stepper(heir, round, step, std::move(copy));
  return bytes;
}

void Links::send_to_stepper(StepperId to, Round round, uint64_t step, Bytes frame) {
  Outlet& out = link_to(to).out;
  std::unique_lock lock(out.mutex);
  const auto send_fragment = [&](Bytes fragment, bool last) {
    FrameHeader header = header_for(to, round);
    header.last = last ? 1 : 0;
    header.step = step;
    header.part = out.log.end();
    seal_frame(header, fragment);
    pass(to, out, std::move(fragment));
  };
  constexpr size_t fragment_bytes = max_message_bytes / 2;
  if (frame.size() <= fragment_bytes) {
    send_fragment(std::move(frame), true);
  } else {
    for (ByteView rest = after_header(frame); !rest.empty();) {
      Bytes fragment = new_frame();
      fragment.append(rest.first(std::min(rest.size(), fragment_bytes)));
      rest = rest.subspan(fragment.size() - sizeof(FrameHeader));
      send_fragment(std::move(fragment), rest.empty());
    }
  }
  lock.unlock();
  shed_logs();
}

std::optional<Bytes> Links::receive(Bytes frame) {
  const ByteView body = frame_body(frame);
  const FrameHeader header = peek_frame(frame);
  if (header.run != own_.run || header.epoch != epoch_) return std::nullopt;
  // A process that was dismissed as an heir may get that heir's frames after it has joined as a newcomer.
  if (header.to_stepper != own_.from_stepper) return std::nullopt;
  if (header.sender == own_.sender && header.round != Round::digest) {
    throw Corrupt("a frame names its receiver as its sender");
  }
  if (header.round == Round::ask || header.round == Round::answer) return frame;
  Inlet& in = link_to(header.from_stepper).in;
  const std::scoped_lock lock(in.mutex);
  if (header.part != in.fragments) {
    throw Corrupt(fmt::format("a frame from node {} was lost before step {}", header.sender, header.step));
  }
  ++in.fragments;
  if (std::optional<Bytes> begun = std::exchange(in.partial, std::nullopt)) {
    begun->append(body);
    frame = std::move(*begun);
  }
  if (header.last != 0) return frame;
  in.partial = std::move(frame);
  return std::nullopt;
}

}  // namespace halo

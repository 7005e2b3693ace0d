#include "exchange/links.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "platform/network.hpp"

namespace halo {

Links::Links(const FrameHeader& own, Send send) : own_(own), send_(std::move(send)) {}

Links::Link& Links::link_to(StepperId peer) {
  const std::scoped_lock lock(mutex_);
  return links_[peer];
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
    if (!has(heirs_, heir.id)) out.state = Outlet::State::logged;
    if (!heir.is_listening || out.state != Outlet::State::logged) continue;
    for (Bytes& fragment : end_log(out, Outlet::State::open)) send_(heir.id, std::move(fragment));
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
  end_log(out, Outlet::State::abandoned);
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

std::vector<Bytes> Links::end_log(Outlet& out, Outlet::State next) {
  out.state = next;
  for (const Bytes& fragment : out.log) logged_bytes_ -= fragment.capacity();
  return std::exchange(out.log, {});
}

void Links::pass(StepperId to, Outlet& out, Bytes fragment) {
  if (out.state == Outlet::State::open) return send_(to, std::move(fragment));
  if (out.state == Outlet::State::abandoned) return;
  if ((logged_bytes_ += out.log.emplace_back(std::move(fragment)).capacity()) > most_logged_bytes_)
    end_log(out, Outlet::State::abandoned);
}

size_t Links::send(NodeIndex to, Round round, uint64_t step, Bytes frame) {
  const size_t bytes = frame.size();
  if (step < first_sent_state_) return bytes;
  const StepperId stepper = stepper_of(to, step), heir = heir_of(to, step).value_or(stepper);
  Bytes copy = heir != stepper ? frame : Bytes();
  send_to_stepper(stepper, round, step, std::move(frame));
  if (heir != stepper) send_to_stepper(heir, round, step, std::move(copy));
  return bytes;
}

void Links::send_to_stepper(StepperId to, Round round, uint64_t step, Bytes frame) {
  Outlet& out = link_to(to).out;
  const std::scoped_lock lock(out.mutex);
  const auto send_fragment = [&](Bytes fragment, bool last) {
    FrameHeader header = own_;
    header.round = round;
    header.last = last ? 1 : 0;
    header.step = step;
    header.part = out.fragments++;
    header.to_stepper = to;
    seal_frame(header, fragment);
    pass(to, out, std::move(fragment));
  };
  constexpr size_t fragment_bytes = max_message_bytes / 2;
  if (frame.size() <= fragment_bytes) return send_fragment(std::move(frame), true);
  for (ByteView rest = after_header(frame); !rest.empty();) {
    Bytes fragment = new_frame();
    fragment.append(rest.first(std::min(rest.size(), fragment_bytes)));
    rest = rest.subspan(fragment.size() - sizeof(FrameHeader));
    send_fragment(std::move(fragment), rest.empty());
  }
}

std::optional<Bytes> Links::receive(Bytes frame) {
  const ByteView body = frame_body(frame);
  const FrameHeader header = peek_frame(frame);
  if (header.run != own_.run || header.epoch != own_.epoch) return std::nullopt;
  // A process that was dismissed as an heir may get that heir's frames after it has joined as a newcomer.
  if (header.to_stepper != own_.from_stepper) return std::nullopt;
  if (header.sender == own_.sender && header.round != Round::digest) {
    throw Corrupt("a frame names its receiver as its sender");
  }
  Inlet& in = link_to(header.from_stepper).in;
  const std::scoped_lock lock(in.mutex);
  if (header.part != in.fragments++) {
    throw Corrupt(fmt::format("a frame from node {} was lost before step {}", header.sender, header.step));
  }
  if (std::optional<Bytes> begun = std::exchange(in.partial, std::nullopt)) {
    begun->append(body);
    frame = std::move(*begun);
  }
  if (header.last != 0) return frame;
  in.partial = std::move(frame);
  return std::nullopt;
}

}  // namespace halo

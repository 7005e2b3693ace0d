#include "exchange/witness.hpp"

#include "base/checksum.hpp"
#include "step/outbox.hpp"

namespace halo {

void add_witness_section(const StepRules& rules, const Shipment& shipment, Bytes& out) {
  uint64_t hash = 0;
  // Not of whole rows: a record's padding may hold anything.
  for (size_t kind = 0; kind < shipment.migrants.size(); ++kind) {
    for_each_row(shipment.migrants[kind], rules.formats[kind].migrant_bytes, [&](const std::byte* row) {
      hash += checksum({row, RowFormat::record_at});
    });
  }
  for_each_row(shipment.agent_messages, rules.model->world.agent_message_bytes(), [&](const std::byte* row) {
    hash += checksum({row, sizeof(AgentMessage)});
  });
  if (hash != 0) add_section(out, SectionType::witness, 0, std::as_bytes(std::span(&hash, 1)));
}

uint64_t witness_of(ByteView frame, size_t kinds) {
  uint64_t hash = 0;
  for (const Section& section : sections_of(frame, kinds)) {
    if (section.type == SectionType::witness) hash += Reader(section.bytes).get<uint64_t>();
  }
  return hash;
}

void Witness::note(ByteView frame) {
  const FrameHeader header = peek_frame(frame);
  if (!has_sections(header.round)) return;
  const uint64_t hash = witness_of(frame, kinds_);
  const std::scoped_lock lock(mutex_);
  Sender& sender = senders_[header.sender];
  uint64_t& last = header.round == Round::far       ? sender.far_begun
                   : header.round == Round::far_end ? sender.far_through
                                                    : sender.near_through;
  last = std::max(last, header.step);
  if (hash != 0) sender.hashes[header.step] += hash;
}

void Witness::forget_through(uint64_t state) {
  const std::scoped_lock lock(mutex_);
  for (auto& [node, sender] : senders_)
    sender.hashes.erase(sender.hashes.begin(), sender.hashes.upper_bound(state));
}

std::vector<Testimony> Witness::since(uint64_t saved_state) const {
  const std::scoped_lock lock(mutex_);
  std::vector<Testimony> all;
  for (const auto& [node, sender] : senders_) {
    if (std::max({sender.near_through, sender.far_through, sender.far_begun}) <= saved_state) continue;
    Testimony& one = all.emplace_back(Testimony{node, sender.near_through, sender.far_through});
    one.is_whole = sender.far_begun <= sender.far_through;
    for (auto entry = sender.hashes.upper_bound(saved_state); entry != sender.hashes.end(); ++entry)
      one.hash += entry->second;
  }
  return all;
}

}  // namespace halo

#include "keeper/protocol/record.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/checksum.hpp"

namespace halo::keeping {

std::strong_ordering operator<=>(const Ballot& a, const Ballot& b) {
  return std::pair(a.round(), a.owner()) <=> std::pair(b.round(), b.owner());
}

std::strong_ordering operator<=>(const Version& a, const Version& b) {
  if (a.ballot() != b.ballot()) return a.ballot() <=> b.ballot();
  return std::pair(a.serial(), a.reissue()) <=> std::pair(b.serial(), b.reissue());
}

std::strong_ordering operator<=>(const StoredAnchor& a, const StoredAnchor& b) {
  return std::pair(a.generation(), a.revision()) <=> std::pair(b.generation(), b.revision());
}

bool operator==(const Seat& a, const Seat& b) {
  return a.address() == b.address() && a.incarnation() == b.incarnation();
}

Seat make_seat(const Address& address, uint64_t incarnation, const std::string& machine) {
  Seat seat;
  seat.set_address(address);
  seat.set_incarnation(incarnation);
  seat.set_machine(machine);
  return seat;
}

StoredAnchor to_stored(Anchor anchor) {
  StoredAnchor stored;
  stored.set_generation(anchor.generation);
  stored.set_revision(anchor.revision);
  stored.set_value(std::move(anchor.value));
  stored.mutable_drained_folders()->Assign(anchor.drained_folders.begin(), anchor.drained_folders.end());
  return stored;
}

Anchor from_stored(const StoredAnchor& stored) {
  return {stored.generation(),
          stored.revision(),
          stored.value(),
          {stored.drained_folders().begin(), stored.drained_folders().end()}};
}

Store::Revision revision_in(const Record& record, uint64_t generation) {
  return record.anchor().generation() == generation ? record.anchor().revision() : 0;
}

std::set<Address> witnesses_of(const Record& record) {
  std::set<Address> addresses;
  for (const Seat& seat : record.witnesses()) addresses.insert(seat.address());
  for (const Seat& seat : record.outgoing()) addresses.insert(seat.address());
  return addresses;
}

std::set<Address> nodes_of(const Record& record) {
  std::set<Address> nodes = witnesses_of(record);
  nodes.insert(record.nodes().begin(), record.nodes().end());
  return nodes;
}

std::string majority_machine(const Record& record) {
  for (const Seats* seats : {&record.witnesses(), &record.outgoing()}) {
    for (const Seat& seat : *seats) {
      const auto beside = std::ranges::count(*seats, seat.machine(), &Seat::machine);
      if (!seat.machine().empty() && 2 * beside > seats->size()) return seat.machine();
    }
  }
  return "";
}

bool is_voter(const Member& member) { return (member.serving() || !member.joins()) && !member.retiring(); }

size_t disk_quorum(size_t witnesses) {
  const size_t majority = witnesses / 2 + 1;
  return std::min(witnesses, witnesses - majority + 2);
}

bool is_quorum(const Seats& witnesses, const Answers& answers) {
  size_t seated = 0;
  size_t with_record = 0;
  size_t blank = 0;
  for (const Seat& seat : witnesses) {
    const auto found = answers.find(seat.address());
    if (found == answers.end()) continue;
    if (found->second.incarnation == seat.incarnation()) ++seated;
    ++(found->second.blank ? blank : with_record);
  }
  // An empty disk is an old one that shows it. The quorum allows for one, so only one counts.
  const auto count = static_cast<size_t>(witnesses.size());
  return count > 0 && (seated > count / 2 || with_record + std::min<size_t>(blank, 1) >= disk_quorum(count));
}

bool is_quorum(const Record& record, const Answers& answers) {
  return is_quorum(record.witnesses(), answers) &&
         (record.outgoing().empty() || is_quorum(record.outgoing(), answers));
}

bool rests_on_empty_disk(const Record& record, Answers answers) {
  if (!is_quorum(record, answers)) return false;
  std::erase_if(answers, [](const auto& entry) { return entry.second.blank; });
  const auto has_restarted = [&](const Seat& seat) {
    const auto found = answers.find(seat.address());
    return found != answers.end() && found->second.incarnation != seat.incarnation();
  };
  return !is_quorum(record, answers) && (std::ranges::any_of(record.witnesses(), has_restarted) ||
                                         std::ranges::any_of(record.outgoing(), has_restarted));
}

uint64_t checksum_of(const Hints& hints) {
  return checksum(view_of(fmt::format("{}", fmt::join(hints.witnesses(), " "))));
}

Bytes encode_saved(const Saved& saved) { return with_checksum(view_of(saved.SerializeAsString())); }

Saved decode_saved(ByteView bytes) {
  const std::optional<ByteView> body = checked_body(bytes);
  Saved saved;
  if (!body || !saved.ParseFromArray(body->data(), static_cast<int>(body->size())))
    throw Corrupt("the keeper's state is damaged");
  return saved;
}

}  // namespace halo::keeping

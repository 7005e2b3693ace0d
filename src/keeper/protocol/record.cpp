#include "keeper/protocol/record.hpp"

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

Seat make_seat(const Address& address, uint64_t incarnation) {
  Seat seat;
  seat.set_address(address);
  seat.set_incarnation(incarnation);
  return seat;
}

StoredAnchor to_stored(Anchor anchor) {
  StoredAnchor stored;
  stored.set_generation(anchor.generation);
  stored.set_revision(anchor.revision);
  stored.set_value(std::move(anchor.value));
  return stored;
}

Anchor from_stored(const StoredAnchor& stored) {
  return {stored.generation(), stored.revision(), stored.value()};
}

std::set<Address> witnesses_of(const Record& record) {
  std::set<Address> addresses;
  for (const Seat& seat : record.witnesses()) addresses.insert(seat.address());
  for (const Seat& seat : record.outgoing()) addresses.insert(seat.address());
  return addresses;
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

Bytes encode_saved(const Saved& saved) {
  const std::string body = saved.SerializeAsString();
  Bytes bytes;
  put(bytes, checksum(view_of(body)));
  bytes.append(view_of(body));
  return bytes;
}

Saved decode_saved(ByteView bytes) {
  Reader reader(bytes);
  const auto expected = reader.get<uint64_t>();
  const ByteView body = reader.take(reader.left());
  Saved saved;
  if (checksum(body) != expected || !saved.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    throw Corrupt("the keeper's state is damaged");
  }
  return saved;
}

}  // namespace halo::keeping

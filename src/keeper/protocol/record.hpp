// The order of records, the quorums that agree on them, and their form on disk.
#pragma once

#include <compare>
#include <map>
#include <set>
#include <string>

#include "keeper/keeper.hpp"
#include "keeper/keeping.pb.h"
#include "platform/network.hpp"

namespace halo::keeping {

using Seats = google::protobuf::RepeatedPtrField<Seat>;
using Addresses = google::protobuf::RepeatedPtrField<Address>;

std::strong_ordering operator<=>(const Ballot& a, const Ballot& b);
std::strong_ordering operator<=>(const Version& a, const Version& b);
std::strong_ordering operator<=>(const StoredAnchor& a, const StoredAnchor& b);
inline bool operator==(const Ballot& a, const Ballot& b) { return std::is_eq(a <=> b); }
inline bool operator==(const Version& a, const Version& b) { return std::is_eq(a <=> b); }
bool operator==(const Seat& a, const Seat& b);

Seat make_seat(const Address& address, uint64_t incarnation, const std::string& machine = {});
StoredAnchor to_stored(Anchor anchor);
Anchor from_stored(const StoredAnchor& stored);

/// Of the record's anchor, or 0 if that is of an earlier generation than this one.
Store::Revision revision_in(const Record& record, uint64_t generation);

/// The witnesses' addresses, those of the outgoing ones included.
std::set<Address> witnesses_of(const Record& record);
/// Those, and all other nodes that it lists.
std::set<Address> nodes_of(const Record& record);

/// The machine that has a majority of the witnesses, or of the outgoing ones. Empty if there is none, and
/// every quorum thus spans two machines.
std::string majority_machine(const Record& record);

/// Whether the etcd member counts towards etcd's quorum, and will go on doing so.
bool is_voter(const Member& member);

/// Who has answered, and from which of its lives.
struct Answer {
  uint64_t incarnation = 0;
  bool blank = false;  ///< found no record on its disk
};
using Answers = std::map<Address, Answer>;

/// How many of `witnesses` must answer when some speak only from a disk that they found at start-up:
/// so many that they share two with any majority, since one of the two may have an old disk.
size_t disk_quorum(size_t witnesses);

/// True if `answers` hold a majority of the very lives that were seated, whose memory cannot be old,
/// or else a disk quorum. Any two quorums thus share a witness that has forgotten nothing.
bool is_quorum(const Seats& witnesses, const Answers& answers);

/// The same for both the witnesses and the outgoing ones.
bool is_quorum(const Record& record, const Answers& answers);

/// True if the quorum in `answers` needs an empty disk, and has a witness that has restarted. The record may
/// then be from an old disk, and the empty disk that of a node that left the witnesses long ago.
bool rests_on_empty_disk(const Record& record, Answers answers);

/// Of every local run's record, which no campaign begins, on however many nodes.
constexpr uint64_t local_lineage = 1;

/// Paths in a node's data folder.
inline const std::string saved_path = "keeper/state";
inline const std::string hints_path = "keeper/witnesses";

uint64_t checksum_of(const Hints& hints);

Bytes encode_saved(const Saved& saved);
/// Throws Corrupt.
Saved decode_saved(ByteView bytes);

}  // namespace halo::keeping

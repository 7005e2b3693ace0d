// The order of register states, the quorums that agree on them, and their form on disk.
#pragma once

#include <compare>
#include <map>
#include <set>
#include <string>

#include "keeper/keeper.hpp"
#include "keeper/keeping.pb.h"
#include "platform/network.hpp"

namespace halo::keeping {

using VoterIds = google::protobuf::RepeatedPtrField<VoterId>;
using Addresses = google::protobuf::RepeatedPtrField<Address>;

std::strong_ordering operator<=>(const Ballot& a, const Ballot& b);
std::strong_ordering operator<=>(const Version& a, const Version& b);
std::strong_ordering operator<=>(const StoredCommittedValue& a, const StoredCommittedValue& b);
inline bool operator==(const Ballot& a, const Ballot& b) { return std::is_eq(a <=> b); }
inline bool operator==(const Version& a, const Version& b) { return std::is_eq(a <=> b); }
bool operator==(const VoterId& a, const VoterId& b);

VoterId make_voter_id(const Address& address, uint64_t incarnation, const std::string& machine = {},
                      const std::string& rack = {});
StoredCommittedValue to_stored(CommittedValue committed_value);
CommittedValue from_stored(const StoredCommittedValue& stored);

/// Of the register state's committed value, or 0 if that is of an earlier generation than this one.
Store::Revision revision_in(const RegisterState& register_state, uint64_t generation);

/// The voters' addresses, those of the outgoing ones included.
std::set<Address> voters_of(const RegisterState& register_state);
/// Those, and all other nodes that it lists.
std::set<Address> nodes_of(const RegisterState& register_state);

/// The machine that has a majority of the voters, or of the outgoing ones. Empty if there is none, and
/// every quorum thus spans two machines.
std::string majority_machine(const RegisterState& register_state);

/// Whether the etcd member counts towards etcd's quorum, and will go on doing so.
bool is_voting_member(const Member& member);

/// Who has answered, and from which of its lives.
struct Answer {
  uint64_t incarnation = 0;
  bool blank = false;  ///< found no register state on its disk
};
using Answers = std::map<Address, Answer>;

/// How many of `voters` must answer when some speak only from a disk that they found at start-up:
/// so many that they share two with any majority, since one of the two may have an old disk.
size_t disk_quorum(size_t voters);

/// True if `answers` hold a majority of the very lives that were seated, whose memory cannot be old,
/// or else a disk quorum. Any two quorums thus share a voter that has forgotten nothing.
bool is_quorum(const VoterIds& voters, const Answers& answers);

/// The same for both the voters and the outgoing ones.
bool is_quorum(const RegisterState& register_state, const Answers& answers);

/// True if the quorum in `answers` needs an empty disk, and has a voter that has restarted. The register
/// state may then be from an old disk, and the empty disk that of a node that left the voters long ago.
bool rests_on_empty_disk(const RegisterState& register_state, Answers answers);

/// Of every local run's register state, which no campaign begins, on however many nodes.
constexpr uint64_t local_cluster_id = 1;

/// Paths in a node's data folder.
inline const std::string saved_path = "keeper/state";
inline const std::string hints_path = "keeper/witnesses";

uint64_t checksum_of(const Hints& hints);

Bytes encode_saved(const Saved& saved);
/// Throws Corrupt.
Saved decode_saved(ByteView bytes);

}  // namespace halo::keeping

#include "keeper/protocol/register_state.hpp"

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

std::strong_ordering operator<=>(const StoredCommittedValue& a, const StoredCommittedValue& b) {
  return std::pair(a.generation(), a.revision()) <=> std::pair(b.generation(), b.revision());
}

bool operator==(const VoterId& a, const VoterId& b) {
  return a.address() == b.address() && a.incarnation() == b.incarnation();
}

VoterId make_voter_id(const Address& address, uint64_t incarnation, const std::string& machine,
                      const std::string& rack) {
  VoterId voter_id;
  voter_id.set_address(address);
  voter_id.set_incarnation(incarnation);
  voter_id.set_machine(machine);
  voter_id.set_rack(rack);
  return voter_id;
}

StoredCommittedValue to_stored(CommittedValue committed_value) {
  StoredCommittedValue stored;
  stored.set_generation(committed_value.generation);
  stored.set_revision(committed_value.revision);
  stored.set_value(std::move(committed_value.value));
  stored.mutable_drained_folders()->Assign(committed_value.drained_folders.begin(),
                                           committed_value.drained_folders.end());
  return stored;
}

CommittedValue from_stored(const StoredCommittedValue& stored) {
  return {stored.generation(),
          stored.revision(),
          stored.value(),
          {stored.drained_folders().begin(), stored.drained_folders().end()}};
}

Store::Revision revision_in(const RegisterState& register_state, uint64_t generation) {
  return register_state.committed_value().generation() == generation
             ? register_state.committed_value().revision()
             : 0;
}

std::set<Address> voters_of(const RegisterState& register_state) {
  std::set<Address> addresses;
  for (const VoterId& voter_id : register_state.voters()) addresses.insert(voter_id.address());
  for (const VoterId& voter_id : register_state.outgoing()) addresses.insert(voter_id.address());
  return addresses;
}

std::set<Address> nodes_of(const RegisterState& register_state) {
  std::set<Address> nodes = voters_of(register_state);
  nodes.insert(register_state.nodes().begin(), register_state.nodes().end());
  return nodes;
}

std::string majority_machine(const RegisterState& register_state) {
  for (const VoterIds* voter_ids : {&register_state.voters(), &register_state.outgoing()}) {
    for (const VoterId& voter_id : *voter_ids) {
      const auto beside = std::ranges::count(*voter_ids, voter_id.machine(), &VoterId::machine);
      if (!voter_id.machine().empty() && 2 * beside > voter_ids->size()) return voter_id.machine();
    }
  }
  return "";
}

bool is_voting_member(const Member& member) {
  return (member.serving() || !member.joins()) && !member.retiring();
}

size_t disk_quorum(size_t voters) {
  const size_t majority = voters / 2 + 1;
  return std::min(voters, voters - majority + 2);
}

bool is_quorum(const VoterIds& voters, const Answers& answers) {
  size_t seated = 0;
  size_t with_register_state = 0;
  size_t blank = 0;
  for (const VoterId& voter_id : voters) {
    const auto found = answers.find(voter_id.address());
    if (found == answers.end()) continue;
    if (found->second.incarnation == voter_id.incarnation()) ++seated;
    ++(found->second.blank ? blank : with_register_state);
  }
  // An empty disk is an old one that shows it. The quorum allows for one, so only one counts. It outvotes no
  // absent voter, since a disk beside it may be old too.
  const auto count = static_cast<size_t>(voters.size());
  const bool counts_blank = blank != 0 && with_register_state + blank == count;
  return count > 0 &&
         (seated > count / 2 || with_register_state + (counts_blank ? 1 : 0) >= disk_quorum(count));
}

bool is_quorum(const RegisterState& register_state, const Answers& answers) {
  return is_quorum(register_state.voters(), answers) &&
         (register_state.outgoing().empty() || is_quorum(register_state.outgoing(), answers));
}

bool rests_on_empty_disk(const RegisterState& register_state, Answers answers) {
  if (!is_quorum(register_state, answers)) return false;
  std::erase_if(answers, [](const auto& entry) { return entry.second.blank; });
  const auto has_restarted = [&](const VoterId& voter_id) {
    const auto found = answers.find(voter_id.address());
    return found != answers.end() && found->second.incarnation != voter_id.incarnation();
  };
  return !is_quorum(register_state, answers) &&
         (std::ranges::any_of(register_state.voters(), has_restarted) ||
          std::ranges::any_of(register_state.outgoing(), has_restarted));
}

uint64_t checksum_of(const Hints& hints) {
  return checksum(view_of(fmt::format("{}", fmt::join(hints.voters(), " "))));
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

#include "frame_auditor.hpp"

#include "base/checksum.hpp"
#include "cluster/topology.hpp"
#include "exchange/ghost_sender.hpp"
#include "exchange/heirs.hpp"

namespace halo::simulation {
namespace {

bool is_key_frame(ByteView frame) {
  return std::ranges::all_of(sections_of(frame, UINT16_MAX), [](const Section& section) {
    return section.type != SectionType::ghosts || load<GhostSection>(section.bytes.data()).rows_before == 0;
  });
}

}  // namespace

bool FrameAuditor::is_sent_again(Link& link, ByteView frame, Findings& findings) {
  const FrameHeader header = peek_frame(frame);
  // An epoch may begin with any frame that an earlier one has sent.
  if (link.epoch < header.epoch) link.next_part = std::min<uint64_t>(header.part, link.hashes.size());
  findings.expect(std::exchange(link.epoch, header.epoch) <= header.epoch, "a frame names an ended epoch");
  findings.expect(header.part == link.next_part++, "a link or a log has a gap before step {}", header.step);
  const uint64_t hash = checksum(after_header(frame)) + header.step;
  if (header.part >= link.hashes.size()) return link.hashes.push_back(hash), false;
  findings.expect(hash == link.hashes[header.part], "a frame for step {} was sent again with other bytes",
                  header.step);
  findings.count("a frame is sent again from a log");
  return true;
}

void FrameAuditor::note_replay(const wire::Begin& begin, Findings& findings) {
  if (!replays_.insert(begin.epoch()).second) return;
  const wire::Replay& replay = begin.adoption().replay();
  const wire::Agenda& agenda = begin.adoption().agenda();
  const Topology topology(agenda.topology());
  const uint64_t origin = begin.origin_epoch();
  findings.count(replay.lost_size() == 1 ? "a lost region is replayed"
                                         : "several regions are replayed at once");
  if (replay.has_introductions()) findings.count("a region is replayed from its stepper's first state");
  if (!agenda.save().snapshots().empty() && agenda.save().snapshots(0) > begin.step())
    findings.count("a region is replayed during a save");
  for (const wire::Replay::Lost& lost : replay.lost()) {
    replaced_in_[{origin, lost.node()}] = begin.epoch();
    for (StepperId id = lost.heir(); id <= lost.heir() + lost.hosts_size(); ++id) {
      const Player player{begin.epoch(), replay.last_step(), id != lost.heir()};
      findings.expect(players_.emplace(Stepper(origin, id), player).second,
                      "a stepper's id was given out twice");
    }
    for (const NodeIndex node : topology.nodes())
      latest_near_.erase({{origin, topology.stepper_of(node)}, lost.node()});
    for (const wire::Testimony& had : lost.testimonies())
      latest_near_[{{origin, topology.stepper_of(had.node())}, lost.node()}] = had.near_through();
  }
}

void FrameAuditor::note(ByteView frame, Findings& findings) {
  const FrameHeader header = peek_frame(frame);
  if (header.round == Round::ask || header.round == Round::answer) return;
  const uint64_t origin = origins_.at(header.epoch);
  const Stepper from(origin, header.from_stepper), to(origin, header.to_stepper);
  Link& link = links_[{from, header.to_stepper}];
  if (is_sent_again(link, frame, findings)) return;
  // A lost node may live on, but nobody takes the frames of its epoch.
  if (header.epoch < replaced_in_[{origin, header.sender}]) return;
  const auto player = players_.find(from), partner = players_.find(to);
  if (player != players_.end()) {
    const auto [epoch, last_state, is_stand_in] = player->second;
    const bool stays_in_cast = partner != players_.end() && partner->second.epoch == epoch;
    findings.expect(header.step <= last_state ? stays_in_cast : !is_stand_in,
                    "a frame for step {} has left a replay, or a stand-in has gone on", header.step);
    if (!stays_in_cast && link.hashes.size() == 1) findings.count("the heir of a lost node goes live");
  }
  if (header.round == Round::digest) {
    findings.expect(
        last_states_.emplace(from, header.step).second && first_states_.emplace(to, header.step + 1).second,
        "a region was handed over twice at step {}", header.step);
    return findings.count("a node sends its heir a digest");
  }
  const auto last = last_states_.find(from), first = first_states_.find(from);
  findings.expect(last == last_states_.end() || header.step <= last->second,
                  "a node sent a frame for step {}, which is its heir's", header.step);
  findings.expect(header.from_stepper < first_heir_id || player != players_.end() ||
                      (first != first_states_.end() && header.step >= first->second),
                  "an heir sent a frame for step {} without its node's digest of the step before",
                  header.step);
  if (header.round > Round::hand_over) return;
  findings.expect(std::exchange(link.has_near_frame, true) || is_key_frame(frame),
                  "the first frame of a link or a log, for step {}, is no key frame", header.step);
  const auto [latest, is_new] = latest_near_.try_emplace({to, header.sender}, header.step);
  findings.expect(is_new || std::exchange(latest->second, header.step) < header.step,
                  "a link took two frames for step {}", header.step);
}

}  // namespace halo::simulation

// The nodes that the coordinator hears from. Nothing here is stored: a new coordinator learns it anew.
//
// A node is dropped after a long silence, or at once if two connections to it fail in a row. If one that
// was dropped turns out to have been only late, longer silences are borne for a while. A roll call
// asks every node for a fresh heartbeat, so once all have answered or been dropped, the membership is right
// about who is there, what each holds, and that each has left the epochs that have ended.
//
// Heartbeats are small, and a faulty link may drop only large packets. So a node is taken on, and kept, only
// if a padded heartbeat reply and its padded answer get through: at first, and then every few seconds.
//
// A node that reaches no etcd member can neither look up who leads nor complain. So the membership remembers
// *absentees*, which were dropped or were known before it began, and can invite them with a heartbeat reply.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <unordered_map>

#include "cluster/coordinator/facts/speed_memory.hpp"
#include "cluster/coordinator/suspects/suspect_table.hpp"
#include "cluster/node_table.hpp"
#include "cluster/services.hpp"
#include "cluster/timing.hpp"
#include "cluster/wire.hpp"

namespace halo {

struct Member {
  wire::Heartbeat latest;  ///< without the inventory and the metadata files
  wire::MetadataFileList metadata_files;
  wire::Heartbeat::Inventory inventory;  ///< has its copies only while the hooks are called
  uint32_t site = 0;                     ///< see Membership::site; differs for each whole inventory
  bool has_slow_disk = false;
  bool has_suspect_disk = false;  ///< it is serving a term, since it was slow or refused a shard
  uint64_t session = 0;           ///< differs each time that a node is taken on
  bool leaving = false;           ///< by the table of nodes, or by its own word
  bool is_draining = false;       ///< it is leaving, and the table has not retired it yet
  /// If it leaves by a deadline: half way to that, by the loop's clock. See epochs/departures.hpp.
  std::optional<Duration> last_call;
  std::optional<Duration> deadline;
  bool has_had_work = false;
  bool ends_after_save = false;  ///< it has been given notice, and the others cannot take its work
  bool may_end = false;          ///< as in the heartbeat reply
  uint64_t issued_folder_id = 0;
  bool has_returned = false;  ///< this very process had been dropped
  bool is_stranger = false;   ///< its name is new to this coordinator
  /// If it is a stranger: an absent node that was last heard before it came, and then that one's own. They
  /// may all be one node, under several names.
  std::vector<std::string> predecessors;
  Duration heard{};
  bool link_broken = false;
  Duration arrived{};     ///< by the same clock as `heard`
  Duration joined{};      ///< by the loop's clock, as is the next
  Duration stepped_at{};  ///< in latest.stepped_run
  Duration passed_padding{};
  std::optional<Duration> owes_padding_since;
  uint64_t link_test = 0, speed_test = 0;  ///< the latest that it has been asked for
  wire::LoadTest load_test;                ///< likewise; has no id once it has been judged

  bool is_retired() const { return leaving && !is_draining; }
  bool is_spare() const { return latest.is_spare() && !has_had_work; }
  bool has_notice() const { return latest.has_seconds_left(); }
  bool counts(bool with_draining) const { return !leaving || (with_draining && is_draining); }
  uint64_t folder_key() const { return halo::folder_key(latest.folder_id(), name()); }
  bool awaits_folder_id() const { return issued_folder_id != 0 && issued_folder_id != latest.folder_id(); }
  bool owes_link_test() const { return link_test != 0 && latest.link_test() != link_test; }
  bool owes_speed_test() const { return speed_test != 0 && latest.speed_test() != speed_test; }
  const NodeStatus& status() const { return latest.status(); }
  const std::string& name() const { return status().name(); }
  const Address& address() const { return status().address(); }
  Medium medium() const { return static_cast<Medium>(status().storage()); }
  /// A copy on a disk that takes no metadata files would not outlive the metadata. A disk that has spoilt or
  /// refused a copy may do so with the next, and a slow one would hold up every save.
  Replica as_replica() const {
    const bool last_resort = metadata_files.disk_fails() || latest.disk_refuses() || latest.disk_fails() ||
                             !inventory.unreadable().empty() || has_suspect_disk;
    return {name(),  address(),   status().machine(), status().rack(),       status().free_disk_bytes(),
            leaving, last_resort, medium(),           latest.allows_memory()};
  }
};

inline constexpr const char* awaiting_disks =
    "waiting for machines that have a disk with room, since a power cut would take what is in memory; if "
    "the site has nothing better, start the nodes with --allow-memory or HALO_ALLOW_MEMORY=1";

/// The CopyCount::disks without which nothing of the run is confirmed.
uint32_t disks_needed(const RunMetadata& run);

/// A member as a place for copies.
struct Site : Replica {
  uint64_t name_key = 0, machine_key = 0;  ///< hashes
  bool is_draining = false;
  bool lacks_metadata = false;  ///< its disk takes no metadata files
  bool is_over_quota = false;
  bool hides_copies = false;  ///< its disk hangs, or cannot be listed, so it may have any
};

struct EpochNodes {
  uint64_t epoch = 0;
  std::vector<std::string> names;
};

class Membership {
 public:
  struct Hooks {
    /// The members or their inventories have changed, or a roll call has been answered.
    std::function<void()> changed;
    std::function<void(const Member&)> faulty;
    /// The member is new, or its list of metadata files is.
    std::function<void(const Member&)> listed_metadata_files;
    std::function<void(const Member&)> listed_copies = [](const Member&) {};
  };
  using Members = std::map<std::string, Member>;

  Membership(const Services& services, wire::Term term, size_t expected_nodes, Hooks hooks);

  /// Until now heartbeats were not answered.
  void open(uint64_t ended_epoch);
  void receive(wire::Heartbeat heartbeat);
  void broken(const Address& peer);
  void tick();

  const Members& members() const { return members_; }
  const Member* find(const std::string& name) const;
  const Member* at(const Address& address) const;
  /// Rises when a member comes, goes or starts to leave.
  uint64_t version() const { return version_; }
  /// Rises when the copies that members have may count for less, or more.
  uint64_t sites_version() const { return sites_version_; }
  /// Null once that member has gone, or has listed all its copies anew.
  const Site* site(uint32_t number) const { return sites_[number].get(); }
  /// Those of all members.
  std::vector<const Site*> sites() const;
  ReplicasPtr replicas() const;
  /// The most copies that a shard could have.
  CopyCount room() const;
  /// For a file that has no sound copy: the members whose damaged copies may together give one. Failing that,
  /// a member on shared storage, where the folder of a node that has gone may have the file.
  std::vector<std::string> salvage_sources(const std::string& file) const;
  /// Of an epoch that this node has begun, or has been in.
  void note_epoch(EpochNodes nodes) { epoch_nodes_ = std::move(nodes); }
  /// Those that are no members. None unless that epoch is the last that was noted.
  std::vector<std::string> absent_from(uint64_t epoch) const;
  /// Those too that have restarted, and so know nothing of it.
  std::vector<std::string> lost_from(uint64_t epoch) const;

  /// Rises with `version`, and when the peers change that a member cannot reach.
  uint64_t links_version() const { return version_ + link_reports_; }
  /// The latest that any member has known of.
  uint64_t latest_epoch() const { return latest_epoch_; }
  /// Whether some member but this node is not leaving.
  bool others_can_lead() const;
  /// What most voters' round trips to this node take, if they lay them to its own link; otherwise 0.
  double own_round_trip_seconds() const;
  /// Whether nodes have stopped arriving.
  bool settled() const;
  Duration since_opening() const { return clock_.now() - opened_; }
  Duration since_last_arrival() const { return clock_.now() - last_arrival_; }
  /// Every absent node has been away for so long.
  Duration since_last_drop() const { return clock_.now() - std::max(opened_, last_drop_); }
  /// When the members last made a step of the run, as they tell it. A new coordinator has no other way to
  /// know.
  std::optional<Duration> last_step_time(uint64_t run) const;

  /// The latest few, if there are many.
  std::vector<Address> absentees() const;
  void note_absentee(const Address& node);
  /// It becomes the last of the absentees, unless it is one or is a member.
  void note_earlier_node(const Address& node);
  /// Call it at every tick while they are wanted.
  void invite_absentees();

  SpeedMemory& speeds() { return speeds_; }
  SuspectTable& suspects() { return suspects_; }
  const SuspectTable& suspects() const { return suspects_; }

  void call_roll();
  /// Tells the members that the term is over, so that they look for a successor at once.
  void dismiss() const;
  void end_epoch(uint64_t epoch);
  /// Whether nodes are to keep the steppers of ended epochs, as at first. See epochs/adoption.hpp.
  void have_steppers_held(bool held) { drops_steppers_ = !held; }
  bool roll_answered() const { return unanswered_ == 0; }

  void ask_to_leave(const std::string& name, NodeTable::State state);
  /// The member's machine goes in so many seconds, or sooner if that has been said before.
  void set_deadline(const std::string& name, double seconds_left);
  void note_work(const std::string& name) { members_.at(name).has_had_work = true; }
  void have_end_after_save(const std::string& name) { members_.at(name).ends_after_save = true; }
  bool any_ends_after_save() const {
    return std::ranges::any_of(members_, [](const auto& entry) { return entry.second.ends_after_save; });
  }
  void let_end(const std::string& name);
  /// Does nothing if the member is leaving, or has yet to take the last one.
  void issue_folder_id(const std::string& name, uint64_t id);
  /// To all members, and to the outsiders.
  void ask_to_test_links(const std::string& name);
  bool owes_link_test(const std::string& name) const { return find(name) && find(name)->owes_link_test(); }
  void ask_to_test_speed(const std::string& name);
  /// The member hears of it with its next heartbeat reply.
  void set_load_test(const std::string& name, wire::LoadTest test) {
    members_.at(name).load_test = std::move(test);
  }
  void set_outsiders(std::vector<Address> nodes) { outsiders_ = std::move(nodes); }
  /// Asks the member to become the coordinator.
  void nominate(const std::string& name);
  /// Each node gets it with its next heartbeat reply.
  void publish(wire::Housekeeping housekeeping);

 private:
  struct Arrivals {
    Duration last{};
    int in_a_row = 0;  ///< each before the membership could settle
    uint64_t incarnation = 0;
  };

  void consider(wire::Heartbeat heartbeat);
  void note_arrival(const std::string& name);
  void recognise(Member& member, const std::string& name, uint64_t incarnation);
  void note_vacancy(const Member& dropped);
  void update(Member& member, wire::Heartbeat heartbeat);
  void forgive(const wire::Heartbeat& heartbeat);
  void take_inventory(Member& member, wire::Heartbeat::Inventory inventory);
  void describe_site(const Member& member);
  void judge_disks();
  Duration patience() const;
  void drop(const std::string& name, std::string_view why);
  wire::HeartbeatReply heartbeat_reply_for(const Member* member) const;
  void call(const Member& member);

  const Services& services_;
  wire::Term term_;
  size_t expected_nodes_;
  Hooks hooks_;
  AwakeClock clock_;

  bool open_ = false;
  std::map<Address, wire::Heartbeat> early_;
  Members members_;
  std::unordered_map<std::string, const Member*> by_name_;
  SpeedMemory speeds_;
  SuspectTable suspects_;
  std::map<Address, std::string> names_;
  uint64_t version_ = 0;
  std::vector<std::unique_ptr<Site>> sites_{1};
  uint64_t sites_version_ = 0;
  std::set<std::string> with_unreadable_, on_shared_storage_;  ///< members
  mutable std::pair<uint64_t, CopyCount> room_;                ///< as of a version
  uint64_t link_reports_ = 0;
  Duration opened_{};
  bool awaits_expected_ = false;  ///< no epoch has ever begun, and some expected nodes have yet to come
  Duration last_arrival_{}, last_drop_{};
  Duration last_stranger_{};  ///< when it arrived
  Duration arriving_since_{};

  struct Silent {
    uint64_t incarnation = 0;
    Duration heard{};
  };
  std::map<std::string, Silent> silent_;  ///< who has lately been dropped for it
  std::map<std::string, Arrivals> arrivals_;
  /// The absent nodes that are nobody's predecessor, the latest first. Each is followed by its own.
  std::deque<std::vector<std::string>> vacancies_;
  Duration longest_lateness_{};
  Duration lateness_noted_{};

  uint64_t roll_call_ = 1;
  size_t unanswered_ = 0;
  EpochNodes epoch_nodes_;
  uint64_t ended_epoch_ = 0;
  bool drops_steppers_ = false;
  uint64_t latest_epoch_ = 0;
  wire::Housekeeping housekeeping_;
  std::vector<Address> outsiders_;
  std::deque<Address> absentees_;  ///< the latest first
  std::optional<Duration> invited_at_;
};

}  // namespace halo

#include "keeper/protocol/agreed_keeper.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <optional>

#include "keeper/protocol/audience.hpp"
#include "keeper/protocol/campaign.hpp"
#include "keeper/protocol/follower.hpp"
#include "keeper/protocol/leader.hpp"
#include "keeper/protocol/member_runner.hpp"
#include "keeper/protocol/voter.hpp"

namespace halo::keeping {
namespace {

class AgreedKeeper final : public Keeper {
 public:
  AgreedKeeper(Loop& loop, Network& network, Disk& disk, Etcd& etcd, ClusterFile file, uint64_t seed,
               const std::string& machine, const std::string& rack)
      : context_(loop, network, disk, etcd, std::move(file), seed, machine, rack),
        voter_(context_),
        runner_(context_, [this] { report_to_leader(); }),
        audience_(context_) {}

  void know_folder(uint64_t key) override { folder_key_ = key; }
  void know_drained_folders(const std::vector<uint64_t>& keys) override {
    context_.drained_folders = {keys.begin(), keys.end()};
  }

  void start(Listener listener) override {
    follower_.emplace(context_, listener);
    voter_.load([this, waiting = std::move(listener.waiting)](const std::string& refusal) {
      if (!refusal.empty()) return waiting(refusal);
      started_ = true;
      heard_of_bootstrap(context_.file.known.bootstrapped);
      follower_->note_bootstrap();
      context_.network.listen(
          Lane::keeper, {lifetime_.guard([this](const Address& from, Bytes bytes) { received(from, bytes); }),
                         lifetime_.guard([this](const Address& peer) { broken(peer); })});
      tick();
    });
  }

  bool lacks_seat() const override {
    if (context_.leaving || voter_.disk_failed()) return false;
    const RegisterState& state = voter_.register_state();
    return !informed() || !state.outgoing().empty() ||
           std::ranges::count(state.voters(), context_.voter_id) == 0;
  }

  void persist(CommittedValue committed_value, std::function<void(bool)> done) override {
    follower_->persist(std::move(committed_value), std::move(done));
  }

  void read_revision(uint64_t generation, Store::Reply<Store::Revision> done) override {
    follower_->read_revision(generation, std::move(done));
  }

  void discard_store(uint64_t generation) override { follower_->discard_store(generation); }

  void list_nodes(const std::function<void(std::optional<NodeList>)>& done) override {
    follower_->list_nodes(done);
  }

  uint64_t cluster_id() const override { return follower_->cluster_id(); }

  void heard_of_bootstrap(uint64_t cluster_id) override {
    if (!started_ || cluster_id == 0 || context_.bootstrapped != 0) return;
    if (leader_ && leader_->cluster_id() != cluster_id) resign();
    campaign_.reset();
    if (voter_.commit_to(cluster_id)) {
      spdlog::warn(
          "the cluster was bootstrapped before this node's metadata began; that held nothing, and is "
          "dropped");
      known_leader_.reset();
      runner_.follow({});
    }
    voter_.sync([] {});
    follower_->note_bootstrap();
  }

  void heard_of_silent_disk(int seconds) override {
    const bool had_failed = voter_.disk_failed();
    voter_.note_silence_elsewhere(seconds);
    if (voter_.disk_failed() && !had_failed) report_to_leader();
  }

  void leave(const std::function<void()>& released, bool returns) override {
    context_.leaving = true;
    follower_->seek_release(returns, [this, released] {
      spdlog::info("the keepers no longer need this node");
      runner_.follow({});
      released();
    });
  }

 private:
  /// The leader, or the node about to be, as last heard by this one.
  struct KnownLeader {
    Address address;
    Duration heard_at{};
    bool writes = false;  ///< this node holds a register state of its ballot
  };

  void tick() {
    context_.loop.after(tick_interval, lifetime_.guard([this] { tick(); }));
    context_.stops.tick(context_.loop.now());
    if (known_leader_ && context_.since(known_leader_->heard_at) > leader_silence) known_leader_.reset();
    if ((!gone_.empty() || !stand_ins_.empty()) && context_.since(declared_at_) > declaration_lasts) {
      gone_.clear();
      stand_ins_.clear();
      campaign_.reset();
    }
    if (leader_ && leader_->relieved()) {
      leader_->abdicate();
      resign();
    }
    if (leader_ && leader_->deposed()) resign();
    if (leader_) {
      leader_->tick();
    } else if (!known_leader_ && may_stand()) {
      if (!campaign_) campaign_.emplace(context_, voter_, *follower_, gone_, stand_ins_, highest_round_);
      campaign_->tick();
    } else if (known_leader_ && known_leader_->address == context_.address() && campaign_) {
      campaign_->tick();
    } else {
      campaign_.reset();
    }
    if (leader_ || campaign_)
      call_on_past_voters(context_, voter_.register_state(), leader_.has_value(), ticks_++);
    publish();
    follower_->tick(informed());
  }

  bool may_stand() const {
    const std::set<Address> voters = voters_of(voter_.register_state());
    const auto is_gone = [this](const Address& address) { return is_among(address, gone_); };
    // An empty disk knows only the first voters. One of those may run, and be drained: it does not stand
    // itself.
    const bool knows_no_voter = voter_.register_state().generation() == 0 && context_.bootstrapped != 0;
    return voters.contains(context_.address()) || (std::ranges::count(stand_ins_, context_.address()) > 0 &&
                                                   (knows_no_voter || std::ranges::all_of(voters, is_gone)));
  }

  void resign() {
    highest_round_ = std::max(highest_round_, leader_->outvoted_by());
    leader_.reset();
    if (known_leader_ && known_leader_->address == context_.address()) known_leader_.reset();
  }

  bool informed() const { return known_leader_ && known_leader_->writes; }

  std::string obstacle() const {
    if (campaign_) return campaign_->obstacle();
    if (!informed()) return known_leader_ ? "the keepers are choosing a leader" : "";
    return runner_.status().failure().empty() ? "etcd is starting" : runner_.status().failure();
  }

  View present_view() const {
    View view =
        view_of_register_state(voter_.register_state(), informed() ? known_leader_->address : "", obstacle());
    if (!informed()) *view.mutable_referrals() = follower_->voters();
    return view;
  }

  void publish() {
    View view = present_view();
    audience_.publish(view, voter_.register_state().carried());
    if (view.generation() > follower_->generation())
      *view.mutable_carried() = voter_.register_state().carried();
    if (informed() || campaign_) follower_->heard("", view);
  }

  void received(const Address& from, ByteView bytes) {
    Envelope envelope;
    if (!envelope.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      return spdlog::warn("refused a malformed keeper's message from {}", from);
    }
    if (!admits(from, envelope)) return;
    switch (envelope.body_case()) {
      case Envelope::kVoteRequest:
        return vote_requested(from, envelope.vote_request());
      case Envelope::kVote:
        return voted(from, envelope.vote());
      case Envelope::kWrite:
        return written(from, envelope.write());
      case Envelope::kStatus:
        return leader_ ? leader_->heard(from, envelope.status()) : void();
      case Envelope::kPersist:
        return pass_on(from, envelope.persist());
      case Envelope::kPersisted:
        return pass_back(from, envelope.persisted());
      case Envelope::kAsk:
        if (campaign_) campaign_->note_move(from, envelope.ask().former_address());
        publish();
        return audience_.asked(from, envelope.ask(), voter_.register_state().carried());
      case Envelope::kView:
        return informed() ? void() : follower_->heard(from, envelope.view());
      case Envelope::kDeclare:
        return declared(from, envelope.declare());
      case Envelope::kReferral:
        return referred(from, envelope.referral());
      case Envelope::BODY_NOT_SET:
        return;
    }
  }

  /// Once the cluster is bootstrapped, a register state or a ballot is taken only from a node that knows of
  /// that bootstrap.
  bool admits(const Address& from, const Envelope& envelope) {
    heard_of_bootstrap(envelope.bootstrapped());
    if (envelope.bootstrapped() == context_.bootstrapped) return true;
    if (envelope.bootstrapped() != 0) {
      if (strangers_.size() < max_voters && strangers_.insert(from).second)
        spdlog::error("{} is in another cluster, bootstrapped from the same cluster file; see docs/faults.md",
                      from);
      return false;
    }
    if (envelope.has_ask() || envelope.has_persist() || envelope.has_status() || envelope.has_declare())
      return true;
    context_.send(from, Envelope());
    return false;
  }

  void broken(const Address& peer) {
    context_.broken(peer);
    if (known_leader_ && known_leader_->address == peer) known_leader_.reset();
    if (leader_) leader_->broken(peer);
    audience_.forget(peer);
    follower_->broken(peer);
  }

  void vote_requested(const Address& from, const VoteRequest& vote_request) {
    const bool led = !vote_request.has_ballot() && known_leader_ && known_leader_->address != from;
    if (vote_request.has_ballot() && vote_request.ballot() > voter_.promised()) {
      voter_.promise(vote_request.ballot());
      known_leader_ = {from, context_.loop.now()};
    }
    if (campaign_ && !campaign_->knows(vote_request.known())) campaign_->ask(from);
    // Also when only asked: a voter whose disk fails can be part of no quorum, and must not seem so.
    voter_.sync([this, from, vote_request, led] {
      Vote vote;
      vote.set_id(vote_request.id());
      vote.set_incarnation(context_.voter_id.incarnation());
      *vote.mutable_promised() = voter_.promised();
      if (voter_.register_state().version() > vote_request.known())
        *vote.mutable_register_state() = voter_.register_state();
      vote.set_blank(voter_.blank());
      vote.set_led(led);
      vote.set_current(informed());
      for (const Address& voter : follower_->reported_voters()) vote.add_referrals(voter);
      context_.send(from, &Envelope::mutable_vote, std::move(vote));
    });
  }

  void voted(const Address& from, const Vote& vote) {
    if (!campaign_) return;
    follower_->refer(vote.referrals());
    std::optional<RegisterState> won = campaign_->count(from, vote);
    if (!won) return;
    spdlog::info("this node is now the keepers' leader");
    highest_round_ = won->version().ballot().round();
    std::set<uint64_t> cleared = campaign_->cleared_empty_disks();
    campaign_.reset();
    gone_.clear();
    leader_.emplace(context_, std::move(*won), std::move(cleared));
  }

  void written(const Address& from, const Write& write) {
    if (!voter_.promise(write.ballot())) return refuse(from, write.ballot());
    if (write.last()) return known_leader_.reset();
    call_ = write.call();
    // Before the first generation there is nothing that an empty disk could have lost.
    const bool may_take = !voter_.blank() || write.fills() == context_.voter_id.incarnation() ||
                          (context_.bootstrapped == 0 && write.register_state().generation() == 0);
    const bool accepted = may_take && voter_.accept(write.register_state());
    known_leader_ = {from, context_.loop.now(), voter_.register_state().version().ballot() == write.ballot()};
    if (from != context_.address()) campaign_.reset();
    gone_.clear();
    if (informed()) runner_.follow(voter_.register_state());
    if (accepted) publish();
    // The answer to a heartbeat does not wait for the disk, so that a slow disk is not taken for death.
    const bool behind = voter_.synced() != voter_.register_state().version();
    if (!accepted) send_status(from);
    if (behind) voter_.sync([this] { report_to_leader(); });
  }

  /// After `recover`, the refused leader's voters may be a quorum without this one. If it heard only of the
  /// promise, it would stand again with a higher ballot, and write its old register state over the newer one.
  void refuse(const Address& leader, const Ballot& ballot) {
    if (ballot < voter_.register_state().version().ballot())
      answer_other_leader(context_, leader, ballot, voter_.register_state());
    send_status(leader);
  }

  /// Taking another leader's register state is as safe as if that leader had written it here.
  void referred(const Address& from, const Referral& referral) {
    if (informed() && referral.has_register_state() && voter_.accept(referral.register_state())) {
      spdlog::warn("{} follows another leader, to which this node's gives way", from);
      voter_.sync([] {});
      known_leader_.reset();
    }
    if (!informed()) return follower_->refer(referral.voters());
    if (referral.has_ballot() && !referral.has_register_state())
      answer_other_leader(context_, from, referral.ballot(), voter_.register_state());
  }

  void report_to_leader() {
    if (known_leader_) send_status(known_leader_->address);
  }

  void send_status(const Address& to) {
    Status status;
    status.set_call(call_);
    status.set_incarnation(context_.voter_id.incarnation());
    *status.mutable_promised() = voter_.promised();
    *status.mutable_accepted() = voter_.register_state().version();
    *status.mutable_synced() = voter_.synced();
    status.set_machine(context_.voter_id.machine());
    status.set_rack(context_.voter_id.rack());
    status.set_leaving(context_.leaving);
    status.set_folder_key(folder_key_);
    status.set_blank(voter_.blank());
    status.set_disk_failed(voter_.disk_failed());
    *status.mutable_member() = runner_.status();
    status.mutable_followers()->Assign(audience_.latest().begin(), audience_.latest().end());
    context_.send(to, &Envelope::mutable_status, std::move(status));
  }

  void pass_on(const Address& from, const Persist& request) {
    if (leader_) {
      leader_->persist(from, request);
    } else if (informed() && request.origin() == from && known_leader_->address != context_.address()) {
      if (from != context_.address())
        context_.send(known_leader_->address, &Envelope::mutable_persist, request);
    }
  }

  void pass_back(const Address& from, const Persisted& reply) {
    if (reply.origin() == context_.address()) return follower_->heard(from, reply);
    context_.send(reply.origin(), &Envelope::mutable_persisted, reply);
  }

  void declared(const Address& from, const Declare& declare) {
    std::set<std::string> gone(declare.gone().begin(), declare.gone().end());
    declared_at_ = context_.loop.now();
    if (!informed()) follower_->refer(declare.referrals());
    if (!informed() && gone != gone_) {
      if (!gone.empty()) spdlog::warn("an operator has declared {} gone", fmt::join(gone, ", "));
      gone_ = std::move(gone);
      campaign_.reset();
    }
    if (!informed() && !std::ranges::equal(declare.stand_ins(), stand_ins_)) {
      stand_ins_.assign(declare.stand_ins().begin(), declare.stand_ins().end());
      if (campaign_ && campaign_->needs_stand_ins()) campaign_.reset();
    }
    View view = present_view();
    for (const Address& contact : follower_->contacts()) view.add_voters(contact);
    view.set_commits(follower_->has_committed(declare));
    view.set_leaving(context_.leaving);
    follower_->try_commit(declare);
    context_.send(from, &Envelope::mutable_view, std::move(view));
  }

  Context context_;
  Voter voter_;
  MemberRunner runner_;
  Audience audience_;
  std::optional<Follower> follower_;
  std::optional<Campaign> campaign_;
  std::optional<Leader> leader_;
  std::optional<KnownLeader> known_leader_;
  uint64_t folder_key_ = 0;
  bool started_ = false;
  std::set<Address> strangers_;
  uint64_t ticks_ = 0;
  uint64_t call_ = 0;
  uint64_t highest_round_ = 0;
  std::set<std::string> gone_;
  std::vector<Address> stand_ins_;
  Duration declared_at_{};
  Lifetime lifetime_;
};

}  // namespace
}  // namespace halo::keeping

std::unique_ptr<halo::Keeper> halo::make_agreed_keeper(Loop& loop, Network& network, Disk& disk,
                                                       keeping::Etcd& etcd, ClusterFile file, uint64_t seed,
                                                       const std::string& machine, const std::string& rack) {
  return std::make_unique<keeping::AgreedKeeper>(loop, network, disk, etcd, std::move(file), seed, machine,
                                                 rack);
}

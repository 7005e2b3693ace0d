#include "keeper/protocol/agreed_keeper.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <optional>

#include "keeper/protocol/audience.hpp"
#include "keeper/protocol/campaign.hpp"
#include "keeper/protocol/follower.hpp"
#include "keeper/protocol/member_runner.hpp"
#include "keeper/protocol/steward.hpp"
#include "keeper/protocol/witness.hpp"

namespace halo::keeping {
namespace {

class AgreedKeeper final : public Keeper {
 public:
  AgreedKeeper(Loop& loop, Network& network, Disk& disk, Etcd& etcd, ClusterFile file, uint64_t seed,
               const std::string& machine)
      : context_(loop, network, disk, etcd, std::move(file), seed, machine),
        witness_(context_),
        runner_(context_, [this] { report_to_steward(); }),
        audience_(context_) {}

  void know_folder(uint64_t key) override { folder_key_ = key; }

  void start(Listener listener) override {
    follower_.emplace(context_, listener);
    witness_.load([this, waiting = std::move(listener.waiting)](const std::string& refusal) {
      if (!refusal.empty()) return waiting(refusal);
      started_ = true;
      heard_of_founding(context_.file.known.founded);
      follower_->note_founding();
      context_.network.listen(
          Lane::keeper, {lifetime_.guard([this](const Address& from, Bytes bytes) { received(from, bytes); }),
                         lifetime_.guard([this](const Address& peer) { broken(peer); })});
      tick();
    });
  }

  void secure(Anchor anchor, std::function<void(bool)> done) override {
    follower_->secure(std::move(anchor), std::move(done));
  }

  void read_revision(uint64_t generation, Store::Reply<Store::Revision> done) override {
    follower_->read_revision(generation, std::move(done));
  }

  void discard_store(uint64_t generation) override { follower_->discard_store(generation); }

  void list_nodes(const std::function<void(std::optional<NodeList>)>& done) override {
    follower_->list_nodes(done);
  }

  uint64_t lineage() const override { return follower_->lineage(); }

  void heard_of_founding(uint64_t lineage) override {
    if (!started_ || lineage == 0 || context_.founded != 0) return;
    if (steward_ && steward_->lineage() != lineage) resign();
    campaign_.reset();
    if (witness_.commit_to(lineage)) {
      spdlog::warn(
          "the cluster was founded before this node's record began; that held nothing, and is dropped");
      leader_.reset();
      runner_.follow({});
    }
    witness_.sync([] {});
    follower_->note_founding();
  }

  void heard_of_silent_disk(int seconds) override {
    const bool had_failed = witness_.disk_failed();
    witness_.note_silence_elsewhere(seconds);
    if (witness_.disk_failed() && !had_failed) report_to_steward();
  }

  void leave(const std::function<void()>& released) override {
    context_.leaving = true;
    follower_->seek_release([this, released] {
      spdlog::info("the keepers no longer need this node");
      runner_.follow({});
      released();
    });
  }

 private:
  /// The steward, or the node about to be, as last heard by this one.
  struct Leader {
    Address address;
    Duration heard_at{};
    bool writes = false;  ///< this node holds a record of its ballot
  };

  void tick() {
    context_.loop.after(tick_interval, lifetime_.guard([this] { tick(); }));
    if (leader_ && context_.since(leader_->heard_at) > steward_silence) leader_.reset();
    if ((!gone_.empty() || !stand_ins_.empty()) && context_.since(declared_at_) > declaration_lasts) {
      gone_.clear();
      stand_ins_.clear();
      campaign_.reset();
    }
    if (steward_ && steward_->relieved()) {
      steward_->abdicate();
      resign();
    }
    if (steward_ && steward_->deposed()) resign();
    if (steward_) {
      steward_->tick();
    } else if (!leader_ && may_stand()) {
      if (!campaign_) campaign_.emplace(context_, witness_, *follower_, gone_, stand_ins_, highest_round_);
      campaign_->tick();
    } else if (leader_ && leader_->address == context_.address() && campaign_) {
      campaign_->tick();
    } else {
      campaign_.reset();
    }
    if (steward_ || campaign_)
      call_on_past_witnesses(context_, witness_.record(), steward_.has_value(), ticks_++);
    publish();
    follower_->tick(informed());
  }

  bool may_stand() const {
    const std::set<Address> witnesses = witnesses_of(witness_.record());
    const auto is_gone = [this](const Address& address) { return is_among(address, gone_); };
    return witnesses.contains(context_.address()) ||
           (std::ranges::count(stand_ins_, context_.address()) > 0 &&
            std::ranges::all_of(witnesses, is_gone));
  }

  void resign() {
    highest_round_ = std::max(highest_round_, steward_->outvoted_by());
    steward_.reset();
    if (leader_ && leader_->address == context_.address()) leader_.reset();
  }

  bool informed() const { return leader_ && leader_->writes; }

  std::string obstacle() const {
    if (campaign_) return campaign_->obstacle();
    if (!informed()) return leader_ ? "the keepers are choosing a steward" : "";
    return runner_.status().failure().empty() ? "etcd is starting" : runner_.status().failure();
  }

  View present_view() const {
    View view = view_of_record(witness_.record(), informed() ? leader_->address : "", obstacle());
    if (!informed()) *view.mutable_referrals() = follower_->witnesses();
    return view;
  }

  void publish() {
    View view = present_view();
    audience_.publish(view, witness_.record().carried());
    if (view.generation() > follower_->generation()) *view.mutable_carried() = witness_.record().carried();
    if (informed() || campaign_) follower_->heard("", view);
  }

  void received(const Address& from, ByteView bytes) {
    Envelope envelope;
    if (!envelope.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      return spdlog::warn("refused a malformed keeper's message from {}", from);
    }
    if (!admits(from, envelope)) return;
    switch (envelope.body_case()) {
      case Envelope::kCanvass:
        return canvassed(from, envelope.canvass());
      case Envelope::kVote:
        return voted(from, envelope.vote());
      case Envelope::kWrite:
        return written(from, envelope.write());
      case Envelope::kStatus:
        return steward_ ? steward_->heard(from, envelope.status()) : void();
      case Envelope::kSecure:
        return pass_on(from, envelope.secure());
      case Envelope::kSecured:
        return pass_back(from, envelope.secured());
      case Envelope::kAsk:
        if (campaign_) campaign_->note_move(from, envelope.ask().former_address());
        publish();
        return audience_.asked(from, envelope.ask(), witness_.record().carried());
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

  /// Once the cluster is founded, a record or a ballot is taken only from a node that knows of that founding.
  bool admits(const Address& from, const Envelope& envelope) {
    heard_of_founding(envelope.founded());
    if (envelope.founded() == context_.founded) return true;
    if (envelope.founded() != 0) {
      if (strangers_.size() < max_witnesses && strangers_.insert(from).second)
        spdlog::error("{} is in another cluster, founded from the same cluster file; see docs/faults.md",
                      from);
      return false;
    }
    if (envelope.has_ask() || envelope.has_secure() || envelope.has_status() || envelope.has_declare())
      return true;
    context_.send(from, Envelope());
    return false;
  }

  void broken(const Address& peer) {
    context_.broken(peer);
    if (leader_ && leader_->address == peer) leader_.reset();
    if (steward_) steward_->broken(peer);
    audience_.forget(peer);
    follower_->broken(peer);
  }

  void canvassed(const Address& from, const Canvass& canvass) {
    const bool led = !canvass.has_ballot() && leader_ && leader_->address != from;
    if (canvass.has_ballot() && canvass.ballot() > witness_.promised()) {
      witness_.promise(canvass.ballot());
      leader_ = {from, context_.loop.now()};
    }
    if (campaign_ && !campaign_->knows(canvass.known())) campaign_->ask(from);
    // Also when only asked: a witness whose disk fails can be part of no quorum, and must not seem so.
    witness_.sync([this, from, canvass, led] {
      Vote vote;
      vote.set_id(canvass.id());
      vote.set_incarnation(context_.seat.incarnation());
      *vote.mutable_promised() = witness_.promised();
      if (witness_.record().version() > canvass.known()) *vote.mutable_record() = witness_.record();
      vote.set_blank(witness_.blank());
      vote.set_led(led);
      vote.set_current(informed());
      for (const Address& witness : follower_->reported_witnesses()) vote.add_referrals(witness);
      context_.send(from, &Envelope::mutable_vote, std::move(vote));
    });
  }

  void voted(const Address& from, const Vote& vote) {
    if (!campaign_) return;
    follower_->refer(vote.referrals());
    std::optional<Record> won = campaign_->count(from, vote);
    if (!won) return;
    spdlog::info("this node is now the keepers' steward");
    highest_round_ = won->version().ballot().round();
    std::set<uint64_t> cleared = campaign_->cleared_empty_disks();
    campaign_.reset();
    gone_.clear();
    steward_.emplace(context_, std::move(*won), std::move(cleared));
  }

  void written(const Address& from, const Write& write) {
    if (!witness_.promise(write.ballot())) return refuse(from, write.ballot());
    if (write.last()) return leader_.reset();
    call_ = write.call();
    // Before the first generation there is nothing that an empty disk could have lost.
    const bool may_take = !witness_.blank() || write.fills() == context_.seat.incarnation() ||
                          (context_.founded == 0 && write.record().generation() == 0);
    const bool accepted = may_take && witness_.accept(write.record());
    leader_ = {from, context_.loop.now(), witness_.record().version().ballot() == write.ballot()};
    if (from != context_.address()) campaign_.reset();
    gone_.clear();
    if (informed()) runner_.follow(witness_.record());
    if (accepted) publish();
    // The answer to a heartbeat does not wait for the disk, so that a slow disk is not taken for death.
    const bool behind = witness_.synced() != witness_.record().version();
    if (!accepted) send_status(from);
    if (behind) witness_.sync([this] { report_to_steward(); });
  }

  /// After `recover`, the refused steward's witnesses may be a quorum without this one. If it heard only of
  /// the promise, it would stand again with a higher ballot, and write its old record over the newer one.
  void refuse(const Address& steward, const Ballot& ballot) {
    if (ballot < witness_.record().version().ballot())
      answer_other_steward(context_, steward, ballot, witness_.record());
    send_status(steward);
  }

  /// Taking another steward's record is as safe as if that steward had written it here.
  void referred(const Address& from, const Referral& referral) {
    if (informed() && referral.has_record() && witness_.accept(referral.record())) {
      spdlog::warn("{} follows another steward, to which this node's gives way", from);
      witness_.sync([] {});
      leader_.reset();
    }
    if (!informed()) return follower_->refer(referral.witnesses());
    if (referral.has_ballot() && !referral.has_record())
      answer_other_steward(context_, from, referral.ballot(), witness_.record());
  }

  void report_to_steward() {
    if (leader_) send_status(leader_->address);
  }

  void send_status(const Address& to) {
    Status status;
    status.set_call(call_);
    status.set_incarnation(context_.seat.incarnation());
    *status.mutable_promised() = witness_.promised();
    *status.mutable_accepted() = witness_.record().version();
    *status.mutable_synced() = witness_.synced();
    status.set_machine(context_.seat.machine());
    status.set_leaving(context_.leaving);
    status.set_folder_key(folder_key_);
    status.set_blank(witness_.blank());
    status.set_disk_failed(witness_.disk_failed());
    *status.mutable_member() = runner_.status();
    status.mutable_followers()->Assign(audience_.latest().begin(), audience_.latest().end());
    context_.send(to, &Envelope::mutable_status, std::move(status));
  }

  void pass_on(const Address& from, const Secure& request) {
    if (steward_) {
      steward_->secure(from, request);
    } else if (informed() && request.origin() == from && leader_->address != context_.address()) {
      if (from != context_.address()) context_.send(leader_->address, &Envelope::mutable_secure, request);
    }
  }

  void pass_back(const Address& from, const Secured& reply) {
    if (reply.origin() == context_.address()) return follower_->heard(from, reply);
    context_.send(reply.origin(), &Envelope::mutable_secured, reply);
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
    for (const Address& contact : follower_->contacts()) view.add_witnesses(contact);
    view.set_commits(follower_->has_committed(declare));
    view.set_leaving(context_.leaving);
    follower_->try_commit(declare);
    context_.send(from, &Envelope::mutable_view, std::move(view));
  }

  Context context_;
  Witness witness_;
  MemberRunner runner_;
  Audience audience_;
  std::optional<Follower> follower_;
  std::optional<Campaign> campaign_;
  std::optional<Steward> steward_;
  std::optional<Leader> leader_;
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
                                                       const std::string& machine) {
  return std::make_unique<keeping::AgreedKeeper>(loop, network, disk, etcd, std::move(file), seed, machine);
}

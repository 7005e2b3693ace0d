#include "cluster/node/participant.hpp"

#include "balance/summary.hpp"
#include "cluster/memory.hpp"

namespace halo {
namespace {

constexpr size_t clog_bytes = size_t{8} << 20;
constexpr Duration default_rule_timeout = 30s;

HaloCodec codec_of(const RunDefinition& definition) {
  if (definition.codec() == RunDefinition::RAW) return HaloCodec::raw;
  return definition.codec() == RunDefinition::DELTA ? HaloCodec::delta : HaloCodec::automatic;
}

Simd simd_of(const RunDefinition& definition) {
  if (definition.instructions() == RunDefinition::SCALAR) return Simd::scalar;
  return definition.instructions() == RunDefinition::AVX2 ? Simd::avx2 : Simd::avx512;
}

std::shared_ptr<const Layout> parse_layout(const std::string& bytes) {
  return std::make_shared<const Layout>(Layout::parse(view_of(bytes)));
}

}  // namespace

Participant::Participant(const Services& services, const NodeOptions& options,
                         std::shared_ptr<Workers> workers, const wire::Begin& begin,
                         std::function<void()> troubled)
    : services_(services),
      options_(options),
      workers_(std::move(workers)),
      troubled_(std::move(troubled)),
      save_id_{begin.run(), begin.step(), begin.epoch()},
      first_step_(begin.step()),
      redundancy_{begin.copies(), begin.definition().share_machines()},
      holders_(wire::decode(begin.holders())),
      coordinator_(begin.coordinator()),
      link_watch_(services) {
  try {
    join_tree(begin);
    make_stepper(begin);
    adopt(begin.plan());
    load_state(begin);
  } catch (const Corrupt& error) {
    give_up(wire::Trouble::PASSING, error.what());
  } catch (const std::exception& error) {
    give_up(wire::Trouble::FATAL,
            fmt::format("node {} cannot load the model: {}", services.name, error.what()));
  }
}

Participant::~Participant() { stop_tracing(); }

void Participant::stop_tracing() {
  if (std::exchange(work_.traced, false) && options_.model_work) options_.model_work(work_);
}

void Participant::join_tree(const wire::Begin& begin) {
  layout_ = parse_layout(begin.layout());
  const uint32_t nodes = layout_->nodes;
  self_ = std::ranges::find(*holders_, services_.name, &Holder::name) - holders_->begin();
  if (nodes > holders_->size() || self_ >= nodes) throw Corrupt("an epoch does not list its nodes");
  const std::optional<NodeIndex> parent = parent_of(self_);
  tree_peers_.push_back(parent ? address_of(*parent) : coordinator_);
  children_ = children_of(self_, nodes);
  for (const NodeIndex child : children_) tree_peers_.push_back(address_of(child));
  if (!children_.empty()) send_to_children(wire::seal(begin));
}

void Participant::make_stepper(const wire::Begin& begin) {
  const RunDefinition& definition = begin.definition();
  if (services_.models.run() != begin.run()) {
    if (begin.plugin().empty()) throw Corrupt("an epoch began without its model");
    services_.models.load(begin.run(), begin.plugin(), definition);
  }
  model_ = services_.models.model();
  const uint32_t timeout_seconds = definition.rule_timeout_seconds();
  work_ = {model_, begin.run(), begin.epoch(),
           timeout_seconds != 0 ? std::chrono::seconds(timeout_seconds) : default_rule_timeout,
           begin.trace_calls()};
  if (options_.model_work) options_.model_work(work_);
  services_.vault.set_model(begin.run(), model_);
  reporter_.emplace(services_, model_->world,
                    Reporter::Place{begin.epoch(), begin.step(), self_, layout_->nodes, children_,
                                    tree_peers_.front(), memory_budget(options_.memory_limit_bytes)});
  const StepperSettings settings{.run = begin.run(),
                                 .epoch = begin.epoch(),
                                 .seed = definition.seed(),
                                 .self = self_,
                                 .codec = codec_of(definition),
                                 .block_agents = definition.block_agents(),
                                 .simd = simd_of(definition),
                                 .modelled_seconds_per_agent = options_.modelled_seconds_per_agent};
  Stepper::Hooks hooks{.send =
                           [this](NodeIndex to, Bytes frame) {
                             halo_peers_.insert(address_of(to));
                             services_.network.send(address_of(to), Lane::halo, std::move(frame));
                           },
                       .stepped = [this](StepReport report) { stepped(std::move(report)); },
                       .captured =
                           [this](uint64_t, Bytes parcel, const std::function<void()>& freed) {
                             captured_.push_back(std::move(parcel));
                             freed();
                           },
                       .capture_ended = [this](uint64_t step) { save(step); },
                       .surveyed =
                           [this](uint64_t step, const std::vector<BlockLoad>& blocks) {
                             reporter_->add_survey(step, summarise(blocks).serialise());
                           },
                       .failed = [this](const Stepper::Failure& failure) { stepper_failed(failure); }};
  stepper_.emplace(services_.loop, workers_, model_, layout_, settings, std::move(hooks));
}

void Participant::load_state(const wire::Begin& begin) {
  if (begin.source().empty()) {
    stepper_->generate(true, memory_budget(options_.memory_limit_bytes));
    return stepper_->start(begin.step());
  }
  Manifest source = Manifest::parse(view_of(begin.source()));
  const bool imported = source.id.epoch == 0;
  const Box region = layout_->region(self_);
  stepper_->expect(source.agents / layout_->nodes);
  if (imported) stepper_->generate(false);
  RestoreOrder order{.pieces = std::move(source.pieces),
                     .region = region.empty() ? std::vector<Box>() : std::vector{region},
                     .holders = holders_,
                     .deliver = [this](Bytes parcel, std::function<void()> freed) {
                       stepper_->load(std::move(parcel), std::move(freed));
                     }};
  restoring_ = services_.vault.restore(std::move(order), [this](const RestoreResult& result) {
    for (const CopyFault& fault : result.faults) services_.log("{}", fault.text());
    if (!result.failure.empty()) return give_up(wire::Trouble::PASSING, result.failure);
    stepper_->start(save_id_.step);
    restoring_.reset();
  });
}

void Participant::follow(const wire::Plan& plan) {
  if (trouble_ || plan.epoch() != epoch()) return;
  if (!children_.empty()) send_to_children(wire::seal(plan));
  try {
    adopt(plan);
  } catch (const Corrupt& error) {
    give_up(wire::Trouble::PASSING, error.what());
  }
}

void Participant::adopt(const wire::Plan& message) {
  if (message.serial() != plans_++) throw Corrupt("a plan was lost on its way");
  Plan plan{.through_step = message.through_step(),
            .captures = {message.captures().begin(), message.captures().end()},
            .surveys = {message.surveys().begin(), message.surveys().end()}};
  for (const auto& change : message.layouts()) {
    plan.layouts.push_back({change.step(), change.steps(), parse_layout(change.layout())});
    if (plan.layouts.back().layout->nodes != layout_->nodes) throw Corrupt("a new layout is for other nodes");
  }
  const World& world = model_->world;
  for (const auto& moment : message.moments()) {
    plan.moments.push_back({moment.step(),
                            {moment.readings().begin(), moment.readings().end()},
                            {moment.met_in().begin(), moment.met_in().end()}});
    const Moment& added = plan.moments.back();
    if (added.step != std::max(through_step_, first_step_) + plan.moments.size() - 1 ||
        added.readings.size() != world.readings.size() || added.met_in.size() != world.conditions.size())
      throw Corrupt("a plan has the readings of another step or model");
  }
  if (!world.readings.empty() &&
      plan.through_step > std::max(through_step_, first_step_) + plan.moments.size())
    throw Corrupt("a plan lacks the readings of a step");
  if (self_ == 0 && !message.globals().empty()) {
    globals_ = bytes_of(message.globals());
    if (capture_ended_) begin_save();
  }
  through_step_ = plan.through_step;
  hurry_step_ = message.hurry_step();
  if (!plan.captures.empty()) {
    save_seconds_ = message.save_seconds();
    redundancy_.used_pairs = wire::decode(message.used_pairs(), holders_->size());
  }
  if (saving_ && save_id_.step <= hurry_step_) saving_->hurry();
  reporter_->expect(through_step_);
  stepper_->follow(plan);
}

void Participant::relay(const wire::Report& report) {
  if (trouble_ || report.epoch() != epoch()) return;
  try {
    reporter_->relay(report);
  } catch (const Corrupt& error) {
    give_up(wire::Trouble::PASSING, error.what());
  }
}

void Participant::receive_frame(const Address& from, Bytes frame) {
  halo_peers_.insert(from);
  if (!trouble_) stepper_->receive(std::move(frame));
}

void Participant::stepped(StepReport report) {
  reached_step_ = report.step;
  stepped_at_ = services_.loop.now();
  memory_bytes_ = report.memory_bytes;
  link_watch_.progressed();
  const double budget = static_cast<double>(memory_budget(options_.memory_limit_bytes));
  if (static_cast<double>(memory_bytes_) > fullness_to_abort * budget) {
    return give_up(wire::Trouble::TOO_SMALL,
                   fmt::format("at step {} node {} holds {:.1f} MiB of state, and has memory for {:.1f} MiB: "
                               "add machines or memory, then resume",
                               report.step, services_.name, mebibytes(memory_bytes_), mebibytes(budget)));
  }
  reporter_->add_step(std::move(report));
}

void Participant::save(uint64_t step) {
  if (++saves_ == 2) stop_tracing();  // the first has been committed
  save_id_.step = step;
  capture_ended_ = true;
  if (self_ != 0 || model_->world.readings.empty() || !globals_.empty()) begin_save();
}

void Participant::begin_save() {
  const uint64_t step = save_id_.step;
  std::vector<Bytes> parcels = std::exchange(captured_, {});
  capture_ended_ = false;
  if (!globals_.empty()) parcels.push_back(std::exchange(globals_, {}));
  saving_ = services_.vault.save(
      {save_id_, self_, model_, std::move(parcels), holders_, redundancy_, save_seconds_, workers_},
      [this, step, memory_bytes = memory_bytes_](const SaveResult& result) {
        if (!result.failure.empty()) {
          return give_up(wire::Trouble::NOT_SAVED,
                         fmt::format("step {} was not saved: {}", step, result.failure));
        }
        reporter_->add_save(result.part, memory_bytes);
        saving_.reset();
      });
  if (step <= hurry_step_) saving_->hurry();
}

void Participant::stepper_failed(const Stepper::Failure& failure) {
  using Cause = Stepper::Failure::Cause;
  if (failure.cause == Cause::frame) return give_up(wire::Trouble::PASSING, failure.text);
  if (failure.cause == Cause::memory) return give_up(wire::Trouble::TOO_SMALL, failure.text);
  if (!reached_step_) return give_up(wire::Trouble::FATAL, failure.text);
  mistake_.emplace();
  mistake_->set_kind(wire::Trouble::MISTAKE);
  mistake_->set_text(fit_for_record(failure.text));
  mistake_->set_step(*reached_step_ + 1);
  services_.loop.after({}, lifetime_.guard([this] { troubled_(); }));
}

void Participant::broken(const Address& peer, Lane lane) {
  const bool in_use =
      lane == Lane::halo ? halo_peers_.contains(peer) : std::ranges::count(tree_peers_, peer) > 0;
  if (!in_use) return;
  give_up(wire::Trouble::BROKEN_LINK, fmt::format("the link from {} to {} broke", services_.name, peer),
          peer);
}

void Participant::tick() {
  if (trouble_) return;
  std::vector<Address> awaited;
  for (const NodeIndex node : stepper_->waiting_for()) awaited.push_back(address_of(node));
  if (const std::optional<Address> peer = link_watch_.check(awaited)) {
    give_up(wire::Trouble::UNREACHABLE, fmt::format("{} cannot reach {}", services_.name, *peer), *peer);
  }
}

void Participant::crashed(Death& death) {
  if (death.run() == 0) {
    death.set_run(save_id_.run);
    death.set_epoch(epoch());
  }
  if (!death.has_step()) {
    death.set_step(reached_step_ ? *reached_step_ + 1 : save_id_.step);
    death.set_text(fmt::format("in step {} or so, outside any rule, {}", death.step(), death.text()));
  }
  give_up(wire::Trouble::CRASH, fmt::format("{}, on node {}", death.text(), services_.name));
}

void Participant::give_up(wire::Trouble::Kind kind, const std::string& text, const Address& peer) {
  if (trouble_) return;
  trouble_.emplace();
  trouble_->set_kind(kind);
  trouble_->set_text(fit_for_record(text));
  trouble_->set_peer(peer);
  // One lost node breaks many links, and the coordinator logs the first.
  if (kind != wire::Trouble::BROKEN_LINK)
    services_.log("cannot go on with epoch {}: {}", epoch(), trouble_->text());
  restoring_.reset();
  saving_.reset();
  stepper_.reset();
  services_.loop.after({}, lifetime_.guard([this] { troubled_(); }));
}

void Participant::hang_up(bool was_out_of_touch) {
  for (const Address& peer : halo_peers_) {
    const bool clogged = services_.network.queued_bytes(peer, Lane::halo) > clog_bytes;
    if (was_out_of_touch || clogged) services_.network.disconnect(peer, Lane::halo);
  }
  if (!was_out_of_touch || services_.network.address() == coordinator_) return;
  for (const Address& peer : tree_peers_) {
    if (peer != coordinator_) services_.network.disconnect(peer, Lane::control);
  }
}

void Participant::send_to_children(const Bytes& message) {
  for (const NodeIndex child : children_) services_.network.send(address_of(child), Lane::control, message);
}

void Participant::describe(wire::Heartbeat& heartbeat) const {
  heartbeat.set_epoch(epoch());
  if (trouble_) {
    *heartbeat.mutable_trouble() = *trouble_;
    return;
  }
  reporter_->describe(*heartbeat.mutable_status());
  heartbeat.mutable_status()->set_state(reached_step_ ? NodeStatus::STEPPING : NodeStatus::RESTORING);
  if (mistake_) *heartbeat.mutable_trouble() = *mistake_;
  heartbeat.set_busy(restoring_ || saving_ || stepper_->is_busy());
}

}  // namespace halo

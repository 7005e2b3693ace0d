#include "cluster/node/coordinator_host.hpp"

namespace halo {

/// Stands for an operation of the node's checkpoint store.
class CoordinatorHost::Order final : public CheckpointStore::Operation {
 public:
  Order(CoordinatorHost& host, const Start& start) : host_(host), id_(++host.placed_orders_) {
    host.loop_.on_main([&host, id = id_, begin = start(lifetime_)] { host.orders_[id] = begin(); });
  }

  ~Order() override {
    if (host_.has_loop_) host_.loop_.on_main([&host = host_, id = id_] { host.orders_.erase(id); });
  }

  void hurry() override {
    if (!std::exchange(is_hurried_, true))
      host_.loop_.on_main([&host = host_, id = id_] { host.orders_.at(id)->hurry(); });
  }

 private:
  CoordinatorHost& host_;
  const uint64_t id_;
  bool is_hurried_ = false;
  Lifetime lifetime_;
};

CoordinatorHost::CoordinatorHost(const Services& node, Keeper& keeper, std::unique_ptr<SideLoop> loop)
    : node_(node),
      keeper_(keeper),
      address_(node.network.address()),
      owned_loop_(std::move(loop)),
      loop_(*owned_loop_),
      services_{node.name, loop_, *this, node.checkpoint_store, node.models, store_fault_} {
  services_.random.seed(node.random());
  services_.remote_store = this;
  share_news();
}

CoordinatorHost::~CoordinatorHost() {
  owned_loop_.reset();
  has_loop_ = false;
}

void CoordinatorHost::lead(const Leadership& leadership, size_t expected_nodes,
                           std::function<void(Coordinator&)> prepare) {
  store_ = &leadership.store;
  is_active_ = true;
  loop_.post(
      [=, this, number = ++leadership_, own = Leadership{*this, *this, leadership.term, leadership.carried}] {
        own_leadership_ = number;
        if (coordinator_) return coordinator_->move_to(own);
        coordinator_ = std::make_unique<Coordinator>(services_, own, expected_nodes);
        prepare(*coordinator_);
      });
}

void CoordinatorHost::leave_store() {
  ++leadership_;
  with_coordinator(&Coordinator::leave_store);
}

void CoordinatorHost::end() {
  ++leadership_;
  with_coordinator([this](Coordinator& coordinator) {
    coordinator.free_in_background();
    coordinator_.reset();
  });
  is_active_ = false;
}

void CoordinatorHost::with_coordinator(std::function<void(Coordinator&)> task) {
  if (is_active_) loop_.post([this, task = std::move(task)] { task(*coordinator_); });
}

void CoordinatorHost::share_news() {
  loop_.post([this, known = node_.known, fault = node_.store_fault] {
    services_.known = known;
    store_fault_ = fault;
  });
}

void CoordinatorHost::ask(std::vector<Address> complainants, std::function<void(Standing)> answer) {
  constexpr int64_t most_unanswered_ticks = 30s / tick_period;
  if (!is_active_) return;
  if (++unanswered_ticks_ > most_unanswered_ticks) return answer({.resigns = true});
  if (unanswered_ticks_ > 1) return;
  with_coordinator([=, this, number = leadership_](Coordinator& coordinator) {
    const Standing standing{coordinator.deposed(), coordinator.should_resign(complainants),
                            coordinator.blames_itself()};
    loop_.on_main([=, this] {
      unanswered_ticks_ = 0;
      if (number == leadership_) answer(standing);
    });
  });
}

void CoordinatorHost::send(const Address& to, Lane lane, Bytes message) {
  loop_.on_main([this, to, lane, message = std::move(message)]() mutable {
    node_.network.send(to, lane, std::move(message));
    const size_t queued = node_.network.queued_bytes(to, lane);
    const std::scoped_lock lock(mutex_);
    queued == 0 ? void(queued_bytes_.erase(to)) : void(queued_bytes_[to] = queued);
  });
}

size_t CoordinatorHost::queued_bytes(const Address& to, Lane /*lane*/) const {
  const std::scoped_lock lock(mutex_);
  return queued_bytes_.contains(to) ? queued_bytes_.at(to) : 0;
}

void CoordinatorHost::with_store(std::function<void(Store&)> task) {
  loop_.on_main([this, number = own_leadership_, task = std::move(task)] {
    if (number == leadership_) task(*store_);
  });
}

void CoordinatorHost::list(const std::string& prefix, Reply<Store::Listing> reply) {
  with_store(
      [prefix, reply = loop_.from_main(std::move(reply))](Store& store) { store.list(prefix, reply); });
}

void CoordinatorHost::commit(Transaction transaction, Reply<Outcome> reply) {
  with_store(
      [=, reply = loop_.from_main(std::move(reply))](Store& store) { store.commit(transaction, reply); });
}

void CoordinatorHost::persist(CommittedValue committed_value, std::function<void(bool)> done) {
  with_store(
      [=, this, done = loop_.from_main(std::move(done))](Store&) { keeper_.persist(committed_value, done); });
}

void CoordinatorHost::read_revision(uint64_t generation, Reply<Revision> done) {
  with_store([=, this, done = loop_.from_main(std::move(done))](Store&) {
    keeper_.read_revision(generation, done);
  });
}

void CoordinatorHost::discard_store(uint64_t generation) {
  with_store([=, this](Store&) { keeper_.discard_store(generation); });
}

void CoordinatorHost::list_nodes(const std::function<void(std::optional<NodeList>)>& done) {
  loop_.on_main([this, done = loop_.from_main(done)] { keeper_.list_nodes(done); });
}

CheckpointStore::JobPtr CoordinatorHost::place(Start start) { return std::make_unique<Order>(*this, start); }

}  // namespace halo

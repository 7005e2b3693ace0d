// A real keeper whose clock runs, and whose messages arrive, only when a test says so.
#pragma once

#include <fmt/format.h>

#include <deque>
#include <map>

#include "keeper/protocol/agreed_keeper.hpp"
#include "keeper/protocol/register_state.hpp"
#include "platform/sim/sim_world.hpp"

namespace halo::keeping {

using namespace std::chrono_literals;

/// Messages that have been sent and not delivered, by sender and receiver.
using Mail = std::map<std::pair<Address, Address>, std::deque<Bytes>>;

/// Each has a simulated world of its own, for its clock and its disk. Its etcd member works at once.
class ScriptedNode final : Network, Etcd {
 public:
  using Say = std::function<void(const std::string& line)>;

  ScriptedNode(Address name, ClusterFile file, Mail& mail, Say say)
      : name_(std::move(name)), file_(std::move(file)), mail_(mail), say_(std::move(say)) {}

  void start(bool wiped) {
    machine_.cut_power();
    if (wiped) machine_.drive().restore({});
    machine_.start();
    sim::Process& process = machine_.process();
    const uint64_t seed = name_[0] * 100 + ++lives_;
    keeper_ = process
                  .emplace<std::unique_ptr<Keeper>>(
                      make_agreed_keeper(process.loop(), *this, process.disk(), *this, file_, seed))
                  .get();
    generation_ = 0;
    keeper_->start({[this](uint64_t generation, Store&, const CommittedValue&) { generation_ = generation; },
                    [](const std::string&) {}});
    wait();
  }

  void take_snapshot() { snapshot_ = machine_.drive().durable(); }
  void start_from_snapshot() {
    machine_.cut_power();
    machine_.drive().restore(snapshot_);
    start(/*wiped=*/false);
  }

  /// By default, for just so long that its disk has done all that it was asked.
  void wait(Duration time = 20us) { world_.run_for(time); }

  void receive(const Address& from, Bytes message) {
    if (keeper_ != nullptr) listener_.received(from, std::move(message));
    wait();
  }

  /// As the coordinator of the last generation that this node has heard of.
  void persist(const std::string& value, Store::Revision revision) {
    keeper_->persist({generation_, revision, value}, [this, value](bool persisted) {
      say_(fmt::format("{}: {} is {}", name_, value, persisted ? "persisted" : "not persisted"));
    });
    wait();
  }

  void leave() {
    keeper_->leave([this] { say_(name_ + ": is released"); }, /*returns=*/false);
  }

  Saved saved() {
    const Bytes* bytes = machine_.drive().find(saved_path);
    return bytes == nullptr ? Saved() : decode_saved(*bytes);
  }

 private:
  const Address& address() const override { return name_; }
  void listen(Lane, Listener listener) override { listener_ = std::move(listener); }
  void send(const Address& to, Lane, Bytes message) override {
    if (to != name_) return mail_[{name_, to}].push_back(std::move(message));
    later([this, message = std::move(message)] { listener_.received(name_, message); });
  }
  size_t queued_bytes(const Address&, Lane) const override { return 0; }
  void disconnect(const Address&, Lane) override {}
  uint64_t sent_bytes(Lane) const override { return 0; }

  struct IdleClient final : Client {
    explicit IdleClient(Store& store) : store_(store) {}
    Store& store() override { return store_; }
    void set_endpoints(std::vector<std::string>) override {}
    Store& store_;
  };
  Urls offer() override { return {}; }
  void start(const Member&, uint64_t, std::function<void(const std::string&)>) override {}
  void stop() override {}
  void probe(Store::Reply<Health> reply) override {
    Health health;
    health.set_store_id(1);
    health.add_listed();
    later([reply, health] { reply(health); });
  }
  void change(const std::string&, const Change&, std::function<void(bool)>) override {}
  std::unique_ptr<Client> connect(const View&) override {
    return std::make_unique<IdleClient>(machine_.process().store());
  }

  void later(Loop::Task task) { machine_.process().loop().after({}, std::move(task)); }

  const Address name_;
  const ClusterFile file_;
  Mail& mail_;
  Say say_;
  sim::Drive::Image snapshot_;
  uint64_t lives_ = 0;
  uint64_t generation_ = 0;
  Listener listener_;
  Keeper* keeper_ = nullptr;
  sim::SimWorld world_{1, {.disk = {1us, 1us}, .per_byte = {}}};
  sim::Machine& machine_ = world_.add_machine(name_);
};

}  // namespace halo::keeping

// bench_coordinator [NODES [KEPT_STEPS]]
//
// Drives one real coordinator with pretended nodes, on a simulated clock: an import, a run that keeps every
// save, the loss of the coordinator and of a node near its end, the repair of that node's copies, and a
// reader. Prints the processor time of the longest turn of the coordinator's loop in each stage, and the
// largest metadata. Fails unless the run ends with all its steps kept on two machines.
#include <spdlog/spdlog.h>

#include <ctime>

#include "model/load.hpp"
#include "platform/memory_store.hpp"
#include "pretended_nodes.hpp"

namespace halo::bench {
namespace {

class VirtualLoop final : public Loop {
 public:
  Duration now() const override { return now_; }
  void after(Duration delay, Task task) override {
    tasks_.emplace(now_ + std::max(delay, Duration()), std::move(task));
  }
  void post(Task task) override { after({}, std::move(task)); }
  void compute(Task work, Task done) override { background(std::move(work), std::move(done)); }
  void background(Task work, Task done) override {
    post(std::move(work));
    after(5ms, std::move(done));
  }

  void run_until(const std::function<bool()>& goal) {
    for (const Duration limit = now_ + 2h; !goal();) {
      if (now_ > limit) throw std::runtime_error("the coordinator is stuck");
      const auto next = tasks_.extract(tasks_.begin());
      now_ = next.key();
      next.mapped()();
    }
  }

 private:
  Duration now_{};
  std::multimap<Duration, Task> tasks_;
};

struct Turns {
  double longest_ms = 0, total_ms = 0;
  uint64_t count = 0, over_50_ms = 0;
};

double processor_ms() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return 1e3 * static_cast<double>(time.tv_sec) + 1e-6 * static_cast<double>(time.tv_nsec);
}

class TimedLoop final : public SideLoop {
 public:
  TimedLoop(Loop& main, Turns& turns) : SideLoop(main), turns_(turns) {}

  void post(Task task) override {
    on_main([this, task = std::move(task)]() mutable {
      const double start = processor_ms();
      std::exchange(task, {})();
      const double ms = processor_ms() - start;
      if (ms > 20) spdlog::info("that turn took {:.0f} ms", ms);
      turns_ = {std::max(turns_.longest_ms, ms), turns_.total_ms + ms, turns_.count + 1,
                turns_.over_50_ms + (ms > 50 ? 1 : 0)};
    });
  }

 private:
  Turns& turns_;
};

struct MeasuringKeeper final : Keeper {
  void start(Listener /*listener*/) override {}
  void persist(CommittedValue committed, std::function<void(bool)> done) override {
    most_bytes = std::max(most_bytes, committed.value.size());
    done(true);
  }
  void read_revision(uint64_t /*generation*/, Store::Reply<Store::Revision> done) override { done(0); }

  size_t most_bytes = 0;
};

class Bench {
 public:
  Bench(uint32_t nodes, uint64_t kept_steps) : node_count_(nodes), kept_steps_(kept_steps) {}

  void run() {
    fmt::print("| Stage | Turns | Longest, ms | Over 50 ms | In all, s |\n| --- | --- | --- | --- | --- |\n");
    elect();
    submit();
    end_stage("Nodes join, and an import is admitted");
    await([this](const RunStatus& run) { return run.kept_steps_size() + uint64_t{5} >= kept_steps_; });
    end_stage("The run keeps its steps");
    nodes_.kill(node_count_ / 2);
    host_.end();
    elect();
    await([](const RunStatus& run) { return run.phase() == RUN_DONE && run.machines() == 2; });
    end_stage("A new coordinator recovers, and repairs");
    wire::Request request;
    request.mutable_catalogue();
    const RunMetadata run = ask(request).run_metadata();
    if (saves_of(run).size() != kept_steps_ || RunFiles::of(run).saves.empty())
      throw std::runtime_error("steps are missing");
    *request.mutable_catalogue()->mutable_state() = wire::encode(import_of(run).value());
    ask(request);
    end_stage("A reader opens the last step and the import");
    fmt::print("\n{} nodes, {} kept steps: the metadata took at most {} bytes\n", node_count_, kept_steps_,
               keeper_.most_bytes);
  }

 private:
  void end_stage(const char* name) {
    const Turns turns = std::exchange(turns_, {});
    fmt::print("| {} | {} | {:.1f} | {} | {:.1f} |\n", name, turns.count, turns.longest_ms, turns.over_50_ms,
               turns.total_ms / 1e3);
    std::fflush(stdout);
  }

  void elect() {
    wire::Term term;
    term.set_generation(1);
    store_.commit({.puts = {{coordinator_key, ""}}}, [&](const std::optional<Store::Outcome>& outcome) {
      term.set_revision(outcome.value().revision);
    });
    loop_.run_until([&] { return term.revision() != 0; });
    host_.lead({store_, keeper_, term, ""}, 0, [](Coordinator&) {});
    nodes_.follow(host_, term);
  }

  wire::Response ask(const wire::Request& request) {
    for (int tries = 0; tries < 1000; ++tries) {
      std::optional<wire::Response> response;
      nodes_.answered = [&](const wire::Response& given) { response = given; };
      nodes_.to_coordinator("client", wire::seal(request));
      loop_.run_until([&] { return response.has_value(); });
      if (response->outcome() == wire::Response::GRANTED) return *response;
      if (response->outcome() >= wire::Response::REFUSED) throw std::runtime_error(response->text());
    }
    throw std::runtime_error("a request is never granted");
  }

  void await(const std::function<bool(const RunStatus&)>& goal) {
    wire::Request request;
    request.mutable_status();
    while (true) {
      const RunStatus run = ask(request).cluster_status().runs(0);
      if (run.phase() == RUN_FAILED || loop_.now() > 10h)
        throw std::runtime_error("the run does not end: " + run.reason());
      if (goal(run)) return;
      loop_.run_until([this, next = loop_.now() + 200ms] { return loop_.now() >= next; });
    }
  }

  void submit() {
    wire::Request request;
    RunDefinition definition;
    definition.set_import_hash("an import");
    definition.set_steps(10 * kept_steps_);
    definition.set_save_every(0);
    definition.set_keep_every(10);
    definition.set_wait_for_nodes(node_count_);
    *request.mutable_prepare()->mutable_definition() = definition;
    const uint64_t id = ask(request).run();
    RunMetadata& run = *request.mutable_submit()->mutable_run();
    run.set_id(id);
    *run.mutable_definition() = definition;
    const std::string plugin(1 << 20, 'x');
    run.set_model(
        string_of(serialise(nodes_.store_blob(blob_name({id}, view_of(plugin)), bytes_of(plugin)))));
    models_.choose(id);
    models_.load(id, plugin, definition, [](const ModelPtr&) {});
    const auto [import, blob] = nodes_.store_import(id);
    set_import(run, import, blob);
    ask(request);
  }

  const uint32_t node_count_;
  const uint64_t kept_steps_;
  VirtualLoop loop_;
  const ModelPtr model_ = load_model(HALO_BUILD_DIR "/lib/halo/models/spheres.so", {{"side", "3000"}});
  PretendedNodes nodes_{loop_, model_, node_count_};
  MemoryStore store_{loop_};
  MeasuringKeeper keeper_;
  CheckpointStore checkpoint_store_{loop_, nodes_, nullptr, {}};
  ModelCache models_{
      [this](ByteView, const Settings&) { return model_; }, {}, std::bind_front(&Loop::background, &loop_)};
  const std::string no_fault_;
  const Services services_{"coordinator", loop_, nodes_, checkpoint_store_, models_, no_fault_};
  Turns turns_;
  CoordinatorHost host_{services_, keeper_, std::make_unique<TimedLoop>(loop_, turns_)};
};

}  // namespace
}  // namespace halo::bench

int main(int count, char** words) try {
  spdlog::set_level(std::getenv("HALO_LOG") != nullptr ? spdlog::level::info : spdlog::level::warn);
  const auto nodes = static_cast<uint32_t>(count > 1 ? std::stoul(words[1]) : 2000);
  const uint64_t kept_steps = count > 2 ? std::stoul(words[2]) : 1000;
  if (nodes < 64 || kept_steps < 10) throw std::runtime_error("give at least 64 nodes and 10 kept steps");
  halo::bench::Bench(nodes, kept_steps).run();
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "bench_coordinator: {}\n", error.what());
  return 1;
}

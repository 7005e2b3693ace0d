// bench_moves [NAME=VALUE ...]
//
// The price of a move of the cuts. Steppers in this process take the same steps twice: with the cuts at rest,
// and with cuts that go to and fro between two layouts that mirror each other. Prints what the moves have
// added, and fails unless both runs end with the same digest. `usual` has the names; any other name is a
// parameter of the model.
#include <fmt/format.h>

#include <condition_variable>
#include <ctime>
#include <fstream>
#include <sstream>
#include <thread>

#include "balance/first_layout.hpp"
#include "exchange/stepper.hpp"
#include "model/load.hpp"
#include "platform/real/real_loop.hpp"
#include "platform/real/work_thread.hpp"

namespace halo::bench {
namespace {

const Settings usual{
    {"model", "cortex"},  {"seed", "1"},    {"nodes", "2"},
    {"threads", "2"},     {"first", "640"},  // the step from which both runs begin
    {"state", ""},                           // a file that keeps that step for the next time
    {"moves", "4"},       {"share", "0.2"},  // of its agents that a node gives or takes in a move
    {"steps", "2"},                          // that a move takes; there may be several, with commas
    {"mb_per_s", "1000"},                    // of each node's link
};
constexpr uint64_t warm_up_steps = 20, steps_between_moves = 32;

double now(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

struct Result {
  double seconds = 0, processor_seconds = 0;
  uint64_t updates = 0, moved_bytes = 0, agents = 0;
  Digest digest;
  std::vector<Bytes> chunks;
};

class Cluster {
 public:
  Cluster(const ModelPtr& model, const Settings& options, const std::shared_ptr<const Layout>& layout)
      : nodes_(layout->nodes) {
    for (NodeIndex self = 0; self < nodes_.size(); ++self) {
      Node& node = nodes_[self];
      node.stepper.emplace(node.loop, std::make_shared<Workers>(std::stoul(options.at("threads"))), model,
                           layout, StepperSettings{.seed = std::stoul(options.at("seed")), .self = self},
                           hooks_for(node, 1e6 * std::stod(options.at("mb_per_s"))));
    }
  }
  ~Cluster() {
    for (Node& node : nodes_) node.loop.stop();
    for (Node& node : nodes_) node.thread = {};
    for (Node& node : nodes_) node.link.reset();
  }

  /// From the model's first state, if there are no chunks.
  void start(uint64_t step, const std::vector<Bytes>& chunks) {
    for (Node& node : nodes_) {
      if (chunks.empty()) node.stepper->generate();
      for (const Bytes& chunk : chunks) node.stepper->load(chunk, {});
      node.stepper->start(step);
    }
    for (Node& node : nodes_) node.thread = std::jthread([&node] { node.loop.run(); });
  }

  Result follow(const Plan& plan) {
    std::unique_lock lock(mutex_);
    result_ = {.seconds = -now(CLOCK_MONOTONIC), .processor_seconds = -now(CLOCK_PROCESS_CPUTIME_ID)};
    last_step_ = plan.through_step;
    awaited_ = nodes_.size() * (1 + plan.snapshots.size());
    for (Node& node : nodes_) node.loop.post([&node, plan] { node.stepper->follow(plan); });
    ended_.wait(lock, [this] { return awaited_ == 0; });
    result_.seconds += now(CLOCK_MONOTONIC);
    result_.processor_seconds += now(CLOCK_PROCESS_CPUTIME_ID);
    return std::move(result_);
  }

 private:
  struct Node {
    RealLoop loop;
    std::optional<Stepper> stepper;
    std::optional<WorkThread> link{"link"};
    std::jthread thread;
  };

  void note(const auto& change) {
    const std::scoped_lock lock(mutex_);
    change();
    if (awaited_ == 0) ended_.notify_one();
  }

  Stepper::Hooks hooks_for(Node& node, double bytes_per_second) {
    const auto send = [=, this, &node](StepperId to, Bytes frame) {
      node.link->push([=, this, held = std::make_shared<Bytes>(std::move(frame))] {
        std::this_thread::sleep_for(
            std::chrono::duration<double>(static_cast<double>(held->size()) / bytes_per_second));
        nodes_[to].stepper->receive(std::move(*held));
      });
    };
    const auto stepped = [this](const StepReport& report) {
      note([&] {
        result_.updates += report.agents;
        result_.moved_bytes += report.hand_over_bytes_sent;
        if (report.step == last_step_) result_.agents += report.agents, --awaited_;
      });
    };
    const auto captured = [this](uint64_t, CompressedChunk chunk, const std::function<void()>& freed) {
      result_.digest += chunk.digest;
      result_.chunks.push_back(decompress_chunk(std::move(chunk.bytes), chunk.plain_bytes));
      freed();
    };
    return {.send = send,
            .stepped = stepped,
            .captured = [=, this](auto... chunk) { note([&] { captured(std::move(chunk)...); }); },
            .snapshot_ended = [this](uint64_t) { note([this] { --awaited_; }); },
            .failed = [](const Stepper::Failure& failure) { throw std::runtime_error(failure.text); }};
  }

  std::vector<Node> nodes_;
  std::mutex mutex_;
  std::condition_variable ended_;
  uint64_t last_step_ = 0;
  size_t awaited_ = 0;
  Result result_;
};

class Benchmark {
 public:
  Benchmark(Settings options, const Settings& parameters)
      : options_(std::move(options)),
        model_(load_model(HALO_BUILD_DIR "/lib/halo/models/" + options_.at("model") + ".so", parameters)) {}

  void run() {
    const std::vector<Bytes> chunks = first_state();
    const Result calm = take_steps(chunks, 0);
    fmt::print("{} agents, digest {}; a step takes {:.1f} ms, and an update {:.0f} ns of a processor\n",
               calm.agents, calm.digest.hex().substr(0, 8), 1e3 * calm.seconds / all_steps(),
               update_ns(calm));
    std::istringstream list(options_.at("steps"));
    for (uint64_t steps = 0; list >> steps; list.ignore()) compare(calm, take_steps(chunks, steps), steps);
  }

 private:
  double all_steps() const { return number("moves") * steps_between_moves; }
  static double update_ns(const Result& run) {
    return 1e9 * run.processor_seconds / static_cast<double>(run.updates);
  }

  void compare(const Result& calm, const Result& moving, uint64_t steps) const {
    if (calm.digest != moving.digest) throw std::runtime_error("the moves have changed the digest");
    const double moved = number("share") / 2 * static_cast<double>(calm.updates) / steps_between_moves;
    const double agent_ns = 1e9 * (moving.processor_seconds - calm.processor_seconds) / moved;
    const double lost_seconds = moving.seconds - calm.seconds,
                 bytes = static_cast<double>(moving.moved_bytes);
    fmt::print("in {} steps: an agent is {:.0f} bytes and {:.0f} ns of processors, or {:.1f} updates; ",
               steps, bytes / moved, agent_ns, agent_ns / update_ns(calm));
    fmt::print("a move loses {:.1f} steps, or {:.2f} ns for each byte that a node sends or receives\n",
               lost_seconds / calm.seconds * steps_between_moves,
               1e9 * lost_seconds / (2 * bytes / number("nodes")));
  }

  double number(const std::string& name) const { return std::stod(options_.at(name)); }
  uint64_t count(const std::string& name) const { return std::stoul(options_.at(name)); }

  /// Every second node has more, and the others less.
  std::shared_ptr<const Layout> layout(uint64_t moves) const {
    std::vector<Capacity> nodes(count("nodes"));
    for (size_t node = 0; node < nodes.size(); ++node)
      nodes[node].speed = 1 + ((node + moves) % 2 == 0 ? 0.5 : -0.5) * number("share");
    return std::make_shared<Layout>(first_layout(model_->domain, model_->domain.box(), nodes));
  }

  std::vector<Bytes> first_state() const {
    std::vector<Bytes> chunks;
    std::ifstream in(options_.at("state"));
    for (size_t bytes = 0; in >> bytes && in.ignore();)
      in.read(reinterpret_cast<char*>(chunks.emplace_back(bytes).data()),
              static_cast<std::streamsize>(bytes));
    if (!chunks.empty()) return chunks;
    Cluster cluster(model_, options_, layout(0));
    cluster.start(0, {});
    chunks = cluster.follow({.through_step = count("first"), .snapshots = {count("first")}}).chunks;
    std::ofstream out(options_.at("state"));
    for (const Bytes& chunk : chunks)
      out << chunk.size() << ' '
          << std::string_view(reinterpret_cast<const char*>(chunk.data()), chunk.size());
    return chunks;
  }

  /// Each move takes so many steps. With 0 there are none.
  Result take_steps(const std::vector<Bytes>& chunks, uint64_t steps) const {
    Cluster cluster(model_, options_, layout(0));
    cluster.start(count("first"), chunks);
    Plan plan{.through_step = count("first") + warm_up_steps};
    cluster.follow(plan);
    for (uint64_t move = 1; move <= count("moves"); ++move) {
      if (steps != 0) plan.layouts.push_back({plan.through_step + 1, steps, layout(move)});
      plan.through_step += steps_between_moves;
    }
    Result result = cluster.follow(plan);
    const uint64_t last = plan.through_step + 1;
    result.digest = cluster.follow({.through_step = last, .snapshots = {last}}).digest;
    return result;
  }

  Settings options_;
  ModelPtr model_;
};

}  // namespace
}  // namespace halo::bench

int main(int count, char** arguments) {
  halo::use_huge_pages();
  halo::Settings options = halo::bench::usual, parameters;
  for (const std::string_view argument : std::span(arguments, count).subspan(1)) {
    const std::string name(argument.substr(0, argument.find('=')));
    (options.contains(name) ? options : parameters)[name] = argument.substr(argument.find('=') + 1);
  }
  halo::bench::Benchmark(options, parameters).run();
}

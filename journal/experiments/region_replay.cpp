// Replays one lost region from the frames that its neighbours sent it. See ../recovery-points.md.
//
//   region_replay PLUGIN FIRST_STEP STEPS [KEY=VALUE...]       Link it like tests/unit/exchange.
//
// Eight real steppers share one compute thread, so every time is processor time. They go on from a captured
// state, and the frames for node 3 are kept. A fresh stepper then makes that region again from the same state
// and those frames alone, and must give its digest. Last, 56 steppers show what a seventh of a region costs.
#include <fmt/format.h>

#include <ctime>
#include <deque>

#include "balance/first_layout.hpp"
#include "exchange/stepper.hpp"
#include "model/load.hpp"
#include "platform/real/real_loop.hpp"

using namespace halo;

constexpr NodeIndex lost = 3;

struct Outcome {
  std::vector<CompressedChunk> chunks;
  std::deque<Bytes> frames;  ///< for the lost node
  Digest digest;             ///< of its region
  uint64_t memory_bytes = 0;
  double restore_seconds = 0, step_seconds = 0, capture_seconds = 0;  ///< of the mean node
};

double processor_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

/// With `kept` frames, only the lost node runs.
Outcome run(const ModelPtr& model, uint32_t nodes, size_t threads, uint64_t first, uint64_t last,
            const std::vector<CompressedChunk>& source, std::deque<Bytes>* kept = nullptr) {
  RealLoop loop;
  Outcome outcome;
  const auto workers = std::make_shared<Workers>(threads);
  const auto layout = std::make_shared<const Layout>(equal_boxes(model->domain, nodes));
  const uint32_t running = kept ? 1 : nodes;
  uint32_t restored = 0, ended = 0;
  std::map<NodeIndex, Stepper> steppers;
  const double began = processor_seconds();
  for (NodeIndex node = 0; node < nodes; ++node) {
    if (kept && node != lost) continue;
    Stepper::Hooks hooks{
        .send =
            [&](NodeIndex to, Bytes frame) {
              if (kept) return;
              loop.post([&, to, frame = std::move(frame)]() mutable {
                if (to == lost && first != 0) outcome.frames.emplace_back(frame);
                steppers.at(to).receive(std::move(frame));
              });
            },
        .stepped =
            [&, node](const StepReport& report) {
              outcome.capture_seconds += report.times.capture / running;
              if (node == lost) outcome.memory_bytes = report.memory_bytes;
              if (report.step != first || ++restored < running) return;
              outcome.restore_seconds = (processor_seconds() - began) / running;
              for (auto& [index, stepper] : steppers) stepper.follow({last, {last}});
            },
        .captured =
            [&, node](uint64_t, CompressedChunk chunk, const std::function<void()>& freed) {
              if (node == lost) outcome.digest += chunk.digest;
              outcome.chunks.push_back(std::move(chunk));
              freed();
            },
        .snapshot_ended = [&](uint64_t) { ++ended == running ? loop.stop() : void(); },
        .failed = [](const Stepper::Failure& failure) { throw std::runtime_error(failure.text); }};
    steppers.try_emplace(node, loop, workers, model, layout, StepperSettings{.seed = 7, .self = node}, hooks);
  }
  for (auto& [node, stepper] : steppers) {
    if (first == 0) stepper.generate();
    uint64_t agents = 0;
    for (const CompressedChunk& chunk : source) agents += chunk.agents;
    if (first != 0) stepper.expect(agents / nodes);
    for (const CompressedChunk& chunk : source) {
      if (!intersection(chunk.box, layout->region(node)).empty())
        stepper.load(decompress_chunk(Bytes(chunk.bytes), chunk.plain_bytes), {});
    }
    stepper.start(first);
    if (kept) {
      for (Bytes& frame : *kept) stepper.receive(std::move(frame));
    }
  }
  loop.run();
  outcome.step_seconds = ((processor_seconds() - began) / running - outcome.restore_seconds) / (last - first);
  return outcome;
}

int main(int count, char** words) {
  Settings settings;
  for (const std::string word : std::span(words + 4, count - 4))
    settings[word.substr(0, word.find('='))] = word.substr(word.find('=') + 1);
  const ModelPtr model = load_model(words[1], settings);
  const uint64_t first = std::stoull(words[2]), steps = std::stoull(words[3]), last = first + steps;
  const std::vector<CompressedChunk> saved = run(model, 8, 4, 0, first, {}).chunks;
  const auto tell = [](const char* what, const Outcome& outcome) {
    fmt::print("{}: restore {:.2f} s, step {:.1f} ms with a capture of {:.2f} s in all\n", what,
               outcome.restore_seconds, 1e3 * outcome.step_seconds, outcome.capture_seconds);
  };
  Outcome all = run(model, 8, 1, first, last, saved);
  double frame_bytes = 0, save_bytes = 0;
  for (const Bytes& frame : all.frames) frame_bytes += frame.size();
  for (const CompressedChunk& chunk : saved) save_bytes += chunk.bytes.size() / 8.0;
  fmt::print("a region: {:.0f} MB in memory, {:.0f} MB saved, {:.3f} MB of frames a step\n",
             all.memory_bytes / 1e6, save_bytes / 1e6, frame_bytes / 1e6 / steps);
  tell("all roll back", all);
  const Outcome alone = run(model, 8, 1, first, last, saved, &all.frames);
  tell("one node replays", alone);
  tell("a seventh of a region", run(model, 56, 1, first, last, saved));
  fmt::print("digests {} and {}\n", all.digest.hex(), alone.digest.hex());
  return all.digest == alone.digest ? 0 : 1;
}

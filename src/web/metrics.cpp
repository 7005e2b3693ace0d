#include "web/metrics.hpp"

#include <fmt/format.h>
#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <cmath>
#include <sstream>

namespace halo::web {
namespace {

using prometheus::Labels;

/// Adds values that share some labels.
class Meter {
 public:
  Meter(prometheus::Registry& registry, Labels labels) : registry_(registry), labels_(std::move(labels)) {}

  Meter with(const std::string& label, const std::string& value) const {
    Meter more = *this;
    more.labels_[label] = value;
    return more;
  }

  template <class Number>
  void gauge(const std::string& name, const std::string& help, Number value) const {
    auto& family = prometheus::BuildGauge().Name("halo_" + name).Help(help).Register(registry_);
    family.Add(labels_).Set(static_cast<double>(value));
  }

  void counter(const std::string& name, const std::string& help, uint64_t value) const {
    auto& family = prometheus::BuildCounter().Name("halo_" + name + "_total").Help(help).Register(registry_);
    family.Add(labels_).Increment(static_cast<double>(value));
  }

 private:
  prometheus::Registry& registry_;
  Labels labels_;
};

void measure_run(const Meter& meter, const RunStatus& run) {
  const std::map<RunPhase, std::string> phases = {
      {RUN_ACTIVE, "active"}, {RUN_DONE, "done"}, {RUN_STOPPED, "stopped"}, {RUN_FAILED, "failed"}};
  for (const auto& [phase, name] : phases)
    meter.with("phase", name).gauge("run_phase", "1 for the phase that the run is in", run.phase() == phase);
  meter.gauge("step", "Provisional: it may go back", std::max(run.step(), run.saved_step()));
  meter.gauge("last_step", "Where the run ends", run.definition().steps());
  if (!run.has_saved_step()) return;
  const Figures& figures = run.figures();
  meter.gauge("saved_step", "The last saved step", run.saved_step());
  if (!run.has_figures() && run.digest().empty()) return;  // an archive of only a recording
  meter.gauge("agents", "In the last saved step", run.agents());
  meter.gauge("copies", "The fewest that any kept shard has on live nodes", run.copies());
  if (!run.has_figures()) return;
  meter.gauge("imbalance", "The median of the slowest node's compute over the mean",
              figures.imbalance_median());
  meter.counter("updates", "Agent-updates that are saved", figures.updates());
  meter.counter("saves", "Saves", figures.saves());
  meter.counter("save_bytes", "Of one copy of every save", figures.save_bytes());
  meter.counter("rebalances", "New layouts", figures.rebalances());
}

void measure_story(const Meter& meter, const RunStory& story) {
  meter.counter("recoveries", "Rollbacks to a saved step", story.recoveries());
  if (story.latest().ledger().empty()) return;
  const LedgerRow& row = story.latest().ledger(0);
  meter.gauge("observed_step", "The last saved step that has been read; it may lag", story.latest().step());
  uint32_t index = 0;
  for (const SavedStep::Observable& observable : story.latest().observables()) {
    if (observable.numbers() == 1 && std::cmp_less(index, row.observed_size())) {
      meter.with("name", observable.name())
          .gauge("observable", "In observed_step", row.observed(static_cast<int>(index)));
    }
    index += observable.numbers();
  }
}

void measure_node(const Meter& meter, const NodeStatus& node) {
  meter.gauge("node_stepping", "1 if the node takes part in the run", node.state() == NodeStatus::STEPPING);
  meter.gauge("node_agents", "In the node's region; provisional", node.agents());
  meter.gauge("node_state_bytes", "The memory that its region takes", node.memory_bytes());
  meter.gauge("node_memory_limit_bytes", "All that the node may use", node.memory_limit_bytes());
  meter.gauge("node_free_disk_bytes", "In its data folder", node.free_disk_bytes());
  const StepSplit& step = node.recent_step();
  const std::map<std::string, double> parts = {{"compute", step.compute()},
                                               {"codec", step.codec()},
                                               {"waiting", step.waiting()},
                                               {"hand_over", step.hand_over()},
                                               {"capture", step.capture()}};
  for (const auto& [part, seconds] : parts)
    meter.with("part", part).gauge("node_step_seconds", "Where the time of a recent step went", seconds);
}

void measure_cluster(const Meter& meter, const News& news) {
  meter.gauge("nodes", "Nodes that are there", news.cluster.nodes_size());
  for (const NodeStatus& node : news.cluster.nodes()) measure_node(meter.with("node", node.name()), node);
  if (const RunStatus* run = news.run()) {
    const Meter of_run =
        meter.with("run", std::to_string(run->run())).with("model", run->definition().model_name());
    measure_run(of_run, *run);
    measure_story(of_run, news.story);
  }
}

/// The library prints 16 digits, and a double may need 17. Each of these metrics has one line.
std::string serialise_exactly(const std::vector<prometheus::MetricFamily>& families) {
  std::istringstream lines(prometheus::TextSerializer().Serialize(families));
  std::string text, line;
  for (const prometheus::MetricFamily& family : families) {
    for (const prometheus::ClientMetric& metric : family.metric) {
      while (std::getline(lines, line) && line.starts_with('#')) text += line + '\n';
      if (family.type == prometheus::MetricType::Gauge && std::isfinite(metric.gauge.value))
        line = fmt::format("{} {}", line.substr(0, line.rfind(' ')), metric.gauge.value);
      text += line + '\n';
    }
  }
  return text;
}

}  // namespace

std::string metrics_text(const News& news) {
  prometheus::Registry registry;
  const Meter meter(registry, {});
  meter.gauge("up", "1 if the other metrics are known", news.trouble.empty());
  if (news.trouble.empty()) measure_cluster(meter, news);
  return serialise_exactly(registry.Collect());
}

}  // namespace halo::web

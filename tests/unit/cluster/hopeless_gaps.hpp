// A cluster with runs whose lost saves cannot be recomputed.
#pragma once

#include <spdlog/sinks/ringbuffer_sink.h>

#include "model/load.hpp"
#include "reference/reference.hpp"
#include "small_cluster.hpp"

namespace halo::hopeless_gaps {

class HopelessGaps : public testing::Test {
 protected:
  static constexpr size_t nodes = 4;
  /// How long one attempt at a hopeless gap may take.
  static constexpr Duration turn = 12s;

  HopelessGaps() {
    cluster.options.load_model = [this, load = cluster.options.load_model](ByteView plugin,
                                                                           const Settings& settings) {
      if (settings.contains("bins") && settings.at("bins") == unloadable_bins) throw BadInput("no libm");
      return load(plugin, settings);
    };
  }

  Submission imported_run(uint64_t steps, const std::string& bins = "1") {
    // The plug-in has other bytes than that of later runs, whose submission would otherwise supply it.
    Submission submission{gossips(steps), bytes_of("./gossips")};
    RunDefinition& definition = submission.definition;
    definition.set_name(std::to_string(++runs_));
    definition.set_keep_every(keep_every);
    definition.set_import_hash("the reference's first state");
    (*definition.mutable_settings())["bins"] = bins;
    submission.model = load_model(HALO_BUILD_DIR "/lib/halo/test_models/gossips.so", settings_of(definition));
    Reference reference(submission.model, definition.seed());
    reference.generate();
    submission.next_chunk = [chunk = pack(submission.model->world, reference.state())]() mutable {
      return std::exchange(chunk, {});
    };
    return submission;
  }

  Answer<RunStatus> submit(const Submission& submission) {
    return cluster.ask<RunStatus>([&](Client& client, auto done) { client.submit(submission, done); });
  }

  /// Returns the run's id.
  uint64_t finish_imported_run(uint64_t steps, const std::string& bins = "1") {
    const Answer<RunStatus> answer = submit(imported_run(steps, bins));
    const Transcript& told = cluster.watch();
    cluster.expect_right_ending(told);
    return answer.value.run();
  }

  /// In a power cut, every copy goes of the shards and blobs that are chosen.
  void lose(const std::function<bool(const SaveId&, bool is_blob)>& is_chosen) {
    for (size_t node = 0; node < nodes; ++node) {
      sim::Machine& machine = cluster.machine(node);
      machine.cut_power();
      for (const Disk::Entry& file : machine.drive().list(std::string(checkpoint_store_folder))) {
        if (is_chosen(*id_in_name(file.path), is_blob(file.path))) machine.drive().remove(file.path);
      }
      machine.start();
    }
  }

  bool is_on_a_disk(uint64_t run, uint64_t step) {
    for (size_t node = 0; node < nodes; ++node) {
      for (const Disk::Entry& file :
           cluster.machine(node).drive().list(std::string(checkpoint_store_folder))) {
        const std::optional<SaveId> id = id_in_name(file.path);
        if (id && id->run == run && id->step == step && !is_blob(file.path)) return true;
      }
    }
    return false;
  }

  /// Starts a run that lasts for hours, and has a client wait for the history of `old_run` meanwhile.
  const Transcript& wait_for_history_during_a_run(uint64_t old_run) {
    cluster.world.run_for(60s);
    cluster.world.conditions().compute = {100ms, 300ms};
    const Transcript& told = cluster.run_until_saved(gossips(100'000), 10);
    wait_for_history(old_run);
    return told;
  }

  void wait_for_history(uint64_t old_run) {
    cluster.ask<bool>([&](Client& client, auto done) {
      client.watch({.run = old_run,
                    .saved = [this](const SavedStep&) { has_history = true; },
                    .recovery = [](const Rollback&) {},
                    .progress = [](uint64_t) {},
                    .ended = [](const Answer<RunStatus>&) {}});
      done({});
    });
  }

  /// Nodes that have restarted cannot load a model with this setting.
  std::string unloadable_bins;
  uint64_t keep_every = 1;
  bool has_history = false;
  SmallCluster cluster{nodes};

 private:
  int runs_ = 0;
};

}  // namespace halo::hopeless_gaps

// Which of a model's code each thread is running besides its rules: its setup, its destructors, or a thread
// that it has started. The static functions are safe in a signal handler.
#pragma once

#include <array>
#include <cstdint>

namespace halo {

/// Counts the loads of this process from 1, and begins again after 9,999. 0 stands for no load.
using LoadNumber = uint32_t;

/// Says, while it lives, that this thread is loading a model, or is in its `parameters` or `setup`.
/// Meanwhile the thread has the name "halo-model-NUMBER", which any thread that it starts inherits.
class ModelSetup {
 public:
  ModelSetup();
  ModelSetup(const ModelSetup&) = delete;
  ~ModelSetup();

  LoadNumber number() const { return number_; }

  static bool is_running();
  static LoadNumber latest();
  /// The load whose model has started this thread, or is being set up by it.
  static LoadNumber of_this_thread();

 private:
  LoadNumber number_;
  std::array<char, 16> earlier_name_{};
};

/// Says, while it lives, that this thread is destroying a model, or the globals of one.
class ModelTeardown {
 public:
  /// `load` may be 0 if the model is not the latest.
  explicit ModelTeardown(LoadNumber load = 0);
  ModelTeardown(const ModelTeardown&) = delete;
  ~ModelTeardown();

  static bool is_running();

  /// What other threads can see. Two equal ones mean that no teardown has ended in between.
  struct Progress {
    uint64_t begun = 0, ended = 0;
    LoadNumber load = 0;  ///< of the one that began last

    bool operator==(const Progress&) const = default;
    bool is_under_way() const { return begun > ended; }
  };
  static Progress progress();
};

/// Whether any of a model's code has started this thread. Safe in a signal handler.
bool is_thread_of_model();
/// Such a thread calls this first.
void mark_thread_of_model();

}  // namespace halo

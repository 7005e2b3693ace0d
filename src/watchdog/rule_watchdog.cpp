#include "watchdog/rule_watchdog.hpp"

#include <google/protobuf/text_format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <future>
#include <thread>

#include "base/attempt.hpp"
#include "base/memory_credit.hpp"
#include "base/process_state.hpp"
#include "cluster/memory.hpp"
#include "host/machine.hpp"
#include "model/isolation.hpp"
#include "model/load.hpp"
#include "model/source_lines.hpp"
#include "watchdog/crash_report.hpp"
#include "watchdog/load_trial.hpp"

namespace halo {
namespace {

using namespace std::chrono_literals;

constexpr Duration usual_interval = 50ms;
constexpr Duration interval_during_long_call = 10ms;
constexpr Duration time_to_tell = 2s;
/// How long a call of an earlier run may keep the present one from its threads.
constexpr Duration longest_overstay = 1s;
/// The same for a setup. A sound one takes seconds, and to wait for that costs less than to start again.
constexpr Duration longest_overstay_of_setup = 10s;
constexpr Duration least_time_for_teardown = 5s;
/// A call that uses no processor may only be waiting for a machine that is overloaded or swapping.
constexpr int timeouts_while_blocked = 10;
/// A call is blamed for a lack of memory only once it has computed and grown this much.
constexpr Duration least_time_of_hog = 20ms;
constexpr uint64_t least_bytes_of_hog = uint64_t{64} << 20;

/// One may have come from outside.
constexpr uint64_t kills_to_refuse_model = 2;

constexpr const char* death_variable = "HALO_LAST_DEATH";
constexpr const char* load_variable = "HALO_FAILED_LOAD";
constexpr int stop_signal = SIGUSR2;

std::atomic<int> crash_signal = 0;
std::atomic<const ThreadCalls*> crashed_thread = nullptr;
std::atomic<const void*> crash_address = nullptr;
std::atomic<bool> ending = false;
constexpr int exit_call = -1;

/// The end of a model's code other than a call.
struct Mishap {
  std::atomic<bool> is_taken = false;
  std::atomic<int> cause = 0;  ///< a signal, or exit_call; the rest is complete once this is set
  const char* part = nullptr;
  LoadNumber load = 0;
  CallStack stack;
} mishap;

[[noreturn]] void sleep_for_ever() {
  while (true) pause();
}

ThreadCalls* own_call() {
  ThreadCalls* thread = ThreadCalls::own();
  if (thread == nullptr || thread->progress().subject == nullptr) return nullptr;
  thread->complete_site();
  return thread;
}

void stop_in_model(int) {
  if (ending && own_call() != nullptr) sleep_for_ever();
}

void wait_for_watchdog() {
  for (unsigned left = 10; left != 0;) left = sleep(left);  // in case it cannot act
}

/// Does nothing unless this thread is in a model's setup or destructors, or is one that a setup has started.
void leave_model_to_watchdog(int cause) {
  const bool is_teardown = ModelTeardown::is_running();
  if (!is_teardown && ModelSetup::of_this_thread() == 0) return;
  if (!mishap.is_taken.exchange(true)) {
    mishap.part = is_teardown ? "destructor" : ModelSetup::is_running() ? "setup" : "setup's thread";
    mishap.load = is_teardown ? ModelTeardown::progress().load : ModelSetup::of_this_thread();
    mishap.stack.capture();
    mishap.cause = cause;
  }
  wait_for_watchdog();
}

/// `exit` destroys its thread's objects first, while the rest of the process is still whole.
struct ExitTrap {
  ~ExitTrap() { leave_model_to_watchdog(exit_call); }
};

void trap_exit_on_this_thread() { [[maybe_unused]] thread_local const ExitTrap trap; }

void report_crash(int signal, siginfo_t* cause, void*) {
  abandon_attempt();
  const bool own_fault = cause->si_code > 0 || cause->si_pid == getpid();
  constexpr std::string_view last_words = "halo: this node has crashed\n";
  std::ignore = write(STDERR_FILENO, last_words.data(), last_words.size());
  if (own_fault) leave_model_to_watchdog(signal);
  const ThreadCalls* call = own_call();
  // Outside the model, a crash of a thread that computes may still be due to memory that the model damaged.
  if (own_fault && (call != nullptr || gettid() != getpid())) {
    if (call != nullptr) crashed_thread = call, crash_address = cause->si_addr;
    crash_signal = signal;
    wait_for_watchdog();
  }
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

Duration time_of(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

/// The process keeps its id, so whatever started it sees no change.
[[noreturn]] void start_again(const Death& death, int signal_at_parents_death) {
  std::vector<std::string> words;
  std::ifstream command("/proc/self/cmdline");
  for (std::string word; getline(command, word, '\0');) words.push_back(word);
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  setenv(death_variable, death.ShortDebugString().c_str(), 1);
  prctl(PR_SET_PDEATHSIG, signal_at_parents_death);  // only the thread that began the process had it
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  execv("/proc/self/exe", arguments.data());
  _exit(1);
}

/// Nothing unless start_again began this process, or if the call that it ended was of an earlier run.
std::optional<Death> take_over() {
  const char* text = std::getenv(death_variable);
  if (text == nullptr) return std::nullopt;
  Death death;
  const bool read = google::protobuf::TextFormat::ParseFromString(text, &death);
  unsetenv(death_variable);
  prctl(PR_SET_NAME, "halo");
  std::this_thread::sleep_for(200ms);  // etcd was killed by the end of the thread that had started it
  while (waitpid(-1, nullptr, WNOHANG) > 0) {
  }
  return read && death.run() != 0 ? std::optional(death) : std::nullopt;
}

Death refusal(uint64_t run, const std::string& what) {
  Death failure;
  failure.set_run(run);
  failure.set_text(
      fit_for_metadata(fmt::format("its {}. That node tries it again only after a restart", what)));
  return failure;
}

}  // namespace

RuleWatchdog::RuleWatchdog(const std::filesystem::path& data_folder, const NodeOptions& node)
    : memory_limit_bytes_(node.memory_limit_bytes),
      trace_(data_folder, node.threads),
      last_death_(trace_.take_death()),
      kills_(trace_.take_kills_in_setup()) {
  trap_exit_on_this_thread();  // the loop destroys models
  prctl(PR_GET_PDEATHSIG, &signal_at_parents_death_);
  if (std::optional<Death> death = take_over()) last_death_ = std::move(death);
  if (last_death_) spdlog::warn("the last process of this node ended thus: {}", last_death_->text());
  if (const char* text = std::getenv(load_variable))
    google::protobuf::TextFormat::ParseFromString(text, &failed_load_);
  if (kills_.count < kills_to_refuse_model) return;
  failed_load_ =
      refusal(kills_.run, fmt::format("setup was running on each of the last {} occasions when its node was "
                                      "killed: look for what takes too much memory there",
                                      kills_.count));
  spdlog::error("a model is refused: {}", failed_load_.text());
}

void RuleWatchdog::guard_command(const NodeOptions& limits, const ModelWork& work) {
  static auto* const watchdog = new RuleWatchdog(limits);
  watchdog->note(work);
  std::signal(stop_signal, stop_in_model);  // crash_report.hpp has the other signals
  std::thread([] { watchdog->watch(); }).detach();
}

RuleWatchdog::RuleWatchdog(const NodeOptions& limits)
    : memory_limit_bytes_(limits.memory_limit_bytes), is_in_command_(true), trace_("/", limits.threads) {}

void RuleWatchdog::end_if_command(const std::string& reason) const {
  if (!is_in_command_) return;
  const std::string text = fmt::format("halo: the run has failed: {}\n", reason);
  std::ignore = write(STDERR_FILENO, text.data(), text.size());
  _exit(EXIT_FAILURE);
}

void RuleWatchdog::start(std::function<void(const Death&)> dying) {
  dying_ = std::move(dying);
  struct sigaction action {};
  action.sa_sigaction = report_crash;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT})
    sigaction(signal, &action, nullptr);
  std::signal(stop_signal, stop_in_model);
  std::thread thread([this] { watch(); });
  pthread_setname_np(thread.native_handle(), "halo-watchdog");
  thread.detach();
}

void RuleWatchdog::note(const ModelWork& work) {
  const std::scoped_lock lock(mutex_);
  work_ = work;
  work.traced ? trace_.begin(work) : trace_.end();
}

void RuleWatchdog::note_end() {
  const std::scoped_lock lock(mutex_);
  trace_.end();
  trace_.end_setup();
}

void RuleWatchdog::restart() const { start_again({}, signal_at_parents_death_); }

void RuleWatchdog::note_load(const ModelLoad& load) {
  trap_exit_on_this_thread();
  const std::scoped_lock lock(mutex_);
  if (std::exchange(load_, std::nullopt)) {
    trace_.end_setup();
    kills_ = {};
  }
  if (load.run == 0) return;
  if (load.run == failed_load_.run()) throw BadInput(failed_load_.text());
  clockid_t clock = 0;
  pthread_getcpuclockid(pthread_self(), &clock);
  latest_load_ = load;
  load_ = {clock, {.cpu_time = time_of(clock), .resident_bytes = resident_bytes()}, ModelSetup::latest()};
  trace_.begin_setup({load.run, kills_.run == load.run ? kills_.count + 1 : 1});
}

ModelPtr RuleWatchdog::load(ByteView plugin, const Settings& settings) const {
  if (declares_outside_calls(plugin))
    try_load_apart(plugin, settings, latest_load_.rule_timeout, memory_limit_bytes_);
  return load_model(plugin, settings);
}

void RuleWatchdog::watch_load(Duration interval) {
  const std::scoped_lock lock(mutex_);
  if (const int cause = mishap.cause) {
    // A global's constructor or destructor runs under the loader's lock, for which this would wait for ever.
    auto lookup = std::async(std::launch::async, source_lines_of, std::cref(mishap.stack));
    const std::string lines = lookup.wait_for(time_to_tell) == std::future_status::ready ? lookup.get() : "";
    end_model(mishap.load == ModelSetup::latest(),
              fmt::format("{} {}{}{}", mishap.part,
                          cause == exit_call ? "called exit" : fmt::format("crashed ({})", strsignal(cause)),
                          lines.empty() ? "" : " at ", lines));
  }
  if (!load_) return;
  const Duration cpu_time = time_of(load_->cpu_clock);
  // A load first destroys the globals of earlier models, which is not its time.
  if (teardown_.is_under_way()) load_->call = {.cpu_time = cpu_time, .resident_bytes = resident_bytes()};
  load_->call.waited += interval;
  if (ModelSetup::latest() != load_->before && !teardown_.is_under_way() &&
      are_all_asleep("/proc/self", fmt::format("halo-model-{}", ModelSetup::latest())))
    load_->asleep += interval;
  if (load_->asleep > latest_load_.rule_timeout)
    end_model(/*is_latest=*/true, "setup " + words_for_timeout(latest_load_.rule_timeout));
  if (const auto what = excess_of(load_->call, cpu_time, resident_bytes(), latest_load_.rule_timeout))
    end_model(/*is_latest=*/true, "setup " + *what);
  load_->overstay = unwanted_run_ == latest_load_.run ? load_->overstay + interval : Duration{};
  if (load_->overstay > longest_overstay_of_setup)
    end_model(/*is_latest=*/false, "setup has not returned, and is no longer needed here");
}

void RuleWatchdog::watch_teardown(Duration interval) {
  const std::scoped_lock lock(mutex_);
  const ModelTeardown::Progress now = ModelTeardown::progress();
  const bool lasts = std::exchange(teardown_, now) == now && now.is_under_way();
  teardown_waited_ = lasts ? teardown_waited_ + interval : Duration{};
  if (teardown_waited_ > std::max(latest_load_.rule_timeout, least_time_for_teardown))
    end_model(now.load == ModelSetup::latest(), "destructor has not returned");
}

void RuleWatchdog::end_model(bool is_latest, const std::string& what) {
  end_if_command("the model's " + what);
  if (is_latest) setenv(load_variable, refusal(latest_load_.run, what).ShortDebugString().c_str(), 1);
  trace_.end();
  trace_.end_setup();
  spdlog::error("{} model's {}; this node will start again", is_latest ? "the" : "an earlier", what);
  start_again({}, signal_at_parents_death_);
}

/// Intervals are added up, and no clock is read, so that a pause of the process is not held against a call.
void RuleWatchdog::watch() {
  for (Duration interval = usual_interval;;) {
    std::this_thread::sleep_for(interval);
    watch_teardown(interval);
    watch_load(interval);
    if (const int signal = crash_signal) {
      const ThreadCalls* thread = crashed_thread;
      end_process(thread, Death::CRASHED,
                  thread != nullptr ? describe_crash(*thread, signal, crash_address)
                                    : fmt::format("crashed ({})", strsignal(signal)));
    }
    std::unique_lock lock(mutex_);
    std::optional<uint64_t> resident;
    std::optional<std::pair<const ThreadCalls*, std::string>> runaway;
    bool long_call = load_.has_value();
    ThreadCalls::for_each([&](const ThreadCalls& thread) {
      Sighting& sighting = sightings_[&thread];
      const ThreadCalls::Progress progress = thread.progress();
      if (progress.subject == nullptr) return;
      if (!resident) resident = resident_bytes();
      if (progress != sighting.progress) {
        sighting = {progress, time_of(thread.cpu_clock()), *resident};
        return;
      }
      long_call = true;
      sighting.waited += interval;
      if (std::optional<std::string> what = judge(sighting, time_of(thread.cpu_clock()), *resident))
        runaway.emplace(&thread, std::move(*what));
    });
    lock.unlock();
    if (runaway) end_process(runaway->first, Death::RUNAWAY, runaway->second);
    interval = long_call ? interval_during_long_call : usual_interval;
  }
}

std::optional<std::string> RuleWatchdog::judge(const Sighting& call, Duration cpu_time,
                                               uint64_t resident_bytes) const {
  if (!work_.model || !call.progress.is_in(*work_.model)) {
    if (call.waited < longest_overstay) return std::nullopt;
    return "has not returned, and its run is over";
  }
  return excess_of(call, cpu_time, resident_bytes, work_.rule_timeout);
}

std::optional<std::string> RuleWatchdog::excess_of(const Sighting& call, Duration cpu_time,
                                                   uint64_t resident_bytes, Duration rule_timeout) const {
  const Duration used = cpu_time - call.cpu_time;
  if (used > rule_timeout || call.waited > timeouts_while_blocked * rule_timeout)
    return words_for_timeout(rule_timeout);
  const uint64_t grown = resident_bytes - std::min(resident_bytes, call.resident_bytes);
  if (resident_bytes <= memory_limit_bytes_ || grown < least_bytes_of_hog || used < least_time_of_hog)
    return std::nullopt;
  return fmt::format(
      "has taken {:.0f} MiB of memory or more in one call, and its node may use only {:.0f} MiB",
      mebibytes(grown), mebibytes(memory_limit_bytes_));
}

void RuleWatchdog::end_process(const ThreadCalls* culprit, Death::Cause cause, const std::string& what) {
  const ThreadCalls::Progress progress = culprit != nullptr ? culprit->progress() : ThreadCalls::Progress{};
  ending = true;
  ThreadCalls::for_each([](const ThreadCalls& thread) {
    if (thread.progress().subject != nullptr) tgkill(getpid(), thread.thread_id(), stop_signal);
  });
  for (int wait = 0; wait < 500 && culprit != nullptr && !culprit->is_complete(); ++wait)
    std::this_thread::sleep_for(10ms);

  Death death;
  death.set_cause(cause);
  const bool named = culprit != nullptr && culprit->is_complete();
  if (named) death.set_step(culprit->site().step);
  std::string text = fmt::format("{} {}", named ? culprit->site().describe() : "a thread", what);
  if (const std::string lines = named ? source_lines_of(culprit->stack()) : ""; !lines.empty())
    text += (cause == Death::CRASHED ? " at " : "; it was at ") + lines;
  end_if_command(text);
  death.set_text(fit_for_metadata(text));
  {
    const std::scoped_lock lock(mutex_);
    if (work_.model && (culprit == nullptr || progress.is_in(*work_.model))) {
      death.set_run(work_.run);
      death.set_epoch(work_.epoch);
    }
    trace_.end();
    trace_.end_setup();
  }
  spdlog::error("{}; this node will start again", death.text());
  if (death.run() != 0) {
    dying_(death);
    std::this_thread::sleep_for(time_to_tell);
  }
  start_again(death, signal_at_parents_death_);
}

}  // namespace halo

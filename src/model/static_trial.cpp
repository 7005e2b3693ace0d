#include "model/static_trial.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <bit>
#include <csignal>
#include <thread>

#include "agents/forwarding_rules.hpp"
#include "agents/model_call.hpp"
#include "base/checksum.hpp"
#include "base/process_state.hpp"
#include "lanes/sampled_check.hpp"

namespace halo {
namespace {

/// Of processor time, for one copy, and for all copies of one model.
constexpr timeval longest_trial{.tv_sec = 1, .tv_usec = 0};
constexpr double most_trial_seconds = 0.1;

/// The copy must not touch what the process has open, outlive it, or be taken for it if it crashes.
void confine_copy() {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  be_first_to_die_for_memory();
  if (close_range(0, ~0U, 0) != 0) {
    for (int file = std::min(getdtablesize(), 1 << 16); file-- != 0;) close(file);
  }
  const auto end = [](int) { _exit(EXIT_FAILURE); };
  for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT, SIGPROF})
    std::signal(signal, end);
  const itimerval limit{.it_interval = {}, .it_value = longest_trial};
  setitimer(ITIMER_PROF, &limit, nullptr);
}

class StaticTrials {
 public:
  /// Calls the model, and returns a checksum of all that it did.
  using Call = std::function<uint64_t()>;

  StaticTrials(ModelMemory& memory, size_t kinds) : memory_(memory), calls_(kinds + 1) {}

  uint32_t initialised() const { return memory_.late_initialisations(); }
  uint32_t latest_initialiser() const { return memory_.agent_of_latest_initialisation(); }
  size_t code_of_plots() const { return calls_.size() - 1; }

  /// Counts a call of a kind's rule, or for a plot. The 1st, 8th, 64th and so on since an initialisation are
  /// due.
  bool is_due(size_t code) {
    if (initialised() == 0 || is_spent()) return false;
    // Whatever this process writes while it has a copy takes memory twice.
    while (is_trying_) wait_a_moment();
    if (const uint32_t now = initialised(); counted_from_ != now) {
      counted_from_ = now;
      for (auto& count : calls_) count = 0;
    }
    const uint64_t call = ++calls_[code];
    return std::has_single_bit(call) && std::countr_zero(call) % 3 == 0;
  }

  void try_both_ways(const Call& call) {
    while (is_trying_.exchange(true)) wait_a_moment();
    const auto as_it_is = is_spent() ? std::nullopt : in_copy(call, /*forgets=*/false);
    const auto afresh = as_it_is ? in_copy(call, /*forgets=*/true) : std::nullopt;
    is_trying_ = false;
    if (!afresh || afresh == as_it_is) return;
    throw std::logic_error(fmt::format(
        "a static or call_once keeps what its first caller gave it, and each node has another: remove "
        "`static`, or compute the value in setup. These were initialised after setup: {}",
        memory_.names_of_late_statics()));
  }

 private:
  bool is_spent() const { return seconds_ > most_trial_seconds; }

  static void wait_a_moment() {
    ModelCall::note_progress();
    std::this_thread::sleep_for(std::chrono::microseconds(200));
  }

  /// Nothing if the copy fails in any way. One that sleeps wants a lock of a thread that was not copied.
  std::optional<uint64_t> in_copy(const Call& call, bool forgets) noexcept {
    using Result = std::optional<uint64_t>;
    void* const page =
        mmap(nullptr, sizeof(Result), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (page == MAP_FAILED) return std::nullopt;
    Result& shared = *new (page) Result;
    const pid_t copy = memory_.fork_between_initialisers();
    if (copy == 0) {
      confine_copy();
      if (forgets) memory_.forget_late_initialisations();
      shared = call();
      _exit(EXIT_SUCCESS);
    }
    rusage used{};
    while (copy > 0 && wait4(copy, nullptr, WNOHANG, &used) == 0) {
      if (is_asleep(fmt::format("/proc/{}", copy))) kill(copy, SIGKILL);
      wait_a_moment();
    }
    for (const timeval time : {used.ru_utime, used.ru_stime})
      seconds_ += static_cast<double>(time.tv_sec) + 1e-6 * static_cast<double>(time.tv_usec);
    const Result result = shared;
    munmap(page, sizeof(Result));
    return result;
  }

  ModelMemory& memory_;
  std::vector<std::atomic<uint64_t>> calls_;
  std::atomic<uint32_t> counted_from_ = 0;
  std::atomic<bool> is_trying_ = false;
  std::atomic<double> seconds_ = 0;
};

class NotingNursery final : public detail::Nursery {
 public:
  explicit NotingNursery(const World& world) : world_(world) {}

  void add(uint32_t kind, Id, Vec3 position, const void* record) override {
    noted.append(std::as_bytes(std::span(&position, 1)));
    noted.append(ByteView(static_cast<const std::byte*>(record), world_.kinds[kind].bytes));
  }

  Bytes noted;

 private:
  const World& world_;
};

/// Also notes what is in messages, children and rows.
class NotingHost final : public on_lanes::RecordingHost {
 public:
  NotingHost(detail::Host& host, on_lanes::Verdict& verdict, NotingNursery& notes)
      : RecordingHost(host, verdict, /*is_trial=*/true), notes_(notes) {}

  void send(const detail::AgentMessage& message, ByteView fields) override {
    notes_.noted.append(std::as_bytes(std::span(&message.to, 1)));
    notes_.noted.append(fields);
  }
  void give_birth(size_t, uint32_t kind, Id child, Vec3 target, const void* record) override {
    notes_.add(kind, child, target, record);
  }
  void record(size_t, uint32_t, ByteView row) override { notes_.noted.append(row); }

 private:
  NotingNursery& notes_;
};

class TriedRules : public ForwardingRules {
 public:
  TriedRules(detail::Plugin& rules, StaticTrials& trials) : ForwardingRules(rules), trials_(trials) {}

  void populate(const World& world, uint64_t seed, uint64_t index, detail::Nursery& nursery) const override {
    fill(world, nursery, [&](detail::Nursery& one) { ForwardingRules::populate(world, seed, index, one); });
  }
  void add_agents(const World& world, uint32_t addition, uint64_t seed, uint64_t step, uint64_t index,
                  detail::Nursery& nursery) const override {
    fill(world, nursery,
         [&](detail::Nursery& one) { ForwardingRules::add_agents(world, addition, seed, step, index, one); });
  }

  void step(const World& world, detail::Batch& batch, Simd simd) const override {
    if (trials_.is_due(batch.kind))
      trials_.try_both_ways([&] { return checksum_of_step(world, batch, simd, 0); });
    const uint32_t before = trials_.initialised();
    ForwardingRules::step(world, batch, simd);
    if (trials_.initialised() == before) return;
    // There may be no further batch. So this one steps again with other draws, if possible without the first
    // caller.
    const size_t next = trials_.latest_initialiser() + 1;
    detail::Batch again = batch;
    again.key = ~batch.key;
    trials_.try_both_ways(
        [&] { return checksum_of_step(world, again, simd, next < batch.count ? next : 0); });
  }

 private:
  void fill(const World& world, detail::Nursery& nursery, const auto& call) const {
    if (trials_.is_due(trials_.code_of_plots())) {
      trials_.try_both_ways([&] {
        NotingNursery notes(world);
        call(notes);
        return checksum(notes.noted);
      });
    }
    call(nursery);
  }

  uint64_t checksum_of_step(const World& world, detail::Batch batch, Simd simd, size_t first) const {
    std::array<detail::SlotState, detail::batch_agents> states;
    for (size_t agent = 0; agent < states.size(); ++agent)
      states[agent] =
          first <= agent && agent < batch.count ? batch.states[agent] : detail::SlotState::skipped;
    NotingNursery notes(world);
    on_lanes::Verdict verdict;
    NotingHost host(*batch.host, verdict, notes);
    detail::Cursor cursor;  // the real one may be in shared memory
    batch.states = states.data(), batch.host = &host, batch.cursor = &cursor;
    ForwardingRules::step(world, batch, simd);
    const detail::Outcomes& outcomes = *batch.outcomes;
    std::vector<std::byte> record(world.kinds[batch.kind].bytes);
    for (size_t agent = first; agent < batch.count; ++agent) {
      if (states[agent] == detail::SlotState::skipped) continue;
      to_records(batch.kind, batch.columns, agent, 1, record.data());
      notes.add(batch.kind, {}, {outcomes.x[agent], outcomes.y[agent], outcomes.z[agent]}, record.data());
      verdict.actions.push_back(outcomes.dead[agent]);
    }
    notes.noted.append(std::as_bytes(std::span(verdict.actions)));
    return checksum(notes.noted);
  }

  StaticTrials& trials_;
};

struct OwnedForTrials {
  std::unique_ptr<detail::Plugin> rules;
  StaticTrials trials;
};

class RulesWithStaticTrials final : private OwnedForTrials, public TriedRules {
 public:
  RulesWithStaticTrials(std::unique_ptr<detail::Plugin> given, const World& world, ModelMemory& memory)
      : OwnedForTrials{std::move(given), {memory, world.kinds.size()}},
        TriedRules(*rules, trials),
        singly_(const_cast<detail::Plugin&>(rules->singly()), trials) {}

  const Plugin& singly() const override { return singly_; }

 private:
  const TriedRules singly_;
};

}  // namespace

std::unique_ptr<detail::Plugin> with_static_trials(std::unique_ptr<detail::Plugin> rules, const World& world,
                                                   ModelMemory& memory) {
  return std::make_unique<RulesWithStaticTrials>(std::move(rules), world, memory);
}

}  // namespace halo

#include "base/sampler.hpp"

#include <pthread.h>
#include <ucontext.h>
#include <unistd.h>

#include <csignal>
#include <ctime>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <stdexcept>

#include "base/signal_stack.hpp"

namespace halo {
namespace {

/// Linux looks at these timers only at its ticks, so a sample may stand for several periods.
constexpr long sampling_period_ns = 1'000'000;
constexpr size_t samples_in_a_ring = 4096, most_counted_kinds = 256;

double seconds_on(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

/// What one thread writes, in its signal handler or beside it, and the Sampler reads.
struct SampleRing {
  struct Sample {
    Activity activity;
    uint32_t periods = 0;
    uintptr_t address = 0;
  };
  std::array<Sample, samples_in_a_ring> samples;
  std::atomic<size_t> written = 0, read = 0;
  std::array<std::array<std::atomic<uint64_t>, static_cast<size_t>(Stepped::ways)>, most_counted_kinds>
      updates{};
};

struct SampledThread {
  pid_t id = gettid();
  clockid_t clock = 0;
  std::optional<timer_t> timer;
  double seconds_at_start = 0;
  /// Made for the first profile. It then stays, since a signal may come after its timer has gone.
  std::unique_ptr<SampleRing> owned_ring;
  std::atomic<SampleRing*> ring = nullptr;

  void start() {
    if (!owned_ring) ring = (owned_ring = std::make_unique<SampleRing>()).get();
    owned_ring->read = owned_ring->written.load();
    for (auto& counts : owned_ring->updates) std::ranges::fill(counts, 0);
    seconds_at_start = seconds_on(clock);
    sigevent event{};
    event.sigev_notify = SIGEV_THREAD_ID;
    event.sigev_signo = SIGPROF;
    event._sigev_un._tid = id;
    const itimerspec periods{{0, sampling_period_ns}, {0, sampling_period_ns}};
    if (timer_t made{}; timer_create(clock, &event, &made) == 0)
      timer_settime(*(timer = made), 0, &periods, nullptr);
  }

  void stop() {
    if (timer) timer_delete(*timer);
    timer.reset();
  }
};

struct SampledThreads {
  std::mutex mutex;
  std::list<SampledThread> all;
  Samples* samples = nullptr;  ///< of the Sampler that lives
  double ended_threads_seconds = 0;

  static SampledThreads& of_process() {
    static auto* const threads = new SampledThreads;  // a thread may end after the statics
    return *threads;
  }

  void empty(SampleRing& ring) const {
    const size_t written = ring.written;
    for (size_t at = ring.read; at != written; ++at) {
      const auto& [activity, periods, address] = ring.samples[at % samples_in_a_ring];
      samples->seconds[{activity.part, activity.subject, address}] += periods * (sampling_period_ns * 1e-9);
    }
    ring.read = written;
    for (uint32_t kind = 0; kind < most_counted_kinds; ++kind) {
      for (size_t way = 0; way < ring.updates[kind].size(); ++way) {
        if (ring.updates[kind][way] != 0) samples->updates[kind][way] += ring.updates[kind][way].exchange(0);
      }
    }
  }
};

std::atomic<bool> is_sampling = false;
constinit thread_local SampledThread* own_sampled_thread = nullptr;

class Enlistment {
 public:
  Enlistment() {
    ensure_signal_stack();
    sigset_t own;  // Whatever started halo may have left the signal blocked.
    sigemptyset(&own);
    sigaddset(&own, SIGPROF);
    pthread_sigmask(SIG_UNBLOCK, &own, nullptr);
    const std::scoped_lock lock(threads_.mutex);
    place_ = threads_.all.emplace(threads_.all.end());
    pthread_getcpuclockid(pthread_self(), &place_->clock);
    own_sampled_thread = &*place_;
    if (threads_.samples != nullptr) place_->start();
  }
  Enlistment(const Enlistment&) = delete;
  ~Enlistment() {
    const std::scoped_lock lock(threads_.mutex);
    place_->stop();
    own_sampled_thread = nullptr;
    if (threads_.samples != nullptr) {
      threads_.empty(*place_->ring);
      threads_.ended_threads_seconds += seconds_on(place_->clock) - place_->seconds_at_start;
    }
    threads_.all.erase(place_);
  }

 private:
  SampledThreads& threads_ = SampledThreads::of_process();
  std::list<SampledThread>::iterator place_;
};

uintptr_t instruction_of(const ucontext_t& context) {
#ifdef __x86_64__
  return static_cast<uintptr_t>(context.uc_mcontext.gregs[REG_RIP]);
#else
  return context.uc_mcontext.pc;
#endif
}

void note_sample(int /*signal*/, siginfo_t* cause, void* context) {
  SampleRing* const ring = own_sampled_thread != nullptr ? own_sampled_thread->ring.load() : nullptr;
  if (ring == nullptr || cause->si_code != SI_TIMER) return;
  const size_t at = ring->written;
  if (at - ring->read == samples_in_a_ring) return;
  ring->samples[at % samples_in_a_ring] = {Doing::now(), 1 + static_cast<uint32_t>(cause->si_overrun),
                                           instruction_of(*static_cast<const ucontext_t*>(context))};
  ring->written = at + 1;
}

}  // namespace

void enlist_for_profiles() { thread_local const Enlistment enlistment; }

void count_for_profile(uint32_t kind, Stepped how, uint64_t agents) {
  if (!is_sampling.load(std::memory_order_acquire) || own_sampled_thread == nullptr ||
      kind >= most_counted_kinds)
    return;
  own_sampled_thread->ring.load()->updates[kind][static_cast<size_t>(how)] += agents;
}

Sampler::Sampler() {
  SampledThreads& threads = SampledThreads::of_process();
  const std::scoped_lock lock(threads.mutex);
  if (threads.samples != nullptr) throw std::runtime_error("another profile is being taken");
  // Without timers there are no samples, and all time would be shown as waiting.
  timer_t trial{};
  if (timer_create(CLOCK_MONOTONIC, nullptr, &trial) != 0)
    throw std::runtime_error("the system gives no timer for a profile; raise `ulimit -i`");
  timer_delete(trial);
  struct sigaction action {};
  action.sa_sigaction = note_sample;
  action.sa_flags = SA_SIGINFO | SA_RESTART | SA_ONSTACK;
  sigaction(SIGPROF, &action, nullptr);
  threads.samples = &samples_;
  threads.ended_threads_seconds = 0;
  began_ = seconds_on(CLOCK_MONOTONIC);
  process_began_ = seconds_on(CLOCK_PROCESS_CPUTIME_ID);
  for (SampledThread& thread : threads.all) thread.start();
  is_sampling = true;
}

Sampler::~Sampler() {
  SampledThreads& threads = SampledThreads::of_process();
  const std::scoped_lock lock(threads.mutex);
  is_sampling = false;
  for (SampledThread& thread : threads.all) thread.stop();
  threads.samples = nullptr;
}

void Sampler::collect() {
  SampledThreads& threads = SampledThreads::of_process();
  const std::scoped_lock lock(threads.mutex);
  double enlisted_seconds = threads.ended_threads_seconds;
  for (SampledThread& thread : threads.all) {
    threads.empty(*thread.ring);
    enlisted_seconds += seconds_on(thread.clock) - thread.seconds_at_start;
  }
  samples_.elapsed_seconds = seconds_on(CLOCK_MONOTONIC) - began_;
  samples_.other_threads_seconds =
      std::max(0.0, seconds_on(CLOCK_PROCESS_CPUTIME_ID) - process_began_ - enlisted_seconds);
}

Samples Sampler::take() {
  collect();
  const std::scoped_lock lock(SampledThreads::of_process().mutex);
  return samples_;
}

}  // namespace halo

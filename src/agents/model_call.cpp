#include "agents/model_call.hpp"

#include <fmt/format.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <mutex>

#include "agents/model_output.hpp"
#include "agents/moves.hpp"
#include "base/memory_credit.hpp"

namespace halo {
namespace {

std::atomic<ThreadCalls*> first_thread = nullptr;
thread_local ThreadCalls* this_thread = nullptr;

std::atomic<CallSite*> traced_sites = nullptr;
std::atomic<size_t> traced_count = 0;

}  // namespace

std::string CallSite::describe() const {
  const std::string_view named(name.data(), strnlen(name.data(), name.size()));
  if (code == Code::populate)
    return fmt::format("step {}: {}, in plot {},", step, step == 0 ? "populate" : "adding agents", plot);
  if (code == Code::showing)
    return fmt::format("step {}: an extent or a subpopulation's test of {}", step, named);
  if (code == Code::grid) {
    return fmt::format("{}a function of grid '{}' at ({:g}, {:g}, {:g})",
                       has_step() ? fmt::format("step {}: ", step) : "", named, voxel_centre.x,
                       voxel_centre.y, voxel_centre.z);
  }
  const size_t agent = std::min<size_t>(uint32_t{cursor.agent}, ids.size() - 1);
  return fmt::format("step {}: agent {} ({}) at ({:g}, {:g}, {:g})", step, to_string(ids[agent]), named,
                     points[agent].x, points[agent].y, points[agent].z);
}

ThreadCalls* ThreadCalls::own() { return this_thread; }

void ThreadCalls::for_each(const std::function<void(const ThreadCalls&)>& visit) {
  for (ThreadCalls* thread = first_thread; thread != nullptr; thread = thread->next_) visit(*thread);
}

void ThreadCalls::trace_into(std::span<CallSite> sites) {
  traced_count = 0;
  if (sites.empty()) return;
  traced_sites = sites.data();
  traced_count = sites.size();
}

/// Takes over the entry of a thread that has ended, if there is one.
ThreadCalls& ThreadCalls::enlist() {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  ThreadCalls* entry = first_thread;
  while (entry != nullptr && entry->taken_.exchange(true)) entry = entry->next_;
  if (entry == nullptr) {
    entry = new ThreadCalls;
    entry->next_ = first_thread;
    entry->number_ = entry->next_ != nullptr ? entry->next_->number_ + 1 : 0;
    first_thread = entry;
  }
  clockid_t clock = 0;
  pthread_getcpuclockid(pthread_self(), &clock);
  entry->cpu_clock_ = clock;
  entry->thread_id_ = gettid();
  // `exit` destroys its thread's objects first, while the rest of the process is still whole.
  thread_local const struct Release {
    ~Release() {
      if (this_thread->subject_ != nullptr) {
        this_thread->has_called_exit_ = true;
        std::abort();
      }
      std::exchange(this_thread, nullptr)->taken_ = false;
    }
  } release;
  return *(this_thread = entry);
}

// The plug-in moves the cursor with plain stores, since atomic ones would keep its loop from being optimised.
__attribute__((no_sanitize("thread"))) ThreadCalls::Progress ThreadCalls::progress() const {
  return {subject_, serial_, site_.load()->cursor.agent};
}

bool ThreadCalls::Progress::is_in(const Model& model) const {
  return subject == &model ||
         std::ranges::any_of(model.world.grids, [&](const GridSettings& grid) { return subject == &grid; });
}

void ThreadCalls::complete_site() {
  if (is_complete()) return;  // a thread that has crashed is also told to stop, while its site is being read
  copy_to_site();
  stack_.capture();
  complete_.store(true, std::memory_order_release);
}

std::string ThreadCalls::describe_crash(int signal) const {
  return has_called_exit_ ? "failed: the model called exit" : fmt::format("crashed ({})", strsignal(signal));
}

std::string ThreadCalls::caller() const {
  const CallSite& at = site();
  if (at.code == CallSite::Code::populate) return fmt::format("plot {}", at.plot);
  if (at.code == CallSite::Code::showing) return fmt::format("kind {}", *name_);
  if (at.code == CallSite::Code::grid) return fmt::format("grid {}", *name_);
  return fmt::format("agent {} ({})", to_string(ids_[at.cursor.agent]), *name_);
}

void ThreadCalls::copy_to_site() {
  CallSite& site = *site_.load(std::memory_order_relaxed);
  if (name_ != nullptr) site.name[name_->copy(site.name.data(), site.name.size() - 1)] = '\0';
  std::ranges::copy(ids_, site.ids.data());
  for (size_t i = 0; i < ids_.size(); ++i) site.points[i] = space_.position(crowd_, first_slot_ + i);
}

ModelCall::ModelCall(const Model& model, detail::Batch& batch) : thread_(own_thread()) {
  batch.cursor = &prepare(batch.step + 1, &model.world.kinds[batch.kind].name, &batch).cursor;
  enter(&model, CallSite::Code::rule);
}

ModelCall::ModelCall(const Model& model, uint64_t step, uint64_t plot) : thread_(own_thread()) {
  prepare(step, nullptr, nullptr).plot = plot;
  enter(&model, CallSite::Code::populate);
}

ModelCall::ModelCall(const Model& model, const Schema& kind, uint64_t state) : thread_(own_thread()) {
  prepare(state, &kind.name, nullptr);
  enter(&model, CallSite::Code::showing);
}

ModelCall::ModelCall(const GridSettings& grid, uint64_t step, Vec3 voxel_centre) : thread_(own_thread()) {
  prepare(step, &grid.name, nullptr).voxel_centre = voxel_centre;
  enter(&grid, CallSite::Code::grid);
}

ThreadCalls& ModelCall::own_thread() { return this_thread != nullptr ? *this_thread : ThreadCalls::enlist(); }

CallSite& ModelCall::prepare(uint64_t step, const std::string* name, const detail::Batch* batch) {
  const bool traced = thread_.number_ < traced_count;
  CallSite& site = traced ? traced_sites[thread_.number_] : thread_.own_site_;
  thread_.site_.store(&site, std::memory_order_release);
  thread_.name_ = name;
  thread_.ids_ = {};
  if (batch != nullptr) {
    thread_.space_ = batch->space;
    thread_.crowd_ = batch->crowds[batch->kind];
    thread_.first_slot_ = batch->first;
    thread_.ids_ = {thread_.crowd_.ids + batch->first, batch->count};
  }
  site.step = step;
  site.cursor.agent = 0;
  if (traced) thread_.copy_to_site();
  return site;
}

void ModelCall::enter(const void* subject, CallSite::Code code) {
  MemoryCredit::allow_overdraft(true);
  std::atomic_signal_fence(std::memory_order_release);
  thread_.site_.load(std::memory_order_relaxed)->code = code;
  thread_.count();
  thread_.subject_.store(subject, std::memory_order_release);
}

ModelCall::~ModelCall() {
  MemoryCredit::allow_overdraft(false);
  end_printed_line();
  thread_.subject_.store(nullptr, std::memory_order_release);
  thread_.site_.load(std::memory_order_relaxed)->code = CallSite::Code::none;
}

void ModelCall::note_progress() {
  if (this_thread != nullptr) this_thread->count();
}

}  // namespace halo

#include "model/model_memory.hpp"

#include <cxxabi.h>
#include <dlfcn.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <cstdlib>
#include <cstring>
#include <map>
#include <set>

#include "agents/model_call.hpp"
#include "base/attempt.hpp"
#include "base/bytes.hpp"
#include "base/error.hpp"
#include "model/model_allocation.hpp"

namespace halo {
namespace {

constexpr size_t most_late_bytes = size_t{128} << 20;

struct Registry {
  struct Initialiser {
    ModelMemory* memory = nullptr;
    ModelHeap* filled_before = nullptr;
  };
  std::mutex mutex;  ///< also for the members of the frozen
  std::condition_variable initialiser_ended;
  std::set<ModelMemory*> frozen;
  std::map<const void*, Initialiser> running;     ///< by the flag that says whether each has run
  std::map<const void*, std::string> complaints;  ///< by the address at which a call has been made to fault
};

/// It is never destroyed, since a model may outlive main.
Registry& registry() {
  static auto* const the_one = new Registry;
  return *the_one;
}

/// The loader has already made the first part of such a segment read-only, up to a whole page.
std::vector<std::span<std::byte>> writable_segments_of(const link_map* library) {
  struct Search {
    const link_map* wanted = nullptr;
    std::span<const ElfW(Phdr)> headers;
  } search{library, {}};
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t, void* data) {
        auto& [wanted, headers] = *static_cast<Search*>(data);
        if (object->dlpi_addr == wanted->l_addr) headers = {object->dlpi_phdr, object->dlpi_phnum};
        return 0;
      },
      &search);
  const auto page = static_cast<size_t>(getpagesize());
  const auto relro = std::ranges::find(search.headers, PT_GNU_RELRO, &ElfW(Phdr)::p_type);
  const size_t relro_end = relro != search.headers.end() ? relro->p_vaddr + relro->p_memsz : 0;
  std::vector<std::span<std::byte>> segments;
  for (const ElfW(Phdr) & header : search.headers) {
    const size_t start = std::max<size_t>(header.p_vaddr, relro_end) / page * page;
    const size_t end = round_up(header.p_vaddr + header.p_memsz, page);
    if (header.p_type != PT_LOAD || (header.p_flags & PF_W) == 0 || start >= end) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives a number
    segments.emplace_back(reinterpret_cast<std::byte*>(search.wanted->l_addr + start), end - start);
  }
  return segments;
}

/// Fails the call by a fault, since the model could catch an exception.
[[noreturn]] void fail_call(const std::string& what_it_did) {
  void* const page = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  {
    const std::scoped_lock lock(registry().mutex);
    registry().complaints[page] = what_it_did;
  }
  *static_cast<volatile char*>(page) = 0;
  std::abort();
}

/// A trace also enters bodies that no agent does.
void exit_unless_traced(int code) {
  abandon_attempt();
  std::exit(code);
}

const pid_t own_process = getpid();

/// In a rule, `_exit` could not be told from a kill, and `exit` can. A child of the model's must have the
/// real one.
template <void (*real)(int)>
void exit_by_name(int code) {
  abandon_attempt();
  const ThreadCalls* const thread = ThreadCalls::own();
  if (getpid() == own_process && thread != nullptr && thread->progress().subject != nullptr) std::exit(code);
  real(code);
}

/// The C library's strtok keeps one place for all threads.
char* next_word(char* text, const char* separators) noexcept {
  thread_local char* rest = nullptr;
  return strtok_r(text, separators, &rest);
}

}  // namespace

/// The initialisation of statics, and std::call_once. A thread that waits for another's does not keep the
/// memory writable, so the one that ran it finds the memory frozen again.
struct ModelMemory::Hooks {
  /// The caller holds the registry's mutex.
  static ModelMemory* frozen_owner_of(const void* address) {
    const auto holds = [&](std::span<std::byte> segment) {
      return std::less_equal<const void*>()(segment.data(), address) &&
             std::less<const void*>()(address, segment.data() + segment.size());
    };
    for (ModelMemory* memory : registry().frozen) {
      if (std::ranges::any_of(memory->segments_, holds) ||
          std::ranges::any_of(memory->heaps_, [&](const auto& heap) { return heap->contains(address); }))
        return memory;
    }
    return nullptr;
  }

  /// The caller holds the registry's mutex.
  static bool was_local_of_setup(const void* address) {
    return std::ranges::any_of(
        registry().frozen, [&](const ModelMemory* memory) { return memory->setup_stack_.contains(address); });
  }

  static void thaw_at_exit(void* memory) { static_cast<ModelMemory*>(memory)->thaw(); }

  /// `exit` runs the latest of such functions first, so this precedes the destructors of all statics so far.
  static void thaw_before_destructors(ModelMemory* memory) {
    abi::__cxa_atexit(thaw_at_exit, memory, memory);
  }

  /// A node that reaches a static only once gives its trial (static_trial.hpp) no second caller to compare
  /// with. So nothing could tell whether a static that halo has not read keeps what its caller gave it. Those
  /// of the C++ library are known not to.
  static void refuse_unread(const std::string& name, std::unique_lock<std::mutex>& lock) {
    if (name.starts_with("std::")) return;
    lock.unlock();
    fail_call(fmt::format(
        "failed: a static or call_once, {}, is first reached after setup, in code that halo has not read: a "
        "plug-in that was built by hand, or a library that was compiled beforehand, or is in C or C++11. It "
        "may keep what its first caller gave it, and each node has another. Reach it once in setup, or let "
        "`halo compile` or halo_add_model build that code. If it changes no result, declare "
        "halo_shared_writes_change_no_result (docs/repeatable.md). It was",
        name));
  }

  /// Returns 1 if this thread is to run the initialiser, and then to call end(). See read_code.hpp for
  /// `is_read`.
  template <bool is_static, bool is_read>
  static int begin(uint8_t* has_run) {
    abandon_attempt();  // a trace of a rule on lanes must leave nothing behind
    Registry& all = registry();
    std::unique_lock lock(all.mutex);
    all.initialiser_ended.wait(lock, [&] { return !all.running.contains(has_run); });
    if (std::atomic_ref(*has_run) != 0) return 0;
    ModelMemory* const memory = frozen_owner_of(has_run);
    if (!is_read && memory != nullptr) refuse_unread(memory->watch_.name_of(has_run), lock);
    all.running[has_run] = {memory, filling_heap};
    if (memory == nullptr) return 1;
    if (memory->initialisers_++ == 0) {
      memory->heaps_.push_back(std::make_shared<ModelHeap>());
      memory->watch_.begin();
      memory->keep_first_contents(memory->segments_);
      memory->set_segments_writable(true);
    }
    if (is_static) {
      memory->watch_.allow_static_of(has_run);
    } else {
      memory->watch_.allow_all();
      memory->keep_first_contents(memory->heaps_.front()->mappings());
      memory->set_writable(true);
    }
    filling_heap = memory->heaps_.back().get();
    return 1;
  }

  template <bool succeeded>
  static void end(uint8_t* has_run) noexcept {
    Registry& all = registry();
    std::unique_lock lock(all.mutex);
    const auto [memory, filled_before] = all.running.at(has_run);
    filling_heap = filled_before;
    const bool is_frozen = all.frozen.contains(memory);
    if (is_frozen && memory->watch_.has_seen_change(*memory->heaps_.back())) {
      // It is reported as any other write is, by a fault. Those who wait for the static never get it.
      memory->set_writable(false);
      lock.unlock();
      *static_cast<volatile uint8_t*>(has_run) = 0;
      std::abort();
    }
    all.running.erase(has_run);
    if (succeeded) std::atomic_ref<uint8_t>(*has_run).store(1);
    if (is_frozen) {
      thaw_before_destructors(memory);
      memory->late_names_.insert(memory->watch_.name_of(has_run));
      if (const ThreadCalls* thread = ThreadCalls::own()) memory->latest_agent_ = thread->progress().agent;
      ++memory->late_initialisations_;
    }
    if (is_frozen && --memory->initialisers_ == 0) {
      for (const std::span<std::byte> part : memory->heaps_.back()->mappings())
        memory->late_bytes_ += part.size();
      if (memory->heaps_.back().use_count() == 1) memory->heaps_.pop_back();  // it has no blocks
      memory->set_writable(false);
    }
    all.initialiser_ended.notify_all();
  }

  /// `now` holds the addresses of the locals that a static's initialiser uses, and `first`, itself a static,
  /// those of its first caller: see initialisation.cpp. Returns false during setup, which is the same on all
  /// nodes. After it, fails unless they are the same addresses, of what no rule can change.
  static bool check_static(const void* first, const void* const* now, size_t bytes, const char* place) {
    const auto is_frozen = [](const void* address) {
      const std::scoped_lock lock(registry().mutex);
      return frozen_owner_of(address) != nullptr || was_local_of_setup(address);  // a true use of that faults
    };
    const auto is_constant = [&](const void* address) {
      Dl_info library;
      return address == nullptr || is_frozen(address) || dladdr(address, &library) != 0;
    };
    if (!is_frozen(first)) return false;
    if (std::memcmp(first, now, bytes) == 0 && std::all_of(now, now + bytes / sizeof *now, is_constant))
      return true;
    fail_call(fmt::format(
        "failed: the static or call_once at {} is initialised from an argument, a local variable or an "
        "object of its caller's. It would keep "
        "what its first caller gave it, and each node has another: remove `static`, or compute "
        "the value in setup. It was",
        place));
  }

  /// In place of mprotect. What is frozen stays so.
  static int protect(void* start, size_t bytes, int access) {
    const std::scoped_lock lock(registry().mutex);
    const bool is_new = filling_heap != nullptr && filling_heap->contains(start);
    return !is_new && frozen_owner_of(start) != nullptr ? 0 : mprotect(start, bytes, access);
  }

  /// In place of pthread_once, whose flag starts as 0 too.
  template <bool is_read>
  static int once(uint8_t* has_run, void (*initialise)()) {
    if (std::atomic_ref(*has_run) != 0 || begin<false, is_read>(has_run) == 0) return 0;
    try {
      initialise();
    } catch (...) {
      end<false>(has_run);
      throw;
    }
    end<true>(has_run);
    return 0;
  }
};

const void* ModelMemory::replacement_for(std::string_view symbol) {
  const auto address = [](auto function) { return reinterpret_cast<const void*>(function); };
  static const auto* const replacements = new std::map<std::string_view, const void*>{
      {"exit", address(exit_unless_traced)},
      {"_exit", address(&exit_by_name<_exit>)},
      {"_Exit", address(&exit_by_name<_exit>)},
      {"quick_exit", address(&exit_by_name<std::quick_exit>)},
      {"strtok", address(next_word)},
      {"__cxa_guard_acquire", address(&Hooks::begin<true, false>)},
      {"halo_begin_read_static", address(&Hooks::begin<true, true>)},
      {"__cxa_guard_release", address(&Hooks::end<true>)},
      {"__cxa_guard_abort", address(&Hooks::end<false>)},
      {"halo_check_static", address(Hooks::check_static)},
      {"mprotect", address(Hooks::protect)},
      {"pthread_once", address(&Hooks::once<false>)},
      {"halo_call_read_once", address(&Hooks::once<true>)}};
  const auto found = replacements->find(symbol);
  return found != replacements->end() ? found->second : allocator_for(symbol);
}

ModelMemory::ModelMemory(ByteView plugin) : watch_(plugin) { filling_heap = heaps_.front().get(); }

ModelMemory::~ModelMemory() {
  thaw();
  abi::__cxa_finalize(this);
}

void ModelMemory::set_up(const std::function<void()>& setup) {
  setup_stack_.run(setup);
  setup_stack_.close();
  if (!heaps_.front()->has_pages_elsewhere) return;
  throw BadInput(
      "it maps memory at a fixed address, where halo could not keep rules from changing it: leave out "
      "MAP_FIXED. If "
      "no result depends on that memory, declare halo_shared_writes_change_no_result (docs/repeatable.md)");
}

void ModelMemory::freeze(void* library) {
  filling_heap = nullptr;
  link_map* loaded = nullptr;
  HALO_CHECK(dlinfo(library, RTLD_DI_LINKMAP, &loaded) == 0);
  segments_ = writable_segments_of(loaded);
  watch_.place_at(loaded->l_addr);
  const std::scoped_lock lock(registry().mutex);
  registry().frozen.insert(this);
  Hooks::thaw_before_destructors(this);
  set_writable(false);
}

void ModelMemory::fill_again() {
  thaw();
  filling_heap = heaps_.front().get();
}

void ModelMemory::thaw() {
  const std::scoped_lock lock(registry().mutex);
  if (filling_heap == heaps_.front().get()) filling_heap = nullptr;
  if (registry().frozen.erase(this) != 0) set_writable(true);
}

void ModelMemory::keep_first_contents(const std::vector<std::span<std::byte>>& parts) {
  for (const std::span<std::byte> part : parts) {
    if (first_contents_.contains(part.data())) continue;
    late_bytes_ += part.size();
    if (late_bytes_ <= most_late_bytes) first_contents_.emplace(part.data(), ByteView(part));
  }
}

std::string ModelMemory::names_of_late_statics() const {
  const std::scoped_lock lock(registry().mutex);
  return fmt::format("{}", fmt::join(late_names_, ", "));
}

pid_t ModelMemory::fork_between_initialisers() {
  const std::scoped_lock lock(registry().mutex);
  return initialisers_ == 0 && late_bytes_ <= most_late_bytes ? fork() : -1;
}

void ModelMemory::forget_late_initialisations() {
  set_writable(true);
  for (const auto& [start, contents] : first_contents_) std::ranges::copy(contents, start);
  set_writable(false);
}

void ModelMemory::set_segments_writable(bool writable) {
  for (const std::span<std::byte> segment : segments_)
    HALO_CHECK(mprotect(segment.data(), segment.size(), writable ? PROT_READ | PROT_WRITE : PROT_READ) == 0);
}

void ModelMemory::set_writable(bool writable) {
  set_segments_writable(writable);
  for (const auto& heap : heaps_) heap->set_writable(writable);
}

const char* ModelMemory::explain_fault(const void* address) {
  const std::scoped_lock lock(registry().mutex);
  if (registry().complaints.contains(address)) return registry().complaints[address].c_str();
  if (Hooks::was_local_of_setup(address)) {
    return "used a local variable of setup, which has ended (a lambda that setup stores must capture such a "
           "variable by value, as in [&, width])";
  }
  if (Hooks::frozen_owner_of(address) == nullptr) return nullptr;
  return "changed what all agents share (a static or global variable, a member of the model, or what one of "
         "them points to; only setup may: use a field, a local variable or an observable, and take a "
         "shared_ptr by reference; for a log or a mutex, see docs/repeatable.md)";
}

}  // namespace halo

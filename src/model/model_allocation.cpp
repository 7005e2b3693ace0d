#include "model/model_allocation.hpp"

#include <malloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <thread>

#include "lanes/trace.hpp"

namespace halo {

constinit thread_local ModelHeap* filling_heap = nullptr;

/// A private member of std::thread.
void start_thread_in_library(std::thread*, std::unique_ptr<std::thread::_State>, void (*)()) asm(
    "_ZNSt6thread15_M_start_threadESt10unique_ptrINS_6_StateESt14default_deleteIS1_EEPFvvE");

namespace {

/// A thread may outlast the setup that started it.
bool is_filling() { return filling_heap != nullptr && filling_heap->is_writable(); }

void* allocate_aligned(size_t bytes, std::align_val_t alignment) {
  on_lanes::note_allocation();
  if (is_filling()) return filling_heap->allocate(bytes, static_cast<size_t>(alignment));
  return std::memset(operator new(bytes, alignment), 0, bytes);
}

void* allocate_zeros(size_t bytes) {
  on_lanes::note_allocation();
  if (is_filling()) return filling_heap->allocate(bytes, 1);
  // calloc does not use the thread's cache of small blocks, but leaves fresh pages untouched.
  constexpr size_t most_cached_bytes = 1024;
  void* const zeros = bytes > most_cached_bytes ? std::calloc(bytes, 1) : nullptr;
  return zeros != nullptr ? zeros : std::memset(operator new(bytes), 0, bytes);
}

/// The C library's blocks may be longer than was asked for, and realloc keeps that part.
[[gnu::noinline]] void* with_zeros_from(size_t start, void* block) {
  if (block != nullptr && ModelHeap::of_block(block) == nullptr)
    std::memset(static_cast<std::byte*>(block) + start, 0, malloc_usable_size(block) - start);
  return block;
}

void* allocate_or_null(size_t bytes) noexcept {
  try {
    return with_zeros_from(bytes, allocate_zeros(bytes));
  } catch (const std::bad_alloc&) {
    return nullptr;
  }
}

void* allocate_array(size_t count, size_t each) noexcept {
  return __builtin_mul_overflow(count, each, &each) ? nullptr : allocate_or_null(each);
}

void* aligned_or_null(size_t alignment, size_t bytes) noexcept {
  try {
    if (!std::has_single_bit(alignment)) return nullptr;
    return with_zeros_from(bytes, allocate_aligned(bytes, std::align_val_t{alignment}));
  } catch (const std::bad_alloc&) {
    return nullptr;
  }
}

int store_aligned(void** block, size_t alignment, size_t bytes) noexcept {
  *block = aligned_or_null(alignment, bytes);
  return *block != nullptr ? 0 : ENOMEM;
}

void release(void* block) noexcept { operator delete(block); }

void* resize(void* block, size_t bytes) noexcept {
  if (block == nullptr) return allocate_or_null(bytes);
  ModelHeap* const heap = ModelHeap::of_block(block);
  if (heap == nullptr) {
    const size_t kept = std::min(bytes, malloc_usable_size(block));
    return with_zeros_from(kept, std::realloc(block, bytes));
  }
  void* const moved = allocate_or_null(bytes);
  if (moved == nullptr) return nullptr;
  std::memcpy(moved, block, std::min(bytes, ModelHeap::size_of_block(block)));
  heap->free(block);
  return moved;
}

void* resize_array(void* block, size_t count, size_t each) noexcept {
  return __builtin_mul_overflow(count, each, &each) ? nullptr : resize(block, each);
}

template <class Letter>
Letter* copy_of_text(std::basic_string_view<Letter> text) noexcept {
  auto* const copy = static_cast<Letter*>(allocate_array(text.size() + 1, sizeof(Letter)));
  if (copy != nullptr) text.copy(copy, text.size());
  return copy;
}

template <class Letter>
Letter* duplicate(const Letter* text) noexcept {
  return copy_of_text<Letter>(text);
}

char* duplicate_at_most(const char* text, size_t most) noexcept {
  return copy_of_text<char>({text, strnlen(text, most)});
}

int print_to_new_text(char** text, const char* format, va_list arguments) noexcept {
  char* printed = nullptr;
  const int length = vasprintf(&printed, format, arguments);
  if (length < 0) return length;
  *text = copy_of_text<char>({printed, static_cast<size_t>(length)});
  std::free(printed);
  return *text != nullptr ? length : -1;
}

int print_all_to_new_text(char** text, const char* format, ...) noexcept {
  va_list arguments;
  va_start(arguments, format);
  const int length = print_to_new_text(text, format, arguments);
  va_end(arguments);
  return length;
}

void* map_pages(void* wanted, size_t bytes, int access, int flags, int file, off_t offset) noexcept {
  if (is_filling() && (flags & MAP_FIXED) != 0 && !ModelHeap::is_in_any(wanted))
    filling_heap->has_pages_elsewhere = true;
  if (!is_filling() || (flags & (MAP_ANONYMOUS | MAP_FIXED)) != MAP_ANONYMOUS)
    return mmap(wanted, bytes, access, flags, file, offset);
  void* const pages = aligned_or_null(getpagesize(), bytes);
  return pages != nullptr ? pages : mmap(wanted, bytes, access, flags, file, offset);
}

/// A part of a block cannot be freed, so the heap keeps its addresses.
int unmap_pages(void* start, size_t bytes) noexcept {
  if (!ModelHeap::is_in_any(start)) return munmap(start, bytes);
  return madvise(start, bytes, MADV_DONTNEED);
}

std::shared_ptr<ModelHeap> heap_for_new_thread() {
  return filling_heap != nullptr ? filling_heap->shared_from_this() : nullptr;
}

/// Makes a new thread fill that heap, until its work ends.
struct InheritedHeap {
  explicit InheritedHeap(ModelHeap* heap) { filling_heap = heap; }
  ~InheritedHeap() { filling_heap = nullptr; }
};

int start_c_thread(pthread_t* thread, const pthread_attr_t* attributes, void* (*work)(void*),
                   void* argument) {
  struct Start {
    std::shared_ptr<ModelHeap> heap;
    void* (*work)(void*);
    void* argument;
  };
  const auto run = [](void* given) {
    const std::unique_ptr<Start> start(static_cast<Start*>(given));
    const InheritedHeap inherited(start->heap.get());
    return start->work(start->argument);
  };
  auto* const start = new Start{heap_for_new_thread(), work, argument};
  const int error = pthread_create(thread, attributes, run, start);
  if (error != 0) delete start;
  return error;
}

/// std::thread calls pthread_create inside the C++ library, where nothing is replaced.
void start_cpp_thread(std::thread* thread, std::unique_ptr<std::thread::_State> work, void (*unused)()) {
  struct Start final : std::thread::_State {
    void _M_run() override {
      const InheritedHeap inherited(heap.get());
      work->_M_run();
    }
    std::shared_ptr<ModelHeap> heap = heap_for_new_thread();
    std::unique_ptr<std::thread::_State> work;
  };
  auto start = std::make_unique<Start>();
  start->work = std::move(work);
  start_thread_in_library(thread, std::move(start), unused);
}

/// The C++ library's own would allocate inside that library, where nothing is replaced.
std::pmr::memory_resource* resource_of_models() {
  struct Resource final : std::pmr::memory_resource {
    void* do_allocate(size_t bytes, size_t alignment) override {
      return allocate_aligned(bytes, std::align_val_t{alignment});
    }
    void do_deallocate(void* block, size_t, size_t) override { release(block); }
    bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }
  };
  static auto* const the_one = new Resource;
  return the_one;
}

}  // namespace

const void* allocator_for(std::string_view symbol) {
  const auto address = [](auto function) { return reinterpret_cast<const void*>(function); };
  static const auto* const allocators = new std::map<std::string_view, const void*>{
      {"_Znwm", address(allocate_zeros)},  // operator new
      {"_Znam", address(allocate_zeros)},
      {"_ZnwmSt11align_val_t", address(allocate_aligned)},
      {"_ZnamSt11align_val_t", address(allocate_aligned)},
      {"_ZdaPv", address(release)},  // operator delete[], which a preloaded allocator may define
      {"_ZdaPvm", address(release)},
      {"malloc", address(allocate_or_null)},
      {"_ZnwmRKSt9nothrow_t", address(allocate_or_null)},
      {"_ZnamRKSt9nothrow_t", address(allocate_or_null)},
      {"aligned_alloc", address(aligned_or_null)},
      {"posix_memalign", address(store_aligned)},
      {"calloc", address(allocate_array)},
      {"realloc", address(resize)},
      {"reallocarray", address(resize_array)},
      {"free", address(release)},
      {"strdup", address(&duplicate<char>)},
      {"wcsdup", address(&duplicate<wchar_t>)},
      {"strndup", address(duplicate_at_most)},
      {"memalign", address(aligned_or_null)},
      {"_ZNSt3pmr20get_default_resourceEv", address(resource_of_models)},
      {"_ZNSt3pmr19new_delete_resourceEv", address(resource_of_models)},
      {"asprintf", address(print_all_to_new_text)},
      {"vasprintf", address(print_to_new_text)},
      {"mmap", address(map_pages)},
      {"mmap64", address(map_pages)},
      {"munmap", address(unmap_pages)},
      {"pthread_create", address(start_c_thread)},
      {"_ZNSt6thread15_M_start_threadESt10unique_ptrINS_6_StateESt14default_deleteIS1_EEPFvvE",
       address(start_cpp_thread)}};
  return allocators->contains(symbol) ? allocators->at(symbol) : nullptr;
}

}  // namespace halo

#include "agents/model_life.hpp"

#include <sys/prctl.h>

#include <atomic>
#include <charconv>
#include <string>
#include <string_view>

#include "agents/model_output.hpp"

namespace halo {
namespace {

constexpr std::string_view name_prefix = "halo-model-";
constexpr LoadNumber most_loads = 9999;  // a thread's name has 15 agent messages

std::atomic<uint64_t> loads = 0, teardowns_begun = 0, teardowns_ended = 0;
std::atomic<LoadNumber> torn_down = 0;
thread_local bool in_setup = false, started_by_model = false;
thread_local int teardown_depth = 0;

LoadNumber number_of(uint64_t count) { return count == 0 ? 0 : (count - 1) % most_loads + 1; }

}  // namespace

ModelSetup::ModelSetup() : number_(number_of(++loads)) {
  prctl(PR_GET_NAME, earlier_name_.data());
  prctl(PR_SET_NAME, (std::string(name_prefix) + std::to_string(number_)).c_str());
  in_setup = true;
}

ModelSetup::~ModelSetup() {
  end_printed_line();
  in_setup = false;
  prctl(PR_SET_NAME, earlier_name_.data());
}

bool ModelSetup::is_running() { return in_setup; }

LoadNumber ModelSetup::latest() { return number_of(loads); }

LoadNumber ModelSetup::of_this_thread() {
  std::array<char, 16> buffer{};
  prctl(PR_GET_NAME, buffer.data());
  const std::string_view name = buffer.data();
  LoadNumber number = 0;
  if (name.starts_with(name_prefix)) std::from_chars(name.begin() + name_prefix.size(), name.end(), number);
  return number;
}

ModelTeardown::ModelTeardown(LoadNumber load) {
  ++teardown_depth;
  torn_down = load;
  ++teardowns_begun;
}

ModelTeardown::~ModelTeardown() {
  ++teardowns_ended;
  --teardown_depth;
}

bool ModelTeardown::is_running() { return teardown_depth > 0; }

ModelTeardown::Progress ModelTeardown::progress() { return {teardowns_begun, teardowns_ended, torn_down}; }

bool is_thread_of_model() { return started_by_model || (!in_setup && ModelSetup::of_this_thread() != 0); }

void mark_thread_of_model() { started_by_model = true; }

}  // namespace halo

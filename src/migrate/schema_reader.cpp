#include "migrate/schema_reader.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include <thread>

#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "migrate/confinement.hpp"
#include "migrate/schema_reader.pb.h"
#include "model/files.hpp"
#include "platform/real/child_process.hpp"

namespace halo::migrate {
namespace {

constexpr std::chrono::milliseconds look_at_reader_period{2};
constexpr std::chrono::minutes longest_setup{5};

std::string path_of_descriptor(int number) { return fmt::format("/proc/self/fd/{}", number); }

}  // namespace

ReleasedSchema read_schema_confined(ByteView plugin, const Settings& settings) {
  const Descriptor input(memfd_create("halo-model", MFD_CLOEXEC)),
      output(memfd_create("halo-schema", MFD_CLOEXEC));
  write_file(path_of_descriptor(input.number()), plugin);
  std::vector<std::string> command = {"/proc/self/exe", std::string(schema_reader_option)};
  for (const auto& [key, value] : settings) command.insert(command.end(), {key, value});
  ChildProcess reader(std::move(command), input.number(), output.number());
  for (std::chrono::milliseconds waited{}; !reader.ending(); waited += look_at_reader_period) {
    if (waited > longest_setup) throw BadInput("the model's setup does not end");
    std::this_thread::sleep_for(look_at_reader_period);
  }
  SchemaAnswer answer;
  if (reader.exit_code() != 0 ||
      !answer.ParseFromString(string_of(read_file(path_of_descriptor(output.number())))) ||
      answer.outcome_case() == SchemaAnswer::OUTCOME_NOT_SET)
    throw BadInput("the process that loaded its plug-in " + *reader.ending());
  if (answer.has_failure()) throw BadInput(answer.failure());
  return {answer.schema(), answer.abi_stamp(), {answer.bit_fields().begin(), answer.bit_fields().end()}};
}

void be_schema_reader(std::span<char*> arguments) {
  Settings settings;
  for (size_t key = 0; key + 1 < arguments.size(); key += 2) settings[arguments[key]] = arguments[key + 1];
  const Bytes plugin = read_file(path_of_descriptor(STDIN_FILENO));
  const int output = dup(STDOUT_FILENO);
  dup2(STDIN_FILENO, STDOUT_FILENO);  // takes what `setup` prints
  SchemaAnswer answer;
  try {
    ReleasedSchema read = schema_in_library([&] { return load_confined(plugin); }, settings);
    *answer.mutable_schema() = std::move(read.schema);
    answer.set_abi_stamp(read.abi_stamp);
    answer.mutable_bit_fields()->Add(read.bit_fields.begin(), read.bit_fields.end());
    if (has_missed_a_file())
      answer.set_failure("the model's setup opens a file, which reading does not allow");
  } catch (const BadInput& error) {
    answer.set_failure(error.what());
  }
  _exit(answer.SerializeToFileDescriptor(output) ? 0 : 1);
}

}  // namespace halo::migrate

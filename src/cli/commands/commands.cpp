#include "cli/commands/commands.hpp"

#include <fmt/format.h>

#include <charconv>

namespace halo::cli {

CLI::Validator whole_number(uint64_t least, uint64_t most) {
  const auto check = [least, most](std::string& text) -> std::string {
    uint64_t value = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
    if (error != std::errc{} || end != text.data() + text.size() || value < least || value > most) {
      return fmt::format("must be a whole number from {} to {}, not '{}'", least, most, text);
    }
    text = std::to_string(value);  // or CLI11 would read 010 as eight
    return {};
  };
  return {check, ""};
}

CLI::Option* add_bytes(CLI::App& command, const std::string& name, uint64_t& bytes, const std::string& help) {
  const bool kilo_is_1000 = true;
  return command.add_option(name, bytes, help)
      ->transform(CLI::AsSizeValue(kilo_is_1000).description(""))
      ->type_name("SIZE");
}

void add_json_flag(CLI::App& command, bool& json) {
  command.add_flag("--json", json, "Print one JSON object a line, for programs to read");
}

}  // namespace halo::cli

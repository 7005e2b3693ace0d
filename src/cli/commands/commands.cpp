#include "cli/commands/commands.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cmath>

#include "agents/model_output.hpp"
#include "output/tables/scalars.hpp"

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

CLI::Validator nearest_double() {
  const auto spell_exactly = [](std::string& text) -> std::string {
    if (const std::optional<double> number = parse_real(CLI::detail::trim_copy(text)))
      text = fmt::format("{:a}", *number);
    return {};
  };
  return {spell_exactly, ""};
}

namespace {

/// Turns a size such as 3.6GiB or 500MB into bytes. Returns what is wrong with it, if anything.
std::string expand_size(std::string& text) {
  const size_t unit_at = std::min(text.find_first_not_of("0123456789."), text.size());
  double number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + unit_at, number);
  std::string unit = "1" + text.substr(unit_at);
  const bool kilo_is_1000 = true;
  if (error != std::errc() || end != text.data() + unit_at || !CLI::AsSizeValue(kilo_is_1000)(unit).empty())
    return fmt::format("{} is not a size such as 3.6GiB or 500MB", text);
  double bytes = number * std::stod(unit);
  if (bytes >= 0x1p63) return fmt::format("{} is too large", text);
  text = fmt::format("{:.0f}", std::ceil(bytes));
  return "";
}

}  // namespace

CLI::Option* add_bytes(CLI::App& command, const std::string& name, uint64_t& bytes, const std::string& help) {
  return command.add_option(name, bytes, help)->transform(CLI::Validator(expand_size, ""))->type_name("SIZE");
}

void add_json_flag(CLI::App& command, bool& json, const std::string& help) {
  // Off, since people read text more easily. It gives output of a documented form; no gain was measured. Turn
  // it on when a program reads the output, as the Python package does. See journal/python-package.md.
  command.add_flag("--json", json, help)->each([](const std::string&) { reserve_standard_output(); });
}

}  // namespace halo::cli

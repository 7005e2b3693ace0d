#include "cli/options/model_flags.hpp"

namespace halo::cli {

void add_options(CLI::App& command, ModelOptions& options) {
  command
      .add_option("model", options.model, "A shipped model's name, a .cpp or .py file, or a built plug-in")
      ->required();
  command
      .add_option(
          "--set", options.assignments,
          "Set a parameter; `halo describe MODEL` lists them. A table is @FILE.csv, and an image @FILE.npy")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command.add_option("--config", options.config, "Set parameters from lines of KEY = VALUE")
      ->type_name("FILE.toml");

  const std::string csv = "CSV files that leave a doubt";
  command
      .add_option_function<std::string>(
          "--separator",
          [&options](const std::string& text) { options.dialect.separator = text == "tab" ? '\t' : text[0]; },
          "The only one between values (default: a comma, a semicolon or a tab)")
      ->check(CLI::IsMember({",", ";", "|", " ", "tab"}))
      ->group(csv);
  // Off, since "1,5" is two values in most files. It changes no speed. Turn it on for the files of a
  // spreadsheet that writes one and a half so. See journal/files-as-people-have-them.md.
  command.add_flag("--decimal-comma", options.dialect.decimal_comma, "Numbers are written 1,5")->group(csv);
  add_number(command, "--skip-lines", options.dialect.skipped_lines,
             "How many stand above the names of the columns")
      ->group(csv);
}

// Off, since it gives up the run's own bits. It changes no speed. Turn it on where the run's compiler cannot
// be had. See journal/one-identity.md.
void add_other_compiler_flag(CLI::App& command, bool& is_given) {
  const auto choose = [&is_given] {
    is_given = true;
    setenv("HALO_CXX", usual_compiler().c_str(), 1);
  };
  command.add_flag_callback("--other-compiler", choose,
                            "Go on with clang++ though g++ built the run's model, or the reverse");
}

}  // namespace halo::cli

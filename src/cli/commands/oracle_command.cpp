// halo serve-oracle: lends the reference's solver of substances, the digest's hash and the decoder of
// parameters to a model that runs under CPython. python/halosim/lang/oracle/engine.py is the other end.
//
// A message is a count, and then that many doubles. The first of them is a Request, or a Reply. While it
// serves a request, this program may call the model's functions, each of which answers with a message.
#include <unistd.h>
#include <xxhash.h>

#include <cstdio>
#include <limits>

#include "cli/commands/commands.hpp"
#include "model/installation.hpp"
#include "model/parameters.hpp"
#include "reference/plain_substances.hpp"
#include "scenario/model_options.hpp"

namespace halo::cli {
namespace {

enum class OracleRequest : uint8_t {
  set_up,
  concentration,
  gradient,
  deposit,
  step,
  values,
  hash,
  decode,
  folder
};
enum class OracleReply : uint8_t { result, call, error };
using Words = std::vector<double>;

void send_words(OracleReply reply, Words words) {
  words.insert(words.begin(), {static_cast<double>(words.size() + 1), static_cast<double>(reply)});
  // Not through stdio, which halo diverts while a model's function runs.
  for (std::span rest = std::as_bytes(std::span(words)); !rest.empty();) {
    const ssize_t written = write(STDOUT_FILENO, rest.data(), rest.size());
    if (written <= 0) std::_Exit(0);
    rest = rest.subspan(static_cast<size_t>(written));
  }
}

/// The next message. The program ends with its input.
class WordReader {
 public:
  WordReader() {
    double count = 0;
    if (std::fread(&count, sizeof count, 1, stdin) != 1) std::_Exit(0);
    words_.resize(static_cast<size_t>(count));
    if (std::fread(words_.data(), sizeof(double), words_.size(), stdin) != words_.size()) std::_Exit(0);
  }

  bool is_at_end() const { return next_ == words_.size(); }
  double real() { return words_.at(next_++); }
  template <class T = uint32_t>
  T whole() {
    return static_cast<T>(static_cast<int64_t>(real()));
  }
  uint64_t wide() {
    const uint64_t high = whole();
    return high << 32 | whole();
  }
  Vec3 vector() { return {real(), real(), real()}; }
  template <class T>
  PerAxis<T> per_axis() {
    return {whole<T>(), whole<T>(), whole<T>()};
  }
  Trigger trigger() { return {whole(), wide(), wide(), wide()}; }
  std::string text() {
    std::string letters(whole(), ' ');
    for (char& letter : letters) letter = whole<char>();
    return letters;
  }
  /// Calls `read` for each item of a list.
  void each(const auto& read) {
    for (uint32_t left = whole(); left > 0; --left) read();
  }

 private:
  Words words_;
  size_t next_ = 0;
};

/// Nothing if the function returns None.
std::optional<double> call_python(double function, Words arguments) {
  arguments.insert(arguments.begin(), function);
  send_words(OracleReply::call, std::move(arguments));
  WordReader answer;
  return answer.is_at_end() ? std::nullopt : std::optional(answer.real());
}

double number_from_python(double function, Words arguments) {
  return call_python(function, std::move(arguments)).value_or(std::numeric_limits<double>::quiet_NaN());
}

/// Functions are numbered from 1, and 0 stands for none.
std::function<double(Vec3)> function_of_place(double function) {
  if (function == 0) return {};
  return [=](Vec3 at) { return number_from_python(function, {at.x, at.y, at.z}); };
}

SubstanceSettings read_substance(WordReader& in) {
  SubstanceSettings settings{.name = in.text(),
                             .voxels = in.per_axis<int>(),
                             .diffusion = in.real(),
                             .decay = in.real(),
                             .time_step = in.real(),
                             .every = in.whole<int>(),
                             .steady = in.whole<bool>(),
                             .sub_steps = in.whole<int>(),
                             .tolerance = in.real(),
                             .walls = in.per_axis<GridWall>(),
                             .wall_value = in.real(),
                             .initial = function_of_place(in.real()),
                             .source = function_of_place(in.real()),
                             .relative_diffusion = function_of_place(in.real()),
                             .metered = in.whole<bool>()};
  if (const double fixed = in.real(); fixed != 0)
    settings.fixed = [=](Vec3 at) { return call_python(fixed, {at.x, at.y, at.z}); };
  in.each([&] { settings.faces.push_back({in.whole<Face>(), in.whole<GridWall>(), in.real()}); });
  return settings;
}

/// One that has only substances.
World read_world(WordReader& in) {
  World world;
  world.size = in.vector();
  world.walls = in.per_axis<Wall>();
  world.longest_move = in.real();
  world.conditions.resize(in.whole());
  in.each([&] { world.substance(read_substance(in)); });
  const auto substance = [&] { return world.substances.at(in.whole()).handle; };
  in.each([&] {
    Reaction reaction{.name = in.text(), .rate = in.real()};
    in.each([&] { reaction.reactants.push_back(substance()); });
    in.each([&] { reaction.products.push_back(substance()); });
    if (const double law = in.real(); law != 0) {
      reaction.law = [=](std::span<const double> levels) {
        return number_from_python(law, {levels.begin(), levels.end()});
      };
    }
    world.reaction(std::move(reaction));
  });
  in.each([&] {
    const Trigger trigger = in.trigger();
    const Substance held = substance();
    const double curve = in.real();
    if (curve == 0) return world.hold(trigger, held, in.real());
    world.hold(trigger, held, [=](uint64_t steps, Vec3 at) {
      return number_from_python(curve, {static_cast<double>(steps), at.x, at.y, at.z});
    });
  });
  in.each([&] {
    const Trigger trigger = in.trigger();
    const Substance changed = substance();
    const Box box{in.vector(), in.vector()};
    world.change_grid(trigger, changed, box, [function = in.real()](double value, Vec3 at) {
      return number_from_python(function, {value, at.x, at.y, at.z});
    });
  });
  return world;
}

Words hash_for_python(WordReader& in) {
  const uint64_t seed = in.wide();
  const std::string bytes = in.text();
  const XXH128_hash_t hash = XXH3_128bits_withSeed(bytes.data(), bytes.size(), seed);
  Words halves;
  for (const uint64_t word : {hash.high64, hash.low64})
    halves.insert(halves.end(), {static_cast<double>(word >> 32), static_cast<double>(word & UINT32_MAX)});
  return halves;
}

detail::Parameter read_parameter(WordReader& in) {
  detail::Parameter parameter{
      .name = in.text(), .type = in.whole<detail::Parameter::Type>(), .range = {in.real(), in.real()}};
  in.each([&] { parameter.choices.push_back(in.text()); });
  in.each([&] { parameter.columns.push_back(read_parameter(in)); });
  return parameter;
}

/// As `--set` would be read.
Words decode_for_python(WordReader& in) {
  const detail::Parameter parameter = read_parameter(in);
  const ModelOptions options{.assignments = {parameter.name + '=' + in.text()}};
  return numbers_of(parameter, options.settings().at(parameter.name), options.datasets());
}

Words folder_for_python() {
  const std::string folder = installation().headers.parent_path();
  return {folder.begin(), folder.end()};
}

class OracleServer {
 public:
  Words serve(WordReader& in) {
    const auto request = in.whole<OracleRequest>();
    if (request == OracleRequest::hash) return hash_for_python(in);
    if (request == OracleRequest::decode) return decode_for_python(in);
    if (request == OracleRequest::folder) return folder_for_python();
    if (request == OracleRequest::set_up) return set_up(in);
    if (request == OracleRequest::step) return step(in);
    PlainGrid& grid = grids_.at(in.whole());
    if (request == OracleRequest::values) {
      const GridPart whole = grid.whole();

      return {whole.values, whole.values + whole.range.count()};
    }
    const Vec3 at = in.vector();
    if (request == OracleRequest::concentration) return {grid.concentration(at)};
    if (request == OracleRequest::gradient) {
      const Vec3 slope = grid.gradient(at);
      return {slope.x, slope.y, slope.z};
    }
    const double amount = in.real();
    grid.deposit(at, amount, in.real());
    return {};
  }

 private:
  Words set_up(WordReader& in) {
    world_ = read_world(in);
    rules_ = substance_rules(world_);
    const std::vector everywhere{Box{{}, world_.size}};
    for (uint32_t grid = 0; grid < world_.grids.size(); ++grid)
      grids_.emplace_back(world_, grid, everywhere, substance_of(rules_, grid));
    for (PlainGrid& grid : grids_) grid.generate();
    return {};
  }

  Words step(WordReader& in) {
    Moment moment{.step = in.wide()};
    in.each([&] { moment.met_in.push_back(in.wide()); });
    advance_substances(world_, rules_, moment, grids_);
    for (PlainGrid& grid : grids_) grid.step(world_, moment);
    return {};
  }

  World world_;
  std::vector<SubstanceRule> rules_;
  std::vector<PlainGrid> grids_;
};

[[noreturn]] void serve_oracle() {
  for (OracleServer server;;) {
    WordReader request;
    try {
      send_words(OracleReply::result, server.serve(request));
    } catch (const std::exception& error) {
      const std::string_view text = error.what();
      send_words(OracleReply::error, {text.begin(), text.end()});
    }
  }
}

}  // namespace

void add_oracle_command(CLI::App& app) {
  // Only halosim calls it, so the help does not list it.
  app.add_subcommand("serve-oracle", "Solve the substances of a model that runs under CPython")
      ->group("")
      ->callback(serve_oracle);
}

}  // namespace halo::cli

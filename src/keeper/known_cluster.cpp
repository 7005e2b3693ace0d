#include "keeper/known_cluster.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <mutex>

#include "base/checksum.hpp"
#include "base/error.hpp"
#include "base/presence.hpp"
#include "keeper/cluster_file.hpp"
#include "keeper/protocol/register_state.hpp"
#include "keeper/toml_text.hpp"
#include "platform/real/files.hpp"
#include "platform/real/keys.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

constexpr size_t most_runs = 16;
constexpr int most_attempts = 1000;

std::string to_toml(const std::string& identity, const KnownCluster& known) {
  std::vector<std::string> states;
  states.reserve(known.states.size());
  for (const auto& [run, state] : known.states) {
    states.push_back(
        fmt::format(R"({{run = {}, progress = {}, order = "{:016x}", earlier_orders = {}, losses = {}}})",
                    run, state.progress, state.order, state.earlier_orders, state.losses));
  }
  return fmt::format(
      "identity = {:?}\nfounded = \"{:016x}\"\nwitnesses = [{:?}]\nruns = [{}]\ngeneration = {}\nstates = "
      "[{}]\n",
      identity, known.bootstrapped, fmt::join(known.voters, ", "), fmt::join(known.runs, ", "),
      known.generation, fmt::join(states, ", "));
}

/// Of what the file says, and not of its spelling.
std::string checksum_of(const std::string& identity, const KnownCluster& known) {
  return fmt::format("{:016x}", checksum(view_of(to_toml(identity, known))));
}

std::string file_text(const std::string& identity, const KnownCluster& known) {
  return fmt::format(
      "# Nodes and clients keep this up to date. Copy it along with the keys.\nchecksum = {:?}\n{}",
      checksum_of(identity, known), to_toml(identity, known));
}

using Value = toml::node_view<const toml::node>;

uint64_t count_in(Value value) { return std::max<int64_t>(value.value_or<int64_t>(0), 0); }

uint64_t id_in(Value value) {
  const std::string digits = value.value_or("");
  uint64_t id = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), id, 16);
  return id;
}

KnownCluster read_known_file(const fs::path& file, const std::string& identity) {
  if (!is_there(file) || !fs::is_regular_file(file)) return {};
  const Bytes text = read_if_there(file).value_or(Bytes());
  try {
    const toml::table table = parse_toml(text_of(text));
    if (table["identity"].value<std::string>() != identity) return {};
    KnownCluster known;
    known.bootstrapped = id_in(table["founded"]);
    if (const toml::array* voters = table["witnesses"].as_array()) {
      for (const toml::node& voter : *voters) host_of(known.voters.emplace_back(voter.value_or("")));
    }
    if (const toml::array* runs = table["runs"].as_array()) {
      for (const toml::node& run : *runs) {
        if (const auto id = run.value<int64_t>(); id > 0) known.runs.push_back(*id);
      }
    }
    known.generation = count_in(table["generation"]);
    if (const toml::array* states = table["states"].as_array()) {
      for (const toml::node& node : *states) {
        const Value state(node);
        known.states[count_in(state["run"])] = {count_in(state["progress"]), id_in(state["order"]),
                                                count_in(state["earlier_orders"]), count_in(state["losses"])};
      }
    }
    // Release 0.2.0 and those before it wrote no checksum.
    if (!table.contains("checksum") || table["checksum"].value<std::string>() == checksum_of(identity, known))
      return known;
    static std::once_flag warned;
    std::call_once(warned, [&] {
      fmt::print(stderr, "Warning: {} is damaged. What it said is learnt from the cluster again.\n",
                 file.string());
    });
    return {};
  } catch (const toml::parse_error&) {
    return {};
  } catch (const BadInput&) {
    return {};
  }
}

/// Empty if this user has no place for it.
fs::path bootstrap_note_of(const std::string& identity) {
  const char *const state = std::getenv("XDG_STATE_HOME"), *const home = std::getenv("HOME");
  const fs::path folder =
      state != nullptr && *state != 0 ? state : fs::path(home ? home : "") / ".local/state";
  return folder.is_absolute()
             ? folder / fmt::format("halo/clusters/{:016x}.toml", checksum(view_of(identity)))
             : "";
}

uint64_t noted_bootstrap(const std::string& identity) try {
  return read_known_file(bootstrap_note_of(identity), identity).bootstrapped;
} catch (const std::runtime_error&) {
  return 0;
}

/// A service may well have no home that it can write to. Nor is another user's written to, as under sudo.
void note_bootstrap(const std::string& identity, uint64_t bootstrapped) try {
  const fs::path note = bootstrap_note_of(identity);
  if (bootstrapped <= keeping::local_cluster_id || note.empty() || noted_bootstrap(identity) != 0) return;
  fs::path above = note;
  struct stat status {};
  while (stat(above.c_str(), &status) != 0 && above.has_relative_path()) above = above.parent_path();
  if (status.st_uid == geteuid())
    replace_file(note, view_of(file_text(identity, {.bootstrapped = bootstrapped})), only_owner);
} catch (const std::system_error&) {
  return;
}

}  // namespace

void KnownCluster::update(const KnownCluster& news) {
  if (bootstrapped != 0 && bootstrapped != news.bootstrapped) return;
  bootstrapped = news.bootstrapped;
  if (!news.voters.empty()) voters = news.voters;
  if (bootstrapped != 0) generation = std::max(generation, news.generation);
  for (const uint64_t run : news.runs) {
    if (std::ranges::count(runs, run) > 0) continue;
    if (runs.size() >= most_runs) runs.erase(runs.begin());
    runs.push_back(run);
  }
  for (const auto& [run, told] : news.states) {
    KnownState& own = states[run];
    if (std::ranges::count(news.lost_orders, own.order) > 0) own = told;
    if (told.order != 0 && (own.order == 0 || told.earlier_orders > own.earlier_orders)) own = told;
    if (std::pair(told.losses, told.progress) > std::pair(own.losses, own.progress)) {
      own.losses = told.losses;
      own.progress = told.progress;
    }
  }
  std::erase_if(states, [this](const auto& state) { return std::ranges::count(runs, state.first) == 0; });
}

KnownCluster read_known_cluster(const fs::path& keys, const std::string& identity) {
  KnownCluster known = read_known_file(keys / known_cluster_name, identity);
  if (known.bootstrapped == 0) known.bootstrapped = noted_bootstrap(identity);
  return known;
}

std::string update_known_cluster(const fs::path& keys, const std::string& identity,
                                 const KnownCluster& news) {
  note_bootstrap(identity, news.bootstrapped);
  try {
    for (int attempt = 0; attempt < most_attempts; ++attempt) {
      const KnownCluster before = read_known_file(keys / known_cluster_name, identity);
      KnownCluster after = before;
      after.update(news);
      const auto is_unchanged = [&] {
        return read_known_file(keys / known_cluster_name, identity) == before;
      };
      // Whoever can use the cluster's key can read this file too.
      if (after == before ||
          replace_shared_file(keys / known_cluster_name, view_of(file_text(identity, after)),
                              keys_in(keys).private_key, is_unchanged))
        return "";
    }
    return fmt::format("cannot write {}: others keep changing it", (keys / known_cluster_name).string());
  } catch (const BadInput& unreadable) {
    return unreadable.what();
  } catch (const std::system_error& error) {
    return fmt::format("cannot write {}: {}", (keys / known_cluster_name).string(), error.code().message());
  }
}

}  // namespace halo

#include "cli/job/allocation.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>
#include <cstdio>
#include <fstream>
#include <regex>
#include <set>
#include <sstream>

#include "base/error.hpp"
#include "cli/local/machine.hpp"
#include "model/run_compiler.hpp"
#include "platform/real/files.hpp"

namespace halo::cli {
namespace {

using namespace std::chrono_literals;

constexpr const char* hosts_file = "hosts";
constexpr Duration asking_period = 5min;
/// The job ends by an answer that is no older.
constexpr Duration fresh_answer = 5s;

std::vector<std::string> lines_in(std::istream&& text) {
  std::vector<std::string> lines;
  for (std::string line; std::getline(text, line);) lines.push_back(line);
  return lines;
}

/// Of Slurm's [[DAYS-]HOURS:]MINUTES:SECONDS. Nothing for a word such as UNLIMITED.
std::optional<Duration> duration_of(const std::string& text) {
  static const std::regex form(R"((?:(?:(\d{1,4})-)?(\d{1,2}):)?(\d{1,2}):(\d\d))");
  std::smatch parts;
  if (!std::regex_match(text, parts, form)) return std::nullopt;
  const auto part = [&](int index) { return parts[index].matched ? std::stoi(parts[index]) : 0; };
  return part(1) * 24h + part(2) * 1h + part(3) * 1min + part(4) * 1s;
}

/// What squeue tells of the job in that format. Empty if it does not answer.
std::istringstream fields_of(const std::string& job, const std::string& format) {
  // The id of one job of an array also stands for the whole array.
  for (const std::string& line : lines_from({"squeue", "--noheader", "--jobs", job, "-o", "%A " + format})) {
    if (line.starts_with(job + " ")) return std::istringstream(line.substr(job.size()));
  }
  return {};
}

int restarts() { return std::stoi(variable("SLURM_RESTART_COUNT").value_or("0")); }

std::string name_of_start(const std::string& job, int start) { return fmt::format("job-{}-{}", job, start); }

}  // namespace

std::optional<std::string> variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr && *value != '\0' ? std::optional<std::string>(value) : std::nullopt;
}

std::vector<std::string> lines_from(const std::vector<std::string>& command) {
  std::string line;
  for (const std::string& word : command) line += for_shell(word) + " ";
  FILE* pipe = popen(line.c_str(), "re");
  if (pipe == nullptr) throw std::system_error(errno, std::generic_category(), "cannot start " + command[0]);
  std::string output;
  std::array<char, 4096> buffer{};
  while (const size_t count = std::fread(buffer.data(), 1, buffer.size(), pipe))
    output.append(buffer.data(), count);
  pclose(pipe);
  return lines_in(std::istringstream(output));
}

Allocation::Allocation(std::vector<std::string> hosts) : machines_(std::move(hosts)) {
  if (std::set(machines_.begin(), machines_.end()).size() != machines_.size())
    throw BadInput("name each host once: one node uses all of a machine");
  if (!machines_.empty()) return;
  slurm_job_ = variable("SLURM_JOB_ID").value_or("");
  if (slurm_job_.empty())
    throw BadInput("this is no Slurm job: submit job.sbatch with sbatch, or name machines with --hosts");
  machines_ = lines_from({"scontrol", "show", "hostnames"});
  if (machines_.empty()) throw std::runtime_error("`scontrol show hostnames` names no machine");
}

std::string Allocation::name() const {
  return slurm_job_.empty() ? "job" : name_of_start(slurm_job_, restarts());
}

std::vector<std::string> Allocation::earlier_names() const {
  std::vector<std::string> names;
  for (int start = 0; !slurm_job_.empty() && start < restarts(); ++start)
    names.push_back(name_of_start(slurm_job_, start));
  return names;
}

void Allocation::write_hosts(const std::filesystem::path& folder) const {
  replace_file(folder / hosts_file, view_of(fmt::format("{}\n", fmt::join(machines_, "\n"))));
}

std::vector<std::string> Allocation::on_each_machine(const std::filesystem::path& folder,
                                                     const std::vector<std::string>& task,
                                                     bool is_brief) const {
  const std::string count = std::to_string(machines_.size());
  // However the job was divided into tasks, each machine gets one, with all the cores that the job has there.
  std::vector<std::string> words = {"/usr/bin/env"};
  for (const char* name :
       {"SLURM_CPUS_PER_TASK", "SRUN_CPUS_PER_TASK", "SLURM_TRES_PER_TASK", "OMPI_COMM_WORLD_RANK"})
    words.insert(words.end(), {"-u", name});
  if (slurm_job_.empty()) {
    words.insert(words.end(), {"mpirun", "--hostfile", folder / hosts_file, "-n", count, "--map-by", "seq",
                               "--bind-to", "none", "--stdin", "none", "-x", "PATH"});
  } else {
    words.insert(words.end(),
                 {"srun", "--nodes=" + count, "--ntasks=" + count, "--ntasks-per-node=1", "--cpu-bind=none",
                  "--input=none", "--no-kill", "--kill-on-bad-exit=0", is_brief ? "--wait=60" : "--wait=0"});
  }
  words.insert(words.end(), task.begin(), task.end());
  return words;
}

std::string Allocation::own_machine(const std::filesystem::path& folder) {
  // mpirun comes first: inside a Slurm job, its tasks may inherit the name of the job's first machine.
  if (const auto rank = variable("OMPI_COMM_WORLD_RANK")) {
    const std::vector<std::string> hosts = lines_in(std::ifstream(folder / hosts_file));
    if (std::stoul(*rank) < hosts.size()) return hosts[std::stoul(*rank)];
  }
  return variable("SLURMD_NODENAME").value_or(machine_name());
}

void Allocation::requeue_if_first_machine_is_lost(const std::filesystem::path& folder) {
  // A task that was started again, to fetch data, is in another job or in none.
  const std::string job = variable("SLURM_JOB_ID").value_or("");
  if (!folder.filename().string().starts_with(name_of_start(job, restarts()))) return;
  std::string name, state, first, list;
  if (!(fields_of(job, "%i %T %B %N") >> name >> state >> first >> list) || state != "RUNNING") return;
  const std::vector<std::string> at_first = lines_in(std::ifstream(folder / hosts_file));
  const std::vector<std::string> left = lines_from({"scontrol", "show", "hostnames", list});
  if (std::ranges::count(at_first, first) == 0 || left.empty() || std::ranges::count(left, first) != 0)
    return;
  lines_from({"sh", "-c", R"(scontrol requeue "$0" || scancel "$0")", name});
}

void Allocation::ask_for_time_limit() {
  asked_at_ = Clock::now();
  std::string left, limit;
  if (!(fields_of(slurm_job_, "%L %l") >> left >> limit)) return;
  time_limit_ = duration_of(limit).value_or(Duration{});
  ends_at_.reset();
  if (const auto time = duration_of(left)) ends_at_ = *asked_at_ + *time;
}

bool Allocation::is_time_to_end(Duration longest_archive) {
  if (slurm_job_.empty()) return false;
  const auto is_near = [&] {
    // An archive may be under way when the last one is due, and the last save comes between them.
    const Duration usual = std::clamp<Duration>(time_limit_ / 10, 30s, 10min);
    return ends_at_ &&
           Clock::now() + std::min(std::max(usual, 3 * longest_archive), time_limit_ / 2) >= *ends_at_;
  };
  if (!asked_at_ || Clock::now() - *asked_at_ > (is_near() ? fresh_answer : asking_period))
    ask_for_time_limit();
  return is_near();
}

}  // namespace halo::cli

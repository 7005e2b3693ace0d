#include "batch/allocation.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <netdb.h>

#include <regex>
#include <set>
#include <sstream>
#include <thread>

#include "base/error.hpp"
#include "batch/interruption.hpp"
#include "host/machine.hpp"
#include "platform/real/files.hpp"
#include "report/event_printer.hpp"

namespace halo::batch {
namespace {

using namespace std::chrono_literals;

constexpr const char* hosts_file = "hosts";
/// No signal tells of a preemption before the tasks have started, or if the user's script takes it.
constexpr Duration asking_period = 30s;
constexpr Duration pause_after_failure = 2s;
constexpr Duration patience_with_slurm = 1min;
/// Before the job ends by an older answer it asks again, but waits only briefly.
constexpr Duration fresh_answer = 5s;
constexpr Duration time_for_last_answer = 2s;
/// A question that is left open for longer is asked anew, with more time.
constexpr Duration time_for_first_answer = 10s;

/// Of Slurm's [[DAYS-]HOURS:]MINUTES:SECONDS. Nothing for a word such as UNLIMITED.
std::optional<Duration> duration_of(const std::string& text) {
  static const std::regex form(R"((?:(?:(\d{1,4})-)?(\d{1,2}):)?(\d{1,2}):(\d\d))");
  std::smatch parts;
  if (!std::regex_match(text, parts, form)) return std::nullopt;
  const auto part = [&](int index) { return parts[index].matched ? std::stoi(parts[index]) : 0; };
  return part(1) * 24h + part(2) * 1h + part(3) * 1min + part(4) * 1s;
}

/// Each field is given in full, and times in seconds.
std::vector<std::string> question_about(const std::string& job, const std::vector<std::string>& fields) {
  const std::string format = fmt::format("JobID: ,{}: ", fmt::join(fields, ": ,"));
  return {"SLURM_TIME_FORMAT=%s", "squeue", "--noheader", "--jobs", job, "--Format", format};
}

/// What squeue has told of the job. Empty if it has failed.
std::istringstream fields_in(const Inquiry::Reply& reply, const std::string& job) {
  if (!reply.has_succeeded) return {};
  // The id of one job of an array also stands for the whole array.
  for (const std::string& line : reply.lines) {
    if (line.starts_with(job + " ")) return std::istringstream(line.substr(job.size()));
  }
  return {};
}

/// Of the job's own machines, or those of `list`. Empty if scontrol fails.
std::vector<std::string> host_names(const std::optional<std::string>& list = {}) {
  std::vector<std::string> command = {"scontrol", "show", "hostnames"};
  if (list) command.push_back(*list);
  Inquiry::Reply reply = Inquiry(command, patience_with_slurm).await_reply();
  return reply.has_succeeded ? std::move(reply.lines) : std::vector<std::string>();
}

/// By machine, Slurm's NodeAddr. Empty if scontrol fails.
std::map<std::string, std::string> addresses_in_slurm(const std::vector<std::string>& machines) {
  static const std::regex form(R"(^NodeName=(\S+) .*? NodeAddr=(\S+))");
  const std::string list = fmt::to_string(fmt::join(machines, ","));
  std::map<std::string, std::string> addresses;
  for (const std::string& line :
       Inquiry({"scontrol", "--oneliner", "show", "nodes", list}, patience_with_slurm).await_reply().lines) {
    if (std::smatch parts; std::regex_search(line, parts, form))
      addresses[parts[1]] =
          parts.str(2).find(':') == std::string::npos ? parts.str(2) : "[" + parts.str(2) + "]";
  }
  return addresses;
}

/// As a node would look it up.
bool is_known_host(const std::string& host) {
  if (host.starts_with('[')) return true;
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(host.c_str(), nullptr, &hints, &found) != 0) return false;
  freeaddrinfo(found);
  return true;
}

/// The variable in which a heterogeneous job has that setting for one of its components.
std::string of_component(const char* name, int number) {
  return fmt::format("{}_HET_GROUP_{}", name, number);
}

/// Year and month. Zeros if scontrol does not tell.
std::pair<int, int> version_of_slurm() {
  static const std::regex form(R"(^slurm\S* (\d\d)\.(\d\d))");
  for (const std::string& line :
       Inquiry({"scontrol", "--version"}, patience_with_slurm).await_reply().lines) {
    if (std::smatch parts; std::regex_search(line, parts, form))
      return {std::stoi(parts[1]), std::stoi(parts[2])};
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

Allocation::Allocation(std::vector<std::string> hosts) : machines_(std::move(hosts)) {
  if (std::set(machines_.begin(), machines_.end()).size() != machines_.size())
    throw BadInput("name each host once: one node uses all of a machine");
  if (timed_job_) ask_for_time_limit();
  // mpirun's daemons would die of Slurm's first notice of a preemption, and take every node with them. So
  // srun starts the nodes whenever it can.
  if (timed_job_ && find_machines_in_slurm()) {
    slurm_job_ = *timed_job_;
    has_oom_option_ = version_of_slurm() >= std::pair(24, 11);
  }
  if (!machines_.empty()) return;
  if (timed_job_) throw std::runtime_error("`scontrol show hostnames` names no machine");
  throw BadInput("this is no Slurm job: submit job.sbatch with sbatch, or name machines with --hosts");
}

bool Allocation::find_machines_in_slurm() {
  const std::set<std::string> wanted(machines_.begin(), machines_.end());
  std::set<std::string> seen;
  std::vector<std::string> found;
  std::vector<Component> components;
  for (int number = 0; number < std::max(heterogeneous_size_, 1); ++number) {
    const std::vector<std::string> names =
        host_names(variable(of_component("SLURM_JOB_NODELIST", number).c_str()));
    if (names.empty()) return false;
    Component component{.number = number};
    for (const std::string& name : names) {
      const bool gets_node = seen.insert(name).second && (wanted.empty() || wanted.contains(name));
      (gets_node ? found : component.excluded).push_back(name);
    }
    component.machines = names.size() - component.excluded.size();
    if (component.machines != 0) components.push_back(std::move(component));
  }
  if (found.size() < wanted.size()) return false;
  if (wanted.empty()) machines_ = std::move(found);
  components_ = std::move(components);
  return true;
}

std::map<std::string, std::string> Allocation::hosts() const {
  // Slurm's addresses may be on another network than the names, so either all machines use them or none.
  const bool are_names_known = std::ranges::all_of(machines_, is_known_host);
  std::map<std::string, std::string> hosts;
  if (!are_names_known && timed_job_) hosts = addresses_in_slurm(machines_);
  for (const std::string& machine : machines_) hosts.try_emplace(machine, machine);
  if (are_names_known) return hosts;
  const auto is_known = [](const auto& entry) { return is_known_host(entry.second); };
  if (const auto unknown = std::ranges::find_if_not(hosts, is_known); unknown != hosts.end()) {
    const std::string text = fmt::format(
        "the host name {} cannot be looked up: name the machines' network with --interface, such as eth0",
        unknown->second);
    if (std::ranges::none_of(hosts, is_known)) throw BadInput(text);
    print_warning(text);
  }
  return hosts;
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
  // However the job was divided into tasks, each machine gets one, with all the cores that the job has there.
  std::vector<std::string> words = {"/usr/bin/env", "-u", "OMPI_COMM_WORLD_RANK"};
  for (const char* name : {"SLURM_CPUS_PER_TASK", "SRUN_CPUS_PER_TASK", "SLURM_TRES_PER_TASK"}) {
    words.insert(words.end(), {"-u", name});
    for (int number = 0; number < heterogeneous_size_; ++number)
      words.insert(words.end(), {"-u", of_component(name, number)});
  }
  if (slurm_job_.empty()) {
    words.insert(words.end(),
                 {"mpirun", "--hostfile", folder / hosts_file, "-n", std::to_string(machines_.size()),
                  "--map-by", "seq", "--bind-to", "none", "--stdin", "none", "-x", "PATH"});
    words.insert(words.end(), task.begin(), task.end());
  }
  for (const Component& component : components_) {
    words.emplace_back(&component == &components_.front() ? "srun" : ":");
    std::ranges::copy(srun_options(component, is_brief), std::back_inserter(words));
    words.insert(words.end(), task.begin(), task.end());
  }
  return words;
}

std::vector<std::string> Allocation::srun_options(const Component& component, bool is_brief) const {
  const std::string count = std::to_string(component.machines);
  std::vector<std::string> words = {
      "--nodes=" + count, "--ntasks=" + count, "--ntasks-per-node=1",  "--cpu-bind=none",
      "--input=none",     "--no-kill",         "--kill-on-bad-exit=0", is_brief ? "--wait=60" : "--wait=0"};
  // A site may have Slurm kill all tasks of a step when one process runs out of memory. The job would then
  // lose every node for the sake of one, which its task could have started again.
  if (has_oom_option_) words.emplace_back("--oom-kill-step=0");
  if (heterogeneous_size_ != 0) words.push_back(fmt::format("--het-group={}", component.number));
  if (!component.excluded.empty())
    words.push_back(fmt::format("--exclude={}", fmt::join(component.excluded, ",")));
  return words;
}

std::string Allocation::own_machine(const std::filesystem::path& folder) {
  // mpirun comes first: inside a Slurm job, its tasks may inherit the name of the job's first machine.
  if (const auto rank = variable("OMPI_COMM_WORLD_RANK")) {
    const std::vector<std::string> hosts = lines_of_file(folder / hosts_file);
    if (std::stoul(*rank) < hosts.size()) return hosts[std::stoul(*rank)];
  }
  return variable("SLURMD_NODENAME").value_or(machine_name());
}

void Allocation::requeue_if_first_machine_is_lost(const std::filesystem::path& folder) {
  // A task that was started again, to fetch data, is in another job or in none.
  const std::string job = variable("SLURM_JOB_ID").value_or("");
  if (!folder.filename().string().starts_with(name_of_start(job, restarts()))) return;
  std::string name, state, first, list;
  const Inquiry::Reply reply =
      Inquiry(question_about(job, {"JobArrayID", "State", "BatchHost", "NodeList"}), patience_with_slurm)
          .await_reply();
  if (!(fields_in(reply, job) >> name >> state >> first >> list) || state != "RUNNING") return;
  const std::vector<std::string> at_first = lines_of_file(folder / hosts_file);
  const std::vector<std::string> left = host_names(list);
  if (std::ranges::count(at_first, first) == 0 || left.empty() || std::ranges::count(left, first) != 0)
    return;
  Inquiry({"sh", "-c", R"(scontrol requeue "$0" || scancel "$0")", name}, patience_with_slurm).await_reply();
}

void Allocation::ask_for_time_limit() try {
  asked_at_ = Clock::now();
  is_answer_doubted_ = false;
  inquiry_.emplace(
      question_about(timed_job_.value_or(""), {"TimeLeft", "TimeLimit", "State", "StartTime", "PreemptTime"}),
      (failures_ + 1) * time_for_first_answer);
} catch (const std::system_error&) {
  take_time_limit({});
}

/// A failure changes nothing of what is known.
void Allocation::take_time_limit(const Inquiry::Reply& reply) {
  std::string left, limit, state;
  uint64_t started_at = 0, preempted_at = 0;  // a word such as N/A leaves 0
  fields_in(reply, timed_job_.value_or("")) >> left >> limit >> state >> started_at >> preempted_at;
  // squeue says INVALID of a time that is negative, and of one that is over a year. Only a job whose limit is
  // over a year can have the second.
  const bool is_limit_long = limit == "INVALID";
  const bool is_end_far = left == "UNLIMITED" || (left == "INVALID" && is_limit_long);
  const std::optional<Duration> time = left == "INVALID" && !is_end_far ? Duration{} : duration_of(left);
  if (!time && !is_end_far) {
    if (++failures_ == 1) print_warning("squeue has not told the job's time limit. It will be asked again.");
    next_question_ = Clock::now() + std::min(failures_ * pause_after_failure, patience_with_slurm);
    return;
  }
  failures_ = 0;
  // A job that has been requeued may still show the preemption of its earlier start.
  is_preempted_ = state == "RUNNING" && preempted_at != 0 && preempted_at >= started_at;
  next_question_ = asked_at_ + asking_period;
  time_limit_ = is_limit_long ? std::chrono::years(1) : duration_of(limit).value_or(Duration{});
  ends_at_ = time ? std::optional(asked_at_ + *time) : std::nullopt;
}

bool Allocation::is_end_near(Duration needed) const {
  const Duration usual = std::clamp<Duration>(time_limit_ / 10, 30s, 10min);
  return ends_at_ && Clock::now() + std::min(std::max(usual, needed), time_limit_ / 2) >= *ends_at_;
}

void Allocation::take_reply_if_any() {
  if (const std::optional<Inquiry::Reply> reply = inquiry_ ? inquiry_->reply() : std::nullopt) {
    inquiry_.reset();
    take_time_limit(*reply);
  }
}

bool Allocation::is_time_to_end(Duration needed) {
  if (!timed_job_) return false;
  take_reply_if_any();
  const Duration age = Clock::now() - asked_at_;
  const bool is_near = is_end_near(needed);
  const bool is_due = Clock::now() >= next_question_ || (is_answer_doubted_ && age > pause_after_failure);
  if (is_near ? age > fresh_answer : !inquiry_ && is_due) ask_for_time_limit();
  return is_preempted_ || (is_near && (!inquiry_ || Clock::now() - asked_at_ > time_for_last_answer));
}

void Allocation::await_preemption(const std::function<void()>& before_waiting) {
  if (!timed_job_) return;
  const int earlier_signals = cancellations();
  const auto wait_while = [&](const auto& condition) {
    for (; cancellations() == earlier_signals && condition(); std::this_thread::sleep_for(20ms)) {
      take_reply_if_any();
      if (!inquiry_ && Clock::now() >= next_question_) ask_for_time_limit();
    }
  };
  ask_for_time_limit();
  const Clock::time_point deadline = asked_at_ + time_for_first_answer;
  wait_while([&] { return inquiry_ && Clock::now() < deadline; });
  if (is_preempted_) before_waiting();
  wait_while([&] { return is_preempted_; });
}

}  // namespace halo::batch

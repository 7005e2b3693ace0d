#include "cli/reclaim_notices.hpp"

#include <fmt/ranges.h>
#include <httplib.h>

#include <cmath>
#include <iomanip>
#include <map>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/error.hpp"
#include "output/tables/scalars.hpp"

namespace halo::cli {
namespace {

using namespace std::chrono_literals;
using TimeLeft = std::optional<std::chrono::duration<double>>;

}  // namespace

/// It follows no redirection and uses no proxy, so only the named address is asked.
class NoticeService {
 public:
  NoticeService(const std::string& host, int port, std::string path)
      : http_(host, port), path_(std::move(path)) {
    http_.set_connection_timeout(2s);
    http_.set_read_timeout(2s);
  }

  std::string get(const std::string& path, const httplib::Headers& headers) {
    return body_of(http_.Get(path_ + path, headers));
  }
  /// Nothing if the service has no such page.
  std::optional<std::string> find(const std::string& path, const httplib::Headers& headers) {
    const httplib::Result answer = http_.Get(path_ + path, headers);
    return answer && answer->status == 404 ? std::nullopt : std::optional(body_of(answer));
  }
  /// For a page that never changes. A service limits how often it may be asked.
  const std::string& get_once(const std::string& path, const httplib::Headers& headers) {
    if (!lasting_pages_.contains(path)) lasting_pages_.emplace(path, get(path, headers));
    return lasting_pages_.at(path);
  }
  std::string put(const std::string& path, const httplib::Headers& headers) {
    return body_of(http_.Put(path_ + path, headers, "", "text/plain"));
  }

 private:
  static std::string body_of(const httplib::Result& answer) {
    if (!answer) throw std::runtime_error("it does not answer");
    if (answer->status != 200) throw std::runtime_error(fmt::format("it answers with {}", answer->status));
    return std::regex_replace(answer->body.substr(0, 1 << 16), std::regex(R"([\r\n])"), "");
  }

  httplib::Client http_;
  std::string path_;
  std::map<std::string, std::string> lasting_pages_;
};

namespace {

/// The `usual` time if the moment cannot be read, since the machine goes all the same.
TimeLeft time_until(const std::string& utc, const char* format, std::chrono::seconds usual) {
  std::tm moment{};
  if (!(std::istringstream(utc) >> std::get_time(&moment, format))) return usual;
  return std::chrono::system_clock::from_time_t(timegm(&moment)) - std::chrono::system_clock::now();
}

TimeLeft ask_aws(NoticeService& service) {
  const std::string token =
      service.put("/latest/api/token", {{"X-aws-ec2-metadata-token-ttl-seconds", "60"}});
  const std::optional<std::string> notice =
      service.find("/latest/meta-data/spot/instance-action", {{"X-aws-ec2-metadata-token", token}});
  if (!notice) return std::nullopt;
  return time_until(nlohmann::json::parse(*notice).at("time"), "%Y-%m-%dT%H:%M:%S", 120s);
}

TimeLeft ask_gcp(NoticeService& service) {
  const std::string answer =
      service.get("/computeMetadata/v1/instance/preempted", {{"Metadata-Flavor", "Google"}});
  if (answer == "FALSE") return std::nullopt;
  if (answer == "TRUE") return 30s;
  throw std::runtime_error("its answer is neither TRUE nor FALSE");
}

/// A machine is told the events of its whole set. After the other kinds, such as a reboot, it comes back.
TimeLeft ask_azure(NoticeService& service) {
  const httplib::Headers headers{{"Metadata", "true"}};
  const auto schedule =
      nlohmann::json::parse(service.get("/metadata/scheduledevents?api-version=2020-07-01", headers));
  TimeLeft least;
  for (const nlohmann::json& event : schedule.at("Events")) {
    if (event.at("EventType") != "Preempt" && event.at("EventType") != "Terminate") continue;
    const std::string& name =
        service.get_once("/metadata/instance/compute/name?api-version=2021-02-01&format=text", headers);
    const std::vector<std::string> machines = event.at("Resources");
    if (std::ranges::count(machines, name) == 0) continue;
    // An event that has begun names no time.
    const TimeLeft left = time_until(event.value("NotBefore", ""), "%a, %d %b %Y %H:%M:%S", 0s);
    if (!least || left < least) least = left;
  }
  return least;
}

TimeLeft ask_for_seconds(NoticeService& service) {
  const std::optional<std::string> notice = service.find("", {});
  if (!notice) return std::nullopt;
  const std::optional<double> seconds = parse_real(*notice);
  if (!seconds || !std::isfinite(*seconds)) throw std::runtime_error("its answer is not a number of seconds");
  return *seconds * 1s;
}

}  // namespace

struct NoticeForm {
  const char* cloud;
  const char* url;
  TimeLeft (*ask)(NoticeService&);
};

namespace {

constexpr NoticeForm plain_notices{"", "", ask_for_seconds};
constexpr NoticeForm notices_of_clouds[] = {{"aws", "http://169.254.169.254", ask_aws},
                                            {"azure", "http://169.254.169.254", ask_azure},
                                            {"gcp", "http://metadata.google.internal", ask_gcp}};

}  // namespace

std::vector<std::string> ReclaimNotices::clouds() {
  std::vector<std::string> names;
  for (const NoticeForm& form : notices_of_clouds) names.emplace_back(form.cloud);
  return names;
}

ReclaimNotices::ReclaimNotices(const std::optional<std::string>& cloud, const std::optional<std::string>& url)
    : form_(cloud ? std::ranges::find(notices_of_clouds, *cloud, &NoticeForm::cloud) : &plain_notices) {
  if (form_ == std::end(notices_of_clouds) || (!cloud && !url))
    throw BadInput(fmt::format("give --cloud with one of {}, or --url", fmt::join(clouds(), ", ")));
  const std::string whole = url.value_or(form_->url);
  std::smatch parts;
  const std::regex form(R"((http://(?:([\w.-]+)|\[([\da-fA-F:.]+)\])(?::(\d{1,5}))?)(/[!-~]*)?)");
  const int port = !std::regex_match(whole, parts, form) ? 0 : parts[4].matched ? std::stoi(parts[4]) : 80;
  if (port == 0 || port > UINT16_MAX)
    throw BadInput(fmt::format("--url must be of the form http://HOST[:PORT][/PATH], not '{}'", whole));
  std::string path = parts[5];
  if (cloud && path.ends_with('/')) path.pop_back();
  if (!cloud && path.empty()) path = "/";
  url_ = parts[1].str() + path;
  // httplib cannot itself take every URL apart.
  service_ = std::make_unique<NoticeService>(parts[parts[2].matched ? 2 : 3].str(), port, std::move(path));
}

ReclaimNotices::~ReclaimNotices() = default;

TimeLeft ReclaimNotices::ask() { return form_->ask(*service_); }

}  // namespace halo::cli

// halo serve: the live page and Prometheus's metrics, from a client of the cluster.
#include <fmt/format.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "access/opened_run.hpp"
#include "access/run_folder.hpp"
#include "cli/commands/commands.hpp"
#include "cli/news_desk.hpp"
#include "cli/options/cluster_flags.hpp"
#include "host/machine.hpp"
#include "output/archive.hpp"
#include "web/server.hpp"

namespace halo::cli {
namespace {

constexpr size_t shortest_token = 16;

struct ServeOptions {
  ClusterOptions source{.timeout_s = 10};
  std::string host = "127.0.0.1";
  uint16_t port = 7480;
  std::string token_file;
  uint64_t points = 100'000;
};

/// Later failures are shown on the page and may pass, but a wrong cluster file never will.
void check_source(const std::filesystem::path& path) {
  if (is_archive(path) || RunFolder::holds_run(path)) return;
  if (std::filesystem::is_regular_file(path) || path.extension() == ".toml") {
    read_cluster_file(path);
  } else {
    fmt::print(stderr, "{} holds no run yet. The page will show one when it begins.\n", path.string());
  }
}

std::string choose_token(const ServeOptions& options) {
  if (options.token_file.empty()) return web::random_token();
  std::string token;
  std::ifstream(options.token_file) >> token;
  if (token.size() < shortest_token) {
    throw BadInput(
        fmt::format("{} must hold a token of {} characters or more; `openssl rand -hex 16` makes one",
                    options.token_file, shortest_token));
  }
  return token;
}

/// A browser never sends the part after the '#' to a server, so no log has the token.
std::string page_address(std::string host, int port, const std::string& token) {
  if (host == "0.0.0.0" || host == "::") host = machine_name();
  if (host.find(':') != std::string::npos) host = "[" + host + "]";
  return fmt::format("http://{}:{}/#token={}", host, port, token);
}

void serve(const ServeOptions& options) {
  check_source(options.source.cluster);
  const std::string token = choose_token(options);
  std::signal(SIGPIPE, SIG_IGN);

  web::Bulletin bulletin;
  web::CloudCache clouds(
      bulletin, [&] { return OpenedRun({.place = options.source, .despite_doubt = true}).saved(); },
      options.points);
  web::Server server(bulletin, clouds, token);
  const int port = server.bind(options.host, options.port);
  fmt::print("The live page is at {}\n", page_address(options.host, port, token));
  std::fflush(stdout);

  const std::jthread desk([&](const std::stop_token& stop) { gather_news(options.source, bulletin, stop); });
  server.run();
  throw std::runtime_error("the server's socket has failed");
}

}  // namespace

void add_serve_command(CLI::App& app) {
  auto [command, options] =
      add_command(app, "serve", "Show a run in a browser, and give Prometheus its metrics",
                  "halo serve runs/measles", serve);
  options.source.only_looks = true;
  add_options(command, options.source, /*positional=*/true);
  command.get_option("--cluster")->description("A cluster's file, the folder of a run, or an archive");
  command.add_option("--listen", options.host, "Default: 127.0.0.1")->type_name("IP");
  add_number(command, "--port", options.port, "7480 unless given; 0 for any free port", 0, UINT16_MAX);
  command.add_option("--token-file", options.token_file, "Ask for this token, instead of a new one")
      ->type_name("FILE");
  add_number(command, "--points", options.points, "How many agents to draw at most (default 100000)", 1,
             1'000'000);
}

}  // namespace halo::cli

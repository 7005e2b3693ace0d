#include "web/server.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <httplib.h>
#include <openssl/crypto.h>
#include <openssl/rand.h>

#include <charconv>

#include "web/bounded_server.hpp"
#include "web/cloud_view.hpp"
#include "web/metrics.hpp"

namespace halo::web {
namespace {

using httplib::Request;
using httplib::Response;

constexpr int no_content = 204, unauthorised = 401, not_found = 404;
/// Each open connection holds a thread.
constexpr size_t threads = 32;

const std::map<std::string, std::string_view> page_files = {
#include "web/page.inc"
};

const std::map<std::string, std::string> content_types = {{".html", "text/html; charset=utf-8"},
                                                          {".css", "text/css"},
                                                          {".js", "text/javascript"},
                                                          {".svg", "image/svg+xml"}};

/// By way of a provider, or else the library would spend seconds on compressing a cloud.
void send(Response& response, std::string body, const std::string& type) {
  const auto text = std::make_shared<std::string>(std::move(body));
  response.set_content_provider(
      text->size(), type, [text](size_t offset, size_t length, httplib::DataSink& sink) {
        // The range comes from the request, and the library does not check it.
        return offset < text->size() &&
               sink.write(text->data() + offset, std::min(length, text->size() - offset));
      });
}

void send_page_file(const Request& request, Response& response) {
  const auto file = page_files.find(request.path == "/" ? "index.html" : request.path.substr(1));
  if (file == page_files.end()) {
    response.status = not_found;
    return;
  }
  send(response, std::string(file->second), content_types.at(std::filesystem::path(file->first).extension()));
}

/// Nothing unless the request has that parameter, and it is a number.
std::optional<uint64_t> number_in(const Request& request, const char* name) {
  const std::string text = request.get_param_value(name);
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(number) : std::nullopt;
}

void send_cloud(CloudCache& clouds, const Request& request, Response& response) {
  const std::shared_ptr<const PointCloud> cloud =
      clouds.find(number_in(request, "step"), request.get_param_value("film"));
  if (!cloud) response.set_header("Halo-Trouble", clouds.trouble());
  if (!cloud || request.get_param_value("have") == fmt::format("{}-{}", cloud->run, cloud->step)) {
    response.status = no_content;
    return;
  }
  CloudView view{.cut = request.get_param_value("cut"),
                 .colour = request.get_param_value("colour"),
                 .grid = request.get_param_value("grid")};
  for (size_t index = 0; index < request.get_param_value_count("hide"); ++index)
    view.hidden_kinds.insert(request.get_param_value("hide", index));
  send(response, to_json(*cloud, view), "application/json");
}

bool shows(const Request& request, const std::string& token) {
  const std::string given = request.get_header_value("Authorization"), wanted = "Bearer " + token;
  return given.size() == wanted.size() && CRYPTO_memcmp(given.data(), wanted.data(), wanted.size()) == 0;
}

httplib::Server::Handler guarded(const std::string& token, const httplib::Server::Handler& handler) {
  return [token, handler](const Request& request, Response& response) {
    if (shows(request, token)) return handler(request, response);
    response.status = unauthorised;
    response.set_header("WWW-Authenticate", "Bearer");
    send(response, "Open the address that `halo serve` printed, with its token.\n", "text/plain");
  };
}

/// The library's own choice would let a second server share the port unnoticed.
void allow_quick_restart(socket_t socket) {
  const int on = 1;
  setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
}

}  // namespace

std::string random_token() {
  std::array<unsigned char, 16> bytes{};
  HALO_CHECK(RAND_bytes(bytes.data(), bytes.size()) == 1);
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

Server::Server(const Bulletin& bulletin, CloudCache& clouds, const std::string& token)
    : http_(std::make_unique<BoundedServer>()) {
  HALO_CHECK(!token.empty());
  http_->new_task_queue = [] { return new httplib::ThreadPool(threads); };
  http_->set_socket_options(allow_quick_restart);
  http_->set_default_headers({{"Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'"},
                              {"X-Content-Type-Options", "nosniff"},
                              {"Cache-Control", "no-store"}});
  http_->Get("/news", guarded(token, [&bulletin](const Request&, Response& response) {
               send(response, bulletin.read(&News::to_json), "application/json");
             }));
  http_->Get("/metrics", guarded(token, [&bulletin](const Request&, Response& response) {
               send(response, bulletin.read(metrics_text), "text/plain; version=0.0.4");
             }));
  http_->Get("/cloud", guarded(token, [&clouds](const Request& request, Response& response) {
               send_cloud(clouds, request, response);
             }));
  http_->Get("/[a-z.]{0,32}", send_page_file);
}

Server::~Server() = default;

int Server::bind(const std::string& host, int port) {
  const int bound = port == 0 ? http_->bind_to_any_port(host) : http_->bind_to_port(host, port) ? port : -1;
  if (bound < 0)
    throw BadInput(fmt::format("cannot listen on {} port {}; choose another --listen or --port", host, port));
  return bound;
}

void Server::run() { http_->listen_after_bind(); }

}  // namespace halo::web

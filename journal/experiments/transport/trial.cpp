// Echoes messages between two processes over halo's TCP network, in the clear or encrypted, or over UCX.
//
//   trial keys FOLDER
//   trial clear|tls|ucx serve HOST:PORT KEYS
//   trial clear|tls|ucx call HOST:PORT KEYS BYTES SECONDS
//
// The caller prints the round trip and its own CPU time, or how long it took to learn of a failure.
#include <arpa/inet.h>
#include <fmt/format.h>
#include <poll.h>
#include <ucp/api/ucp.h>

#include <algorithm>
#include <ctime>

#include "platform/real/tcp_network.hpp"

using namespace halo;

namespace {

double clock_s(clockid_t clock = CLOCK_MONOTONIC) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec + 1e-9 * time.tv_nsec;
}

struct Meter {
  size_t bytes;
  double seconds;
  double start = clock_s(), last = start, start_cpu = 0, first_ms = -1;
  std::vector<double> trips_us;

  void echoed() {
    const double now = clock_s();
    if (first_ms < 0) {
      first_ms = 1e3 * (now - start);
      start_cpu = clock_s(CLOCK_PROCESS_CPUTIME_ID);
    } else {
      trips_us.push_back(1e6 * (now - last));
    }
    last = now;
    if (now - start < seconds || trips_us.empty()) return;
    const double cpu_us = 1e6 * (clock_s(CLOCK_PROCESS_CPUTIME_ID) - start_cpu) / trips_us.size();
    std::ranges::sort(trips_us);
    end(fmt::format(
        "first {:.1f} ms, trip p50 {:.0f} us, CPU {:.1f} us a trip = {:.2f} ns a byte sent and received",
        first_ms, trips_us[trips_us.size() / 2], cpu_us, 1e3 * cpu_us / bytes));
  }
  void check_silence() const {
    if (clock_s() - last > 60) end("no error after 60 s of silence");
  }
  [[noreturn]] void failed(const char* how) const {
    end(fmt::format("{}, {:.3f} s after the last echo", how, clock_s() - last));
  }
  [[noreturn]] void end(const std::string& text) const {
    fmt::print("{} bytes: {}\n", bytes, text);
    std::fflush(stdout);
    std::_Exit(0);
  }
};

void run_asio(bool encrypt, const Address& address, const Keys& keys, Meter* meter) {
  RealLoop loop;
  TcpNetwork network(loop, {keys, meter ? "" : address, "", encrypt});
  const auto echo = [&](const Address& from, Bytes message) {
    if (meter) meter->echoed();
    network.send(from, Lane::halo, std::move(message));
  };
  network.listen(Lane::halo, {echo, [&](const Address&) {
                                if (meter) meter->failed("broken");
                              }});
  std::function<void()> tick = [&] {
    meter->check_silence();
    loop.after(std::chrono::seconds(1), tick);
  };
  if (meter) {
    network.send(address, Lane::halo, Bytes(meter->bytes, std::byte{1}));
    tick();
  }
  loop.run();
}

/// Sleeps rather than spins while it waits, as a node with one core must.
class Ucx {
 public:
  Ucx(const Address& address, Meter* meter) : meter_(meter) {
    const ucp_params_t features{.field_mask = UCP_PARAM_FIELD_FEATURES,
                                .features = UCP_FEATURE_TAG | UCP_FEATURE_WAKEUP};
    const ucp_worker_params_t defaults{};
    ucp_context_h context = nullptr;
    HALO_CHECK(ucp_init(&features, nullptr, &context) == UCS_OK);
    HALO_CHECK(ucp_worker_create(context, &defaults, &worker_) == UCS_OK);
    ucp_worker_get_efd(worker_, &events_.fd);
    const size_t colon = address.rfind(':');
    sockaddr_in where{
        AF_INET, htons(std::stoi(address.substr(colon + 1))), {inet_addr(address.substr(0, colon).c_str())}};
    const ucs_sock_addr_t socket_address{reinterpret_cast<sockaddr*>(&where), sizeof where};
    if (meter) {
      open({.field_mask = UCP_EP_PARAM_FIELD_FLAGS | UCP_EP_PARAM_FIELD_SOCK_ADDR,
            .flags = UCP_EP_PARAMS_FLAGS_CLIENT_SERVER,
            .sockaddr = socket_address});
      return;
    }
    const auto accept = [](ucp_conn_request_h request, void* self) {
      static_cast<Ucx*>(self)->open({.field_mask = UCP_EP_PARAM_FIELD_CONN_REQUEST, .conn_request = request});
    };
    const ucp_listener_params_t listening{
        .field_mask = UCP_LISTENER_PARAM_FIELD_SOCK_ADDR | UCP_LISTENER_PARAM_FIELD_CONN_HANDLER,
        .sockaddr = socket_address,
        .conn_handler = {accept, this}};
    ucp_listener_h listener = nullptr;
    HALO_CHECK(ucp_listener_create(worker_, &listening, &listener) == UCS_OK);
  }

  void echo() {
    const ucp_request_param_t plain{};
    Bytes message(meter_ ? meter_->bytes : 0, std::byte{1});
    if (meter_) finish(ucp_tag_send_nbx(endpoint_, message.data(), message.size(), 0, &plain));
    while (true) {
      ucp_tag_recv_info_t info{};
      ucp_tag_message_h arrived = nullptr;
      while ((arrived = ucp_tag_probe_nb(worker_, 0, 0, 1, &info)) == nullptr) progress();
      message = Bytes(info.length);
      finish(ucp_tag_msg_recv_nbx(worker_, message.data(), message.size(), arrived, &plain));
      if (meter_) meter_->echoed();
      finish(ucp_tag_send_nbx(endpoint_, message.data(), message.size(), 0, &plain));
    }
  }

 private:
  void open(ucp_ep_params_t params) {
    params.field_mask |= UCP_EP_PARAM_FIELD_ERR_HANDLER | UCP_EP_PARAM_FIELD_ERR_HANDLING_MODE;
    params.err_mode = UCP_ERR_HANDLING_MODE_PEER;
    params.err_handler = {[](void* meter, ucp_ep_h, ucs_status_t status) {
                            if (meter) static_cast<Meter*>(meter)->failed(ucs_status_string(status));
                            std::_Exit(0);
                          },
                          meter_};
    HALO_CHECK(ucp_ep_create(worker_, &params, &endpoint_) == UCS_OK);
  }
  void progress() {
    if (ucp_worker_progress(worker_) == 0 && ucp_worker_arm(worker_) == UCS_OK) poll(&events_, 1, 1000);
    if (meter_) meter_->check_silence();
  }
  void finish(ucs_status_ptr_t request) {
    if (!UCS_PTR_IS_PTR(request)) return;
    while (ucp_request_check_status(request) == UCS_INPROGRESS) progress();
    ucp_request_free(request);
  }

  Meter* meter_;
  ucp_worker_h worker_ = nullptr;
  ucp_ep_h endpoint_ = nullptr;
  pollfd events_{.events = POLLIN};
};

}  // namespace

int main(int count, char** words) {
  const std::vector<std::string> arguments(words + 1, words + count);
  if (arguments.at(0) == "keys") return generate_keys(arguments.at(1)), 0;
  std::unique_ptr<Meter> meter;
  if (arguments.at(1) == "call")
    meter.reset(new Meter{std::stoul(arguments.at(4)), std::stod(arguments.at(5))});
  if (arguments[0] == "ucx") {
    Ucx(arguments.at(2), meter.get()).echo();
  } else {
    run_asio(arguments[0] == "tls", arguments.at(2), keys_in(arguments.at(3)), meter.get());
  }
}

#include "rigs.hpp"

#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <deque>

#include "platform/real/reserved_port.hpp"

namespace halo {
namespace {

std::string etcd_program() {
  if (const char* chosen = std::getenv("HALO_ETCD")) return chosen;
  const std::string built = HALO_BUILD_DIR "/bin/etcd";
  return std::filesystem::exists(built) ? built : "etcd";
}

pid_t spawn(std::vector<std::string> words) {
  std::vector<char*> arguments;
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  pid_t child = 0;
  if (::posix_spawnp(&child, arguments[0], nullptr, nullptr, arguments.data(), environ) != 0) {
    throw std::runtime_error("cannot start " + words[0] + "; run scripts/build or set HALO_ETCD");
  }
  return child;
}

}  // namespace

RealRig::RealRig() : keys(generate_keys(folder / "keys")) {}

bool RealRig::run_until(const std::function<bool()>& done, Duration limit) {
  const Duration end = loop_.now() + limit;
  while (!done()) {
    if (loop_.now() > end) return false;
    loop_.after(1ms, [this] { loop_.stop(); });
    loop_.run();
  }
  return true;
}

Recorder::Recorder(Network& network, Lane lane) {
  const auto received = [this](const Address& from, const Bytes& message) {
    texts.emplace_back(text_of(message));
    last_sender = from;
  };
  network.listen(lane, {received, [this](const Address& peer) { broken.push_back(peer); }});
}

Address free_address() {
  static std::deque<ReservedPort> ports;
  return ports.emplace_back().address();
}

EtcdCluster::EtcdCluster(RealRig& rig, const std::string& token,
                         const std::vector<Address>& client_addresses) {
  const Keys keys = keys_for_host(rig.keys, "127.0.0.1", rig.folder / token);
  std::vector<std::string> peer_urls;
  std::vector<std::string> membership;
  for (size_t member = 0; member < client_addresses.size(); ++member) {
    peer_urls.push_back("https://" + free_address());
    membership.push_back(fmt::format("m{}={}", member, peer_urls.back()));
  }
  for (size_t member = 0; member < client_addresses.size(); ++member) {
    const std::string home = rig.folder / token / std::to_string(member);
    std::vector<std::string> words = {etcd_program(),
                                      fmt::format("--name=m{}", member),
                                      "--data-dir=" + home,
                                      "--logger=zap",
                                      "--log-outputs=" + home + ".log",
                                      "--initial-cluster-token=" + token,
                                      fmt::format("--initial-cluster={}", fmt::join(membership, ",")),
                                      "--listen-peer-urls=" + peer_urls[member],
                                      "--initial-advertise-peer-urls=" + peer_urls[member],
                                      "--listen-client-urls=https://" + client_addresses[member],
                                      "--advertise-client-urls=https://" + client_addresses[member]};
    for (const std::string port : {"--", "--peer-"}) {
      words.insert(
          words.end(),
          {port + "client-cert-auth", port + "trusted-ca-file=" + keys.authority.string(),
           port + "cert-file=" + keys.certificate.string(), port + "key-file=" + keys.private_key.string()});
    }
    members_.push_back(spawn(words));
  }
  for (const Address& address : client_addresses) {
    EtcdStore store(rig.loop(), {rig.keys, {address}});
    for (int tries = 0; !rig.reply<Store::Listing>([&](auto done) { store.list("", done); }); ++tries) {
      if (tries < 10) continue;
      ADD_FAILURE() << "etcd did not start";
      return;
    }
  }
}

EtcdCluster::~EtcdCluster() {
  for (const pid_t member : members_) {
    ::kill(member, SIGKILL);
    ::waitpid(member, nullptr, 0);
  }
}

void EtcdCluster::signal(size_t member, int signal) const {
  ::kill(members_[member], signal);
  // On a busy machine its threads can answer one more call before they have all stopped.
  if (signal == SIGSTOP) ::waitpid(members_[member], nullptr, WUNTRACED);
}

}  // namespace halo

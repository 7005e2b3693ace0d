// Compares ways to ship the border of `spheres`, on one host or between two. See ../halo-codec.md.
//
//   g++ -std=c++20 -O3 -Iinclude -Isrc journal/experiments/halo_codecs.cpp src/exchange/delta.cpp
//       src/base/error.cpp -llz4 -lfmt -lspdlog -o halo_codecs
//   halo_codecs alone [NOISE]                 codecs only
//   halo_codecs listen ADDRESS PORT [NOISE]   on one host, and on the other:
//   halo_codecs connect ADDRESS PORT [NOISE]  each sends its border and takes in the other's, as nodes do
#include <arpa/inet.h>
#include <fmt/core.h>
#include <lz4.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cmath>
#include <ctime>
#include <functional>
#include <halo/geometry.hpp>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "exchange/delta.hpp"

using namespace halo;

namespace {

constexpr int side = 24;    // of the cube that is simulated; its six faces make six tables
constexpr int copies = 25;  // of those tables, which makes the border of a region of side 120
constexpr int warm_steps = 100, timed_steps = 40;
constexpr size_t agent_bytes = 256;

struct Ghost {
  std::array<uint64_t, 2> id;
  std::array<uint32_t, 3> position;
  float diameter;
};
constexpr size_t row_bytes = sizeof(Ghost);

double seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec + 1e-9 * time.tv_nsec;
}

/// The rules of `spheres`, the plain way.
class Spheres {
 public:
  explicit Spheres(double noise) : noise_(noise), positions_(side * side * side * 250 / 216) {
    for (Vec3& at : positions_) at = {uniform(0, side), uniform(0, side), uniform(0, side)};
    for (size_t word = 0; word < 2 * positions_.size(); ++word) ids_.push_back(random_());
  }

  void step() {
    std::vector<std::vector<Vec3>> cells(side * side * side);
    for (const Vec3 at : positions_) cells[cell(at, 13)].push_back(at);
    for (Vec3& at : positions_) {
      Vec3 move{uniform(-noise_, noise_), uniform(-noise_, noise_), uniform(-noise_, noise_)};
      for (int near = 0; near < 27; ++near) {
        for (const Vec3 other : cells[cell(at, near)]) {
          Vec3 away = at - other;
          for (size_t axis = 0; axis < 3; ++axis) away[axis] -= side * std::rint(away[axis] / side);
          if (const double d = length(away); d > 0 && d < 1) move += 0.1 * (1 - d) / d * away;
        }
      }
      for (size_t axis = 0; axis < 3; ++axis) at[axis] = std::fmod(at[axis] + move[axis] + side, side);
    }
  }

  /// Ghosts keep their rows. A newcomer takes a leaver's row, and the last rows fill other holes.
  Bytes table(size_t face) {
    std::vector<bool> wanted;
    for (const Vec3 at : positions_) wanted.push_back(face < 3 ? at[face] < 1 : at[face - 3] >= side - 1);
    std::vector<size_t>& rows = rows_[face];
    std::vector<size_t> holes;
    for (size_t row = 0; row < rows.size(); ++row) {
      if (!wanted[rows[row]]) holes.push_back(row);
      wanted[rows[row]] = false;
    }
    for (size_t agent = 0; agent < wanted.size(); ++agent) {
      if (wanted[agent]) rows.push_back(agent);
    }
    for (; !holes.empty(); holes.pop_back(), rows.pop_back()) rows[holes.back()] = rows.back();
    Bytes table;
    for (const size_t agent : rows) {
      const Vec3 at = 0x1p20 * positions_[agent];
      put(table,
          Ghost{{ids_[2 * agent], ids_[2 * agent + 1]}, {uint32_t(at.x), uint32_t(at.y), uint32_t(at.z)}, 1});
    }
    return table;
  }

 private:
  double uniform(double low, double high) { return std::uniform_real_distribution(low, high)(random_); }
  static int cell(Vec3 at, int near) {
    const auto along = [](double x, int shift) { return (static_cast<int>(x) + shift - 1 + side) % side; };
    return (along(at.z, near / 9) * side + along(at.y, near / 3 % 3)) * side + along(at.x, near % 3);
  }

  std::mt19937_64 random_{7};
  double noise_;
  std::vector<Vec3> positions_;
  std::vector<uint64_t> ids_;
  std::array<std::vector<size_t>, 6> rows_;
};

/// One end of one table's link.
struct Table {
  Bytes rows, older, scratch;
};

struct Codec {
  std::string name;
  std::function<void(Table& sent, const Bytes& now, Bytes& out)> encode;
  /// Returns where the ghosts now are.
  std::function<ByteView(ByteView in, Table& received)> decode;
};

void xor_with(Bytes& rows, ByteView other) {
  std::byte* __restrict to = rows.data();
  for (size_t at = 0, end = std::min(rows.size(), other.size()); at < end; ++at) to[at] ^= other[at];
}

/// Turns `older` into the guess that every ghost moves as it last did.
void predict(Table& table) {
  table.older.resize(table.rows.size(), std::byte{});
  auto* guess = reinterpret_cast<Ghost*>(table.older.data());
  for (size_t at = 0; at < table.rows.size(); at += row_bytes, ++guess) {
    auto ghost = load<Ghost>(&table.rows[at]);
    if (ghost.id[0] == guess->id[0]) {
      for (size_t axis = 0; axis < 3; ++axis)
        ghost.position[axis] += ghost.position[axis] - guess->position[axis];
    }
    *guess = ghost;
  }
}

std::vector<Codec> codecs() {
  const Codec whole{
      "whole agents, one by one",
      [](Table& sent, const Bytes& now, Bytes& out) {
        sent.scratch.resize(now.size() / row_bytes * agent_bytes, std::byte{1});
        for (size_t row = 0; row < now.size() / row_bytes; ++row) {
          out.append(ByteView(now).subspan(row * row_bytes, row_bytes));
          out.append(ByteView(sent.scratch).subspan(row * agent_bytes, agent_bytes - row_bytes));
        }
      },
      [](ByteView in, Table& received) -> ByteView {
        std::vector<Bytes> objects;
        for (Reader reader(in); reader.left() > 0;) objects.emplace_back(reader.take(agent_bytes));
        received.rows.clear();
        for (const Bytes& object : objects) received.rows.append(ByteView(object).first(row_bytes));
        return received.rows;
      }};
  const Codec raw{"visible fields, raw, in place",
                  [](Table&, const Bytes& now, Bytes& out) { out.append(now); },
                  [](ByteView in, Table&) { return in; }};
  const Codec lz4{"XOR with last step, LZ4",
                  [](Table& sent, const Bytes& now, Bytes& out) {
                    sent.scratch.clear();
                    sent.scratch.append(now);
                    xor_with(sent.scratch, sent.rows);
                    put(out, static_cast<uint32_t>(now.size()));
                    const int room = LZ4_compressBound(now.size());
                    const int used =
                        LZ4_compress_default(text_of(sent.scratch).data(),
                                             reinterpret_cast<char*>(out.extend(room)), now.size(), room);
                    out.resize(out.size() - room + used);
                  },
                  [](ByteView in, Table& received) -> ByteView {
                    received.older.swap(received.rows);
                    received.rows.resize(load<uint32_t>(in.data()));
                    LZ4_decompress_safe(text_of(in).data() + 4, reinterpret_cast<char*>(received.rows.data()),
                                        in.size() - 4, received.rows.size());
                    xor_with(received.rows, received.older);
                    return received.rows;
                  }};
  const Codec packed{
      "bit-packed differences",
      [](Table& sent, const Bytes& now, Bytes& out) { encode_delta(row_bytes, sent.rows, now, out); },
      [](ByteView in, Table& received) -> ByteView {
        apply_delta(row_bytes, in, received.rows);
        return received.rows;
      }};
  const Codec predicted{"the same, with prediction",
                        [](Table& sent, const Bytes& now, Bytes& out) {
                          predict(sent);
                          encode_delta(row_bytes, sent.older, now, out);
                          sent.older.swap(sent.rows);
                        },
                        [](ByteView in, Table& received) -> ByteView {
                          predict(received);
                          apply_delta(row_bytes, in, received.older);
                          received.older.swap(received.rows);
                          return received.rows;
                        }};
  return {whole, raw, lz4, packed, predicted};
}

int open_link(bool listening, const char* host, int port) {
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  HALO_CHECK(inet_pton(AF_INET, host, &address.sin_addr) == 1);
  const auto* name = reinterpret_cast<const sockaddr*>(&address);
  const int on = 1;
  int link = socket(AF_INET, SOCK_STREAM, 0);
  if (listening) {
    setsockopt(link, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    HALO_CHECK(bind(link, name, sizeof address) == 0 && listen(link, 1) == 0);
    link = accept(link, nullptr, nullptr);
  } else {
    for (int tries = 0; connect(link, name, sizeof address) != 0; ++tries, sleep(1)) HALO_CHECK(tries < 60);
  }
  setsockopt(link, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  return link;
}

/// Both hosts make the same message, so each knows how much will come.
void swap_messages(int link, const Bytes& out, Bytes& in) {
  std::jthread sender([&] { HALO_CHECK(send(link, out.data(), out.size(), 0) == std::ssize(out)); });
  in.resize(out.size());
  HALO_CHECK(recv(link, in.data(), in.size(), MSG_WAITALL) == std::ssize(in));
}

using History = std::vector<std::array<Bytes, 6>>;

void measure(const Codec& codec, const History& history, int link) {
  std::vector<Table> sent(6 * copies), received(6 * copies);
  std::vector<Bytes> now(6 * copies);
  std::vector<ByteView> ghosts(6 * copies);
  Bytes out, in;
  std::array<double, 6> totals{};  // ghosts, bytes, encoding, decoding, network CPU, network wall
  for (size_t step = 0; step < history.size(); ++step) {
    if (step == 2) totals = {};  // the first has nothing to compare with, the second nothing to predict from
    for (size_t index = 0; index < now.size(); ++index) now[index] = history[step][index % 6];
    std::vector<size_t> ends{0};
    out.clear();
    totals[2] -= seconds(CLOCK_THREAD_CPUTIME_ID);
    for (size_t index = 0; index < now.size(); ++index) {
      codec.encode(sent[index], now[index], out);
      ends.push_back(out.size());
    }
    totals[2] += seconds(CLOCK_THREAD_CPUTIME_ID);

    totals[4] -= seconds(CLOCK_PROCESS_CPUTIME_ID);
    totals[5] -= seconds(CLOCK_MONOTONIC);
    if (link >= 0) swap_messages(link, out, in);
    totals[4] += seconds(CLOCK_PROCESS_CPUTIME_ID);
    totals[5] += seconds(CLOCK_MONOTONIC);

    const ByteView message = link >= 0 ? in : out;
    totals[3] -= seconds(CLOCK_THREAD_CPUTIME_ID);
    for (size_t index = 0; index < now.size(); ++index) {
      ghosts[index] =
          codec.decode(message.subspan(ends[index], ends[index + 1] - ends[index]), received[index]);
    }
    totals[3] += seconds(CLOCK_THREAD_CPUTIME_ID);

    for (size_t index = 0; index < now.size(); ++index) {
      HALO_CHECK(text_of(ghosts[index]) == text_of(now[index]));
      totals[0] += now[index].size() / row_bytes;
      sent[index].rows.swap(now[index]);
    }
    totals[1] += out.size();
  }
  const double ns = 1e9 / totals[0], ms = 1e3 / timed_steps;
  fmt::print("| {} | {:.2f} | {:.2f} | {:.2f} | {:.2f} | {:.2f} | {:.2f} |\n", codec.name,
             totals[1] / totals[0], totals[2] * ns, totals[3] * ns, (totals[2] + totals[3]) * ms,
             totals[4] * ms, totals[5] * ms);
}

}  // namespace

int main(int count, char** arguments) {
  const std::string mode = count > 1 ? arguments[1] : "alone";
  const int noise_at = mode == "alone" ? 2 : 4;
  HALO_CHECK(mode == "alone" || count >= 4);
  Spheres spheres(count > noise_at ? std::stod(arguments[noise_at]) : 0.01);
  History history;
  for (int step = -warm_steps; step < timed_steps + 2; ++step) {
    spheres.step();
    if (step < 0) continue;
    history.emplace_back();
    for (size_t face = 0; face < 6; ++face) history.back()[face] = spheres.table(face);
  }
  const int link = mode == "alone" ? -1 : open_link(mode == "listen", arguments[2], std::stoi(arguments[3]));
  size_t bytes = 0;
  for (const Bytes& table : history.back()) bytes += copies * table.size();
  fmt::print("{} ghosts a step in {} tables\n", bytes / row_bytes, 6 * copies);
  fmt::print(
      "| Way | Bytes a ghost | Encode ns | Decode ns | Codec ms a step | Network CPU ms | Network wall ms "
      "|\n");
  for (const Codec& codec : codecs()) measure(codec, history, link);
}

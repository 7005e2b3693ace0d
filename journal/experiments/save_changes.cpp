// How much of a state is as it was at an earlier save.   save_changes OLD.piece... -- NEW.piece...
// Reads pieces as docs/checkpoint-format.md gives them.   g++ -O2 -std=c++20 save_changes.cpp -llz4
#include <lz4.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <string>
#include <unordered_map>
#include <vector>

namespace {

using Words = std::vector<uint32_t>;

/// Calls visit(id, position and record) for each agent.
void read_piece(const char* path, const auto& visit) {
  std::string file(std::filesystem::file_size(path), 0);
  std::ifstream(path).read(file.data(), static_cast<std::streamsize>(file.size()));
  uint32_t entries = 0, lengths[2];
  std::memcpy(&entries, &file[file.size() - 20], 4);
  const char* stored = file.data();
  for (size_t left = entries; left > 0; --left, stored += lengths[0]) {
    std::memcpy(lengths, &file[file.size() - 32 - 64 * left], 8);
    Words parcel(lengths[1] / 4);
    auto* plain = reinterpret_cast<char*>(parcel.data());
    if (lengths[0] == lengths[1]) std::memcpy(plain, stored, lengths[0]);
    if (lengths[0] < lengths[1]) LZ4_decompress_safe(stored, plain, lengths[0], lengths[1]);
    const uint32_t* at = &parcel[16 + 2 * parcel[0] + 8 * parcel[1]];
    for (size_t kind = 0; kind < parcel[0]; ++kind) {
      const size_t count = parcel[16 + 2 * kind], words = parcel[17 + 2 * kind] / 4;
      for (size_t agent = 0; agent < count; ++agent) {
        Words row(at + 10 * count + agent * words, at + 10 * count + (agent + 1) * words);
        for (const size_t axis : {4, 6, 8})
          row.insert(row.end(), at + axis * count + 2 * agent, at + axis * count + 2 * agent + 2);
        visit(std::string(reinterpret_cast<const char*>(at + 4 * agent), 16), row);
      }
      at += 10 * count + (count * words + 1) / 2 * 2;
    }
  }
}

}  // namespace

int main(int count, char** arguments) {
  char** const divide = std::find(arguments, arguments + count, std::string("--"));
  std::unordered_map<std::string, Words> old;
  for (char** path = arguments + 1; path < divide; ++path)
    read_piece(*path, [&](const std::string& id, const Words& row) { old[id] = row; });
  double agents = 0, known = 0, unchanged = 0, words = 0, same_words = 0;
  for (char** path = divide + 1; path < arguments + count; ++path) {
    read_piece(*path, [&](const std::string& id, const Words& row) {
      agents += 1, words += row.size() + 4;
      const auto before = old.find(id);
      if (before == old.end()) return;
      known += 1, unchanged += before->second == row, same_words += 4;
      for (size_t word = 0; word < row.size(); ++word) same_words += row[word] == before->second[word];
    });
  }
  std::printf("of %.0f agents, %.3f were there and %.4f are unchanged; so are %.3f of all words\n", agents,
              known / agents, unchanged / agents, same_words / words);
}

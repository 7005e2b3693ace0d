#include "local/printed_lines.hpp"

#include <algorithm>
#include <fstream>

namespace halo {
namespace {

namespace fs = std::filesystem;

std::map<fs::path, uintmax_t> sizes_of_logs(const RunFolder& folder) {
  std::map<fs::path, uintmax_t> sizes;
  std::error_code error;
  for (const fs::directory_entry& log : fs::directory_iterator(folder.log_file(0).parent_path(), error)) {
    if (const uintmax_t size = log.file_size(error); !error) sizes[log.path()] = size;
  }
  return sizes;
}

}  // namespace

PrintedLines::PrintedLines(RunFolder folder, bool from_start) : folder_(std::move(folder)) {
  if (!from_start) bytes_read_ = sizes_of_logs(folder_);
}

void PrintedLines::collect(const ShowLine& show) {
  std::vector<PrintedLine> lines;
  for (const auto& [path, size] : sizes_of_logs(folder_)) {
    uintmax_t& read = bytes_read_[path];
    if (size <= read) continue;
    std::ifstream log(path);
    log.seekg(static_cast<std::streamoff>(read));
    // A line that ends with the file is still being written.
    for (std::string text; std::getline(log, text) && !log.eof(); read += text.size() + 1) {
      std::optional<PrintedLine> line = PrintedLine::from_log(text);
      if (line && line->source != "setup")
        lines.push_back(std::move(*line));  // the command has run setup itself
    }
  }
  std::ranges::sort(lines);
  for (const PrintedLine& line : lines) limit_.pass(line, show);
}

}  // namespace halo

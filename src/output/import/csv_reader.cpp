#include "output/import/csv_reader.hpp"

#include <csv.h>
#include <fmt/format.h>
#include <zlib.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <functional>

#include "output/import/columns.hpp"
#include "output/import/csv_files.hpp"

namespace halo {
namespace {

/// Not gzread, which takes a damaged member, or other text after a member, for the end of the file.
class GzipStream final : private std::streambuf, public std::istream {
 public:
  explicit GzipStream(std::shared_ptr<std::istream> file) : std::istream(this), file_(std::move(file)) {
    constexpr int only_gzip = 16;
    if (inflateInit2(&stream_, MAX_WBITS + only_gzip) != Z_OK) throw std::bad_alloc();
  }
  GzipStream(const GzipStream&) = delete;
  ~GzipStream() override { inflateEnd(&stream_); }

 private:
  bool has_input() {
    if (stream_.avail_in == 0) {
      stream_.next_in = reinterpret_cast<Bytef*>(packed_.data());
      stream_.avail_in = file_->read(packed_.data(), std::ssize(packed_)).gcount();
    }
    return stream_.avail_in != 0;
  }

  /// The stream turns an exception into its badbit.
  int underflow() override {
    stream_.next_out = reinterpret_cast<Bytef*>(plain_.data());
    stream_.avail_out = plain_.size();
    while (stream_.avail_out == plain_.size()) {
      const bool is_between_members = stream_.total_in == 0;
      if (!has_input() && is_between_members && !file_->bad()) return EOF;
      const int status = inflate(&stream_, Z_NO_FLUSH);
      if (status != Z_OK && status != Z_STREAM_END) throw BadInput("the file is damaged");
      if (status == Z_STREAM_END) inflateReset(&stream_);
    }
    setg(plain_.data(), plain_.data(), reinterpret_cast<char*>(stream_.next_out));
    return static_cast<unsigned char>(plain_[0]);
  }

  std::shared_ptr<std::istream> file_;
  z_stream stream_{};
  std::array<char, size_t{1} << 16> packed_{}, plain_{};
};

constexpr std::string_view not_text =
    "this is not UTF-8 text. Save UTF-16 text, a workbook or a Parquet file as CSV in UTF-8";

std::string separator_name(char separator) {
  return separator == '\t' ? "tabs" : separator == ';' ? "semicolons" : "commas";
}

}  // namespace

std::optional<std::string> with_decimal_point(std::string text) {
  for (char& letter : text) letter = letter == ',' ? '.' : letter == '.' ? ',' : letter;
  return parse_real(text) ? std::optional(std::move(text)) : std::nullopt;
}

std::shared_ptr<std::istream> open_text(const std::filesystem::path& path) {
  constexpr int first_byte_of_gzip = 0x1f;
  std::shared_ptr<std::istream> file = open_input(path);
  if (file->peek() != first_byte_of_gzip) return file;
  return std::make_shared<GzipStream>(std::move(file));
}

CsvReader::CsvReader(std::string name, std::shared_ptr<std::istream> text, CsvDialect dialect)
    : name_(std::move(name)),
      input_(std::move(text)),
      dialect_(std::move(dialect)),
      parser_(new csv_parser{}, [](csv_parser* parser) {
        csv_free(parser);
        delete parser;
      }) {
  if (dialect_.separator == 0 && (boost::iends_with(name_, ".tsv") || boost::iends_with(name_, ".tsv.gz")))
    dialect_.separator = '\t';
  csv_init(parser_.get(), CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  if (dialect_.separator != 0) {
    csv_set_delim(parser_.get(), dialect_.separator);
  } else {
    // libcsv has one delimiter. It reports the other separators as it does line ends, to `end_cells`.
    csv_set_delim(parser_.get(), dialect_.decimal_comma ? ';' : ',');
    csv_set_space_func(parser_.get(), [](unsigned char letter) { return int{letter == ' '}; });
    csv_set_term_func(parser_.get(), [](unsigned char letter) {
      return int{letter == '\n' || letter == '\r' || letter == ';' || letter == '\t'};
    });
  }
  while (line_ < dialect_.skipped_lines && next_line()) continue;
  names_ = dialect_.names;
  if (names_.empty() && next_filled_record()) names_.assign(cells().begin(), cells().end());
  cells_of_names_ = names_.size();
  while (!names_.empty() && names_.back().empty()) names_.pop_back();
  filled_ = names_.size();
  fit_names_to_first_row();
}

void CsvReader::fit_names_to_first_row() {
  if (names_.empty()) return;
  const bool has_quoted_names = dialect_.names.empty() && count_ == names_.size() && text_.starts_with('"');
  const uint64_t line = line_;
  const bool has_row = next_filled_record();
  line_of_names_ = line;
  if (!has_row) return;
  first_row_line_ = line_;
  cells_of_first_row_ = count_;
  if (has_quoted_names && count_ == names_.size() + 1 && !names_[0].empty() && begins_with_row_number())
    names_.emplace(names_.begin());
  filled_ = dialect_.names.empty() ? std::min(count_, names_.size()) : names_.size();
}

/// R quotes the number of a row, and no other number. An empty cell at the end is a separator too many.
bool CsvReader::begins_with_row_number() const {
  const std::string& first = cells_[0];
  const auto values = std::ranges::count_if(cells(), std::not_fn(&std::string::empty));
  return !first.empty() && first.find_first_not_of("0123456789") == std::string::npos &&
         text_.starts_with('"') && std::ranges::count(text_, '"') < 2 * values && !cells().back().empty();
}

bool CsvReader::next() {
  const bool is_first = std::exchange(line_of_names_, std::nullopt).has_value();
  if (is_first ? first_row_line_ == 0 : !next_filled_record()) return false;
  // Empty cells at the end pass if the names have them too, or every row. Otherwise a value has been split.
  if (count_ <= cells_of_names_ || count_ == cells_of_first_row_) {
    if (cells_of_first_row_ > std::max(count_, cells_of_names_) && count_ >= names_.size()) {
      line_ = first_row_line_;
      fail(fmt::format("it has {} values for {} columns", cells_of_first_row_, names_.size()));
    }
    while (count_ > names_.size() && cells_[count_ - 1].empty()) --count_;
  }
  if (count_ != filled_) {
    if (filled_ < count_ && count_ <= names_.size()) {  // So it is the first row that is short.
      line_ = first_row_line_;
      count_ = filled_;
    }
    const char* advice = "";
    if (count_ == names_.size() + 1)
      advice = ". If the first is a row name of R's, save with row.names=FALSE";
    if (names_.size() == 1)
      advice =
          ". If the file begins with a title, give --skip-lines; if its numbers are written 1,5, "
          "--decimal-comma";
    fail(fmt::format("it has {} values for {} columns{}", count_, names_.size(), advice));
  }
  while (count_ < names_.size()) add_cell({});
  if (dialect_.decimal_comma) use_decimal_points();
  return true;
}

void CsvReader::fail(const std::string& what) const {
  throw BadInput(fmt::format("{}, line {}: {}", name_, line(), what));
}

/// A line ends with LF, CR LF or CR. libcsv takes each for the end of a record, so it gets one at a time.
bool CsvReader::next_line() {
  if (unread_ >= lines_.size()) {
    if (!std::getline(*input_, lines_, '\n')) return false;
    lines_ += '\n';
    unread_ = 0;
  }
  size_t end = std::min(lines_.find('\r', unread_), lines_.size() - 1);
  if (end + 2 == lines_.size()) ++end;
  text_ = std::string_view(lines_).substr(unread_, end + 1 - unread_);
  unread_ = end + 1;
  if (++line_ == 1 && text_.starts_with("\xEF\xBB\xBF")) text_.remove_prefix(3);
  if (text_.find('\0') != std::string_view::npos) fail(std::string(not_text));
  return true;
}

bool CsvReader::next_record() {
  count_ = ended_cells_ = 0;
  for (complete_ = false; !complete_ && next_line();) {
    if (names_.empty() && count_ == 0 && text_.starts_with("# ")) text_.remove_prefix(2);
    if (csv_parse(
            parser_.get(), text_.data(), text_.size(),
            [](void* text, size_t size, void* self) {
              static_cast<CsvReader*>(self)->add_cell({static_cast<const char*>(text), size});
            },
            [](int letter, void* self) { static_cast<CsvReader*>(self)->end_cells(letter); },
            this) != text_.size())
      fail("a quote is out of place, or the file is not UTF-8 text");
  }
  if (input_->bad()) fail("the file cannot be read, or is cut short or damaged");
  if (!complete_ && csv_fini(parser_.get(), nullptr, nullptr, nullptr) != 0) fail("a quote is never closed");
  if (separators_.size() > 1) {
    fail(fmt::format(
        "the file has both {} and {} outside quotes. If its numbers are written 1,5, give --decimal-comma; "
        "otherwise give --separator",
        separator_name(separators_[0]), separator_name(separators_[1])));
  }
  return complete_;
}

bool CsvReader::next_filled_record() {
  for (follows_empty_row_ = false; next_record(); follows_empty_row_ |= count_ > 1 || names_.size() == 1) {
    if (!std::ranges::all_of(cells(), &std::string::empty)) return true;
  }
  return false;
}

void CsvReader::add_cell(std::string_view text) {
  if (count_ == cells_.size()) cells_.emplace_back();
  cells_[count_++] = text;
}

/// `letter` has ended a stretch of cells with libcsv's own delimiter between them.
void CsvReader::end_cells(int letter) {
  if (complete_) return;  // by the CR before this LF
  const auto note = [this](int separator) {
    if (separators_.find(static_cast<char>(separator)) == std::string::npos)
      separators_ += static_cast<char>(separator);
  };
  if (count_ == ended_cells_) add_cell({});
  if (count_ > std::exchange(ended_cells_, count_) + 1) note(csv_get_delim(parser_.get()));
  complete_ = letter == '\n' || letter == '\r';
  if (!complete_) note(letter);
}

void CsvReader::use_decimal_points() {
  for (std::string& cell : std::span(cells_).first(count_)) {
    if (std::optional<std::string> number = with_decimal_point(cell)) {
      cell = std::move(*number);
    } else if (parse_real(cell)) {
      fail(fmt::format("'{}' has a point, which beside decimal commas may mark thousands; write it without",
                       printable(cell)));
    }
  }
}

}  // namespace halo

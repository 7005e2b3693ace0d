// How halo's C++ headers and CPython call each other. All values pass as doubles. native.py is the other end.
#include <cstdint>
#include <exception>
#include <halo/geometry.hpp>
#include <halo/id.hpp>
#include <string>
#include <type_traits>
#include <vector>

struct Reader {
  const double* next = nullptr;
  void operator()(double& word) { word = *next++; }
};
struct Writer {
  std::vector<double> words;
  void operator()(double& word) { words.push_back(word); }
};

// Each `carry` both reads and writes, by the type of `wire`.
template <class T>
requires std::is_arithmetic_v<T> || std::is_enum_v<T>
void carry(auto& wire, T& value) {
  auto word = static_cast<double>(value);
  wire(word);
  value = static_cast<T>(word);
}
template <class T>
void carry(auto& wire, halo::Vector<T>& vector) {
  carry(wire, vector.x), carry(wire, vector.y), carry(wire, vector.z);
}
void carry(auto& wire, halo::Id& id) {
  for (uint64_t* word : {&id.high, &id.low}) {
    auto high = static_cast<uint32_t>(*word >> 32), low = static_cast<uint32_t>(*word);
    carry(wire, high), carry(wire, low);
    *word = uint64_t{high} << 32 | low;
  }
}
template <class T>
void carry(auto& wire, std::vector<T>& items) {
  size_t count = items.size();
  carry(wire, count);
  items.resize(count);
  for (T& item : items) carry(wire, item);
}

template <class T>
T take(Reader& reader) {
  T value{};
  carry(reader, value);
  return value;
}

/// Gives null if Python has raised an exception.
using Answer = const double* (*)(const char* question, const double* words, size_t count);
struct RaisedInPython {};

Reader ask(Answer answer, const char* question, auto... values) {
  Writer writer;
  (carry(writer, values), ...);
  const double* words = answer(question, writer.words.data(), writer.words.size());
  return words != nullptr ? Reader{words} : throw RaisedInPython();
}

/// The text of what `body` throws, or null.
const char* guarded(auto body) {
  static thread_local std::string text;
  try {
    body();
  } catch (const std::exception& error) {
    return (text = error.what()).c_str();
  } catch (RaisedInPython) {
  }
  return nullptr;
}

/// A function that native.call can call. It ends by asking "result".
#define FOR_PYTHON(name)                                            \
  static void body_of_##name(Reader& in, Answer answer);            \
  extern "C" const char* name(const double* words, Answer answer) { \
    Reader in{words};                                               \
    return guarded([&] { body_of_##name(in, answer); });            \
  }                                                                 \
  static void body_of_##name(Reader& in, Answer answer)

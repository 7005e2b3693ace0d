#include "cli/local/exit.hpp"

#include <openssl/crypto.h>

#include <cstdio>
#include <cstdlib>

namespace halo::cli {
namespace {

void exit_at_once(int code, void* /*unused*/) {
  std::fflush(stdout);
  std::_Exit(code);
}

#ifndef HALO_SANITIZED  // the sanitizers look for leaks last of all
/// It precedes the program's own globals, so those are still destroyed, and so are the models'.
[[gnu::constructor(101)]] void keep_libraries_whole() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);  // unless a library has used it already
  skip_earlier_destructors();
}
#endif

}  // namespace

void skip_earlier_destructors() { on_exit(exit_at_once, nullptr); }

}  // namespace halo::cli

#include "host/exit.hpp"

#include <openssl/crypto.h>

#include <cstdio>
#include <cstdlib>

namespace halo {
namespace {

#ifndef HALO_SANITIZED  // the sanitizers look for leaks last of all
/// It precedes the program's own globals, so those are still destroyed, and so are the models'.
[[gnu::constructor(101)]] void keep_libraries_whole() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);  // unless a library has used it already
  skip_earlier_destructors();
}
#endif

}  // namespace

void exit_at_once(int code) {
  fcloseall();  // as `exit` does: a model may keep a log
  std::_Exit(code);
}

void skip_earlier_destructors() {
  on_exit([](int code, void* /*unused*/) { exit_at_once(code); }, nullptr);
}

}  // namespace halo

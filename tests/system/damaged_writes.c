// For LD_PRELOAD: while the file $DAMAGE exists, changes one bit in all that is to be encrypted and is longer
// than 1,000 bytes, as bad memory might.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int SSL_write_ex(void* connection, const void* bytes, size_t count, size_t* written) {
  const __typeof__(&SSL_write_ex) real = dlsym(RTLD_NEXT, "SSL_write_ex");
  if (count <= 1000 || access(getenv("DAMAGE"), F_OK) != 0) return real(connection, bytes, count, written);
  char* copy = memcpy(malloc(count), bytes, count);
  copy[count - 9] ^= 1;
  const int result = real(connection, copy, count, written);
  free(copy);
  return result;
}

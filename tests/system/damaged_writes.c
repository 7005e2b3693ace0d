// For LD_PRELOAD: while the file $DAMAGE exists, changes one bit in what is to be encrypted, as bad memory
// might. If the file is empty, that strikes all messages of over 1,000 bytes. Otherwise it strikes the last
// byte of the file's text wherever that is sent, to etcd too.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/// The caller frees it. `fallback` is the byte to change if there is no text, or -1.
static char* damaged_copy(const void* bytes, size_t count, long fallback) {
  char* copy = memcpy(malloc(count), bytes, count);
  const int file = open(getenv("DAMAGE"), O_RDONLY | O_CLOEXEC);
  if (file < 0) return copy;
  char text[64];
  const ssize_t length = read(file, text, sizeof text);
  close(file);
  char* found = length > 0 ? memmem(copy, count, text, length) : NULL;
  if (found) found[length - 1] ^= 1;
  if (found) fputs("the text is damaged\n", stderr);
  if (length == 0 && fallback >= 0) copy[fallback] ^= 1;
  return copy;
}

int SSL_write_ex(void* connection, const void* bytes, size_t count, size_t* written) {
  const __typeof__(&SSL_write_ex) real = dlsym(RTLD_NEXT, "SSL_write_ex");
  char* copy = damaged_copy(bytes, count, count > 1000 ? (long)count - 9 : -1);
  const int result = real(connection, copy, count, written);
  free(copy);
  return result;
}

int SSL_write(void* connection, const void* bytes, int count) {
  const __typeof__(&SSL_write) real = dlsym(RTLD_NEXT, "SSL_write");
  char* copy = damaged_copy(bytes, count, -1);
  const int result = real(connection, copy, count);
  free(copy);
  return result;
}

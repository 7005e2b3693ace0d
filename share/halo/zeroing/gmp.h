// GCC's headers include GMP's, which many machines lack. The plug-in calls nothing of GMP, so these names do.
#pragma once

struct __mpz_struct {};
using mpz_t = __mpz_struct[1];
using mpz_ptr = __mpz_struct*;
using mpz_srcptr = const __mpz_struct*;
void mpz_init(mpz_ptr);
void mpz_clear(mpz_ptr);

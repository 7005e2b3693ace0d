# A static in a `for` kept its first caller's value

An independent test of the engine found it.

**How it showed.** The run differed from the reference. So it did with a `constexpr` lambda in the initialiser, and with `return std::call_once(...)`.

**Cause.** The reader of tokens passed over these.

**The fix.** It checks them too.

**Test.** The case of this name, and `test_initialisation.py`.

**Cost.** None is known.

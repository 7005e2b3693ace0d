# A field's default that is worked out was refused

An independent test of the libraries found it.

**How it showed.** `Body body = Body{}.scaled(0.25);` gave 100 lines of errors about halo's headers.

**Cause.** To count a struct's fields and find its padding, halo made one in a constant expression.

**The fix.** Where that cannot be done, it looks at a struct of zeros. So a default is worked out only for a real agent or message, and may read what `setup` has made.

**Test.** The case `computed_default_is_refused`, and `test_computed_defaults.py`.

**Cost.** None is known.

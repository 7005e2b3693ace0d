# List of 64 bit numbers is refused

An independent test of Python found it. A first state has 64-bit barcodes or ids in a plain list, as `to_dict("list")` gives them; halosim itself turns them into floating-point numbers, and then refuses them for having lost digits.

**Cause.** NumPy makes doubles of a list with numbers on both sides of 2^63.

**Fix.** A list that has become doubles beyond 2^53 goes as text, which the command decodes for its field.

**Test.** `imports/list_of_64_bit_numbers_is_refused`. **Cost.** None.

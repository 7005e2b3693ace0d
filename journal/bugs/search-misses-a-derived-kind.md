# A search for Cell missed Stem(Cell)

**Who found it.** A review of the manual.

**How it showed.** `self.neighbours(Cell)` gave no `Stem`, with no word. `find`, terms, subpopulations and `messages` did the same.

**The cause.** halo searches one kind, and Python's reader expects a subclass to count.

**The fix.** Each is refused if the model has a class that derives from the one asked for. To find both would need a neighbour whose kind varies, with its own methods and constants. The oracle refuses a search for neighbours too.

**The tests.** `test_translated_mistakes.py`.

**What it cost.** A model that asked for each of the two by name was right, and must now derive both from a third class.

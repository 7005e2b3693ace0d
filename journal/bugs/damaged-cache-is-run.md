# A damaged entry of the cache was run

Found by an independent test of the operator's tools.

**How it showed.** With one bit flipped in a cached plug-in, or in `halo::pi` in a precompiled header, `halo run` ended with 0 and a wrong digest.

**Cause.** Each kind of entry had a guard of its own against a power cut: a plug-in its length, headers a sync, and only the assembly a checksum.

**Fix.** `put_in_cache` leaves an empty file beside each entry, named after the checksum of its bytes, and `is_sound_entry` looks for the one that the bytes now call for. The three guards are gone.
A checksum inside a file of its own would race with another process that puts other bytes in the same entry. A name cannot.
At first an emptied header passed, since the empty file of the compiler's messages has the same stem. The checksum now covers the extension.

**Test.** `check_damage` and `test_nor_is_a_damaged_plugin_or_that_of_a_wrapper_before_its_edit` in `test_model_cache.py`. The first used to require that damaged headers be gone after a build. It now requires that they be made again, and flips a bit too.

**Cost.** A build reads its four precompiled headers once more, 100 to 150 MB each.

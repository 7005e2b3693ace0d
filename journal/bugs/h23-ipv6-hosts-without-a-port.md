# H23: An IPv6 host without a port loses its brackets

**How it showed.** `halo cluster recover --gone [fd00::1]` went on waiting for that machine, and `halo cluster init [fd00::1]` wrote a file with which no node started. An independent tester of the operator's commands found it.

**The cause.** CLI11 takes a word in brackets for a list, and strips them. The last group of the address then passed for a port.

**The fix.** In those two options, a word with several colons and no brackets is an IPv6 host. CLI11 has no way to keep the brackets of a positional list.
Names are still looked up as IPv4 only, which the documents now say.

**The tests.** `test_an_ipv6_host_...` in `test_own_addresses.py`.

**What it cost.** `init` needs the brackets round an IPv6 host that has a port.

# H14: A node did not find itself in the cluster file

**How it showed.** On a cluster that was set up as the guide says, with no `--address`, `halo cluster recover` waited for living machines, and `halo drain host5:7400` knew no such node.
With full names and Debian's `/etc/hosts`, which gives a machine's own name 127.0.1.1, the cluster never started. Every test had given `--address`. An independent tester of the operator's tools found it.

**The cause.** `own_address` looked only among the keepers, and took 127.0.1.1 for another machine, since the route there is from 127.0.0.1.

**The fix.** It looks among the other listed nodes too, and a name that leads to loopback is this machine's.

**The test.** `test_a_node_takes_the_address_under_which_it_is_listed` in `test_own_addresses.py`.

**What it cost.** Such a node's address, and so its default name, changes at its next start. As after any change of address, `halo cluster recover` asks for the old one to be named.

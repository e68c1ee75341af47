# `restore` dialled a testbed's addresses on the machine's own network

**Found by.** A model tester.

**How it showed.** `restore` checks that no controller listens. With a shaped testbed's folder it did so from outside the testbed, where those addresses may be somebody else's. `recover` did the same.

**Cause.** These two commands bypassed the folder's Unix sockets, which all others use.

**Fix.** `restore` uses the Unix sockets. `recover` needs the peers' ports, so it refuses such a folder and names `fault heal`.

**Test.** `test_it_dials_no_address_of_a_testbed`.

# Groups that were solved alone could together overfill a relay

A known issue, found by a model that read the code. On a line of hosts, two groups' sums each had all of one buffer.

**Cause.** Only a jointly planned job divided its buffers, and only on each group's own hosts.

**Fix.** Every job divides them. What a plan may hold on outsiders is booked too, and a group that meets another there is replanned for its part.
A group that must shrink grows nowhere, so two cannot displace each other for ever.

**Cost.** A new group that holds sums can cause one more solve for each group that it meets.

**Later.** New groups [now wait for those solves](groups-on-same-hosts-overfill-relay.md).

**Test.** `test_groups_that_are_solved_alone_divide_every_buffer_that_they_use`.

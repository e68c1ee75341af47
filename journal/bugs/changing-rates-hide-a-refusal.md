# A group whose hosts were not joined got neither a plan nor its error

Found by a model, in random stories under a stream of link reports, and then shown on a real controller. Sixteen groups each had a host in a rack whose leaves were drained.
With steady rates all had their errors in 0.7 s. With ten reports a second about other links, none had both of its errors at any look in 30 s.

**Cause.** Such a group claims every open link, and a change of any claimed link's rate cleared its error and had it solved again. In the stories, those solves also kept the workers from other requests.

**Fix.** While its hosts are not joined, only a change of the topology or of which links are open clears the error. The same groups then had their errors in 13 s, and in 26 s with no pause between reports. Why it is still so long was not looked into.

**Cost.** If such a job has a sparse matrix that can be planned, its repair waits for a solve that is under way, and a failed one for its next try.

**Test.** `test_a_group_whose_hosts_are_not_joined_keeps_its_error_while_only_rates_change`.

**A lead.** In five stories in which all rates or the other jobs changed about every 10 ms, a new group still waited for room in the relay buffers after 25 s. It has its direct schedule meanwhile.

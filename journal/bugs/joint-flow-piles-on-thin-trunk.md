# A joint flow leaves a thin trunk five times as busy as its one guest

**Found by.** A model tester.

**How it showed.** Two racks have a thin trunk and one idle host with a port in each. The service's plan of 300 groups needs 118 s, with no label, where `plan` needs 35 s.

**Cause.** Not known. Half of the bytes take the guest, where five sixths should. The tester guesses that the search takes itself for settled after 1% of its work.

**Fix.** None yet. It is open, and nothing has been tried.

**Test.** `test_a_flow_of_many_groups_makes_full_use_of_a_lone_guest`, which is expected to fail.

# A few jobs took all of an agent's descriptors

Found by a tester, a model that had written none of the code. Five jobs kept all the subgroups that they could, and a sixth could not connect.

**Cause.** Each launch could take half of what was left, and the agent's own descriptors were not counted.

**Fix.** Seats may take three quarters of the descriptors. Of the last quarter of any quota, a launch gets a ninth of what is left, not half. That
holds for mappings and the controllers' records too. A lone launch now has 3/8 of the descriptors, where it had half.

**Test.** `test_launches_that_take_all_they_may_leave_room_for_one_more` in `tests/client/test_scratch.py`.

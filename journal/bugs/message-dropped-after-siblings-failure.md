# A closed subgroup's message was dropped by a call in the parent, though a sibling had failed

A tester, which was a model that had written none of the code, found it. 0.3.0 loses it too.

**Cause.** A subgroup that had not failed itself lost its messages at a parent's next collective.

**Fix.** That rule is gone: memory is bounded without it. Only a new subgroup drops them, and not if an error in any subgroup had raised before the close.

**Cost.** A program that outlives a subgroup's error and never reforms keeps the unreceived messages of all that it closes later.

**Test.** `test_a_message_is_kept_though_a_parent_makes_a_call_before_it_reforms` in `tests/client/simulation/test_counted.py`.

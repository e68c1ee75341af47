# A layout's event did not follow its previous event

Found by a tester, a model that had written none of the code. A program waited for the end of a chain of events, and read sums that were not written yet.

**Cause.** An event of the same group is skipped, since a group's calls are in order. `get_dispatch_layout` is no call of the group.

**Fix.** Its event is the previous one. Without `async_finish` it waits for that itself.

**Test.** `test_an_argument_is_honoured_or_refused[a_layouts_event_follows_the_previous_one]` in `tests/torch_backend/test_deep_ep.py`.

# A drained cable with no addresses came back open, and its drain closed another

Found by a tester, a model that had written none of the code. The second of two parallel cables was drained, left the topology,
and returned as the first. It then carried all 32 MiB.

**Cause.** `model/recabling.py` fell back on a cable's place wherever its marks said nothing, or it had been the last.

**Fix.** A cable that leaves always gets a tag, and a change that has two readings is refused. A random test that knows each cable found more of the
kind: twins that shared one tag, a cable that was exchanged for another, and one that returned looking like an edit. Reading found four more:

- A pin was followed by its schedule's rates, which are shares, and so by place. It now goes by the file that it was pinned on, which is kept.
- An upload or rollback for another order of the cables was taken by place. An upload is refused, and a rollback is carried over.
- `job submit` of a folder with its own topology named avoided cables by their places there.
- Measured rates stayed with the place.

**What no file shows.** Twins that change places, and a cable with no addresses that is exchanged in place, which looks like an edit of its rate.

**Cost.** More topologies are refused while a single cable is drained or avoided, such as one that drops the last of two twins.

**Test.** `tests/control/test_recabling.py`, and `test_the_last_cable_with_no_addresses_is_known_when_it_returns_in_another_place`.

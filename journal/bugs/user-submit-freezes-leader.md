# One submit froze the leader for 26 s

**Found by.** A model tester.

**How it showed.** A granted user's job repeated one entry of `avoid_links` six million times.

**Cause.** Each entry was looked up on the event loop before repeats were dropped, and nothing limited the number of items in a body of 512 MiB. Millions of empty host lists, or one very long one, would have done the same.

**Fix.** A job with over four million items is refused before it is decoded, by counting commas. A thread would not have helped there, since the decoder holds Python's lock.
Links are looked up once each, with a turn of the loop for each 1,024. Lists of hosts are limited to what the largest topology could need.

**Test.** `tests/control/test_large_requests.py`.

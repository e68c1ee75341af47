# Idle subgroups slow short steps on a link with `max_gbps`

Found by a tester, a model that had written none of the code. With 200 of them a dispatch took 20 s in place of 0.9, with no error.

**Cause.** Since [all groups count](many-groups-pass-ceiling.md), idle ones take their part of a ceiling too.

**Eased.** A step now gets at least its host's part. On a large cluster that gains little, so it stays as a cost of that fix.

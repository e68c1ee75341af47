# The documents disagreed in 28 places

Found by a tester, a model that listed every promise of 0.3.0. Where the product broke the stronger statement, that is a bug with its own
file. Otherwise the sentence was mended. Entries of the changelog describe their own releases, and stay.

| | Subject | Settled |
|---|---|---|
| 1 | The 30 s | A bug: see the entries on deadlines. What remains is among the README's known issues |
| 2 | A run that did not end; healthy steps that were too slow | Known issues in the README |
| 3 | Blame | Bugs: [a root that is cut off](root-cut-off-blames-all.md), [a host that is](cut-off-host-admitted.md) |
| 4 | A dead agent: 2 s or 5 s | The guarantees give both: usually 2 s, and 5 s with a step held |
| 5 | A restarted agent | The guarantees now except SIGTERM, and the client's page says that going on needs a controller |
| 6 | A frozen rank | The remedy now says that no timeout puts the error off |
| 7 | Mismatched arguments | PyTorch's page has the 5 s |
| 8 | Errors stay in their group | The guarantee now excepts a later call on the same buffer |
| 9 | Messages and collectives | The client's page says that PyTorch orders them, and the client does not |
| 10 | Asynchronous calls | Both hold: PyTorch queues what the client would wait with |
| 11 | Every call that Gloo takes | The sentence points to the listed differences. Seven other calls [were bugs](calls-that-gloo-takes.md) |
| 12 | Short calls need no controller | After the launch's first schedule, as the guarantees say. Two cases were bugs |
| 13 | `group.empty` | Any number may be kept by a process. The error is for over 24,576 in use on one host, which its row now says |
| 14 | A split group | The largest side goes on if it has half |
| 15 | A launch's job | The client's page now has the submitted job too |
| 16 | Another size's schedule | A job's own, within a factor of 2, is no fallback. A borrowed one always is, which was a bug |
| 17 | A running group's fallback | 1 to 4 s, as the manual says |
| 18 | A relay's buffer | The format's page has the one frame |
| 19, 20 | Limits on schedules and hosts | The table of limits has each, and says that sends limit a collective to about 5,000 hosts |
| 21 | The cost of a message | The format's page says that a service plans for 10 us |
| 22 | A grant | Both pages list what it reads |
| 23 | `key.pem` | It may be left out of the hosts' copies |
| 24 | `--cache` | The default is given. The unit's `CacheDirectory` sets it |
| 25 | As any user | The README names user namespaces |
| 26 | Every byte was checked | Of real steps |
| 27 | `place` and its 6 s | It starts no round that would end later |
| 28 | Release and protocol | Errors name 0.2 with the number that it calls itself; the changelog says so |

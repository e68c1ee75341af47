# Starting and keeping 16,384 ranks

`python -m benchmarks.launching` is all real, on one machine's loopback. In `python -m benchmarks.crowd` the three controllers, TLS and
the agents' way to them are real, and what 4,092 agents and 16,384 ranks say is scripted. Times are from 32 idle cores unless they say
otherwise. docs/benchmarks.md has the final figures.

## The problem

Every rank dialled the leader, gave up after 2 s and dialled again. A TLS handshake takes 2 ms of the leader's one loop (OpenSSL 3.0), so
past about 1,000 callers most handshakes were for callers who had left. 2,048 ranks could not connect. Earlier large runs had one client
a host, which hid it.

## The roofline

| The leader's work | Once | For 4,096 agents or 16,384 ranks |
|---|---|---|
| A handshake | 2 ms | 8 s for the agents, 33 s for the ranks |
| An HTTP request | 0.33 ms | 45% of a core for heartbeats |
| A frame on an open connection | 0.10 to 0.15 ms, half of it in the kernel and uvloop | 14 to 21% of a core |

So no design in which every rank shakes hands can start in 5 s, however well it queues.

## Options

Only the last was built.

| Option | Trouble |
|---|---|
| Ranks still dial, and the leader serves the newest first | Nothing is wasted, but 33 s of handshakes remain |
| The agent asks over HTTP | A request is held for 2 s, so a host's late ranks and each further group need a connection of their own |
| WebSocket | Every agent would load aiohttp, and the failover in `Controllers` would be written twice |
| **One connection an agent, opened by HTTP and then framed (chosen)** | A small protocol of our own |

A rank's request is unchanged, and the agent does not merge requests. So the rules of a reform and their simulation stayed as they
were. The agent waits 5 ms for its other ranks. Ranks that come later are held only until the first ones' answer is due, and then all ask
together. The leader compresses each distinct answer once, and the agent passes it on unread.

## A rank whose agent is away

| Option | Trouble |
|---|---|
| The leader infers it all from the agent's farewell or silence | A new leader has heard no farewell, a pause after a failure evicts the host, and a rank that dies during a restart is noticed after 22 s |
| One rank speaks for its host | It may be the one that is busy, frozen or dead, and ranks in containers cannot find each other |
| **The rank calls the controllers itself, and they ration such callers (chosen)** | A rank that is turned away is not known to be alive until its agent is back |

Only the last was built. A caller names its kind in its first bytes, among the protocols that it offers for TLS, so the controller can
turn it away, with a time to retry, before the handshake. Lone ranks get 512 connections at most, and none while the controller is behind.
That limit alone was too weak: 4,096 scripted lone ranks kept giving up and freeing places, and took 77% of the leader's core.
So their handshakes are limited to 100 a second too. It then took 35%, in one run on a core that it had to share.

## What each change gained

| Change | Result |
|---|---|
| The line, the relay and admission | 2,048 real ranks connect. 4,096 scripted agents did not finish registering in 120 s, on six busy cores |
| The topology is fetched apart, and compressed once | They registered, but the leader lost the lead every 21 s of a reform (six busy cores) |
| At most 64 requests from lines in a turn of the loop; a long turn sheds HTTP requests; fewer collections. The rendezvous became cheaper at the same time | One leader throughout. Connected in 0.9 to 1.3 s, reformed in 4.4 to 5.1 s, and all back 16.5 to 17.6 s after the leader's death |
| An idle connection from each agent to each follower | All back after 3.2 s, in one run. The scripted agents' threads also stopped thrashing then, so the gain is not all this change's. Another run, on a machine whose host was busy, had reached the failover when its 75 s ran out |

## What failed, and wrong guesses

- Fewer handshakes was not enough. The leader answers its peers on the same loop, so 2,048 requests in one turn cost it the lead, and the
  next leader met the same crowd.
- Turning off TLS session tickets changed nothing: 2.0 ms a handshake either way.
- Heartbeats leave in bursts, at tenths of a second, and the leader then sleeps about 60 times a second for 1,365 heartbeats. Its gain
  was not measured by itself.
- An idle leader still takes twice the tenth of a core that was aimed at. About half is the kernel's and uvloop's work for each
  connection, so only fewer messages can close the gap. Gathering heartbeats by rack was not built. A gatherer would also have to report
  its agents' closed connections, from which the leader learns of deaths.
- With three controllers on three shared cores, 4,096 agents that start at once still make the lead change hands, with or without the
  idle connections: of five such runs, four had not ended after 100 s. Handshakes and the controllers' own talk share one loop.
- The first benchmark took 12 to 17 s to connect, since each forked rank imported the client after the clock had started.

## A bug that a new seed found

The relay's random delays moved the simulator's draws, and the story of a cut that heals before the reform failed. On the old code it
passed on 4 seeds of 30. A blamed host was not waited for, though its ranks gave signs of life, since only ranks that had come could
show that their host was back. Its agent now tries the anchor for them, and the story passes on all 30.

On an idle machine of 32 cores, three runs of 256 real hosts at 59b23dd connected in 1.2 to 1.6 s, made a first step in 4.5 to 5.9 s, and went on 4.6, 5.2 and 5.2 s after the kill.
One earlier run, on a host that others kept busy, had taken 4.3, 9.7 and 5.7 s.

## Handshakes, again

A handshake's 2 to 4 ms are nearly all P-384, which the test machine's OpenSSL is set to prefer. In memory, one with X25519 took 0.5 ms. Timeweave does not choose a curve, since that would
overrule an operator's policy. So it must bear slow handshakes.

| Handshakes in a turn of the loop | Result |
|---|---|
| 16 | With three controllers on one core and 4,096 agents, the lead changed hands twice in 70 s |
| 2, and agents dial the followers within 3 s in place of 20 | The lead stayed for the 100 s that it ran, though the agents had not all started. But on 32 cores none of three runs ended within 70 s, where two of three had |
| **Up to 16, halved after each turn of over 60 ms; only a new agent dials the followers so soon** | See below |

With 1,024 agents and the three controllers on one core, one run each, a failover just after the start took 3.6 s for 7.3. The start took 19 s for 9, as the followers' handshakes now share its core.

## A reform that kept itself waiting

One run of `benchmarks.crowd` at 9262a8ae took 30 s to start, 2.2 s to connect and 5.8 s to reform, where an earlier one had taken 20, 0.9 and 3.5.
The admission rules were suspected of all three. For the reform that was a wrong guess: a reform makes no handshake.

**The reform.** A profile put 46% of the leader's time in the meeting's ticks. Each looks at all 16,384 requests, for 0.3 s, and the rest between two was 0.18 s. So ticks held up the requests that they
waited for, those outlasted their 2 s and were sent again, and a slightly slower machine took much longer. The rest is now repeated, up to eight times, while 256 new requests come in each.

| Rests in a row, at most | Reform | Leader's processor time | Messages with joins |
|---|---|---|---|
| 1, as before | 7.0 s | 6.3 s | 5,575 |
| 3 | 4.4 s | 3.7 s | 4,332 |
| **8** | 3.6 s | 2.5 s | 4,191 |

Those are single runs on five cores, one of them the leader's, without TLS. Making a tick cheaper was not tried, since its cost is spread over some twenty passes.

**The start.** Callers that were turned away came back at 1,000 a second, and a core gives about 250 of these handshakes. Each vain return costs the caller a new key, too. They now come back at 1.2 times the
rate that was served while the caller waited. With TLS on five cores, the start then took 38 s, with one leader and 3,970 refusals. The run before it had not ended after 120 s, and its leader had lost the lead six times.
But in that run the followers shared their cores with the agents, so the gain is not all this change's.

With both changes, two runs on 32 cores started in 23.0 and 21.7 s, connected in 1.2 and 1.3 s, and reformed in 3.2 s. They were not timed by turns with the old code.
Handshakes are 57% of the leader's time in a start. A real agent makes two with the leader, and a scripted one makes one, so 4,096 real agents would take about half as long again.

**The idle leader** still takes 19 to 21% of a core. A heartbeat costs about 0.12 ms: 28% in the kernel, 14% in TLS and uvloop, and the rest in Python, where no function but the answer's write has over 7%. Without TLS it took 11 to 13%, where it took 17% with it.
So tuning cannot reach a tenth. A longer interval was not tried, since the limits of a reform and of a restart are derived from it.

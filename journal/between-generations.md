# Late or lost, between two generations

## The problem

While a group resumes or reforms, no agent watches it, so the client guessed. An old group waited a fixed 22 s, which failed
a rank that held Python's lock for longer. A new subgroup waited for the arrival timeout, which hung on a frozen host for
PyTorch's 30 minutes. The missing fact was the same in both: whether those who have not come are alive.

## Options

These were weighed by their failure cases, and not built, except where a commit is named.

| Option | What goes wrong |
|---|---|
| Form the next generation without waiting, and let the agents tell late from lost | A new agent has no history of silences, so a host that froze during the pause is reported after 40 s. Every rule about dead agents needs an exception for ranks that have yet to attach |
| Waiting ranks ask each missing rank's agent | Messages grow with the square of the hosts |
| **Agents tell the controller which pulses they see** | One request every 2 s from each agent, for the rest of a launch that has had a failure or a restart |

A pulse dies with its agent, so a busy rank on the restarted host itself needed more.

| Option | Result |
|---|---|
| The next agent counts the process's context switches in /proc (cc5acac) | It passed in the simulator and failed on the testbed, whose agents have a PID namespace, as any in a container would |
| A FIFO that `fread` drains | Not built: glibc may take the stream's lock at exit |
| **A datagram socket that `recvmmsg` drains, which the old agent binds in its own folder** | Works in any namespace. One call takes 1,024 datagrams, hence the limit of 17 minutes |

A rank that stops waiting is still alive, so it must say that it has left. That is stored, since another may make its
subgroup long afterwards.

## One verdict

`counted` was inferred from which calls were still open at the failure, and an interrupted call could be in neither set. Now
the ledger notes the step of the first call that raised, and compares it with the settled step. `Condition`, `Event` and
`Future` take their locks in Python, where Ctrl-C can leak them, so callers wait on queues. Messages and the end of a reform
have too much bookkeeping to make each line repeatable, so they run on a thread where no handler does.

A send can return while its message is only set aside, and a failure used to drop that.

| Option | What goes wrong |
|---|---|
| Keep it for the next generation's receives | A program that repeats its whole iteration would get it twice |
| Return from a send only once a receive has taken it | A further flight for each message, and programs that receive tags out of order would hang |
| **Give it to the program with the reform's outcome** | The program must look there |

An interrupted `dispatch` first kept its result in one variable (4ceeae0), which the next call overwrote. Its test sent the same
data twice, so a stale result passed too. Results are now kept by step, and the test interrupts at every ninth point with new data.

## Deaths

A kill during a resumption was reported after 22.5 s, since it looked like a pause. Only the last option was built.

| Option | What goes wrong |
|---|---|
| Waiting agents knock at the missing hosts | One that restarts in order refuses connections too, and a second restart is in no verdict |
| The leader watches the waiting ranks' connections | It misses a rank that dies before it asks, or just after it is admitted |
| **The leader watches each agent's connection for heartbeats, and agents report exits** | A live agent closes it too after a timeout, so only a prompt closing counts, and only after 2.5 s of silence from the host |

Of 32 kills on the testbed, 5 to 500 ms into a restart, the slowest took 3.1 s to report for a host and 0.5 s for a rank. A kill of the restarting host itself, while
it has no agent, still takes 22 s. Two guesses were wrong. A rank that the next agent cannot watch has not therefore exited: its
socket may be in another folder. And a rank that dies while it waits is still admitted, so its agent must leave in its place.

A replacement process must not hide its predecessor's death, so its agent counts it only once it is admitted. If it stops asking,
the agent asks the controllers whether it has been.

## Newcomers

| When does a newcomer have the state? | What goes wrong |
|---|---|
| After any step | The state takes two broadcasts, and the second fails |
| Only when its program says so | Existing programs never do. In time no keeper is left, and they fall back to a checkpoint |
| **After a step with its own data, unless a broadcast or receive is unfinished; the program may overrule that** | A state that travels in several all-gathers needs `has_state=False` |

That guess has since given way to [one rule](bugs/newcomer-after-barrier.md), which a reform applies after it has settled what counts.

## The simulator

`tests/client/simulation` runs the real client, door, reporter and rendezvous on greenlets, a simulated clock and real Unix
sockets. The agents' agreement is a model there, since the real one needs a schedule for every subgroup. Ctrl-C lands at
function starts and after calls into C, where Python delivers it. A story takes about 0.8 s.

With the known faults fixed, it found these in its first 4,000 stories:

| Case | Rule |
|---|---|
| A rank turns busy inside `reform()` or a resumption, when it has no connection, and is left out or taken for lost | A joining process shows its agent its place and its pulse |
| A rank freezes, and its own agent restarts too, which starts its silence again | An inherited process is silent until it is seen to run |
| An agent takes 8 s to stop, since one of its ranks froze while joining, and a reform leaves out the others | They ask for time for as long as it says that it is stopping |
| A dead process's request outlives the reform, and ousts its replacement at the next. The reform after that waits for the whole timeout | Admitting a rank forgets its rivals, and a straggler never cuts the grace short |

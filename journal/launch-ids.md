# Telling a replacement from a second launch

**The problem.** A process that asked for a lost rank's place had the name, size and rank that a replacement has, whoever had started it.
The controllers guessed from how many live ranks new processes claimed, and [the guess could be wrong](bugs/second-launch-taken-for-replacement.md).
They also guessed which ranks lacked the state, from five fields of each request. `run` numbers the state, so both guesses could go.

**The rule.** A launch has an id. A new process is admitted only if it shows that id and is under `run`.

| Option | Outcome |
|---|---|
| The controllers always draw the id, and `launch --rejoin` looks it up | Not built. A restart would need a controller, and the launcher does not know a name that the program passes itself |
| The launcher always chooses it | Not built. torchrun and srun have nothing that is new for each launch and the same for a replacement from another command |
| Either: the id that all first ranks show, or else a drawn one | Chosen. A drawn id spells out the job and the name, so that it is all that an operator must copy |
| First ranks with different ids form one launch, which accepts them all | Not built. It keeps two spliced `launch` commands working, but goes on mixing two launches that start together |

If replacements stand for every rank, they continue the launch and are not told that theirs is its first generation. Otherwise a job that lost
every host would start again from its initial arrays without a word.

**The end of a launch** is one field of its record, which any rank may set. It holds the generation in which the digests agreed, so a rank that
missed the last commit can tell that it holds the agreed state. The last eight launches of a name are remembered, since the name may be reused before a late rank returns.

**Waiting replacements.** One rank holds a long poll, which the leader answers when a process waits that a reform would admit. A timer would
stop the job for nothing. A replacement whose host is still cut off would make the job reform without pause, so each one that is passed over rests for 5 s, doubling to 60 s.

## Pauses

A reform in which nobody has met a fault waited for a silent agent, but not in four other cases, each of which evicted a rank that had only paused.

| Case | Cause | Fix |
|---|---|---|
| The process pauses and its agent runs | The agent listed it as dead after 3 s, and not at all once its generation had ended | Heartbeats say for how long it has been silent, and the reform waits until that is 20 s |
| The host wakes | Its first heartbeat counted the agent's own stall as the rank's silence | The same. The pulse was left alone, since the 30 s promise needs its cautious answer |
| The group has just formed, or the leader is new | No heartbeat had listed the generation | A host that has not been heard since then is waited for until 20 s after it |
| The pause falls between leaving one generation and asking for the next | Nothing lists such a process | A reform that `run` has planned waits 20 s for any rank that is not known to have died |

The last rule is only for `run`. Elsewhere a rank may close its group and live on, and would then hold every reform up for 20 s.

Four planted bugs were no longer caught, since the third rule hid them. Their plantings now switch it off too.

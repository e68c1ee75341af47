# Beside a call through relay buffers of one byte, a barrier once took 3 s (not reproduced)

Seen once by a tester, a model that had written none of the code.

**Tried.** Three real agents in a line, each with a buffer of one byte, on three cores that other tests kept busy. One job made a barrier five times a second. The other
made an all-to-all of 16 or 200 MiB a pair, with and without counts, a reduce-scatter of 64 KiB to 200 MiB, or an all-gather of 16 MiB. In nine runs the longest barrier took 0.2 s.
Four of the calls were refused, with the cause, and the others crawled.

**Guess.** A relay holds one frame whatever its buffer, and refuses the next, so a barrier that crosses it can be unlucky several times. But that frame is held only until TCP
takes it. The first barrier also waits for its plan, which a loaded machine could delay as long.

**No test,** since nine runs did not repeat it, and a limit on real time would fail by chance on a loaded machine.

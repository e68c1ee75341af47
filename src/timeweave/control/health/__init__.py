"""Which hosts are sick, when their ranks move to spares, and what is remembered of failures.

1. A host is **sick** for a launch once the seconds that it has cost, beyond what most hosts cost
   and beyond a tolerance, would pay for a move. Its one longest incident does not count.
2. More work is no sickness: a rank with more bytes may call later, and an agent that needs more of
   a processor may wait longer for one.
3. The sickest host's ranks **move** if the spares suffice to gain from that.
4. A move after which the job at once loses as much was **futile**, and is not made again.
5. A host that fails, or is moved from, is the last spare to be chosen, and **rests** for longer
   each time.

`diagnosis` has rules 1 and 2, `moves` 3 and 4, and `faults` 5. Only moves and faults are stored:
a new leader gathers its evidence anew. Nothing here does I/O.
"""

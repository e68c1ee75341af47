# One large submit stopped every controller for good

Found by a tester, a model that had written none of the code. A job of 192 groups with a long `no_relay` was accepted. Every term then ended with "too large to store", also after a restart.

**Cause.** A record had to fit one commit of 1 MiB, and the job's record held its groups twice at the moment of the answer. That write was in the planning loop, where an error ends the term.

**Fix.** A request is stored once, under its digest. An answer is a list of its plans' keys. A record of any size is compressed and stored in pieces, so no write can fail for its size.
Groups that pass 128 MiB are refused before they are checked. A leader rewrites earlier releases' jobs as it starts.

**Not taken.** Only refusing what would not fit twice. 400 groups on 2,048 hosts would then not fit, and a pin or a new topology can also make a record grow.

**Wrong guess.** That equal demands have equal digests. A field is left out of the encoding only if it is the default object itself, so demands are compared by value.

**Cost.** The store has format 4, which 0.5.0 cannot read.

**Test.** `tests/fixtures/test_earlier_groups.py`, which starts from a store that 0.5.0 left stuck.

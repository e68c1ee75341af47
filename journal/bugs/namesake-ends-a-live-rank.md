# A launch went on twice after a replacement took a live rank's host name

Found by a model that read the rules for quorums.

**Cause.** A process that has ended counts towards the half that must remain. Any new process that asked for its rank on a host of the same name was taken as proof of that.
Cut off three hosts of four, and give one's name to a new machine. The fourth rank and the replacement went on. After a rollback the three old ranks went on too, as a majority.

**Fix.** A process has ended only if its agent saw it exit, or that agent has ended too. One that outlives its agent returns under another, which the controllers can see.

**Cost.** If over half of a job's hosts lose power and come back, the rest cannot know that their processes ended, and go on only with `min_size`.

**Test.** `test_a_successor_on_its_host_does_not_prove_that_a_process_has_ended`.

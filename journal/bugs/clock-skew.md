# Skewed clocks left a revoked grant valid, and collected the newest version

Found by a tester, a model that had written none of the code. One machine's clock was an hour ahead.

**Cause.** Grants, revocations, versions and submits were ordered by wall clocks.

**Fix.** A revocation voids a name's grants up to a number past every date, and `grant` signs the number after the last revocation that it knows of,
from the controllers or from its folder. Tokens keep their form. The leader's stamps never go below those in the records.

**Test.** `tests/control/test_restarts.py`.

**Cost.** `grant` asks the controllers, for up to 5 s. Without them, or from release 0.3, a grant to a name that was revoked from another folder is
void.

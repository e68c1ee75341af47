# `./run` named a glob as the package that it could not get

**Found by.** A model tester.

**How it showed.** With a mirror in a local folder, or an installed version that had left the mirror, `./run` printed `Debian's package .../*.deb`.

**Cause.** apt can succeed and leave no file in its cache. The loop over that cache also overwrote its caller's variable.

**Fix.** `./run` asks apt where a local mirror's files are, and unpacks them from there. If there is no file, it says so.

**Test.** `tests/deploy/test_run_script.py`.

# On current Pythons a request of over 50 s began again for ever

Found by a tester, a model that had written none of the code. `http.client` now gives up after 100 interim responses, and a controller sends two a
second.

**Cause.** The client left them to `http.client` to skip.

**Fix.** It skips them itself, below that count. The caller's timeout still ends the request.

**Test.** `test_a_request_outlasts_any_number_of_heartbeats`.

# A cut upload stayed in the controller for good

**Found by.** A model tester.

**How it showed.** An HTTPS client died in the middle of an upload. Twenty such uploads left 160 to 360 MiB and their sockets behind.

**Cause.** The TLS transport stopped reading at a short record. uvloop calls a reader once for a socket that has been reset, and then stops watching it. `close` also waited with no limit for a client that did not read.

**Fix.** The transport reads until OpenSSL has no more, and watches the socket anew if it stops for fairness. `close` gives up after 30 s, as asyncio's own TLS does. The cost is one more `recv` for each read.

**Test.** `test_a_connection_is_let_go_if_its_reset_comes_right_behind_its_data` and `test_so_is_one_whose_client_does_not_read_its_last_answer`.

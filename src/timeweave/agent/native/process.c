/* What a client's process must do without Python's lock, or beside its other threads. */
#include <errno.h>
#include <stdbool.h>
#include <stddef.h>
#include <sys/socket.h>

#define API __attribute__((visibility("default")))

/* Until the socket ends. A stop, as by a debugger, ends any one call early. */
API void process_drain(int socket) {
    char bytes[64];
    for (ssize_t got; (got = recv(socket, bytes, sizeof bytes, 0)) > 0 || (got && errno == EINTR);)
        continue;
}

/* Writes to each page the byte that it has, atomically, so that no other thread's write is lost. */
API void process_touch(volatile char *start, size_t length, size_t page_bytes) {
    for (size_t done = 0; done < length; done += page_bytes) {
        char seen = 0;
        while (!__atomic_compare_exchange_n(start + done, &seen, seen, false, __ATOMIC_RELAXED, __ATOMIC_RELAXED))
            continue;
    }
}

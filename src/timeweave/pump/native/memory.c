/* Memory, for an agent that may have a limit and serves many jobs.
 *
 * What grows with a call is taken only while headroom is left, for Python and for other jobs. Small
 * things are taken without asking. A reserve, which is addresses and no pages, is their last resort.
 */
#include "internal.h"

#include <sys/mman.h>

enum { HEADROOM_BYTES = 16 << 20, RESERVE_BYTES = 8 << 20 };

static void *reserve; /* of the process */

static void *map(size_t bytes) {
    void *memory = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return memory == MAP_FAILED ? NULL : memory;
}

/* False if there was none. */
static bool replace_reserve(void *fresh) {
    void *old = __atomic_exchange_n(&reserve, fresh, __ATOMIC_RELAXED);
    return old && !munmap(old, RESERVE_BYTES);
}

int pump_has_memory(int64_t bytes) {
    size_t length = (size_t)bytes + HEADROOM_BYTES;
    void *trial = map(length);
    if (!trial) return false;
    if (!__atomic_load_n(&reserve, __ATOMIC_RELAXED)) replace_reserve(map(RESERVE_BYTES));
    return !munmap(trial, length);
}

/* Without even this the agent ends, and its peers hear of that at once. */
void *resize(void *memory, size_t bytes) {
    void *resized;
    while (!(resized = realloc(memory, bytes ? bytes : 1)))
        if (!replace_reserve(NULL)) abort();
    return resized;
}

void *zeroed(size_t bytes) {
    void *memory;
    while (!(memory = calloc(bytes ? bytes : 1, 1)))
        if (!replace_reserve(NULL)) abort();
    return memory;
}

/* Memory, for an agent that may have a limit and serves many jobs.
 *
 * What grows with a call is taken only while headroom is left, for Python and for other jobs. Small
 * things are taken without asking. A reserve, which is addresses and no pages, is their last resort.
 *
 * A control group refuses no memory: past its limit the kernel kills. So its files are read first.
 */
#include "internal.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

enum { HEADROOM_BYTES = 16 << 20, RESERVE_BYTES = 8 << 20, MOST_CGROUPS = 32 };

static void *reserve; /* of the process */

typedef struct {
    int limit, usage, statistics; /* open files */
} Cgroup;

static Cgroup cgroups[MOST_CGROUPS];
static int cgroup_count;

void pump_heed_cgroup(int limit, int usage, int statistics) {
    if (cgroup_count < MOST_CGROUPS) cgroups[cgroup_count++] = (Cgroup){limit, usage, statistics};
}

static char *read_text(int file, char *text, size_t room) {
    ssize_t length = pread(file, text, room - 1, 0);
    text[length > 0 ? length : 0] = 0;
    return text;
}

/* Its usage includes caches, which the kernel gives up before it kills. */
static bool has_room(const Cgroup *group, int64_t bytes) {
    static const char *const caches[2][3] = {
        {"\nactive_file ", "\ninactive_file ", "\nslab_reclaimable "},
        {"\ntotal_active_file ", "\ntotal_inactive_file "}, /* in version 1 */
    };
    char text[8192];
    int64_t limit_bytes = atoll(read_text(group->limit, text, sizeof text));
    if (!limit_bytes) return true; /* "max" */
    int64_t free_bytes = limit_bytes - atoll(read_text(group->usage, text, sizeof text));
    if (free_bytes >= bytes) return true;
    read_text(group->statistics, text, sizeof text);
    const char *const *names = caches[strstr(text, caches[1][0]) != NULL], *line;
    for (int i = 0; i < 3 && names[i]; i++)
        if ((line = strstr(text, names[i]))) free_bytes += atoll(line + strlen(names[i]));
    return free_bytes >= bytes;
}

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
    for (int i = 0; i < cgroup_count; i++)
        if (!has_room(&cgroups[i], (int64_t)length)) return false;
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

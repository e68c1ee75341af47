/* The pump's buffers.c, on memory of its own. Only the first page of most buffers is ever touched.
 * On the heap they would take the place of tables that have been freed, whose pages all count.
 */
#include "internal.h"

#include <sys/mman.h>

enum { MAPPED_BYTES = 1 << 30 }; /* at a time */

static Node *unused[SIZE_CLASSES];

static void *room_take(size_t bytes) {
    static uint8_t *next, *end;
    Node **latest = &unused[__builtin_ctzll(bytes - sizeof(Buffer))], *room = *latest;
    if (room) return *latest = room->next, room;
    if ((size_t)(end - next) < bytes) {
        next = mmap(NULL, MAPPED_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
        if (next == MAP_FAILED) abort();
        end = next + MAPPED_BYTES;
    }
    return (next += bytes) - bytes;
}

static void room_give(Buffer *buffer) {
    buffer->node.next = unused[buffer->size_class];
    unused[buffer->size_class] = &buffer->node;
}

#define malloc room_take
#define free room_give
#include "buffers.c"

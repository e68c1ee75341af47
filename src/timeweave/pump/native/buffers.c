/* Memory for frames. The latest buffer given back is the first taken, as it is still in cache. Each
 * of the pump's threads keeps its own latest, since another core's cache is as far as memory.
 */
#include "internal.h"

enum { LEAST_CLASS = 10, NEAR_CLASSES = 21 }; /* no core's own cache holds a larger one */
enum { GRANT_BYTES = 4 << 20 };

static _Thread_local bool keeps_near;
static _Thread_local Buffer *near[NEAR_CLASSES];

static size_t class_of(size_t length) {
    size_t size_class = LEAST_CLASS;
    while (((size_t)1 << size_class) < length) size_class++;
    assert(size_class < SIZE_CLASSES);
    return size_class;
}

static Buffer *reuse(Pump *pump, size_t size_class) {
    Buffer *buffer = NULL;
    if (size_class < NEAR_CLASSES && (buffer = near[size_class])) {
        near[size_class] = NULL;
    } else if (!list_empty(&pump->spare[size_class])) {
        buffer = OWNER(pump->spare[size_class].previous, Buffer, node);
        list_remove(&buffer->node);
        pump->spare_bytes -= (int64_t)1 << size_class;
    }
    return buffer;
}

static Buffer *put_to_use(Pump *pump, Buffer *buffer, size_t length, size_t size_class) {
    *buffer = (Buffer){.length = length, .size_class = size_class, .bytes = buffer->room};
    list_init(&buffer->node);
    pump->used_bytes += (int64_t)1 << size_class;
    return buffer;
}

/* Frees spare buffers, from this class on, until they take no more than so much. */
static void trim(Pump *pump, size_t turn, int64_t most_bytes) {
    while (pump->spare_bytes > most_bytes) {
        size_t size_class = turn % SIZE_CLASSES;
        Node *oldest = pump->spare[size_class].next;
        if (list_empty(&pump->spare[size_class])) {
            turn++;
            continue;
        }
        list_remove(oldest);
        free(OWNER(oldest, Buffer, node));
        pump->spare_bytes -= (int64_t)1 << size_class;
    }
}

void buffers_free(Pump *pump) { trim(pump, 0, 0); }

/* For a payload. NULL if there is no memory. */
Buffer *buffer_try(Pump *pump, size_t length) {
    size_t size_class = class_of(length), bytes = sizeof(Buffer) + ((size_t)1 << size_class);
    Buffer *buffer = reuse(pump, size_class);
    if (!buffer && !(buffer = malloc(bytes))) {
        trim(pump, 0, 0);
        if (!(buffer = malloc(bytes))) return NULL;
    }
    return put_to_use(pump, buffer, length, size_class);
}

/* For a head. */
Buffer *buffer_take(Pump *pump, size_t length) {
    Buffer *buffer = buffer_try(pump, length);
    if (buffer) return buffer;
    size_t size_class = class_of(length);
    return put_to_use(pump, resize(NULL, sizeof(Buffer) + ((size_t)1 << size_class)), length, size_class);
}

/* Whether more may pile up. What it has had once, the allocator mostly keeps, so that is not asked again. */
bool buffers_may_grow(Pump *pump, size_t length) {
    int64_t wanted_bytes = pump->used_bytes + (int64_t)length;
    if (wanted_bytes <= pump->granted_bytes) return true;
    if (!pump_has_memory((int64_t)length + GRANT_BYTES)) return false;
    pump->granted_bytes = wanted_bytes + GRANT_BYTES;
    return true;
}

/* A second name for the same bytes, which can wait on another connection. */
Buffer *buffer_borrow(Pump *pump, Buffer *lender) {
    Buffer *buffer = buffer_take(pump, 0);
    buffer->bytes = lender->bytes;
    buffer->length = lender->length;
    (buffer->lender = lender)->borrowers++;
    return buffer;
}

static void put_aside(Pump *pump, Buffer *buffer) {
    pump->spare_bytes += (int64_t)1 << buffer->size_class;
    list_put(&pump->spare[buffer->size_class], &buffer->node);
    /* Other sizes go first: they were for earlier steps. */
    trim(pump, buffer->size_class + 1, pump->limits.spare_bytes);
}

void buffer_give(Pump *pump, Buffer *buffer) {
    if (!buffer || buffer->borrowers--) return;
    buffer_give(pump, buffer->lender);
    pump->used_bytes -= (int64_t)1 << buffer->size_class;
    if (buffer->keeper) buffer->keeper->kept_bytes -= (int64_t)1 << buffer->size_class;
    pump->relayed_bytes -= (int64_t)buffer->relayed;
    assert(pump->relayed_bytes >= 0);
    if (keeps_near && buffer->size_class < NEAR_CLASSES) {
        Buffer *older = near[buffer->size_class];
        list_remove(&buffer->node);
        near[buffer->size_class] = buffer;
        buffer = older;
    }
    if (buffer) put_aside(pump, buffer);
}

void buffer_keep_near(Pump *pump, bool keeps) {
    keeps_near = keeps;
    for (int i = 0; i < NEAR_CLASSES; i++) {
        if (near[i]) put_aside(pump, near[i]);
        near[i] = NULL;
    }
}

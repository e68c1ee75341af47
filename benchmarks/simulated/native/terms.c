/* The pump's runs.c, whose partial sums take no room here. Each would touch a page for its mark,
 * and a host whose sums wait for a late term keeps thousands.
 */
#include "internal.h"

static Buffer *room_for_mark(Pump *pump, size_t length) {
    Buffer *buffer = buffer_try(pump, length > COPIED_BYTES ? sizeof PAYLOAD_MARK : length);
    buffer->length = length;
    return buffer;
}

#define buffer_try room_for_mark
#include "runs.c"

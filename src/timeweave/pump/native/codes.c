/* Which frames are packed, and how. The codec itself is in ../packing.
 *
 * A packed frame's `length` is that on the wire, so a relay passes it on like any other. Its payload
 * is the plain length, and then the code. Its checksum is of the plain bytes, so it covers the codec too.
 */
#include "internal.h"

/* It is not static, for the reason in splices.c. */
_Thread_local struct {
    void *packer;
    uint8_t *room; /* for one plain frame */
    size_t room_bytes;
} own_codec;

void pump_codec(Pump *pump, const Codec *codec) {
    lock(pump);
    pump->codec = *codec;
    unlock(pump);
}

void code_close(const Pump *pump) {
    if (own_codec.packer) pump->codec.destroy(own_codec.packer);
    free(own_codec.room);
}

static void *packer_of(const Pump *pump) {
    if (!pump->codec.create) return NULL;
    if (!own_codec.packer) own_codec.packer = pump->codec.create((int)pump->codec.variant);
    return own_codec.packer;
}

uint8_t *code_room(size_t length) {
    if (length <= own_codec.room_bytes) return own_codec.room;
    free(own_codec.room);
    own_codec.room = malloc(length);
    own_codec.room_bytes = own_codec.room ? length : 0;
    return own_codec.room;
}

static bool crosses_scarce_link(const Task *task, int number) {
    const uint8_t *scarce = task->run->start.packing.links;
    const Path *path = task->run->net->paths[number];
    for (int i = 0; scarce && i < path->link_count; i++)
        if (scarce[path->links[i]]) return true;
    return false;
}

int32_t code_expected_bytes(const Task *task) {
    int32_t length = row_of(task)->length;
    return task->run->coding.ratio < 1 && crosses_scarce_link(task, task->own) ? (int32_t)(length * task->run->coding.ratio) : length;
}

/* Programs hand over floats as bytes or integers too, so a run tries every kind now and then, and
 * keeps the best. After a row of frames that would not pack, it tries only those.
 */
int code_choose(const Pump *pump, const Task *task, Header *header) {
    Coding *coding = &task->run->coding;
    header->scarce = crosses_scarce_link(task, task->path);
    if (!header->scarce || task->goes_plain) return NO_KIND;
    bool is_noise = coding->misses >= pump->codec.noise_frames;
    if (coding->untried && coding->untried++ < (is_noise ? pump->codec.noise_frames : pump->codec.kind_frames))
        return is_noise ? NO_KIND : coding->kind;
    coding->untried = 1, coding->trial = task;
    return ANY_KIND;
}

static int best_kind(const Pump *pump, void *packer, size_t offset, const uint8_t *plain, size_t length, uint8_t *code) {
    int best = NO_KIND;
    for (size_t kind = 0, least = length; kind < (size_t)pump->codec.kinds; kind++) {
        size_t size = pump->codec.encode(packer, (int)kind, offset, plain, length, code);
        if (size && size < least) least = size, best = (int)kind;
    }
    return best;
}

bool code_write(const Pump *pump, int *kind, size_t offset, const uint8_t *plain, Header *header, uint8_t *payload) {
    uint32_t length = header->length;
    void *packer = *kind == NO_KIND || length <= sizeof length ? NULL : packer_of(pump);
    if (!packer) return false;
    uint8_t *code = payload + sizeof length; /* a code saves far more than that */
    if (*kind == ANY_KIND) *kind = best_kind(pump, packer, offset, plain, length, code);
    size_t size = *kind == NO_KIND ? 0 : pump->codec.encode(packer, *kind, offset, plain, length, code);
    if (!size) return false;
    memcpy(payload, &length, sizeof length);
    header->length = (uint32_t)(sizeof length + size);
    header->packed = true;
    return true;
}

bool code_write_sum(const Pump *pump, const uint8_t *sum, Header *convoy, uint8_t *payload) {
    return code_write(pump, &(int){(int)pump->codec.sum_kind}, 0, sum, convoy, payload);
}

/* Data can turn to noise at any frame, and a queue fills before Python would hear of that. */
void code_brake(const Pump *pump, Run *run) {
    double allowed = run->start.packing.links ? run->start.packing.ratio * pump->codec.margin : 1;
    double speed = run->coding.asked_speed * fmin(allowed / run->coding.ratio, 1);
    if (speed == run->start.speed) return;
    double now_s = clock_s(pump);
    run->start.position_s = run_position_s(run, now_s);
    run->paced_s = now_s;
    run->start.speed = speed;
}

void code_note_sent(const Pump *pump, const Task *task, const Header *header, int kind) {
    Run *run = task->run;
    Coding *coding = &run->coding;
    int32_t length = row_of(task)->length;
    if (!header->scarce || !length) return;
    if (header->packed && task == coding->trial) coding->kind = kind;
    if (header->packed) coding->misses = 0;
    else if (kind != NO_KIND) coding->misses++;
    if (task->sent_s) return;
    run->progress.scarce_sent_bytes += length;
    run->progress.saved_sent_bytes += length - (int64_t)header->length;
    coding->recent_bytes += length - coding->recent_bytes / (double)pump->codec.recent_frames;
    coding->ratio += (header->length - length * coding->ratio) / coding->recent_bytes;
    code_brake(pump, run);
}

void code_note_received(Run *run, const Header *header) {
    if (header->scarce) run->progress.scarce_received_bytes += header->length;
    if (header->packed) run->progress.saved_received_bytes += (int64_t)header->length - header->wire_length;
}

const uint8_t *code_read(const Pump *pump, const uint8_t *frame) {
    Header header = header_of(frame);
    size_t head = head_bytes(&header);
    if (header.packed) {
        uint32_t length = 0, size = header.length;
        if (size > sizeof length) memcpy(&length, frame + head, sizeof length);
        if (length <= size || length > MAX_FRAME_BYTES) return NULL;
        void *packer = packer_of(pump);
        uint8_t *room = packer ? code_room(head + length) : NULL; /* without it, the frame must come plain */
        if (!room || !pump->codec.decode(packer, frame + head + sizeof length, size - sizeof length, room + head, length))
            return NULL;
        header.length = length, header.wire_length = size;
        memcpy(room, frame, head);
        frame = memcpy(room, &header, sizeof header);
    }
    return header.checksum == pump->hash(frame + head, header.length, pump->seed) ? frame : NULL;
}

bool packing_is_sound(const Packing *packing) { return !packing->links || (packing->ratio > 0 && packing->ratio <= 1); }

void pump_pack(Pump *pump, Run *run, const Packing *packing) {
    lock(pump);
    if (packing_is_sound(packing)) run->start.packing = *packing;
    code_brake(pump, run);
    unlock_and_wake(pump);
}

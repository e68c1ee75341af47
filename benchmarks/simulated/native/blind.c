/* Senders without a pump: each writes pieces to its connections by a timetable. */
#include "simulator.h"

typedef struct { double due_s; uint32_t pipe, size; } Piece;

static const Piece *pieces;
static int64_t missing;
static double whole_s;

static void wake_for(uint32_t next, uint32_t end) {
    if (next < end) schedule(pieces[next].due_s + late_s(), &(Item){.kind = BLIND_PIECE, .seq = next, .ack = end});
}

/* Each host's pieces are by `due_s`, and end where `ends` says. They must outlive their step. */
API void sim_blind_start(const Piece *table, const uint32_t *ends, int host_count) {
    pieces = table, missing = ends[host_count - 1], whole_s = 0;
    for (int i = 0; i < host_count; i++) wake_for(i ? ends[i - 1] : 0, ends[i]);
}

/* When the last piece arrived; 0 until it has. */
API double sim_blind_whole_s(void) { return whole_s; }

void blind_send(const Item *item) {
    uint32_t next = item->seq;
    do {
        tcp_write(pieces[next].pipe, frame_room, 0, pieces[next].size);
        tcp_send(pieces[next++].pipe);
    } while (next < item->ack && pieces[next].due_s <= all.now_s);
    wake_for(next, item->ack);
}

void blind_receive(void) {
    if (!--missing) whole_s = all.now_s;
}

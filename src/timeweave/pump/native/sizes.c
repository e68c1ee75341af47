/* How long a channel's datagrams may be, where nobody says so.
 *
 * A port with a smaller MTU, a tunnel or a filter may drop long datagrams with no ICMP, or drop bursts
 * before the kernel cuts them up. Scouts are short and single, so they pass. If units are lost again
 * and again while the host is heard, padded scouts therefore try several sizes and a burst, and the
 * channel is *narrowed* to what they find. A full queue loses units too, but lets some of those pass.
 */
#include "spray.h"

enum { TUNNEL_BYTES = 128 };      /* that most tunnels' headers fit in */
enum { BURST_DATAGRAMS = 32 };    /* of the least size, which together are longer than any usual MTU */
static const int USUAL_BYTES[] = {4064, 2016, 1472, 1472 - TUNNEL_BYTES, 1252}; /* InfiniBand's, Ethernet's, and IPv6's least */

int size_of_pieces(const Spray *spray, const Channel *channel) {
    int most = spray->given.datagram_bytes;
    return (channel->fit.datagram_bytes ? LESSER(channel->fit.datagram_bytes, most) : most) - (int)sizeof(Head);
}

static bool is_whole(const Spray *spray, Fit fit) { return fit.bursts && fit.datagram_bytes >= spray->given.datagram_bytes; }

/* Only a unit that weighs as much as a lost one shows that its like can pass. */
static int weight_of(const Message *message, int first, int count) {
    int bytes = pieces_bytes(message->length, message->piece_bytes, first, 1);
    return count > 1 && !is_single(message->channel) ? 2 * bytes : bytes;
}

/* Its label has its size too, since its echo is short. Of a burst, only the last is echoed. */
static void try_size(Pump *pump, const Channel *channel, Draw draw, int bytes, int count) {
    Burst *burst = way_scout(pump, channel, draw, SIZED + ERRANDS * bytes, NULL);
    if (!burst) return;
    burst->count = count, burst->label.count = (uint8_t)count;
    burst->datagram_bytes = (size_t)bytes, burst->bytes = (size_t)(count * bytes);
    burst->head.length = ((uint32_t)bytes - (uint32_t)sizeof(Head)) & 0xFFFFFF;
}

static void try_beyond(Pump *pump, const Channel *channel, Draw draw, Fit known) {
    const Spraying *given = &pump->spray->given;
    int most = given->datagram_bytes, least = LESSER(LEAST_DATAGRAM_BYTES, most);
    for (int bytes = most; bytes >= most - TUNNEL_BYTES && bytes > known.datagram_bytes; bytes -= TUNNEL_BYTES)
        try_size(pump, channel, draw, bytes, 1);
    for (size_t i = 0; i < sizeof USUAL_BYTES / sizeof *USUAL_BYTES; i++)
        if (USUAL_BYTES[i] < most - TUNNEL_BYTES && USUAL_BYTES[i] > known.datagram_bytes) try_size(pump, channel, draw, USUAL_BYTES[i], 1);
    if (!known.bursts) try_size(pump, channel, draw, least, LESSER(BURST_DATAGRAMS, given->burst_bytes / least));
}

static void narrow(Pump *pump, Channel *channel, Draw draw, double now_s) {
    Fit found = channel->doubt.found;
    channel->doubt.losses = 0;
    if (is_whole(pump->spray, found)) return;
    bool is_news = found.datagram_bytes != channel->fit.datagram_bytes || found.bursts != channel->fit.bursts;
    channel->fit = found, channel->widen_s = now_s + MINDED_S; /* soon, in case a full queue dropped the scouts too */
    Event event = {.subject = (uint64_t)found.datagram_bytes, .kind = NARROWED, .cause = found.bursts};
    memcpy(event.name, channel->ends[draw.end].lane, LANE_BYTES);
    if (is_news) post(pump, event);
}

/* A cut or a paused host loses units too, but then nothing is heard between the losses. */
void size_lost(Pump *pump, const Unit *unit, double now_s) {
    Channel *channel = unit->message->channel;
    __auto_type doubt = &channel->doubt;
    int weight = weight_of(unit->message, unit->first, unit->count);
    if (weight <= LEAST_DATAGRAM_BYTES - (int)sizeof(Head)) return;
    if (now_s > doubt->last_s + STUCK_S) doubt->losses = 0;
    if (doubt->losses && fmin(unit->sent_s, channel->heard_s) < doubt->last_s) return;
    if (!doubt->losses++) doubt->first_s = now_s, doubt->volleys = 0, doubt->found = (Fit){LEAST_DATAGRAM_BYTES, false};
    doubt->last_s = now_s, doubt->weight = weight;
    if (doubt->losses < DOUBT_LOSSES || now_s < doubt->first_s + DOUBT_S) return;
    if (doubt->volleys++ < SIZE_VOLLEYS) try_beyond(pump, channel, unit->draw, doubt->found);
    else narrow(pump, channel, unit->draw, now_s);
}

/* A receipt with no count is for a burst whose end was lost. Only a message's last piece is shorter than the others. */
void size_passed(const Message *message, const Receipt *receipt) {
    __auto_type doubt = &message->channel->doubt;
    int first = receipt->first + (receipt->verdict || !receipt->got ? 0 : __builtin_ctzll(receipt->got));
    if (first >= message->piece_count || !(receipt->verdict || receipt->got)) return;
    if (weight_of(message, first, receipt->label.count ? receipt->label.count : MOST_BURST) >= doubt->weight) doubt->losses = 0;
}

void size_widen(Pump *pump, Channel *channel, Draw draw, double now_s) {
    if (!channel->fit.datagram_bytes || now_s < channel->widen_s) return;
    channel->widen_s = now_s + WIDEN_S;
    try_beyond(pump, channel, draw, channel->fit);
}

static void raise_to(Fit *fit, const Label *echo) {
    int bytes = (int)LESSER(echo->message / ERRANDS, UINT16_MAX);
    if (bytes > fit->datagram_bytes) fit->datagram_bytes = bytes;
    fit->bursts |= echo->count > 1;
}

void size_echoed(const Spray *spray, Channel *channel, const Label *echo) {
    raise_to(&channel->doubt.found, echo);
    if (channel->fit.datagram_bytes) raise_to(&channel->fit, echo);
    if (is_whole(spray, channel->fit)) channel->fit = (Fit){0};
}

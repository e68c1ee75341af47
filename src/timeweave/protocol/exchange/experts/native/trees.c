/* The rule, as one host sees it. `trees` in model/experts.py is its reference. */
#include "layout.h"

enum { HOST_BITS = 20, HASH_BITS = 20 };

static const int64_t GOLDEN = 1327217885; /* times WHOLE: tokens' phases spread evenly */

typedef volatile struct __attribute__((packed)) {
    uint32_t number;
    uint16_t targets[];
} Record;

static uint64_t mix(uint64_t bits) {
    bits *= 0x9E3779B97F4A7C15, bits ^= bits >> 29;
    bits *= 0xBF58476D1CE4E5B9, bits ^= bits >> 29;
    return bits;
}

/* A permutation of the numbers below `count`. Each round permutes those below a power of two. */
static uint64_t shuffle(uint64_t number, uint64_t count, uint64_t key) {
    int bits = 64 - __builtin_clzll(count);
    do
        for (int round = 0; round < 3; round++) {
            number = (number * 0x2545F4914F6CDD1D + (key >> 16 * round)) & ((UINT64_C(1) << bits) - 1);
            number ^= number >> (bits + 1) / 2;
        }
    while (number >= count);
    return number;
}

/* Where laps must fit in a ring, each call deals a host's phases anew, so no routing crowds a lap. */
static uint32_t phase_of(const Layout *layout, int64_t token, int64_t source) {
    int64_t first = layout->starts[layout->firsts[source]], end = layout->starts[layout->firsts[source + 1]];
    if (layout->credited && token >= first && token < end) {
        uint64_t key = mix((uint64_t)(layout->salt ^ (source + 1)));
        token = (int64_t)(shuffle((uint64_t)(token - first), (uint64_t)(end - first), key) + (key >> 33));
    }
    return (uint32_t)(token * GOLDEN & (WHOLE - 1));
}

/* A domain's relay for a token is the destination for which this is least. */
static uint64_t claim(uint64_t token, uint64_t host) {
    return mix((token << HOST_BITS) + host) >> (64 - HASH_BITS) << HOST_BITS | host;
}

/* A token from far away matters to this host's domain, and one from near only to its own ranks. */
static void number_bits(Work *work, int source) {
    const Layout *layout = work->layout;
    int64_t me = layout->me, bit = 1 + work->ranks;
    for (int64_t host = 0; host < layout->hosts; host++) {
        bool matters = source == OWN || (source == FAR && layout->domains[host] == layout->domains[me]);
        for (int64_t rank = layout->firsts[host]; rank < layout->firsts[host + 1]; rank++)
            work->bits[source][rank] = (uint16_t)(host == me ? 1 + rank - layout->firsts[me] : matters * bit);
        if (host != me && matters) work->hosts[source][bit++] = (uint16_t)host;
    }
    work->words[source] = (int)(bit + 63) / 64;
}

static bool prepare(Work *work) {
    const Layout *layout = work->layout;
    int64_t hosts = layout->hosts, size = layout->firsts[hosts], own = layout->domains[layout->me];
    uint16_t *tables = zeros(work, 2 * SOURCES * (size + 1), sizeof *tables);
    work->domain_size = zeros(work, hosts, sizeof(int64_t));
    work->first_bucket = zeros(work, 2 * work->ways + 1, sizeof(int64_t));
    work->chunks = zeros(work, work->chunk_count, sizeof(Chunk));
    int64_t *bases = zeros(work, work->chunk_count * (work->ranks + 1), sizeof *bases);
    int64_t tree_words = (int64_t)sizeof(Tree) / 4 + layout->top_k + 1;
    work->trees = room_for(work, layout->record_count * tree_words, sizeof(uint32_t));
    if (work->lacks_memory) return false;
    for (int source = 0; source < SOURCES; source++, tables += 2 * (size + 1)) {
        work->bits[source] = tables, work->hosts[source] = tables + size + 1;
        number_bits(work, source);
    }
    for (int64_t host = 0; host < hosts; host++) work->domain_size[layout->domains[host]]++;
    for (int64_t way = 0, *first = work->first_bucket; way < work->ways; way++, first += 2) {
        bool relays = work->domain_size[own] < hosts && way < 2 * hosts && layout->domains[way % hosts] == own;
        first[1] = first[0] + layout->rounds / layout->parts;
        first[2] = first[1] + layout->rounds / layout->parts * TICKS * relays;
    }
    for (int64_t i = 0; i < work->chunk_count; i++) work->chunks[i].bases = bases + i * (work->ranks + 1);
    return work->first_bucket[2 * work->ways] < NONE;
}

/* A token as it is being added. Its round counts from its part's first. */
typedef struct {
    int64_t number, source, phase, round;
    int host_count;
    uint16_t hosts[MAX_TOP_K]; /* that matter, ascending */
} Token;

static inline uint32_t from_source(const Work *work, const Token *token, int64_t way) {
    return (uint32_t)(work->first_bucket[2 * way] + token->round);
}

/* It goes on in the order in which the relay's own streams arrive. */
static inline uint32_t from_relay(const Work *work, const Token *token, int64_t way, int64_t relay) {
    int64_t tick = stagger(token->source, relay) * TICKS >> PHASE_BITS;
    return (uint32_t)(work->first_bucket[2 * way + 1] + token->round * TICKS + tick);
}

/* An own token goes to each destination in this domain, and to the relay of each other domain. */
static void branch_out(const Work *work, const Token *token, Tree *tree) {
    const Layout *layout = work->layout;
    int64_t domains[MAX_TOP_K];
    uint64_t claims[MAX_TOP_K];
    for (int i = 0; i < token->host_count; i++) {
        domains[i] = layout->domains[token->hosts[i]];
        claims[i] = domains[i] == layout->domains[layout->me] ? 0 : claim((uint64_t)token->number, token->hosts[i]);
    }
    uint32_t *downs = tree->rest + tree->row_count, *next = downs;
    for (int i = 0; i < token->host_count; i++) {
        bool beaten = false;
        for (int j = 0; j < token->host_count; j++) beaten |= (domains[j] == domains[i]) & (claims[j] < claims[i]);
        *next = from_source(work, token, token->hosts[i]);
        next += !beaten;
    }
    tree->down_count = (uint16_t)(next - downs);
    tree->up = tree->row_count > 1 || layout->combine ? from_source(work, token, 2 * layout->hosts) : NONE;
}

/* Another's token comes from its source and goes on to the rest, or else comes from its relay. */
static inline void pass_on(const Work *work, const Token *token, Tree *tree) {
    int64_t me = work->layout->me, hosts = work->layout->hosts;
    uint64_t least = claim((uint64_t)token->number, (uint64_t)me);
    for (int i = 0; i < token->host_count; i++) {
        uint64_t other = claim((uint64_t)token->number, token->hosts[i]);
        least = other < least ? other : least;
        tree->rest[tree->row_count + i] = from_relay(work, token, token->hosts[i], me);
    }
    int64_t relay = (int64_t)(least & ((1 << HOST_BITS) - 1));
    uint32_t ups[] = {from_relay(work, token, hosts + relay, relay), from_source(work, token, hosts + token->source)};
    tree->up = ups[relay == me];
    tree->down_count = (uint16_t)((relay == me) * token->host_count);
}

/* `words` is apart so that the usual 1 can be a constant, which keeps the set in a register. */
static inline __attribute__((always_inline)) void add_tree(const Work *work, Chunk *chunk, Record *record,
                                                           Token *token, int kind, int words) {
    const Layout *layout = work->layout;
    uint32_t size = (uint32_t)layout->firsts[layout->hosts], ranks = (uint32_t)work->ranks;
    uint64_t set[words];
    memset(set, 0, sizeof set);
    for (int choice = 0; choice < layout->top_k; choice++) {
        uint32_t target = record->targets[choice], bit = work->bits[kind][target < size ? target : size];
        set[words > 1 ? bit / 64 : 0] |= UINT64_C(1) << bit % 64;
    }
    set[0] &= ~UINT64_C(1);

    int64_t phase = token->phase, part = phase * layout->parts >> PHASE_BITS;
    Tree *tree = (Tree *)chunk->ends[part];
    uint32_t *row = tree->rest;
    if (kind == OWN) *row++ = ranks << CHUNK_BITS | (uint32_t)chunk->bases[ranks]++;
    int count = 0;
    for (int word = 0; word < words; word++)
        for (uint64_t left = set[word]; left; left &= left - 1) {
            uint32_t bit = (uint32_t)(64 * word + __builtin_ctzll(left));
            if (bit <= ranks) *row++ = (bit - 1) << CHUNK_BITS | (uint32_t)chunk->bases[bit - 1]++;
            else token->hosts[count++] = work->hosts[kind][bit];
        }
    if (row == tree->rest) return;
    token->host_count = count;
    token->round = (phase * layout->rounds >> PHASE_BITS) - part * work->first_bucket[1];
    tree->row_count = (uint16_t)(row - tree->rest);
    tree->lap = (uint32_t)(phase * layout->laps >> PHASE_BITS);
    (kind == OWN ? branch_out : pass_on)(work, token, tree);
    chunk->ends[part] = row + tree->down_count;
}

/* A token of another instalment has its rows here all the same. */
static inline void count_rows(const Work *work, Chunk *chunk, Record *record, bool own, uint16_t *latest, uint16_t turn) {
    const Layout *layout = work->layout;
    uint32_t first = (uint32_t)layout->firsts[layout->me], ranks = (uint32_t)work->ranks;
    chunk->bases[ranks] += own;
    for (int64_t choice = 0, top_k = layout->top_k; choice < top_k; choice++) {
        uint32_t rank = record->targets[choice] - first;
        if (rank < ranks) chunk->bases[rank] += latest[rank] != turn, latest[rank] = turn;
    }
}

static bool is_in_instalment(const Layout *layout, int64_t phase) {
    int64_t part = phase * layout->parts >> PHASE_BITS;
    return part >= layout->first_part && part < layout->end_part;
}

static void find_in_chunk(Work *work, int64_t index) {
    const Layout *layout = work->layout;
    const int64_t *starts = layout->starts, *firsts = layout->firsts, *domains = layout->domains;
    int64_t total = starts[firsts[layout->hosts]], stride = (int64_t)sizeof(Record) + 2 * layout->top_k;
    int64_t count = layout->record_count - index * CHUNK, room[MAX_PARTS] = {0};
    const uint8_t *records = layout->records + index * CHUNK * stride;
    uint32_t numbers[CHUNK], phases[CHUNK];
    Chunk chunk = work->chunks[index];
    count = count < CHUNK ? count : CHUNK;
    for (int64_t i = 0, source = 0; i < count; i++) {
        numbers[i] = ((Record *)(records + i * stride))->number;
        while (numbers[i] < total && numbers[i] >= starts[firsts[source + 1]]) source++;
        phases[i] = phase_of(layout, numbers[i], source);
        room[phases[i] * layout->parts >> PHASE_BITS] += (int64_t)sizeof(Tree) / 4 + layout->top_k + 1;
    }
    for (int64_t part = layout->first_part; part < layout->end_part; part++)
        chunk.ends[part] = chunk.trees[part] = work->trees + atomic_fetch_add(&work->taken_words, room[part]);
    uint16_t latest[work->ranks];
    memset(latest, 0, sizeof latest);

    Token token;
    token.source = 0, chunk.least = total, chunk.most = -1;
    for (int64_t i = 0; i < count; i++) {
        if ((token.number = numbers[i]) >= total) continue;
        if (token.number < chunk.least || token.number <= chunk.most) chunk.least = chunk.most < 0 ? token.number : -1;
        chunk.most = token.number;
        while (token.number >= starts[firsts[token.source + 1]]) token.source++;
        int kind = token.source == layout->me ? OWN : domains[token.source] == domains[layout->me] ? NEAR : FAR;
        Record *record = (Record *)(records + i * stride);
        if (!is_in_instalment(layout, token.phase = phases[i])) count_rows(work, &chunk, record, kind == OWN, latest, (uint16_t)(i + 1));
        else if (work->words[kind] == 1) add_tree(work, &chunk, record, &token, kind, 1);
        else add_tree(work, &chunk, record, &token, kind, work->words[kind]);
    }
    work->chunks[index] = chunk;
}

int find_trees(Work *work) {
    if (!prepare(work)) return NO_MEMORY;
    for_each(work, 0, work->chunk_count, find_in_chunk);
    for (int64_t i = 0, most = -1; i < work->chunk_count; i++) {
        if (work->chunks[i].least <= most) return MALFORMED;
        if (work->chunks[i].most > most) most = work->chunks[i].most;
    }
    for (int64_t base = 0; base <= work->ranks; base++) {
        int64_t next = work->layout->bases[base];
        for (Chunk *chunk = work->chunks; chunk < work->chunks + work->chunk_count; chunk++) {
            int64_t count = chunk->bases[base];
            chunk->bases[base] = next, next += count;
        }
        if (next != work->layout->bases[base + 1]) return MALFORMED;
    }
    return DONE;
}

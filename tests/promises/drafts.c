// load.c with other workers: threads of three processes keep mapping new memory, fill it, publish it, and check each other's every word.
//
// They map MB_PER_S, up to BUDGET_MIB. Seeds come from the clock, so work that is redone writes other bytes. The FLAW `drafts` flips one bit.
static void *draft(void *which);
#define WORK draft
#include "load.c"
#include <sys/wait.h>

enum { W = 512, EXTENT = 2 << 20, REGIONS = 16384, POKES = 6, CHILDREN = 2 };
enum { READ, ZEROED, DEV_ZERO, BYTE, LINE, FRAMED, STRIPES, SPECKS, TWICE, ERASED, DOWN, HALVES, WATCHED, PARTIAL, LONG_LINE, UNIQUE, KINDS };
enum { NONE, FILLING, HALF, DONE, GONE };
typedef struct { u64 state, lock, seed, kind, pages, at, process, maker, is_shared, pokes, checks, final; } __attribute__((aligned(128))) Region;
static struct { u64 next, bytes, ending, failed, stopped, finals, began, pages_checked, watches, torn_watches; Region all[REGIONS]; } *s;
static char *shared_arena, *private_arena;
static u64 process, budget, rate, everyone;
static __thread u64 who;

static void hear(void) { if (GET(s->failed)) _exit(1); if (!process) SET(threads[who].heard, GET(input) >> 32); }
static volatile u64 *page_of(Region *r, u64 page) { return (u64 *)((r->is_shared ? shared_arena : private_arena) + r->at) + page * W; }
static void lines(u64 *out, u64 seed, u64 period) { for (u64 i = 0; i < W; i++) out[i] = i < period ? mix(seed + i) : out[i - period]; }
static u64 poke_at(Region *r, u64 j) { return mix(r->seed + 77 + j) % (r->pages * W); }

static void expect(Region *r, u64 page, u64 *out) {
    u64 seed = r->seed, h = mix(seed + 1000 + page);
    switch (r->kind) {
    case READ: case ZEROED: case DEV_ZERO: case ERASED: memset(out, 0, BLOCK); break;
    case BYTE: memset(out, seed % 255 + 1, BLOCK); break;
    case STRIPES: h = mix(seed + page / (1 + seed % 9)); if (h % 3) lines(out, h, 8); else memset(out, 0, BLOCK); break;
    case PARTIAL: if (page % W < seed % W) lines(out, seed, 8); else memset(out, 0, BLOCK); break;
    case LONG_LINE: lines(out, seed, page % W > 480 ? 16 : 8); break;
    case UNIQUE: lines(out, h, W); break;
    default: lines(out, seed, seed & 64 ? 8 : 1);
    }
    if (r->kind == FRAMED && page == 0) out[0] = h, out[1] = ~h;
    if (r->kind == FRAMED && page == r->pages - 1) out[W - 1] = h;
    if (r->kind == SPECKS && h % 200 == 0) out[h >> 20 & 1 ? W - 1 : (h >> 24) % W] ^= 1ul << (h >> 40) % 64;
}

static void wrong(Region *r, const char *when, u64 page, u64 i, u64 got, u64 want) {
    dprintf(2, "WRONG %s %s: region %ld kind %lu shared %lu maker %lu.%lu reader %lu.%lu pokes %lu checks %lu page %lu word %lu is %lx, not %lx\n",
            *when == 'w' ? "tso" : "no-lost-write", when, r - s->all, r->kind, r->is_shared, r->process, r->maker, process, who, r->pokes, r->checks, page, i, got, want);
    SET(s->failed, 1), _exit(1);
}

static void check(Region *r, const char *when) {
    u64 want[W], is_down = micros() & 1;
    for (u64 n = 0; n < r->pages; n++, hear()) {
        u64 page = is_down ? r->pages - 1 - n : n, got;
        expect(r, page, want);
        for (u64 j = 0; j < r->pokes; j++) if (poke_at(r, j) / W == page) want[poke_at(r, j) % W] += mix(r->seed ^ j) | 1;
        volatile u64 *at = page_of(r, page);
        for (u64 i = 0; i < W; i++) if ((got = at[i]) != want[i]) wrong(r, when, page, i, got, want[i]);
    }
    ADD(s->pages_checked, r->pages);
}

// It is being filled upwards, so below a word that is seen filled, all must be.
static void watch(Region *r) {
    u64 want[W], is_filled = 0, has_blank = 0, got;
    expect(r, 0, want);
    for (u64 page = r->pages; page--; hear())
        for (long i = W - 1; i >= 0; i -= 73) {
            got = __atomic_load_n(page_of(r, page) + i, __ATOMIC_ACQUIRE);
            if (got != want[i] && (got || is_filled)) wrong(r, "watching", page, i, got, want[i]);
            is_filled |= !!got, has_blank |= !got;
        }
    ADD(s->watches, 1), ADD(s->torn_watches, is_filled && has_blank);
}

static void fill(Region *r, u64 first, u64 end) {
    u64 want[W];
    for (u64 n = first; n < end; n++, hear()) {
        u64 page = r->kind == DOWN ? end - 1 - n : n;
        if (r->kind == PARTIAL && page % W >= r->seed % W) continue;
        expect(r, page, want);
        volatile u64 *at = page_of(r, page);
        if (r->kind == WATCHED) for (u64 i = 0; i < W; i++) __atomic_store_n(at + i, want[i], __ATOMIC_RELEASE);
        else for (u64 i = 0; i < W; i++) at[i] = want[i];
    }
}

static void make(void) {
    Region *r = &s->all[ADD(s->next, 1)];
    u64 seed = mix(micros() * 64 + process * 16 + who), h = mix(seed), got;
    r->seed = seed, r->kind = h % KINDS, r->process = process, r->maker = who, r->is_shared = (h >> 8) % 3 == 0;
    r->pages = W * (r->kind == UNIQUE ? 1 : (h >> 16) % 16 ? 1 + (h >> 24) % 2 : 8);
    u64 bytes = r->pages * BLOCK;
    r->at = ADD(s->bytes, bytes);
    void *at = (void *)page_of(r, 0);
    if (!r->is_shared) need(mmap(at, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == at, "load", "no mapping");
    if (!r->is_shared && (h >> 32) % 12 == 0) madvise(at, bytes, MADV_NOHUGEPAGE);
    if ((h >> 40) % 2 || r->kind == READ)
        for (u64 page = 0; page < r->pages; page++, hear())
            for (u64 i = 0; i < W; i++) if ((got = page_of(r, page)[i])) wrong(r, "new memory", page, i, got, 0);
    switch (r->kind) {
    case READ: break;
    case ZEROED: memset(at, 0, bytes); break;
    case BYTE: memset(at, seed % 255 + 1, bytes); break;
    case DEV_ZERO: { int zero = open("/dev/zero", O_RDONLY); need(read(zero, at, bytes) > 0, "load", "no zeros"), close(zero); break; }
    case TWICE: case ERASED: memset(at, 0x5a, (h >> 44) % 2 ? bytes : BLOCK * (1 + (h >> 48) % 70)), fill(r, 0, r->pages); break;
    case HALVES: SET(r->state, HALF), fill(r, 0, r->pages / 2 - 3); ADD(r->final, 1); return;
    case WATCHED: SET(r->state, FILLING), usleep((h >> 44) % 20000); // falls through
    default: fill(r, 0, r->pages);
    }
    if (r - s->all > 20 && !process && r->kind != WATCHED && slip("drafts")) page_of(r, 300)[17] ^= 4;
    if ((h >> 52) % 4 == 0) check(r, "its maker");
    SET(r->state, DONE);
}

static int is_mine(Region *r) { return r->is_shared || r->process == process; }
static int is_maker(Region *r) { return r->process == process && r->maker == who; }

static int visit(Region *r, int is_again) {
    u64 state = GET(r->state), did = 1, h = mix(micros());
    if (state == NONE || state == GONE || !is_mine(r) || (!is_again && (is_maker(r) || GET(r->checks))) || __atomic_exchange_n(&r->lock, 1, __ATOMIC_ACQUIRE)) return 0;
    state = GET(r->state);
    if (state == FILLING) watch(r);
    else if (state == HALF) {
        fill(r, r->pages / 2 - 3, r->pages);
        while (!GET(r->final)) usleep(1000), hear();
        r->final = 0, SET(r->state, DONE);
    } else if (state == DONE && (is_again || !r->checks)) {
        // Some rest unread until later, so that they meet a fault as their maker left them.
        if (is_again || r->seed % 3) {
            check(r, r->checks ? "again" : "first reader");
            if (h % 4 == 0 && r->pokes < POKES) ADD(((u64 *)page_of(r, 0))[poke_at(r, r->pokes)], mix(r->seed ^ r->pokes) | 1), r->pokes++;
            else if (h % 16 == 1) madvise((void *)page_of(r, 0), r->pages * BLOCK, r->is_shared ? MADV_REMOVE : MADV_DONTNEED), SET(r->state, GONE);
            SET(r->checks, r->checks + 1);
        } else did = 0;
    } else did = 0;
    SET(r->lock, 0);
    return did;
}

static void *draft(void *which) {
    who = (u64)which;
    cpu_set_t cpu = {0};
    CPU_SET((who + process) % thread_count, &cpu), sched_setaffinity(0, sizeof cpu, &cpu);
    for (u64 again = 0; !GET(s->ending); hear(), usleep(15000)) {
        if (!process && GET(is_ending)) SET(s->ending, 1);
        u64 now = micros(), count = GET(s->next), bytes = GET(s->bytes);
        if (bytes < budget && bytes < (now - s->began) * rate && count < REGIONS - 64) make();
        for (u64 n = count > 24 ? count - 24 : 0; n < count && !visit(&s->all[n], 0); n++) {}
        if (count && now > again) visit(&s->all[mix(now + who) % count], 1), again = micros() + 700000;
    }
    for (ADD(s->stopped, 1); GET(s->stopped) < everyone; usleep(10000)) hear();
    for (Region *r = s->all; r < s->all + s->next; r++)
        if (is_mine(r) && r->state != GONE && !__atomic_exchange_n(&r->lock, 1, __ATOMIC_ACQUIRE)) {
            if (r->state == HALF) fill(r, r->pages / 2 - 3, r->pages);
            check(r, "at the end"), SET(r->final, 2);
        }
    ADD(s->finals, 1);
    if (process || who) return 0;
    while (GET(s->finals) < everyone) usleep(10000), hear();
    while (wait(0) > 0) {}
    pthread_mutex_lock(&lock);  // the reporter stops
    FILE *file = fopen("out/final", "w");
    for (Region *r = s->all; r < s->all + s->next; r++)
        need(r->final == 2 || r->state == GONE, "load", "a region is unchecked"), fprintf(file, "%ld %lx %lu %lu\n", r - s->all, r->seed, r->pokes, r->checks);
    fclose(file);
    dprintf(2, "drafted %lu regions, %lu MiB, %lu MiB checked, %lu watches, %lu in mid fill\n", s->next, s->bytes >> 20, s->pages_checked >> 8, s->watches, s->torn_watches);
    return 0;
}

// Syncs, and then prints, what has been checked.
static void *report(void *_) {
    static u64 told[REGIONS];
    static char text[2048];
    int file = open("out/checked", O_WRONLY | O_CREAT | O_APPEND, 0644);
    for (;; usleep(200000)) {
        char *end = text;
        pthread_mutex_lock(&lock);
        for (u64 n = 0, count = GET(s->next); n < count && end < text + 1900; n++) {
            u64 checks = GET(s->all[n].checks);
            if (checks != told[n]) end += sprintf(end, "checked %lu %lx %lu %lu\n", n, s->all[n].seed, GET(s->all[n].pokes), told[n] = checks);
        }
        if (end > text) need(write(file, text, end - text) == end - text && !fdatasync(file) && write(2, text, end - text) == end - text, "disk-errors", "a report failed");
        pthread_mutex_unlock(&lock);
    }
}

static char *arena(int how, int flags) {
    char *room = mmap(0, budget + (1ul << 30), PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    room = mmap((char *)((u64)room + EXTENT & -(u64)EXTENT), budget + (1ul << 29), how, flags | MAP_FIXED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    need(room != MAP_FAILED, "load", "no arena");
    return room;
}

__attribute__((constructor)) static void begin(int count, char **arguments) {
    int huge = open("/sys/kernel/mm/transparent_hugepage/shmem_enabled", O_WRONLY);
    if (write(huge, "always", 6) != 6) dprintf(2, "shared memory has small pages\n");
    thread_count = atoi(arguments[1]), everyone = thread_count + 2 * CHILDREN, budget = atol(getenv("BUDGET_MIB")) << 20, rate = atol(getenv("MB_PER_S"));
    s = mmap(0, sizeof *s, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    s->began = micros(), shared_arena = arena(PROT_READ | PROT_WRITE, MAP_SHARED), private_arena = arena(PROT_NONE, MAP_PRIVATE);
    for (u64 child = 1; child <= CHILDREN; child++)
        if (!fork()) {
            pthread_t other;
            process = child, spawn(draft, 1, &other), draft(0), pthread_join(other, 0), _exit(0);
        }
    spawn(report, 0, 0);
}

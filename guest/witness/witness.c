// witness DISK PORT: the load that spanvm-verify puts on Linux. It runs until stdin brings a `q`.
//
// One thread on each CPU changes and checks pages that all share, unmaps some, and reports progress. A server takes
// numbered records over TCP, and confirms each once it is synced to DISK. Every line on stdout ends in the same seal as
// the toy guest's: " |TIME HEARD INPUT_DIGEST OUTPUT_DIGEST".

#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

typedef unsigned long u64;

enum { PAGES = 2048, WORDS = 512, MAX_CPUS = 512, MAX_RECORDS = 16384, SECTOR_BYTES = 512 };
enum { PULSE_NS = 100000000, REST_US = 2000 };

// The stamp is the guest's time, so a record that is written again after a rollback differs.
struct record {
    u64 number, payload, stamp;
};

static pthread_mutex_t output = PTHREAD_MUTEX_INITIALIZER;
static u64 heard; // These three are guarded by `output`.
static unsigned input_digest, output_digest;

static u64 (*pages)[WORDS];
static u64 sums[PAGES]; // A page and its sum belong to the thread that set `busy`.
static atomic_uint busy[PAGES], stopping;
static _Atomic u64 all_steps;

static struct record records[MAX_RECORDS];
static int disk;

// The processor's own clock, since the kernel would hide a step backwards.
static u64 ticks(void) {
    u64 time;
    asm volatile("rdtime %0" : "=r"(time)::"memory");
    return time;
}

static u64 nanoseconds(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000ul + time.tv_nsec;
}

static unsigned digest(unsigned so_far, unsigned char byte) {
    return (so_far ^ byte) * 16777619;
}

static u64 next_random(u64 *state) {
    u64 x = *state += 0x9e3779b97f4a7c15;
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    return x ^ x >> 27;
}

__attribute__((format(printf, 1, 2))) static void say(const char *format, ...) {
    char line[256];
    va_list arguments;
    va_start(arguments, format);
    int length = vsprintf(line, format, arguments);
    va_end(arguments);

    pthread_mutex_lock(&output);
    length += sprintf(line + length, " |%lx %lx %x ", ticks(), heard, input_digest);
    for (int i = 0; i < length; i++)
        output_digest = digest(output_digest, line[i]);
    length += sprintf(line + length, "%x\n", output_digest);
    if (write(STDOUT_FILENO, line, length) != length)
        err(1, "stdout");
    pthread_mutex_unlock(&output);
}

static u64 sum_of(const u64 *page) {
    u64 sum = 0;
    for (int i = 0; i < WORDS; i++)
        sum += page[i] * (2 * i + 1);
    return sum;
}

static void check_page(u64 page) {
    if (sum_of(pages[page]) == sums[page])
        return;
    say("WRONG witness page %lu sums to %lx, not %lx", page, sum_of(pages[page]), sums[page]);
    exit(1);
}

// A CPU that kept its mapping of a discarded page would find the old content there, and not zeros.
static void change_page(u64 page, u64 *random) {
    u64 dice = next_random(random) % 16;
    if (dice == 0) {
        madvise(pages[page], sizeof pages[page], MADV_DONTNEED);
        sums[page] = 0;
        return;
    }
    for (u64 i = dice < 6 ? 0 : next_random(random) % WORDS; i < WORDS; i += dice < 6 ? 1 : WORDS)
        pages[page][i] ^= next_random(random);
    sums[page] = sum_of(pages[page]);
}

static void *work(void *argument) {
    u64 cpu = (u64)argument, random = cpu << 32 ^ ticks(), steps = 0, next_pulse = 0;
    cpu_set_t only = {0};
    CPU_SET(cpu, &only);
    if (sched_setaffinity(0, sizeof only, &only) != 0)
        err(1, "cpu %lu", cpu);
    for (; !stopping; steps++, all_steps++) {
        u64 page = next_random(&random) % (steps % 2 ? PAGES : 16);
        if (!atomic_exchange(&busy[page], 1)) {
            check_page(page);
            change_page(page, &random);
            busy[page] = 0;
        }
        if (nanoseconds() >= next_pulse) {
            say("pulse cpu=%lu step=%lu", cpu, steps);
            next_pulse = nanoseconds() + PULSE_NS;
        }
        if (steps % 8 == 0)
            usleep(REST_US);
    }
    return (void *)steps;
}

static void *serve_connection(void *argument) {
    int connection = (long)argument;
    for (struct record record; recv(connection, &record, sizeof record, MSG_WAITALL) == sizeof record;) {
        if (record.number >= MAX_RECORDS)
            errx(1, "no room for record %lu", record.number);
        record.stamp = ticks();
        records[record.number] = record;
        if (pwrite(disk, &record, sizeof record, record.number * SECTOR_BYTES) != sizeof record || fdatasync(disk) != 0)
            err(1, "record %lu", record.number);
        if (send(connection, &record, sizeof record, MSG_NOSIGNAL) != sizeof record)
            break;
    }
    close(connection);
    return NULL;
}

static pthread_t start(void *(*function)(void *), long argument) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, function, (void *)argument) != 0)
        errx(1, "cannot start a thread");
    return thread;
}

static void *serve(void *listener) {
    for (int connection; (connection = accept((long)listener, NULL, NULL)) >= 0;) {
        setsockopt(connection, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
        pthread_detach(start(serve_connection, connection));
    }
    err(1, "accept");
}

static int listen_on(int port) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port)};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)&address, sizeof address) != 0 || listen(listener, 8) != 0)
        err(1, "port %d", port);
    return listener;
}

static void hear_until_told_to_stop(void) {
    for (char byte = 0; byte != 'q';) {
        if (read(STDIN_FILENO, &byte, 1) != 1)
            errx(1, "stdin ended");
        pthread_mutex_lock(&output);
        heard++;
        input_digest = digest(input_digest, byte);
        pthread_mutex_unlock(&output);
    }
    stopping = 1;
}

int main(int count, char **arguments) {
    static pthread_t workers[MAX_CPUS];
    if (count != 3)
        errx(2, "usage: witness DISK PORT");
    if ((disk = open(arguments[1], O_RDWR)) < 0)
        err(1, "%s", arguments[1]);
    pages = mmap(NULL, PAGES * sizeof *pages, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pages == MAP_FAILED)
        err(1, "no memory");
    madvise(pages, PAGES * sizeof *pages, MADV_NOHUGEPAGE); // So that first touches spread them over the nodes.

    start(serve, listen_on(atoi(arguments[2])));
    long cpus = sysconf(_SC_NPROCESSORS_ONLN);
    for (long cpu = 0; cpu < cpus; cpu++)
        workers[cpu] = start(work, cpu);
    hear_until_told_to_stop();

    u64 steps = 0;
    for (long cpu = 0; cpu < cpus; cpu++) {
        void *own_steps;
        pthread_join(workers[cpu], &own_steps);
        steps += (u64)own_steps;
    }
    for (u64 page = 0; page < PAGES; page++)
        check_page(page);
    for (struct record *record = records; record < records + MAX_RECORDS; record++)
        if (record->stamp)
            say("record %lx %lx %lx", record->number, record->payload, record->stamp);
    say("%s witness steps=%lu counted=%lu", steps == all_steps ? "ok" : "WRONG", steps, all_steps);
    return steps != all_steps;
}

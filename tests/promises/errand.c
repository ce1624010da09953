// What the cases need in the guest, and its image lacks: `errand send PORT BYTES`, `errand echo PORT`, `errand list FOLDER`, `errand nap CPUS` and `errand allocate FILE BYTES`.
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static int first_caller(int port) {
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {AF_INET, htons(port)};
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 1)) exit(1);
    puts("up");
    return accept(listener, 0, 0);
}

// Writes zeros to the first caller, and exits while they are still on their way.
static int send_zeros(int port, long bytes) { return write(first_caller(port), calloc(bytes, 1), bytes) != bytes; }

// Sends back what comes, on a socket that hears of every error on the way.
static int echo(int port) {
    static char piece[65536];
    int caller = first_caller(port), length;
    setsockopt(caller, IPPROTO_IP, IP_RECVERR, &(int){1}, sizeof(int));
    while ((length = read(caller, piece, sizeof piece)) > 0 && write(caller, piece, length) == length) continue;
    if (length) perror("echo");
    return length != 0;
}

// Counts a folder's entries, and waits for a line of input after the first. Like most programs, it takes an error for the end.
static int list(const char *path) {
    DIR *folder = opendir(path);
    long count = 0;
    while (readdir(folder))
        if (!count++) puts("up"), getchar();
    printf("%ld\n", count);
    return 0;
}

static double seconds(void) { struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now); return now.tv_sec + now.tv_nsec / 1e9; }

// Sleeps for 10 ms, 20 times on each CPU. It names any on which that ends early, or takes 5 s in all.
static int nap(int cpus) {
    for (int cpu = 0; cpu < cpus; cpu++) {
        cpu_set_t only = {0};
        CPU_SET(cpu, &only);
        if (sched_setaffinity(0, sizeof only, &only)) return 1;
        double began = seconds();
        for (int turn = 0; turn < 20; turn++) usleep(10000);
        double took = seconds() - began;
        if (took < 0.2 || took > 5) printf("CPU %d slept for %.2f s\n", cpu, took);
    }
    return 0;
}

int main(int count, char **words) {
    setlinebuf(stdout);
    if (*words[1] == 's') return send_zeros(atoi(words[2]), atol(words[3]));
    if (*words[1] == 'e') return echo(atoi(words[2]));
    if (*words[1] == 'l') return list(words[2]);
    if (*words[1] == 'n') return nap(atoi(words[2]));
    return fallocate(open(words[2], O_WRONLY | O_CREAT, 0644), 0, 0, atol(words[3])) != 0;
}

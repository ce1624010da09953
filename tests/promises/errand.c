// What the cases need in the guest, and its image lacks: `errand send PORT BYTES`, `errand echo PORT`, `errand list FOLDER` and `errand allocate FILE BYTES`.
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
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

int main(int count, char **words) {
    setlinebuf(stdout);
    if (*words[1] == 's') return send_zeros(atoi(words[2]), atol(words[3]));
    if (*words[1] == 'e') return echo(atoi(words[2]));
    if (*words[1] == 'l') return list(words[2]);
    return fallocate(open(words[2], O_WRONLY | O_CREAT, 0644), 0, 0, atol(words[3])) != 0;
}

// A server that asks for errors, speaks when told to, and says how its next read went.
#include <netinet/in.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
    struct sockaddr_in address = {AF_INET, htons(7)};
    int listener = socket(AF_INET, SOCK_STREAM, 0), on = 1;
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 1)) return 2;
    dprintf(1, "up\n");
    int caller = accept(listener, 0, 0);
    setsockopt(caller, IPPROTO_IP, IP_RECVERR, &on, sizeof on);
    dprintf(caller, "ready\n");
    while (access("/tmp/speak", F_OK)) usleep(100000);
    dprintf(caller, "spoken\n");
    char byte;
    dprintf(1, read(caller, &byte, 1) == 1 ? "read: fine\n" : "read: %m\n");
    pause();
}

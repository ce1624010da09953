// Calls to the servers of --reach. The runner listens at each server's address, and carries a call over a line that the gateway has opened.
//
// crates/tools/forward/src/reach.rs says how a line is taken. Each direction ends on its own, and anything else that ends one side resets the other.

#include <arpa/inet.h>
#include <errno.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "runner.h"

enum { LINE_PORT = 2, GUEST = 0x0a00020f, GATEWAY = 0x0a000202, MOST_SERVERS = 256, RETRY_US = 100000 };

// One direction of a call.
struct half {
    int from, to;
    size_t held, sent;
    bool has_ended;
    char bytes[COPY_BYTES];
};

struct call {
    uint8_t server;
    struct half out, in;
};

static struct pollfd listeners[MOST_SERVERS];
static uint32_t addresses[MOST_SERVERS];
static int server_count, lines;
// The calls that have no line yet, those whose callers have more for their servers, and all that those have passed on.
static atomic_long waiting_calls, sending_calls, sent_bytes;

static int listen_at(uint32_t address, uint16_t port, int flags) {
    struct sockaddr_in place = {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(address)}};
    int listener = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC | flags, 0);
    // Each connection inherits this.
    setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    if (bind(listener, &place, sizeof place) != 0 || listen(listener, SOMAXCONN) != 0)
        fail("take calls for the --reach", inet_ntoa(place.sin_addr));
    return listener;
}

static bool is_servers_address(uint32_t address) {
    for (int server = 0; server < server_count; server++)
        if (addresses[server] == address)
            return true;
    return false;
}

void add_server(struct record record) {
    uint32_t address = record.header.number;
    char text[INET_ADDRSTRLEN];
    inet_ntop(AF_INET, &(uint32_t){htonl(address)}, text, sizeof text);
    if (*record.name && !is_servers_address(address)) {
        FILE *hosts = fopen("/etc/hosts", "ae");
        if (!hosts || fprintf(hosts, "%s %s\n", text, record.name) < 0 || fclose(hosts) != 0)
            fail("write", "/etc/hosts");
    }
    bool is_there = address >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET || is_servers_address(address);
    if (!is_there && !run_tool((char *[]){"/usr/bin/busybox", "ip", "address", "add", text, "dev", "lo", NULL}, -1))
        fail("give the guest the address", text);
    if (server_count == 0)
        lines = listen_at(GUEST, LINE_PORT, 0);
    listeners[server_count] = (struct pollfd){listen_at(address, record.header.mode, SOCK_NONBLOCK), POLLIN, 0};
    addresses[server_count++] = address;
}

// Waits for as long as there is no client.
static int take_line(uint8_t server) {
    for (;;) {
        struct sockaddr_in peer;
        uint8_t ready;
        int line = accept4(lines, &peer, &(socklen_t){sizeof peer}, SOCK_CLOEXEC);
        if (line < 0)
            usleep(RETRY_US);
        else if (ntohl(peer.sin_addr.s_addr) == GATEWAY && send(line, &server, 1, MSG_NOSIGNAL) == 1 && TEMP_FAILURE_RETRY(read(line, &ready, 1)) == 1)
            return send(line, &ready, 1, MSG_NOSIGNAL), line;
        else
            close(line);
    }
}

// Moves what can move at once, and says what to wait for. Returns false if a side has failed.
static bool pump(struct half *half, struct pollfd *awaited, atomic_long *moved_bytes) {
    bool is_empty = half->sent == half->held;
    ssize_t count = half->has_ended ? 0
                    : is_empty      ? recv(half->from, half->bytes, sizeof half->bytes, MSG_DONTWAIT)
                                    : send(half->to, half->bytes + half->sent, half->held - half->sent, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN)
        return false;
    if (count > 0 && is_empty) {
        half->held = count, half->sent = 0;
    } else if (count > 0) {
        half->sent += count;
        *moved_bytes += count;
    } else if (count == 0 && !half->has_ended) {
        half->has_ended = true;
        shutdown(half->to, SHUT_WR);
    }
    is_empty = half->sent == half->held;
    *awaited = (struct pollfd){half->has_ended ? -1 : is_empty ? half->from : half->to, is_empty ? POLLIN : POLLOUT, 0};
    return true;
}

// A reset overtakes what has not been sent, so a side first gets the time to take the other's last words.
static void reset(int socket) {
    struct tcp_info info;
    for (int waited_ms = 0, unsent; waited_ms < STALL_S * 1000; waited_ms += LOOK_MS) {
        bool is_open = getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &(socklen_t){sizeof info}) == 0 && info.tcpi_state != TCP_CLOSE;
        if (!is_open || ioctl(socket, TIOCOUTQ, &unsent) != 0 || unsent == 0)
            break;
        usleep(LOOK_MS * 1000);
    }
    setsockopt(socket, SOL_SOCKET, SO_LINGER, &(struct linger){.l_onoff = 1}, sizeof(struct linger));
}

static void *carry(void *argument) {
    struct call *call = argument;
    struct pollfd awaited[2];
    atomic_long received_bytes = 0;
    bool is_sending = true, is_sound;
    call->out.to = call->in.from = take_line(call->server);
    waiting_calls--;
    while ((is_sound = pump(&call->out, &awaited[0], &sent_bytes) && pump(&call->in, &awaited[1], &received_bytes)) &&
           !(call->out.has_ended && call->in.has_ended)) {
        if (is_sending && call->out.has_ended) {
            is_sending = false;
            sending_calls--;
        }
        poll(awaited, 2, -1);
    }
    for (struct half *half = &call->out; half <= &call->in; half++) {
        if (!is_sound)
            reset(half->to);
        close(half->to);
    }
    sending_calls -= is_sending;
    free(call);
    return NULL;
}

// A call counts from before it leaves its listener's queue.
static void take_call(int server) {
    pthread_t thread;
    struct call *call = calloc(1, sizeof *call);
    waiting_calls++;
    sending_calls++;
    int caller = call ? accept4(listeners[server].fd, NULL, NULL, SOCK_CLOEXEC) : -1;
    if (caller >= 0) {
        call->server = server, call->out.from = call->in.to = caller;
        if (pthread_create(&thread, NULL, carry, call) == 0)
            return (void)pthread_detach(thread);
        reset(caller);
        close(caller);
    }
    waiting_calls--;
    sending_calls--;
    free(call);
    usleep(RETRY_US);
}

bool has_servers(void) {
    return server_count > 0;
}

_Noreturn void *take_calls(void *unused) {
    (void)unused;
    for (;;)
        if (poll(listeners, server_count, -1) > 0)
            for (int server = 0; server < server_count; server++)
                if (listeners[server].revents)
                    take_call(server);
}

static bool has_queued_call(void) {
    for (int server = 0; server < server_count; server++)
        if (poll(&(struct pollfd){listeners[server].fd, POLLIN, 0}, 1, 0) > 0)
            return true;
    return false;
}

// Call it when no process is left. Waits until the lines have all that callers have sent. Returns false if none has moved for STALL_S.
bool drain_calls(void) {
    for (long stalled_ms = 0, before = -1; has_queued_call() || sending_calls > 0; stalled_ms += LOOK_MS) {
        if (waiting_calls > 0 || sent_bytes != before)
            before = sent_bytes, stalled_ms = 0;
        if (stalled_ms > STALL_S * 1000)
            return false;
        usleep(LOOK_MS * 1000);
    }
    return true;
}

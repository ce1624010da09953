// net: vCPUs take turns to find the gateway by ARP and to ping it, and the echo comes back
// unchanged.
//
// A network may lose frames, so a question is repeated until it is answered, however long that
// takes.

#include "drivers/virtio.h"

enum { TYPE_IP = 0x0800, TYPE_ARP = 0x0806, PROTOCOL_ICMP = 1 };
enum { ARP_REQUEST = 1, ARP_REPLY = 2, ECHO_REPLY = 0, ECHO_REQUEST = 8 };
enum { MOST_PAYLOAD_BYTES = 1400, RETRY_US = 500000 };

static const u8 our_ip[4] = {10, 0, 2, 15}, gateway_ip[4] = {10, 0, 2, 2};

// Every field falls on its natural alignment, so there is no padding. Numbers are big-endian.
struct frame {
    u8 to[6], from[6];
    u16 type;
    union {
        struct arp {
            u16 hardware, protocol;
            u8 hardware_bytes, protocol_bytes;
            u16 operation;
            u8 sender_mac[6], sender_ip[4], target_mac[6], target_ip[4];
        } arp;
        struct {
            struct ip {
                u8 version_and_length, service;
                u16 bytes, id, fragment;
                u8 hops, protocol;
                u16 checksum;
                u8 from[4], to[4];
            } ip;
            struct echo {
                u8 type, code;
                u16 checksum, id, sequence;
            } echo;
            u8 payload[];
        };
        u8 bytes[MAX_FRAME_BYTES - 14];
    };
};

static u8 our_mac[6];
static u64 rounds;

static void setup(void)
{
    rounds = option("rounds", 20);
    net_open(our_mac);
}

static u16 big_endian(u16 value)
{
    return value << 8 | value >> 8;
}

// RFC 1071, for an even number of bytes.
static u16 checksum(const void *data, u32 bytes)
{
    u32 sum = 0;
    for (u32 i = 0; i < bytes / 2; i++)
        sum += ((const u16 *)data)[i];
    while (sum >> 16)
        sum = (sum & 0xffff) + (sum >> 16);
    return ~sum;
}

static void send_arp(u16 operation, const u8 *mac, const u8 *ip)
{
    struct frame frame = {.type = big_endian(TYPE_ARP),
                          .arp = {big_endian(1), big_endian(TYPE_IP), 6, 4, big_endian(operation)}};
    memcpy(frame.to, mac, 6);
    memcpy(frame.from, our_mac, 6);
    memcpy(frame.arp.sender_mac, our_mac, 6);
    memcpy(frame.arp.sender_ip, our_ip, 4);
    memcpy(frame.arp.target_mac, mac, 6);
    memcpy(frame.arp.target_ip, ip, 4);
    net_send(&frame, 60);
}

static bool is_arp(const struct frame *frame, u16 operation)
{
    return frame->type == big_endian(TYPE_ARP) && frame->arp.operation == big_endian(operation) &&
           !memcmp(frame->arp.target_ip, our_ip, 4);
}

// Receives a frame, and answers it if it asks for our address.
static u32 receive(struct frame *frame, u64 deadline)
{
    u32 bytes = net_receive(frame, deadline);
    if (bytes && is_arp(frame, ARP_REQUEST))
        send_arp(ARP_REPLY, frame->arp.sender_mac, frame->arp.sender_ip);
    return bytes;
}

static void find_gateway(u8 mac[6])
{
    for (struct frame reply;;) {
        send_arp(ARP_REQUEST, (const u8 *)"\xff\xff\xff\xff\xff\xff", gateway_ip);
        for (u64 deadline = now() + microseconds(RETRY_US); receive(&reply, deadline);) {
            if (is_arp(&reply, ARP_REPLY) && !memcmp(reply.arp.sender_ip, gateway_ip, 4)) {
                memcpy(mac, reply.arp.sender_mac, 6);
                return;
            }
        }
    }
}

// Returns the frame's length.
static u32 make_ping(struct frame *frame, u64 round)
{
    u32 payload_bytes = MOST_PAYLOAD_BYTES - random() % 690 * 2;
    memcpy(frame->from, our_mac, 6);
    frame->type = big_endian(TYPE_IP);
    frame->ip =
        (struct ip){.version_and_length = 0x45,
                    .hops = 64,
                    .protocol = PROTOCOL_ICMP,
                    .bytes = big_endian(sizeof(struct ip) + sizeof(struct echo) + payload_bytes)};
    memcpy(frame->ip.from, our_ip, 4);
    memcpy(frame->ip.to, gateway_ip, 4);
    frame->ip.checksum = checksum(&frame->ip, sizeof(struct ip));
    frame->echo = (struct echo){.type = ECHO_REQUEST, .id = round >> 16, .sequence = round};
    for (u32 i = 0; i < payload_bytes; i++)
        frame->payload[i] = mix(round, i);
    frame->echo.checksum = checksum(&frame->echo, sizeof(struct echo) + payload_bytes);
    return offsetof(struct frame, payload) + payload_bytes;
}

static bool answers(const struct frame *reply, const struct frame *ping)
{
    return reply->type == ping->type && reply->ip.protocol == PROTOCOL_ICMP &&
           reply->echo.type == ECHO_REPLY && reply->echo.id == ping->echo.id &&
           reply->echo.sequence == ping->echo.sequence;
}

static void ping_gateway(u64 round)
{
    struct frame ping, reply;
    find_gateway(ping.to);
    u32 bytes = make_ping(&ping, round), payload_bytes = bytes - offsetof(struct frame, payload);
    for (;;) {
        net_send(&ping, bytes);
        u64 deadline = now() + microseconds(RETRY_US);
        for (u32 reply_bytes; (reply_bytes = receive(&reply, deadline));) {
            if (!answers(&reply, &ping))
                continue;
            require(reply_bytes >= bytes && !memcmp(reply.payload, ping.payload, payload_bytes),
                    "cpu=%u: ping %lu came back changed", self->id, round);
            return;
        }
    }
}

static u64 run(u64 pass)
{
    u64 echoes = 0;
    for (u64 round = pass * rounds; round < (pass + 1) * rounds; round++) {
        if (self->id == mix(round, 0) % machine.cpus) {
            ping_gateway(round);
            echoes++;
        }
        barrier();
        progress();
    }
    return echoes;
}

static void report(u64 total)
{
    ok("cpus=%u echoes=%lu", machine.cpus, total);
}

PROGRAM("net", setup, net_join, run, report);

// Usage: relay PID... Joins the network namespaces of five processes by TUN devices with fixed delays.
// Site i has the address 192.0.2.(i + 1). SIGUSR1 toggles a partition of site 1.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

#define SITE_COUNT 5
// Regions 0, 1 and 2, the signers, and the load in region 1.
static const int ROUND_TRIPS_MS[SITE_COUNT][SITE_COUNT] = {
    {0, 90, 140, 80, 90}, {90, 0, 60, 80, 1}, {140, 60, 0, 80, 60}, {80, 80, 80, 0, 80}, {90, 1, 60, 80, 0}};
struct packet { struct packet *next; double due_ms; int size; char bytes[]; };
static struct packet *heads[SITE_COUNT][SITE_COUNT], *tails[SITE_COUNT][SITE_COUNT];
static volatile sig_atomic_t is_partitioned;

static void toggle_partition(int signal_number) { is_partitioned = !is_partitioned; }

static double get_time_ms(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

int main(int argc, char **argv) {
    struct pollfd devices[SITE_COUNT];
    static unsigned char buffer[65536];
    assert(argc == SITE_COUNT + 1);
    for (int site = 0; site < SITE_COUNT; site++) {
        char path[64];
        struct ifreq request = {.ifr_name = "tun0", .ifr_flags = IFF_TUN | IFF_NO_PI};
        snprintf(path, sizeof path, "/proc/%s/ns/net", argv[site + 1]);
        assert(setns(open(path, O_RDONLY), CLONE_NEWNET) == 0);
        devices[site] = (struct pollfd){open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN};
        assert(ioctl(devices[site].fd, TUNSETIFF, &request) == 0);
    }
    signal(SIGUSR1, toggle_partition);
    for (;;) {
        poll(devices, SITE_COUNT, 1);
        double now_ms = get_time_ms();
        for (int source = 0; source < SITE_COUNT; source++) {
            for (int size; (size = read(devices[source].fd, buffer, sizeof buffer)) >= 20;) {
                unsigned target = buffer[19] - 1;
                if (buffer[0] >> 4 != 4 || target >= SITE_COUNT || (is_partitioned && (source == 1 || target == 1))) continue;
                struct packet *packet = malloc(sizeof *packet + size);
                *packet = (struct packet){NULL, now_ms + ROUND_TRIPS_MS[source][target] / 2.0, size};
                memcpy(packet->bytes, buffer, size);
                *(heads[source][target] ? &tails[source][target]->next : &heads[source][target]) = packet;
                tails[source][target] = packet;
            }
            for (int target = 0; target < SITE_COUNT; target++)
                for (struct packet *packet; (packet = heads[source][target]) && packet->due_ms <= now_ms; free(packet)) {
                    write(devices[target].fd, packet->bytes, packet->size);
                    heads[source][target] = packet->next;
                }
        }
    }
}

// Forwards packets between two TUN devices with delay, jitter and loss. Each flow stays in order.
// Usage: forward FD FD ONE_WAY_MS JITTER_MS LOSS_FRACTION BURST_MS. Jitter and loss start with SIGUSR1.
// A loss also drops the packets of the same pair of ports for BURST_MS. It reports its own stalls, which spoil a run.
#define _GNU_SOURCE
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

#define MAX_PACKETS 1000000
struct packet { double due; int length; char *bytes; };
static struct packet heap[MAX_PACKETS];
static double last_due[1 << 20], burst_end[1 << 20];
static int count;
static volatile sig_atomic_t is_impaired;

static void start_impairment(int signal) { is_impaired = 1; }

static double get_time(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static void push_packet(struct packet packet) {
    int index = count++;
    for (; index && heap[(index - 1) / 2].due > packet.due; index = (index - 1) / 2) heap[index] = heap[(index - 1) / 2];
    heap[index] = packet;
}

static struct packet pop_packet(void) {
    struct packet first = heap[0], last = heap[--count];
    int index = 0;
    for (int child = 1; child < count; index = child, child = 2 * child + 1) {
        child += child + 1 < count && heap[child + 1].due < heap[child].due;
        if (last.due <= heap[child].due) break;
        heap[index] = heap[child];
    }
    heap[index] = last;
    return first;
}

int main(int argc, char **argv) {
    signal(SIGUSR1, start_impairment);
    int side = fork() == 0, input = atoi(argv[1 + side]), output = atoi(argv[2 - side]);
    double delay = atof(argv[3]) / 1e3, jitter = atof(argv[4]) / 1e3, loss = atof(argv[5]), burst = atof(argv[6]) / 1e3;
    static unsigned char bytes[65536];
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    srand48(getpid());
    for (double idle_at = get_time();;) {
        double wait = count ? heap[0].due - get_time() : 0.5;
        struct timespec timeout = {0, wait > 0 ? wait * 1e9 : 0};
        int is_readable = ppoll(&(struct pollfd){input, POLLIN}, 1, &timeout, NULL) > 0;
        double lag = count ? get_time() - heap[0].due : 0;
        if (is_impaired && lag > 0.02) fprintf(stderr, "the forwarder was %.0f ms late\n", lag * 1e3);
        if (!is_readable || !count) {
            if (is_impaired && count && get_time() - idle_at > 0.2) fprintf(stderr, "the forwarder was busy for %.0f ms\n", (get_time() - idle_at) * 1e3);
            idle_at = get_time();
        }
        if (is_readable) {
            int length = read(input, bytes, sizeof bytes);
            unsigned ports;
            memcpy(&ports, bytes + 20, 4);
            unsigned flow = (ports + bytes[9]) * 2654435761u >> 12;
            double now = get_time();
            if (is_impaired && drand48() < loss) burst_end[flow] = now + burst;
            if (length > 0 && now > burst_end[flow] && count < MAX_PACKETS) {
                double due = now + delay + is_impaired * jitter * drand48();
                last_due[flow] = due > last_due[flow] ? due : last_due[flow] + 1e-7;
                push_packet((struct packet){last_due[flow], length, memcpy(malloc(length), bytes, length)});
            }
        }
        while (count && heap[0].due <= get_time()) {
            struct packet packet = pop_packet();
            if (write(output, packet.bytes, packet.length) < 0) continue;
            free(packet.bytes);
        }
    }
}

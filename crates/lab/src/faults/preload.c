/* Preloaded into a node to inject disk and clock faults without privileges.
 *
 * FAULT_CONTROL_FILE holds a `struct control` that the lab changes while the node runs.
 * Disk faults apply to the files under FAULT_DATA_DIRECTORY. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

/* As `DiskState` in preload.rs. */
enum { HEALTHY, FULL, BLOCKED, SYNC_FAILS, CRASH_AT_SYNC };

struct control {
    int64_t disk_state;
    int64_t clock_offset_s;
    int64_t sync_delay_us;
};

static const struct control no_faults;
static const volatile struct control *control = &no_faults;
static const char *data_directory;

__attribute__((constructor)) static void map_control_file(void) {
    data_directory = getenv("FAULT_DATA_DIRECTORY");
    int descriptor = open(getenv("FAULT_CONTROL_FILE"), O_RDONLY);
    control = mmap(NULL, sizeof *control, PROT_READ, MAP_SHARED, descriptor, 0);
    if (control == MAP_FAILED) abort();
    close(descriptor);
}

static int is_data_file(int descriptor) {
    char link[32], path[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, sizeof path);
    ssize_t prefix_length = strlen(data_directory);
    return length >= prefix_length && memcmp(path, data_directory, prefix_length) == 0;
}

/* Returns the error number of the call, or 0 to let it proceed. */
static int inject_disk_fault(int descriptor, int is_sync) {
    if (is_sync && control->sync_delay_us > 0 && is_data_file(descriptor)) usleep(control->sync_delay_us);
    if (control->disk_state == HEALTHY || !is_data_file(descriptor)) return 0;
    while (control->disk_state == BLOCKED) usleep(10000);
    if (control->disk_state == CRASH_AT_SYNC && is_sync) kill(getpid(), SIGKILL);
    if (control->disk_state == SYNC_FAILS && is_sync) return EIO;
    return control->disk_state == FULL ? ENOSPC : 0;
}

#define LOAD_ORIGINAL(name) \
    static __typeof__(name) *original; \
    if (!original) original = dlsym(RTLD_NEXT, #name)

#define WRAP_DISK_CALL(type, name, is_sync, parameters, arguments) \
    type name parameters { \
        LOAD_ORIGINAL(name); \
        int error = inject_disk_fault(descriptor, is_sync); \
        if (error == 0) return original arguments; \
        errno = error; \
        return -1; \
    }

WRAP_DISK_CALL(ssize_t, write, 0, (int descriptor, const void *data, size_t size), (descriptor, data, size))
WRAP_DISK_CALL(ssize_t, writev, 0, (int descriptor, const struct iovec *parts, int count), (descriptor, parts, count))
WRAP_DISK_CALL(ssize_t, pwrite64, 0, (int descriptor, const void *data, size_t size, off64_t offset), (descriptor, data, size, offset))
WRAP_DISK_CALL(int, fsync, 1, (int descriptor), (descriptor))
WRAP_DISK_CALL(int, fdatasync, 1, (int descriptor), (descriptor))

int clock_gettime(clockid_t clock, struct timespec *time) {
    LOAD_ORIGINAL(clock_gettime);
    int result = original(clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += control->clock_offset_s;
    return result;
}

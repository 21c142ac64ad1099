// Preloaded into a process, this adds to its wall clock the seconds in the file that AUDIT_CLOCK names: a 64-bit integer.
// The monotonic clock is left alone, so a change of that number is a step. To a node, a suspension is the same.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static int (*true_clock)(clockid_t, struct timespec *);
static volatile int64_t *skew_s;

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!true_clock) true_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int result = true_clock(clock, time);
    if (skew_s && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) time->tv_sec += *skew_s;
    return result;
}

__attribute__((constructor)) static void map_the_skew(void) {
    skew_s = mmap(NULL, sizeof *skew_s, PROT_READ, MAP_SHARED, open(getenv("AUDIT_CLOCK"), O_RDONLY), 0);
}

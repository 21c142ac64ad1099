// Preloaded into a server, this adds to its wall clock the seconds in the file that AUDIT_CLOCK names.
// A second number there is added to the boot clock as well, as if the machine had been suspended for so long.

#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static int (*true_clock)(clockid_t, struct timespec *);
static volatile struct { int64_t skew_s, suspended_s; } *added;

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!true_clock) true_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int result = true_clock(clock, time);
    if (!added) return result;
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += added->skew_s + added->suspended_s;
    if (clock == CLOCK_BOOTTIME) time->tv_sec += added->suspended_s;
    return result;
}

__attribute__((constructor)) static void map_the_skew(void) {
    added = mmap(NULL, sizeof *added, PROT_READ, MAP_SHARED, open(getenv("AUDIT_CLOCK"), O_RDONLY), 0);
}

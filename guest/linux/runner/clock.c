// The date, which Linux takes from the real-time clock only at boot.
//
// That clock leaps forward after a suspension, a freeze or a loss, which rings any alarm that it passes. Nothing here leaves the
// guest, so a snapshot stays good.

#include <errno.h>
#include <fcntl.h>
#include <linux/rtc.h>
#include <string.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "runner.h"

// The real-time clock shows whole seconds, so its lead over the monotonic one wavers by one.
enum { ALARM_S = 5, LEAST_LEAP_S = 2 };

bool advance_date(struct timespec least) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return !is_earlier(now, least) || clock_settime(CLOCK_REALTIME, &least) == 0;
}

static bool sleep_until(int rtc, time_t time) {
    struct rtc_wkalrm alarm = {.enabled = 1};
    unsigned long rings;
    // A struct tm begins with the fields of a struct rtc_time.
    memcpy(&alarm.time, gmtime_r(&time, &(struct tm){0}), sizeof alarm.time);
    return ioctl(rtc, RTC_WKALM_SET, &alarm) == 0 && (read(rtc, &rings, sizeof rings) > 0 || errno == EINTR);
}

// Returns only if the kernel has no driver for the clock, which is no reason to end a job.
void *follow_real_time_clock(void *unused) {
    int rtc = open("/dev/rtc0", O_RDONLY | O_CLOEXEC);
    time_t last_lead_s = INT64_MAX;
    for (struct tm shown = {0}; ioctl(rtc, RTC_RD_TIME, &shown) == 0;) {
        time_t time = timegm(&shown), lead_s = time - now_ms() / 1000;
        // Smaller leaps add up.
        bool has_leapt = lead_s - LEAST_LEAP_S >= last_lead_s;
        if (has_leapt)
            advance_date((struct timespec){.tv_sec = time + 1});
        if (has_leapt || lead_s < last_lead_s)
            last_lead_s = lead_s;
        if (!sleep_until(rtc, time + ALARM_S))
            break;
        sample_memory();  // One waking serves both.
    }
    return unused;
}

// A histogram of times, for the benchmarks' medians and tails.
//
// Small values are exact. Each doubling above them has HISTOGRAM_STEPS buckets, and a percentile is
// the top of its bucket: never too low, and at most 1.6% too high.

#include "kernel/kernel.h"

void histogram_add(struct histogram *histogram, u64 value)
{
    u32 shift = 0;
    while (value >> shift >= 2 * HISTOGRAM_STEPS)
        shift++;
    u64 bucket = shift * HISTOGRAM_STEPS + (value >> shift);
    histogram->buckets[MIN(bucket, COUNT(histogram->buckets) - 1)]++;
    histogram->count++;
    histogram->most = MAX(histogram->most, value);
}

void histogram_merge(struct histogram *into, const struct histogram *from)
{
    for (u64 bucket = 0; bucket < COUNT(into->buckets); bucket++)
        into->buckets[bucket] += from->buckets[bucket];
    into->count += from->count;
    into->most = MAX(into->most, from->most);
}

u64 histogram_percentile(const struct histogram *histogram, u32 percent)
{
    u64 wanted = (histogram->count * percent + 99) / 100, seen = 0;
    for (u64 bucket = 0; bucket < COUNT(histogram->buckets) - 1; bucket++) {
        seen += histogram->buckets[bucket];
        u64 shift = MAX(bucket / HISTOGRAM_STEPS, 1ul) - 1;
        if (seen >= wanted)
            return MIN(((bucket - shift * HISTOGRAM_STEPS + 1) << shift) - 1, histogram->most);
    }
    return histogram->most;
}

// Prints "latency count=… median_ns=… p99_ns=… most_ns=…", of values that are in ticks.
void histogram_print(const struct histogram *histogram)
{
    u64 tick_ns = 1000000000 / machine.ticks_per_second;
    print("latency count=%lu median_ns=%lu p99_ns=%lu most_ns=%lu", histogram->count,
          histogram_percentile(histogram, 50) * tick_ns,
          histogram_percentile(histogram, 99) * tick_ns, histogram->most * tick_ns);
}

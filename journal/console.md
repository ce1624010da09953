# The console: a client that is slow, gone or early

## Slow or gone

A guest may run for days with no client, and must not hang on a log message. Yet a client must see each byte once.

- **Always push back**, as the job's streams do. A kernel message then hangs a detached guest for good.
- **Always drop the oldest bytes.** This was the first plan. But bytes are held until their epoch commits and the client
  acknowledges them, so a burst of 1 MiB, or a failover, would lose output with a healthy client attached.
- **Push back for 10 s of guest time, then drop until a client acknowledges something.** Chosen. Ten seconds is twice
  the longest failover and half of Linux's soft lockup. The number is reasoned, not measured. A detached guest stalls
  once, and the offset shows a later client how much it missed.

To push back, the board delays its reply to the store, which parks the vCPU. Showing a busy transmitter would not do,
because Linux gives up waiting for one and writes anyway.

## Early

Input that is piped in is there before Linux starts. Its driver reads the receiver twice while starting, to clear it, and
would eat two bytes. So input shows only to a driver that has enabled the receive interrupt or that polls.

Our first rule for polling was two reads of the line status in a row. On 4 vCPUs, `date` arrived as `ate` in three boots
of four. A trace of the registers showed why. The driver's self-test raises an interrupt, whose handler runs on another
vCPU, and the two vCPUs' reads made a pair. Counting each vCPU's reads alone gave 12 whole commands in 12 boots.

## What the UART costs

A boot and a short session printed 8,504 bytes and made 17,990 requests to the board, because Linux reads the status
before each byte. Each is a round trip for a vCPU on another node. With `quiet`, much less is printed. The toy kernel
prints a line with one SBI call.

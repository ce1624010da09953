# A named pipe that was started again passes for the same

It was found by a separate review of pipes, signals and containers.

**How it showed.** A hangup ended a client and the writer of its named pipe, which sets the capacity to 1 MiB. Both were started again. The job read 300 lines of an input of 200, with status 0.

**Cause.** `stdin::Source` tells that a named pipe was closed only by the loss of its capacity, and the new writer had set that again.

**Fix.** The client gives the pipe a capacity other than the one that it finds: twice that, or else half. A pipe that takes neither is the same as no other.

**Cost.** A full named pipe of the largest capacity needs `--new-stdin` after its client has gone, unless it is [the same opening](large-fifo-is-refused.md).

**Test.** `tests/defects/results/restarted-fifo-passes-for-the-same`.

The script had stopped showing the bug, since its second writer ended within the ten seconds of doubt. That now lasts longer, and the order of the signals and the starts is fixed.

**Left.** A writer that sets, after the client has started, exactly the capacity that the client chose.

# A hung witness stopped all output

**Who found it.** A separate review of outside formats and the guards.

**How it showed.** Output stood still while a witness's file system was frozen.

**Cause.** The client ignored a witness's errors, but wrote to it on the thread that passes output on. The thread that notes generations hung there too, with the lock of all such files. So the state folder's generation stood still, and yet passed for an original.

**Fix.** Each witness is written by threads of its own. The client still waits for each note, but not for a witness that has been behind for a second. That one gets the latest note when its disk answers. Each generation's file has its own lock.
`attach` opens a witness only for reading when it looks for a rollback, and waits for that however long it takes, since a slow witness may be the only one that knows.

**Test.** `tests/defects/stalls/hung-witness-stops-output` and `output-beside-hung-witnesses`, and `hung_witness_holds_nothing_up_and_then_gets_the_latest_note`.

**Cost.** Each count wakes two threads, which was not timed. While a witness hangs it exposes no rollback, like one that is gone.

**What is left.** Linux does not let a process end while one of its threads waits for a frozen file system. So the client does all its work, but its exit waits for the thaw. Only a separate process for the witnesses would mend that.
`tests/defects/stalls/hung-witness-holds-the-exit` is an expected failure.

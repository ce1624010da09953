# A node ignored a SIGTERM that came as its guest ended

**How it showed.** Found by reading. With `execve` delayed by 2 s, a node that got the signal meanwhile came back idle, and stayed.

**Cause.** Any thread could take the signal. One that did so after the last look at the flag set it in a life that was about to be replaced.

**Fix.** One thread takes the signal, and all others block it. That thread is ended before the last look, so a later signal stays pending for the next life.

**Test.** `tests/defects/hangs/sigterm-lost-between-lives`.

**Cost.** One more thread.

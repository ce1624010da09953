# `run` swallowed the list of a `while read` loop

**Found by** a separate review of the clients and connectors.

**How it showed.** The loop ran one sample of three, and every status was 0. `exec` did the same.

**Cause.** The client reads ahead of the command, and never learnt how much the command had read.

**Fix.** The runner keeps the command's end of the pipe, and tells the count with the exit status. The client puts a file's position back there. For a pipe or a socket it says how many bytes are gone.

**Cost.** `yes | spanvm run -- head -1` prints that line too. A command that closes its stdin now holds up the writer, where its input used to be dropped.

**Test.** `tests/defects/results/run-swallows-unread-stdin`, and `pipelines::file_is_left_where_the_command_stopped_reading_and_a_pipes_loss_is_told`.

**Left.** The command still reads a pipe, so one that reads ahead itself and then seeks back, as `head` does, takes more than it would locally. A run that ends in spanvm's own error puts nothing back.

# Five small ways to a wrong input, lost output or a misleading message

**Found by** separate reviews of real pipelines and of the clients, the second from reading alone.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A share's link `../ref.fa` gave the job another input of that name, with status 0. | A link to a file that the guest was not given kept its target. | One that climbs out of its share leads under `/proc/not-shared`, which no guest has. | `shared::link_out_of_a_share_leads_to_no_other_input_of_that_name` |
| `attach` went on with a file on stdin that had been rewritten, with its size and time put back. | The file was known by its inode, size and time of modification. | Its time of change must match too, or else its digest. | `stdin::file_with_other_bytes_is_refused_although_its_size_and_time_are_put_back` |
| `spanvm run … >&-` dropped the output, and exited 0. | Rust's runtime puts a writable `/dev/null` in a closed stream's place. | One that is read-only gets there first, so the client exits with 125, and the guest waits. | `pipelines::output_waits_in_the_guest_if_stdout_is_closed` |
| `--scratch 500` and `--node-disk 50` meant bytes, and `--env =x` was taken. | Nothing checked them. | A bare number under 1 MiB, and a variable with no name, are refused. | `mistakes` |
| `--share x:/data:ro` said that `x:/data` was missing. | The last colon parts SOURCE from NAME. | The message names the mount option. | `mistakes` |

**Cost.** A file on stdin is read once more, beside the job.

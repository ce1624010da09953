//! What the guest does while things fail. Every workload seals its lines, and runs until it reads a `q`.

use std::path::{Path, PathBuf};
use std::process::Command;

/// The size of the `--disk`: a sector for each record that the Linux witness has room for.
pub const DISK_BYTES: u64 = 8 << 20;
/// How many blocks of 4 KiB the toy's `disk` program writes.
pub const TOY_DISK_BLOCKS: u64 = 16;
/// How many results the job writes at its end.
pub const LATE_RESULTS: usize = 8;
/// The job's exit status after a signal.
pub const SIGNALLED_STATUS: i32 = 3;
pub(crate) const READS_FILE: &str = "reads";
pub(crate) const READS_BYTES: usize = 4 << 20;
pub(crate) const OUT_FOLDER: &str = "out";
const GUEST_PORT: u16 = 7000;

/// Runs its arguments between writing one result and the rest. Those pass through the root disk twice, and like most
/// programs it does not ask whether a write that the kernel took has reached the disk. A signal that came twice would
/// be noted twice.
fn with_results() -> String {
    format!(
        r#"
told() {{ echo $1 >>out/signals; kill -KILL $!; sleep 1; exit {SIGNALLED_STATUS}; }}
forget() {{ sync; echo 3 >/proc/sys/vm/drop_caches; }}
trap 'told TERM' TERM
trap 'told INT' INT
cp reads out/early && sync || exit
"$@" <&0 &
wait $! && cp reads scratch || exit
forget
for i in {{1..{LATE_RESULTS}}}; do cat scratch scratch >out/late$i || exit; done
forget
"#
    )
}

/// Reads a file from the root disk itself, again and again, until the script ends.
const START_READER: &str = r#"
sync
right=$(md5sum <reads)
while found=$(dd if=reads iflag=direct bs=1M status=none | md5sum); do
    [ "$found" = "$right" ] || { echo "WRONG reads sums to $found, not $right"; break; }
    sleep .3
done &
trap 'kill -TERM -1' EXIT
"#;

/// Runs its arguments once 1 GiB is filled, beside a loop on each vCPU that never sleeps.
const BESIDE_BUSY_LOOPS: &str = r#"
exec 3< <(sleep infinity | ./ballast 1)
read -r _ <&3
cat <&3 >/dev/null &
for _ in $(seq $(nproc)); do while :; do :; done & done
trap 'kill -TERM -1' EXIT
"$@"
"#;

/// Runs its arguments while eight threads count k-mers, again and again, all over a table of 64 MiB.
fn beside_counter(distinct_mib: u32, repeats: u32) -> String {
    format!(
        r"
head -c {distinct_mib}M /dev/urandom | tr '\000-\377' '[A*64][C*64][G*64][T*64]' | fold -w 100 >part
for _ in {{1..{repeats}}}; do cat part; done >reads
while ./kmers reads 8 census; do :; done &>/dev/null &
trap 'kill -TERM -1' EXIT
$@
"
    )
}

/// Runs its arguments beside the same counter, and ends only once a count has. Each of the 70 k-mers in a line of 100 random
/// bases is new, so the answer is known. Lines without a base make the table 64 MiB.
fn beside_checked_counter(lines: u32, repeats: u32) -> String {
    let (bases, distinct) = (lines * 100, lines * 70);
    let total = distinct * repeats;
    format!(
        r#"
head -c {bases} /dev/urandom | tr '\000-\377' '[A*64][C*64][G*64][T*64]' | fold -w 100 >part
for _ in {{1..{repeats}}}; do cat part; echo; done >reads
truncate -s 12M reads
while [ ! -e enough ]; do
    ./kmers reads 8 census && grep -q '^distinct={distinct} total={total} ' census ||
        {{ echo "WRONG $(<census), not distinct={distinct} total={total}"; exit 1; }}
done &
$@ && touch enough && wait $!
"#
    )
}

/// Runs its arguments beside the counter on skewed reads: a fifth of them are one line, a fifth are eight, and so on. The
/// k-mers' number and total are known, and eight threads must get the digest that one gets.
fn beside_skewed_counter(lines: u32) -> String {
    let (bases, distinct, total) = (lines * 100, lines * 70, lines * 70 * 5);
    format!(
        r#"
head -c {bases} /dev/urandom | tr '\000-\377' '[A*64][C*64][G*64][T*64]' | fold -w 100 >part
for lines in 1 8 64 512 {lines}; do head -n $lines part | shuf $([ $lines = {lines} ] || echo -r) -n {lines}; done >reads
wrong() {{ echo "WRONG $(<census), not $1"; exit 1; }}
./kmers reads 1 census && grep '^distinct={distinct} total={total} ' census >right || wrong '{distinct} and {total}'
while [ ! -e enough ]; do
    ./kmers reads 8 census && [ "$(<census)" = "$(<right)" ] || wrong "$(<right)"
done &
$@ && touch enough && wait $!
"#
    )
}

/// Runs its arguments beside `races`, again and again, and ends only once that has.
fn beside_races(arguments: &str) -> String {
    format!(
        r#"
while [ ! -e enough ]; do ./races {arguments} || {{ echo "WRONG races ended with $?"; exit 1; }}; done &
$@ && touch enough && wait $!
"#
    )
}

/// Runs its arguments beside `races table`, whose tallies are checked at the end, and beside the reader.
fn beside_table(mib: u32) -> String {
    format!(
        r#"
./races table 1000000 {mib} &
table=$!
head -c 1M /dev/urandom >reads
{START_READER}
$@ && kill $table || exit
wait $table || {{ echo "WRONG races ended with $?"; exit 1; }}
"#
    )
}

/// A guest and its program.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Workload {
    /// The toy guest, with these keys.
    Toy(&'static str),
    /// The toy guest's `disk` program.
    ToyDisk,
    /// `guest/witness` under Linux, and a client that stores records in it.
    Linux,
    /// The same, beside `guest/kmers`, which keeps every vCPU missing.
    ThrashingLinux,
    /// The same, with five times the distinct k-mers, so that the table compresses worse as it fills.
    OverflowingLinux,
    /// The same, and each count must be right.
    CountingLinux,
    /// The same, on reads of which a few are very common, among so many different ones.
    SkewedLinux(u32),
    /// The witness, beside `guest/races` with these arguments.
    RacingLinux(&'static str),
    /// The witness, beside `races table` on so many MiB, and a reader of the root disk.
    FarLinux(u32),
    /// The witness, beside `guest/ballast` and a busy loop for each vCPU.
    BusyLinux,
    /// The witness, beside a reader of the root disk.
    ReadingLinux,
    /// The witness, in a job that has an input, writes results and notes signals.
    Job,
}

impl Workload {
    /// Whether the guest has a `--disk`.
    pub fn has_disk(self) -> bool {
        !matches!(self, Self::Toy(_))
    }

    /// Whether the guest is Linux, with the witness.
    pub fn is_linux(self) -> bool {
        !matches!(self, Self::Toy(_) | Self::ToyDisk)
    }

    /// Whether it needs a file of random bytes, [`READS_FILE`].
    pub(crate) fn has_reads(self) -> bool {
        matches!(self, Self::ReadingLinux | Self::Job)
    }

    /// Completes a `spanvm run` command. `guests` is `build/guest`.
    pub fn add_arguments(self, run: &mut Command, guests: &Path, seed: u64, host_port: u16) {
        let toy_keys = match self {
            Self::Toy(keys) => keys.to_owned(),
            Self::ToyDisk => format!("test=disk rounds=1 blocks={TOY_DISK_BLOCKS} announce=1"),
            _ => {
                run.arg("--image").arg(guests.join("linux")).arg("--in").arg(guests.join("witness"));
                run.args(["--forward", &format!("{host_port}:{GUEST_PORT}")]);
                if self == Self::Job {
                    run.args(["--out", OUT_FOLDER]);
                }
                match self.script(guests) {
                    Some((input, script)) => {
                        run.arg("--in").arg(input).args(["--", "bash", "-c", &script, "job"])
                    }
                    None => run.arg("--"),
                };
                run.args(["./witness", "/dev/vdb", &GUEST_PORT.to_string()]);
                return;
            }
        };
        run.arg("--kernel").arg(guests.join("toy.elf"));
        run.args(["--append", &format!("{toy_keys} witness=1 seed={seed}")]);
    }

    /// The script that starts the witness, if one does, and the file that it needs.
    fn script(self, guests: &Path) -> Option<(PathBuf, String)> {
        match self {
            Self::Toy(_) | Self::ToyDisk | Self::Linux => None,
            Self::ThrashingLinux => Some((guests.join("kmers"), beside_counter(1, 12))),
            Self::OverflowingLinux => Some((guests.join("kmers"), beside_counter(5, 3))),
            Self::CountingLinux => Some((guests.join("kmers"), beside_checked_counter(10_000, 2))),
            Self::SkewedLinux(lines) => Some((guests.join("kmers"), beside_skewed_counter(lines))),
            Self::RacingLinux(arguments) => Some((guests.join("races"), beside_races(arguments))),
            Self::FarLinux(mib) => Some((guests.join("races"), beside_table(mib))),
            Self::BusyLinux => Some((guests.join("ballast"), BESIDE_BUSY_LOOPS.into())),
            Self::ReadingLinux => Some((READS_FILE.into(), format!(r#"{START_READER}"$@""#))),
            Self::Job => Some((READS_FILE.into(), with_results())),
        }
    }
}

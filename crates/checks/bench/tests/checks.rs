//! The data is what the benchmark says it is, and the checks can fail.

use std::collections::HashMap;

use spanvm_bench::agreement::{Agreement, MAX_QEMU_SAMPLES};
use spanvm_bench::assemble::evidence::{self, Contigs};
use spanvm_bench::figures::{Figures, Runs, Worse};
use spanvm_bench::genome::{self, Genome, reverse_complement};
use spanvm_bench::io::Stream;
use spanvm_bench::kmers::{KmerSet, census};
use spanvm_bench::reads::Spread;
use spanvm_bench::workload::Sample;
use spanvm_bench::{kernel_log, reads};

const BASES: usize = 50_000;

fn genome() -> Vec<u8> {
    Genome::Pylori.load(Some(BASES)).unwrap()
}

fn reads(seed: u64) -> Vec<Vec<u8>> {
    let file = tempfile::NamedTempFile::new().unwrap();
    reads::write_file(&genome(), seed, file.path()).unwrap();
    genome::read_fasta(file.path()).unwrap()
}

#[test]
fn reads_depend_on_the_seed_alone() {
    assert!(reads(1) == reads(1) && reads(1) != reads(2));
}

#[test]
fn reads_cover_the_genome_thirty_times_with_errors() {
    let (reads, genome) = (reads(1), KmerSet::new(&[genome()]));
    assert!(reads.iter().all(|read| read.len() == 100));
    assert_eq!(reads.len() * 100, BASES * 30);
    let seen = KmerSet::new(&reads);
    seen.check_covers(&genome).unwrap();
    assert!(seen.difference(&genome) > BASES);
}

#[test]
fn contigs_may_be_on_either_strand() {
    assert_eq!(KmerSet::new(&[genome()]), KmerSet::new(&[reverse_complement(&genome())]));
}

#[test]
fn contigs_that_lack_over_two_percent_are_wrong() {
    let covers = |bases| KmerSet::new(&[&genome()[..bases]]).check_covers(&KmerSet::new(&[genome()])).is_ok();
    assert!(covers(BASES * 985 / 1000) && !covers(BASES * 975 / 1000) && !covers(0));
}

#[test]
fn contigs_are_wrong_if_they_stay_farther_from_qemus_than_those_are_from_each_other() {
    let genome = genome();
    let lacking = |bases: usize| KmerSet::new(&[&genome[bases..2000]]);
    let verdict = |bases, samples| {
        let qemu: Vec<_> = (0..samples).map(|run| lacking(run % 2 * 10)).collect();
        Agreement::of(&lacking(bases), &qemu).is_reached("a run").ok()
    };
    assert_eq!(
        [verdict(20, 2), verdict(21, 2), verdict(21, MAX_QEMU_SAMPLES)],
        [Some(true), Some(false), None]
    );
}

#[test]
fn a_doubted_run_is_kept_with_its_reads_and_the_kmers_that_differ() {
    let [scratch, kept] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let sample = Sample::new(Some(BASES), 1, scratch.path()).unwrap();
    let run = |name: &str, bases: &[u8]| Contigs { name: name.into(), fasta: [b">1\n", bases].concat() };
    let (right, mut misread) = (genome(), genome());
    misread[999] = reverse_complement(&right[999..1000])[0];

    let qemu = [run("far", &right[500..]), run("near", &right)];
    let words = evidence::keep(&run("ours", &misread), &qemu, &sample, kept.path()).unwrap();
    assert!(
        words.contains("31 extra 31-mers, 0 of them in the genome, and 31 missing 31-mers, 31 of"),
        "{words}"
    );
    let read = |name| genome::read_fasta(&kept.path().join(name)).unwrap();
    assert!(read("ours.fa")[0] == misread && read("near.fa")[0] == right && read("reads.fa") == reads(1));
    let listed = std::fs::read(kept.path().join("ours.difference")).unwrap();
    assert_eq!(KmerSet::new(&[listed]), KmerSet::new(&[&right[969..1030], &misread[969..1030]]));
}

#[test]
fn census_notices_one_count_moved_to_another_kmer() {
    let genome = genome();
    let (a, b) = (&genome[..31], &genome[1..32]);
    assert_ne!(census(&[a, a, b]), census(&[a, b, b]));
}

#[test]
fn a_kernel_log_fails_with_an_oops_a_lockup_a_stall_or_no_boot() {
    let boot = "Linux version 6.1\nKernel command line: panic=-1\nrcu: Hierarchical RCU implementation.\n";
    kernel_log::check(boot).unwrap();
    kernel_log::check("").unwrap_err();
    for line in [
        "Oops [#1]",
        "watchdog: BUG: soft lockup - CPU#3 stuck for 22s! [minia:212]",
        "rcu: INFO: rcu_sched detected stalls on CPUs/tasks:",
        "rcu: INFO: rcu_sched self-detected stall on CPU",
    ] {
        kernel_log::check(&format!("{boot}[   31.2] {line}\r\n")).unwrap_err();
    }
}

#[test]
fn a_stream_is_wrong_with_one_bit_changed_or_at_another_length() {
    let (file, stream) = (tempfile::NamedTempFile::new().unwrap(), Stream { seed: 1, bytes: 300_000 });
    stream.write(file.path()).unwrap();
    stream.check(file.path()).unwrap();
    Stream { bytes: 299_992, ..stream }.check(file.path()).unwrap_err();
    Stream { seed: 2, ..stream }.check(file.path()).unwrap_err();

    let mut bytes = std::fs::read(file.path()).unwrap();
    bytes[299_999] ^= 1;
    std::fs::write(file.path(), bytes).unwrap();
    stream.check(file.path()).unwrap_err();
}

#[test]
fn the_worst_of_several_jobs_is_unknown_if_any_is() {
    for ratios in [[f64::NAN, 2.0], [2.0, f64::NAN]] {
        let mut figures = Figures::default();
        ratios.into_iter().for_each(|ratio| figures.keep_worst("worst", ratio, f64::max));
        assert_eq!(figures.to_json(), r#"{"worst":null}"#);
    }
}

#[test]
fn a_third_of_skewed_reads_come_from_a_few_thousand_bases() {
    let (file, genome) = (tempfile::NamedTempFile::new().unwrap(), genome());
    let densest_share = |spread| {
        reads::write_spread(&genome, spread, 1, file.path()).unwrap();
        let places: HashMap<_, _> = genome.windows(100).zip(0..).collect();
        let reads = genome::read_fasta(file.path()).unwrap();
        let found: Vec<usize> = reads.iter().filter_map(|read| places.get(&read[..]).copied()).collect();
        let within =
            |start: usize| found.iter().filter(|&place| (start..start + 4100).contains(place)).count();
        (0..BASES).step_by(100).map(within).max().unwrap() as f64 / found.len() as f64
    };
    assert!(densest_share(Spread::Even) < 0.15 && (0.33..0.45).contains(&densest_share(Spread::Skewed)));
}

#[test]
fn a_figure_is_unknown_if_one_of_its_runs_is() {
    let (mut runs, mut figures) = (Runs::default(), Figures::default());
    [1.0, f64::NAN, 2.0].into_iter().for_each(|ratio| runs.record("ratio", Worse::Higher, ratio));
    runs.report(&mut figures);
    assert_eq!(figures.to_json(), r#"{"ratio":null,"ratio_worst_run":null}"#);
}

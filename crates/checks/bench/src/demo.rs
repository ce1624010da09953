//! `make demo`: a small genome is assembled, and checked. With three nodes or more, one dies on the way.

use std::time::Duration;

use anyhow::Result;

use crate::spanvm::{Crash, Spanvm};
use crate::workload::{Sample, Workload};
use crate::{built_guest, in_scratch_folder};

const BASES: usize = 50_000;
const CPUS: usize = 4;
/// However fast the assembly is, the guest is still there, with the contigs, when the new node comes.
const UNTIL_INPUT_ENDS: [&str; 4] = ["sh", "-c", r#""$@" </dev/null && cat"#, "demo"];

/// Runs the demonstration, and tells what it is doing.
pub fn run(nodes: usize) -> Result<()> {
    let seed: u32 = rand::random();
    let crash = Crash { after: Duration::ZERO, victim: seed as usize };
    let guest = Spanvm {
        program: Spanvm::built_program(),
        image: built_guest("linux"),
        nodes,
        cpus: CPUS,
        memory_mib: 512,
        node_memory_mib: None,
        pin_cores: None,
        added_round_trip_us: 0,
        allow_hub: true,
        protect: true,
        is_durable: false,
        disk: None,
        crash: (nodes >= 3).then_some(crash),
        timeout: Duration::from_secs(3600),
    };
    in_scratch_folder(|folder| {
        println!("Drawing reads from the first {BASES} bases of H. pylori G27, with seed {seed}.");
        let sample = Sample::new(Some(BASES), seed.into(), folder)?;
        let plural = if nodes == 1 { "" } else { "s" };
        println!(
            "Booting Linux with {CPUS} vCPUs on {nodes} node{plural}, and running Debian's minia in it."
        );
        let out = folder.join("out");
        let mut request = Workload::Minia.request(&sample, CPUS, &out);
        request.command.splice(..0, UNTIL_INPUT_ENDS.map(Into::into));
        let summary = guest.run(&request, folder)?;
        let answer = Workload::Minia.check(&sample, &out)?;
        println!("ok: after {:.1} s, the contigs hold {}.", summary.job_seconds, answer.verdict);
        Ok(())
    })
}

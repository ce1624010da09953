//! The ways in and out of a guest. Each moves a stream, checks it, and gives the seconds that the move took.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::Result;
use spanvm_job::Request;

use super::{Options, Stream};
use crate::built_guest;
use crate::running::{Running, timed};
use crate::spanvm::Spanvm;

pub(super) const BLOCK_BYTES: u64 = 4096;
const NODES: usize = 4;
/// As in `assemble`, two to a node. Half of them rewrite memory in a busy guest.
const CPUS: usize = 8;
const GUEST_MIB: u64 = 4096;

/// What the guest does beside moving the data.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Load {
    Quiet,
    Busy,
}

pub(super) struct Transfers<'a> {
    pub options: &'a Options,
    /// Holds the latest run only, which is the one that failed if one did.
    pub folder: PathBuf,
}

impl Transfers<'_> {
    /// How much later a job starts for having the file `data` as its input.
    pub fn by_in(&self, stream: Stream, data: &Path) -> Result<f64> {
        let until_start = |request: Request| -> Result<f64> {
            let launched = Instant::now();
            let mut job = self.start(&request, None)?;
            let started = job.begin_step()?;
            self.finish(job)?;
            Ok((started - launched).as_secs_f64())
        };
        let without = until_start(self.request(&timed("true"), Load::Quiet))?;
        let mut request = self.request(&timed(&format!("{} <data", stream.pump("check"))), Load::Quiet);
        request.inputs.push(data.to_owned());
        Ok(until_start(request)? - without)
    }

    /// From the end of a job that has left the file in `/job/out` until `spanvm run` has synced it and exited.
    pub fn by_out(&self, stream: Stream) -> Result<f64> {
        let script = format!("{} >out/data && sync && {}", stream.pump("write"), timed("true"));
        let out = self.folder.join("out");
        let request = Request { out: Some(out.clone()), ..self.request(&script, Load::Quiet) };
        let mut job = self.start(&request, None)?;
        let began = job.begin_step()?;
        self.finish(job)?;
        let seconds = began.elapsed().as_secs_f64();
        stream.check(&out.join("data")).map(|()| seconds)
    }

    /// Until the last byte is in the file that the client's stdout goes to.
    pub fn by_stdout(&self, stream: Stream, load: Load) -> Result<f64> {
        let mut job = self.start(&self.request(&timed(&stream.pump("write")), load), None)?;
        let (began, ended) = (job.begin_step()?, job.wait_for_stdout(stream.bytes)?);
        self.finish(job)?;
        stream.check(&self.folder.join("stdout")).map(|()| (ended - began).as_secs_f64())
    }

    /// Until the guest has synced its disk.
    pub fn by_disk(&self, stream: Stream, load: Load) -> Result<f64> {
        self.fill_disk(stream, &timed(&format!("{} >/dev/vdb && sync /dev/vdb", stream.pump("write"))), load)
    }

    /// The same, with each block synced before the next is written.
    pub fn by_synced_blocks(&self, stream: Stream, load: Load) -> Result<f64> {
        let copy =
            timed(&format!("dd if=/dev/shm/blocks of=/dev/vdb bs={BLOCK_BYTES} oflag=dsync status=none"));
        self.fill_disk(stream, &format!("{} >/dev/shm/blocks && {copy}", stream.pump("write")), load)
    }

    fn fill_disk(&self, stream: Stream, script: &str, load: Load) -> Result<f64> {
        let disk = self.folder.with_extension("disk");
        File::create(&disk)?.set_len(stream.bytes)?;
        let mut job = self.start(&self.request(script, load), Some(&disk))?;
        let (began, ended) = (job.begin_step()?, job.end_step()?);
        self.finish(job)?;
        stream.check(&disk).map(|()| (ended - began).as_secs_f64())
    }

    fn request(&self, script: &str, load: Load) -> Request {
        let (mib, threads) = (self.options.busy_mib.to_string(), (CPUS / 2).to_string());
        let command = match load {
            Load::Quiet => ["sh", "-c", script].map(Into::into).into(),
            Load::Busy => ["./pump", "busy", &mib, &threads, script].map(Into::into).into(),
        };
        Request { command, inputs: vec![built_guest("pump")], ..Request::default() }
    }

    fn guest(&self) -> Spanvm {
        let pin_cores = Some(self.options.pin_cores).filter(|&cores| cores > 0);
        Spanvm { pin_cores, ..self.options.flags.guest(NODES, CPUS, GUEST_MIB) }
    }

    fn start(&self, request: &Request, disk: Option<&Path>) -> Result<Running> {
        let _ = fs::remove_dir_all(&self.folder);
        Spanvm { disk: disk.map(Path::to_owned), ..self.guest() }.start(request, &self.folder)
    }

    fn finish(&self, job: Running) -> Result<()> {
        job.finish()?;
        self.guest().check_kernel_log(&self.folder)
    }
}

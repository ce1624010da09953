//! A job on QEMU's `virt` board, with the same image, command line and job protocol as on spanvm.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{OnceLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use spanvm_job::{INITRAMFS, JOB_COMMAND_LINE, Job, JobError, Phase, Request, Stream};

use crate::process::Process;

const BUFFER_BYTES: usize = 64 << 10;
/// A boot takes seconds. On a busy host, one has been seen to hang before Linux printed a line.
const LONGEST_BOOT: Duration = Duration::from_secs(90);

#[derive(Debug, thiserror::Error)]
#[error("QEMU did not boot within {LONGEST_BOOT:?}")]
struct NeverBooted;

/// A machine for QEMU to emulate.
#[derive(Clone, Debug)]
pub struct Qemu {
    /// The folder with `Image` and `rootfs.ext4`. It is left as it is.
    pub image: PathBuf,
    /// The number of vCPUs.
    pub cpus: usize,
    /// The guest's RAM.
    pub memory_mib: u64,
    /// A file for the guest to have as `/dev/vdb`.
    pub disk: Option<PathBuf>,
    /// How long QEMU may run.
    pub timeout: Duration,
}

/// How a job ended.
#[derive(Clone, Copy, Debug)]
pub struct Outcome {
    /// The command's exit status.
    pub status: u8,
    /// From the command's start until its results were synced.
    pub job_seconds: f64,
}

impl Qemu {
    /// Runs a job until the guest powers off. `folder` gets its `stdout`, `stderr` and `console.log`.
    pub fn run(&self, request: &Request, stdin: &[u8], folder: &Path) -> Result<Outcome> {
        self.boot_and_run(request, stdin, folder, Duration::MAX)
    }

    /// As [`Qemu::run`], for a caller that does not time the boot. One that hangs is given up, and tried once more.
    pub fn run_past_a_hung_boot(&self, request: &Request, folder: &Path) -> Result<Outcome> {
        match self.boot_and_run(request, &[], folder, LONGEST_BOOT) {
            Err(error) if error.is::<NeverBooted>() => {
                eprintln!("{error:#}; booting it again");
                fs::remove_dir_all(folder.join("job"))?;
                self.run(request, &[], folder)
            }
            outcome => outcome,
        }
    }

    fn boot_and_run(
        &self,
        request: &Request,
        stdin: &[u8],
        folder: &Path,
        boot: Duration,
    ) -> Result<Outcome> {
        let job = Job::create(&folder.join("job"), request)?;
        let carrier = Carrier { job, started: OnceLock::new(), ended: OnceLock::new(), over: false.into() };
        // A socket's path must be short, and the folder's may not be.
        let sockets = tempfile::tempdir()?;
        let listeners = Stream::ALL.map(|stream| UnixListener::bind(sockets.path().join(stream.name())));
        let sinks =
            [Path::new("/dev/null"), &folder.join("stdout"), &folder.join("stderr")].map(File::create);
        std::fs::write(folder.join("initramfs"), INITRAMFS)?;
        let mut qemu = Process::spawn(&mut self.command(folder, sockets.path()), self.timeout)?;
        let mut ports = Vec::new();
        for ((stream, listener), sink) in Stream::ALL.into_iter().zip(listeners).zip(sinks) {
            ports.push(Port { stream, socket: accept(&mut qemu, &listener?)?, sink: sink? });
        }
        carrier
            .carry(qemu, &ports, stdin, boot)
            .with_context(|| format!("on QEMU (see {})", folder.display()))
    }

    fn command(&self, folder: &Path, sockets: &Path) -> Command {
        let mut command = Command::new(env!("SPANVM_QEMU"));
        command.stdin(Stdio::null()).args([
            "-machine",
            "virt",
            "-nodefaults",
            "-no-reboot",
            "-display",
            "none",
        ]);
        let mut option = |name: &str, value: String| _ = command.args([name, &value]);
        let quoted = |path: &Path| path.display().to_string().replace(',', ",,");
        option("-smp", self.cpus.to_string());
        option("-m", format!("{}M", self.memory_mib));
        option("-kernel", self.image.join("Image").display().to_string());
        option("-initrd", folder.join("initramfs").display().to_string());
        option("-append", JOB_COMMAND_LINE.into());
        option("-serial", format!("file:{}", folder.join("console.log").display()));
        option("-global", "virtio-mmio.force-legacy=false".into());
        let root = quoted(&self.image.join("rootfs.ext4"));
        option("-drive", format!("id=root,if=none,format=raw,snapshot=on,file={root}"));
        option("-device", "virtio-blk-device,drive=root,serial=root".into());
        if let Some(disk) = &self.disk {
            option("-drive", format!("id=data,if=none,format=raw,file={}", quoted(disk)));
            option("-device", "virtio-blk-device,drive=data,serial=data".into());
        }
        option("-netdev", "user,id=net,restrict=on".into());
        option("-device", "virtio-net-device,netdev=net".into());
        option("-device", "virtio-serial-device,max_ports=4".into());
        for stream in Stream::ALL {
            let (port, name) = (stream.port(), stream.name());
            option("-chardev", format!("socket,id=port{port},path={}", quoted(&sockets.join(name))));
            option("-device", format!("virtserialport,chardev=port{port},nr={port},name={name}"));
        }
        command
    }
}

fn accept(qemu: &mut Process, listener: &UnixListener) -> Result<UnixStream> {
    listener.set_nonblocking(true)?;
    qemu.wait_for("it opened its ports", || match listener.accept() {
        Ok((socket, _)) => Ok(Some(socket)),
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        Err(error) => Err(error.into()),
    })
}

struct Port {
    stream: Stream,
    socket: UnixStream,
    sink: File,
}

/// Carries a job's bytes over sockets. QEMU never rolls back, so what is sent is acknowledged.
struct Carrier {
    job: Job,
    started: OnceLock<Instant>,
    ended: OnceLock<Instant>,
    over: AtomicBool,
}

impl Carrier {
    fn carry(&self, mut qemu: Process, ports: &[Port], stdin: &[u8], boot: Duration) -> Result<Outcome> {
        let began = Instant::now();
        let (report, failures) = mpsc::channel();
        let report = |outcome: Result<(), JobError>| outcome.map_err(|error| report.send(error)).is_ok();
        thread::scope(|scope| {
            scope.spawn(|| report(self.job.give_stdin(stdin)));
            for port in ports {
                scope.spawn(|| report(self.carry_input(port)));
                scope.spawn(|| report(self.carry_output(port)));
            }
            let powered_off = qemu
                .wait_for("the job did", || match failures.try_recv() {
                    Ok(error) => Err(error.into()),
                    Err(_) if self.job.phase() == Phase::Booting && began.elapsed() > boot => {
                        Err(NeverBooted.into())
                    }
                    Err(_) => Ok(self.ended.get()),
                })
                .and_then(|_| qemu.wait());
            // Closes the sockets, which frees the threads that wait on them.
            drop(qemu);
            self.over.store(true, Ordering::Relaxed);
            self.job.close_stdin()?;
            ensure!(powered_off?.success(), "QEMU failed");
            Ok(())
        })?;
        let (Phase::Exited(status), Some(&started), Some(&ended)) =
            (self.job.phase(), self.started.get(), self.ended.get())
        else {
            unreachable!("a job that has ended has started, and has a status");
        };
        Ok(Outcome { status, job_seconds: (ended - started).as_secs_f64() })
    }

    fn carry_input(&self, port: &Port) -> Result<(), JobError> {
        let (mut buffer, mut offset, mut changes) = (vec![0; BUFFER_BYTES], 0, 0);
        while !self.over.load(Ordering::Relaxed) {
            match self.job.input(port.stream, offset, &mut buffer)? {
                0 => changes = self.job.wait_for_change(changes, Duration::from_millis(100)),
                count if (&port.socket).write_all(&buffer[..count]).is_ok() => offset += count as u64,
                _ => break,
            }
            self.job.acknowledge_input(port.stream, offset);
        }
        Ok(())
    }

    fn carry_output(&self, port: &Port) -> Result<(), JobError> {
        let mut buffer = vec![0; BUFFER_BYTES];
        while let Ok(count @ 1..) = (&port.socket).read(&mut buffer) {
            let offset = self.job.received(port.stream);
            self.job.handle_output(port.stream, offset, &buffer[..count], &mut &port.sink)?;
            let phase = self.job.phase();
            if let Phase::Running | Phase::Exited(_) = phase {
                self.started.get_or_init(Instant::now);
            }
            if let Phase::Exited(_) = phase {
                self.ended.get_or_init(Instant::now);
            }
        }
        Ok(())
    }
}

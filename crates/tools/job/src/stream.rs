//! The three byte pipes of a job. Each is a port of the guest's virtio console.

/// One of a job's byte pipes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stream {
    /// Records, both ways: the command and its files go in, and the results and exit status come out.
    Job = 1,
    /// The command's standard input and standard output.
    Stdio = 2,
    /// The command's standard error. Nothing goes in.
    Stderr = 3,
}

impl Stream {
    /// Every stream, in the order of their ports.
    pub const ALL: [Self; 3] = [Self::Job, Self::Stdio, Self::Stderr];

    /// The stream on a port, if that port is a job's.
    pub fn from_port(port: u8) -> Option<Self> {
        Self::ALL.into_iter().find(|stream| stream.port() == port)
    }

    /// The number of the stream's port.
    pub const fn port(self) -> u8 {
        self as u8
    }

    /// The name by which the guest finds the port.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Job => "spanvm.job",
            Self::Stdio => "spanvm.stdio",
            Self::Stderr => "spanvm.stderr",
        }
    }

    pub(crate) const fn index(self) -> usize {
        self as usize - 1
    }
}

//! What a guest with a shell on its console is sent before that shell starts: a job's request, with no command.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use crate::request::Script;
use crate::{JobError, Remark, Request};

/// The whole of the job stream's input, for a guest that has no job.
pub struct Setup(Script);

impl Setup {
    /// Keeps it in `file`, for any later client, and returns what the user should know about it.
    pub fn save(file: &Path, request: &Request) -> Result<Vec<Remark>, JobError> {
        let (script, inputs) = Script::new(request)?;
        let bytes = postcard::to_stdvec(&script).expect("plain data can be serialized");
        let write = |mut file: fs::File| file.write_all(&bytes).and_then(|()| file.sync_all());
        fs::File::create(file).and_then(write).map_err(JobError::state(file))?;
        Ok(inputs.remarks)
    }

    /// What was saved in `file`, if anything was.
    pub fn load(file: &Path) -> Result<Option<Self>, JobError> {
        let decode = |bytes: Vec<u8>| {
            let script = postcard::from_bytes(&bytes).ok().filter(Script::is_whole);
            script.map(Self).ok_or(io::ErrorKind::InvalidData.into())
        };
        match fs::read(file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => bytes.and_then(decode).map(Some).map_err(JobError::state(file)),
        }
    }

    /// Copies the input from `offset` on into `buffer`, and says how much there was.
    pub fn input(&self, offset: u64, buffer: &mut [u8]) -> Result<usize, JobError> {
        self.0.read(offset, buffer)
    }
}

//! `--from`: getting a disk out of some nodes' folders, which the user names.
//!
//! The [rest of the run](crate::recovery::evidence) is heard too. A local node's folder is also given the view that went on without it.

use std::io;
use std::path::{Path, PathBuf};

use spanvm_control::folder::{NodeFolder, load_json};
use spanvm_disk::{Export, Holdings, Recovered, RunId, Target, find_run};
use spanvm_job::resolve;

use super::data_disk::{claim_disk, would_undo_writes};
use super::evidence::{Origin, explain, hear_the_rest};
use crate::Error;
use crate::cluster::replicas::{self, Place};
use crate::lifecycle::Leniency;
use crate::sizing::machine::DATA_SERIAL;

/// Some nodes' folders.
pub struct Folders {
    /// Where they are.
    pub paths: Vec<PathBuf>,
    /// Which run is meant, if they hold several.
    pub run: Option<RunId>,
}

impl Folders {
    /// Writes the guest's `--disk` to `target`. The run's own file is left as it is if it has changed since the run began.
    pub fn recover_disk(&self, target: &Path, leniency: Leniency) -> Result<(), Error> {
        leniency.check_target(target)?;
        let _claim = claim_disk(target)?;
        Export::remove_drafts(target);
        let origin = Origin::of(&find_run(&self.paths, self.run, DATA_SERIAL)?);
        let is_target = |disk: &Path| resolve(disk).ok() == resolve(target).ok();
        let Some((_, original)) = origin.disk.filter(|(disk, _)| is_target(disk)) else {
            return self.export(DATA_SERIAL, target, leniency).map(replicas::tell).map(drop);
        };
        let export = Export::begin(target, 0)?;
        let recovered = self.export(DATA_SERIAL, export.draft(), leniency)?;
        if would_undo_writes(target, Some(original), export.draft())? {
            return Err(Error::TargetChanged(target.to_owned()));
        }
        export.finish()?;
        replicas::tell(recovered);
        Ok(())
    }

    /// Replaces `target` by the disk with a serial.
    pub(crate) fn export<'a>(
        &self,
        serial: &str,
        target: impl Into<Target<'a>>,
        leniency: Leniency,
    ) -> Result<Recovered, Error> {
        let catalog = find_run(&self.paths, self.run, serial)?;
        let heard = leniency.evidence(|evidence| {
            self.hear_marks(catalog.run, &mut evidence.holdings)?;
            // A local node's folder lies in its state folder, wherever that has been moved to.
            hear_the_rest(evidence, &catalog, self.paths.iter().map(|path| path.join("..")), None)
        })?;
        let look = |path: &PathBuf| Ok((Holdings::of(path, catalog.run)?, Place::Folder(path.clone())));
        let named = self.paths.iter().map(look).collect::<Result<_, Error>>()?;
        heard.recover(named, serial, target, leniency.unchecked).map_err(explain)
    }

    /// Adds what [`replicas::mark_departed`] has left in the folders.
    fn hear_marks(&self, run: RunId, known: &mut Holdings) -> Result<(), Error> {
        for path in self.paths.iter().map(|path| NodeFolder(path.clone()).superseded()) {
            match load_json::<(RunId, _)>(&path) {
                Ok((its_run, newest)) if its_run == run => {
                    known.add(Holdings { newest, ..Holdings::default() })
                }
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    return Err(Error::file("read", &path)(error));
                }
                _ => {}
            }
        }
        Ok(())
    }
}

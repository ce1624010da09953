//! The folder with a cluster's key.

use std::path::Path;

use spanvm_control::{folder, key_file};
use spanvm_transport::Keys;

use crate::Error;

/// Makes the keys of a new cluster, in a folder that only its owner can read.
pub fn keygen(folder: &Path) -> Result<(), Error> {
    let file = key_file(folder);
    if file.try_exists().map_err(Error::file("use", &file))? {
        return Err(Error::KeysExist(file));
    }
    folder::create_private(folder).map_err(Error::file("make", folder))?;
    Ok(Keys::generate().save(&file)?)
}

/// Reads the keys that [`keygen`] made.
pub(crate) fn load_keys(folder: &Path) -> Result<Keys, Error> {
    Ok(Keys::load(&key_file(folder))?)
}

//! Getting a guest's disks out of their replicas.

pub(crate) mod archives;
pub(crate) mod backup;
pub(crate) mod data_disk;
pub(crate) mod evidence;
pub(crate) mod folders;
pub(crate) mod memory_files;
pub(crate) mod remains;
pub(crate) mod rescue;
pub(crate) mod stored;

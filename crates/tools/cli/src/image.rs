//! `spanvm image build`, which hands over to the script that was installed or checked out with this program.

use std::env;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};
use clap::Subcommand;
use spanvm_client::Size;

use crate::examples;

const BUILDERS: [&str; 2] = ["../share/spanvm/builder/build", "../../guest/linux/build"];

#[derive(Subcommand)]
pub enum Image {
    /// Build an image with more Debian packages, or with programs of your own
    #[command(after_help = examples::IMAGE)]
    Build {
        /// The folder for the image
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// The size of its disk, whose free space takes no room
        #[arg(long, value_name = "SIZE", default_value = "16G")]
        size: Size,
        /// A program to put in /usr/local/bin, or a folder to lay over the root
        #[arg(long, value_name = "PATH")]
        add: Vec<PathBuf>,
        /// NAME is a package for riscv64, and NAME:amd64 one for x86-64
        #[arg(value_name = "PACKAGE")]
        packages: Vec<String>,
    },
}

impl Image {
    /// Returns only if the script cannot be started.
    pub fn execute(self) -> Result<u8> {
        let Self::Build { out, size, add, packages } = self;
        let program = env::current_exe()?;
        let builder =
            BUILDERS.map(|path| program.with_file_name(path)).into_iter().find(|path| path.exists());
        let builder = builder.context(
            "this copy of spanvm lacks share/spanvm/builder, which `make install` and the package bring",
        )?;
        let mut command = Command::new(&builder);
        command.env("SPANVM", program).arg("--out").arg(out).arg("--size").arg(format!("{}k", size.0 >> 10));
        for path in add {
            command.arg("--add").arg(path);
        }
        Err(command.args(packages).exec()).with_context(|| format!("cannot run {}", builder.display()))
    }
}

//! Builds all the files of a release, and their checksums.

use anyhow::Result;
use xshell::{Shell, cmd};

use crate::dist::{self, OUT, VERSION};
use crate::{settler, wallet};

pub fn build(sh: &Shell) -> Result<()> {
    let (program, out) = (dist::program(sh)?, sh.create_dir(OUT)?);
    let files = &[
        dist::archive(sh, &program, &out)?,
        dist::debian_package(sh, &program, VERSION, &out)?,
        dist::settler_package(sh, &settler::release(sh)?, &out)?,
        wallet::package(sh, &out)?,
    ];
    let _inside = sh.push_dir(&out);
    let sums = cmd!(sh, "sha256sum {files...}").read()?;
    sh.write_file("SHA256SUMS", format!("{sums}\n"))?;
    println!("{OUT} has {} and SHA256SUMS.", files.join(", "));
    Ok(())
}
